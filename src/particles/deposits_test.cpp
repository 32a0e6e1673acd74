// Deposits against densities that the test knows: a uniform one, and that of single cells.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>
#include <random>

#include "mesh/topology.h"
#include "particles/testing/stored_species.h"

namespace nudge::mesh {
namespace {

using testing::DoubleNear;
using testing::Each;

constexpr Field kDepositField{0};

/// Calls function(position, volume) for a quadrature that is exact for polynomials of degree 5 in each half cell.
template <typename Function>
void for_each_quadrature_point(const ParticleRegion& region, const Function& function) {
  const PatchGeometry& patch = region.get_geometry();
  region.for_each_cell([&](const Index& cell) {
    Box{{}, {6, 6, patch.dimension_count == 3 ? 6 : 1}}.for_each_index([&](const Index& node) {
      Point position = patch.get_cell_center(cell);
      double volume = patch.get_cell_volume();
      for (int axis = 0; axis < patch.dimension_count; ++axis) {
        position[axis] +=
            ((node[axis] < 3 ? -1 : 1) + (node[axis] % 3 - 1) * std::sqrt(0.6)) * patch.cell_size[axis] / 4;
        volume *= (node[axis] % 3 == 1 ? 8.0 : 5.0) / 36;
      }
      function(position, volume);
    });
  });
}

/// The faces have the weight x^`exponent`.
void add_diffusion(SimulationBase& simulation, int exponent = 0) {
  simulation.add_flux_update("diffuse", kDepositField, 1e-3, [=](Region& region, int axis, const OutputView& flux) {
    const InputView u = region.read(kDepositField);
    const PatchGeometry& patch = region.get_geometry();
    region.for_each_face(axis, [&](const Index& face) {
      const double x = patch.get_cell_center(face)[0] - (axis == 0 ? patch.cell_size[0] / 2 : 0);
      flux(face) = std::pow(x, exponent) * (u(shift_index(face, axis, -1)) - u(face));
    });
  });
}

TEST(Deposits, OfAUniformGasStayUniformInRandomPrograms) {
  for (int seed = 0; seed < 48; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const int dimension_count = seed % 6 == 5 ? 3 : 2;
    const int exponent = static_cast<int>(random() % 3);  // Of the radius, in the weight.
    MeshOptions options{.root_patches = {2, 3, 1}, .patch_cells = 4, .max_level = 4 - dimension_count};
    if (exponent > 0) options.boundaries[0] = Boundary::kWall;
    if (random() % 2 == 0) options.boundaries[1] = Boundary::kWall;
    if (random() % 3 == 0) options.refined_axes[random() % dimension_count] = false;
    if (random() % 2 == 0) options.connections = {{.axis = 1, .from = {{1, 2, 0}, {2, 3, 1}}, .to = {1, 1, 0}}};
    SimulationBase simulation(dimension_count, options);
    FieldOptions field{.halo_width = 1};
    if (exponent > 0) {
      field.volume_weight = [=](const Point& center, const Point& size) {
        return exponent == 1 ? center[0] : center[0] * center[0] + size[0] * size[0] / 12;
      };
      field.volume_weight_axes = {true, random() % 2 == 0, false};
    }
    simulation.add_field("density", field);
    simulation.set_initializer([](Region&) {});
    simulation.set_refinement_criterion(create_random_criterion(seed));
    const auto deposit = [=](ParticleRegion& region) {
      const DepositView amounts = region.deposit(kDepositField);
      for_each_quadrature_point(region, [&](const Point& position, double volume) {
        amounts.add(position, region.get_step_fraction() * volume * std::pow(position[0], exponent));
      });
    };
    const auto add_body = [&] {
      // The deposit precedes the flux correction, follows it, or lies between two stages.
      const auto order = random() % 3;
      if (order > 0) add_diffusion(simulation, exponent);
      simulation.add_particle_kernel("deposit", deposit).adds_to(kDepositField);
      if (order != 1) add_diffusion(simulation, exponent);
    };
    seed % 4 < 2 ? simulation.add_subcycle(add_body) : add_body();
    for (const StepSnapshot& step : run_simulation(simulation, 5))
      ASSERT_THAT(list_field_values(step, kDepositField), Each(DoubleNear(step.commit.step.value, 1e-10)));
  }
}

TEST(Deposits, ReachTheMidpointHalosIfAnEarlierKernelCreatesTheirParticles) {
  struct Photon {
    Point position;
    ParticleId id;
    double energy;
  };
  Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 2, .max_level = 2});
  simulation.add_field("energy", {.halo_width = 1});
  const Field rate = simulation.add_field("rate", {.halo_width = 1});
  const auto photons = simulation.add_particles<Photon>("photons");
  simulation.set_initializer(create_profile_kernel(rate, [](const Point&) { return 1; }));
  simulation.set_refinement_criterion(create_random_criterion(1));
  const auto emit = [=](ParticleRegion& region) {
    const FieldInterpolator rate_at = region.interpolate(rate);
    for_each_quadrature_point(region, [&](const Point& position, double volume) {
      region.create_particle(photons, {position, 0, region.get_step_fraction() * volume * rate_at(position)});
    });
  };
  const auto absorb = [=](ParticleRegion& region) {
    const DepositView amounts = region.deposit(kDepositField);
    region.update_particles(photons, [&](Photon& photon) {
      amounts.add(photon.position, photon.energy);
      return ParticleFate::kRemove;
    });
  };
  simulation.add_subcycle([&] {
    add_diffusion(simulation);
    simulation.add_particle_kernel("emit", emit).writes(photons).reads(rate);
    simulation.add_particle_kernel("absorb", absorb).writes(photons).adds_to(kDepositField).set_particles_per_task(100);
  });
  EXPECT_THAT(list_field_values(run_simulation(simulation, 4, true).back(), kDepositField), Each(DoubleNear(4, 1e-10)));
}

TEST(Deposits, IntoSeveralFieldsReachTheMidpointHalosOfEach) {
  Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 4, .max_level = 2});
  const std::array fields{simulation.add_field("density", {.halo_width = 1, .component_count = 2}),
                          simulation.add_field("energy", {.halo_width = 1})};
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(create_random_criterion(1));
  simulation.add_subcycle([&] {
    for (const Field field : fields) {
      const int component_count = field == fields[0] ? 2 : 1;
      simulation.add_flux_update("diffuse", field, 1e-3, [=](Region& region, int axis, const OutputView& flux) {
        region.for_each_face(axis, [&, u = region.read(field)](const Index& face) {
          for (int component = 0; component < component_count; ++component)
            flux(face, component) = u(shift_index(face, axis, -1), component) - u(face, component);
        });
      });
      const auto deposit = [=](ParticleRegion& region) {
        for_each_quadrature_point(region, [&](const Point& position, double volume) {
          for (int component = 0; component < component_count; ++component)
            region.deposit(field).add(position, component_count * region.get_step_fraction() * volume, component);
        });
      };
      simulation.add_particle_kernel("deposit", deposit).adds_to(field);
    }
  });
  const StepSnapshot step = run_simulation(simulation, 4, true).back();
  EXPECT_THAT(list_field_values(step, fields[0]), Each(DoubleNear(8, 1e-10)));
  EXPECT_THAT(list_field_values(step, fields[1]), Each(DoubleNear(4, 1e-10)));
}

/// Has a fine stripe, and a beam that moves half a coarse cell per step and deposits a source of 1. If
/// `splits_moves`, a coarse move deposits once for each fine substep.
std::vector<double> deposit_beam(bool is_subcycled, double deposit_fraction, bool splits_moves = false) {
  struct Beam {
    std::array<double, 2> position;
    ParticleId id;
  };
  Simulation<2> simulation({.root_patches = {4, 1}, .patch_cells = 4, .max_level = 1, .refine_initial_state = true});
  simulation.add_field("source");
  const auto beam = simulation.add_particles<Beam>("beam");
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.49));
  simulation.set_particle_initializer(beam, [=](ParticleRegion& region) {
    Box{{}, {128, 16, 1}}.for_each_index([&](const Index& index) {
      const std::array position{(index[0] + 0.5) / 128, (index[1] + 0.5) / 16};
      if (region.contains_position(position)) region.create_particle(beam, {position});
    });
  });
  const auto advance = [=](ParticleRegion& region) {
    const DepositView amounts = region.deposit(kDepositField);
    const double fraction = region.get_step_fraction();
    const int part_count = splits_moves ? 2 >> region.get_geometry().level : 1;
    const double part_fraction = fraction / part_count;
    region.update_particles(beam, [&](Beam& particle) {
      const auto [x, y] = particle.position;
      for (int part = 0; part < part_count; ++part)
        amounts.add(std::array{x + (part + deposit_fraction) * part_fraction / 32, y}, part_fraction / 2048);
      particle.position[0] += fraction / 32;
    });
  };
  const auto add_body = [&] {
    simulation.add_particle_kernel("advance", advance).moves(beam).adds_to(kDepositField, 2);
  };
  is_subcycled ? simulation.add_subcycle(add_body) : add_body();
  return list_field_values(run_simulation(simulation, 2).back(), kDepositField);
}

TEST(Deposits, OfABeamAreEvenAtAnyPointOfTheMove) {
  for (const double fraction : {0.0, 0.5, 1.0}) EXPECT_THAT(deposit_beam(false, fraction), Each(DoubleNear(1, 1e-12)));
}

TEST(Deposits, AfterAMoveAreEvenAtTheCornersOfLevels) {
  struct Marker {
    Point position;
    ParticleId id;
  };
  for (int seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    const int dimension_count = seed < 6 ? 2 : 3;
    SimulationBase simulation(dimension_count,
                              {.root_patches = {2, 2, 2}, .patch_cells = 4, .max_level = 4 - dimension_count});
    simulation.add_field("density");
    const auto markers = simulation.add_particles<Marker>("markers");
    simulation.set_initializer([](Region&) {});
    simulation.set_refinement_criterion(create_random_criterion(seed));
    // The lattice has two points per cell of the finest level.
    const double spacing = dimension_count == 2 ? 1.0 / 64 : 1.0 / 32;
    const auto deposit = [=](ParticleRegion& region) {
      const PatchGeometry& patch = region.get_geometry();
      const auto count = static_cast<int>(4 * patch.cell_size[0] / spacing);
      Box{{}, {count, count, dimension_count == 3 ? count : 1}}.for_each_index([&](const Index& index) {
        Point position = patch.lower;
        for (int axis = 0; axis < dimension_count; ++axis)
          position[axis] += (index[axis] + 0.5 + ((seed + axis) % 3 == 0 ? -1 : 2)) * spacing;
        region.deposit(kDepositField).add(position, std::pow(spacing, dimension_count));
      });
    };
    auto kernel = simulation.add_particle_kernel("deposit", deposit).writes(kDepositField, 2);
    if (seed % 2 == 0) kernel.moves(markers);
    for (const StepSnapshot& step : run_simulation(simulation, 5))
      ASSERT_THAT(list_field_values(step, kDepositField), Each(DoubleNear(1, 1e-12)));
  }
}

TEST(Deposits, BeyondThePatchAreEvenAtACornerWithOneGhostLayer) {
  Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 4, .max_level = 1, .refine_initial_state = true});
  simulation.add_field("density");
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion([](const Region& region) {
    return region.get_geometry().position == Index{} ? Refinement::kRefine : Refinement::kKeep;
  });
  const auto deposit = [](ParticleRegion& region) {
    Box{{}, {64, 64, 1}}.for_each_index([&](const Index& index) {
      const auto get_position = [&](double shift) {
        return std::array{(index[0] + shift) / 64, (index[1] + shift) / 64};
      };
      if (region.contains_position(get_position(0.5))) region.deposit(kDepositField).add(get_position(1.5), 1.0 / 4096);
    });
  };
  simulation.add_particle_kernel("deposit", deposit).writes(kDepositField);
  const std::vector<double> density = list_field_values(run_simulation(simulation, 2).back(), kDepositField);
  EXPECT_THAT(density, Each(DoubleNear(1, 1e-12)));
}

/// A lattice of points with 2 components is shifted by half of the finest cell. Returns their densities as deposited
/// by the patches of the former positions, and by those of the new ones.
std::array<std::vector<double>, 2> deposit_shifted_lattice(int seed) {
  struct Marker {
    Point position;
    ParticleId id;
  };
  std::mt19937 random(seed);
  const int dimension_count = seed % 4 == 3 ? 3 : 2;
  const bool has_twist = seed % 3 == 1, has_transform = seed % 3 == 2;
  MeshOptions options{.root_patches = {2, 2, 2}, .patch_cells = 4, .max_level = 4 - dimension_count};
  if (has_twist && dimension_count == 2) add_twist_connection(options, 0.23);
  if (has_twist && dimension_count == 3) {
    options.root_patches[2] = 1;
    options.refined_axes[2] = false;
    options.connections = {
        {.axis = 1, .from = {{0, 1, 0}, {2, 2, 1}}, .twist_shift = TwistShift{2, [](const Point&) { return 0.23; }}}};
  }
  if (has_transform) {
    // A rotation by a right angle, which is not its own inverse.
    const auto rotate_values = [](const ConnectionValues& face) {
      const double sign = face.is_upper ? -1 : 1;
      face.box.for_each_index([&](const Index& index) {
        face.values(index, 1) = sign * std::exchange(face.values(index, 0), -sign * face.values(index, 1));
      });
    };
    options.connections = {{.axis = 1, .from = {{0, 1, 0}, {2, 2, dimension_count - 1}}, .transform = rotate_values}};
  }
  SimulationBase simulation(dimension_count, options);
  const std::array fields{simulation.add_field("actual", {.component_count = 2}),
                          simulation.add_field("expected", {.component_count = 2})};
  const auto markers = simulation.add_particles<Marker>("markers");
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(create_random_criterion(seed));
  const int point_count = dimension_count == 2 ? 64 : 32;
  const Index shift{random() % 2 == 0 ? -1 : 1, random() % 2 == 0 ? -1 : 1, dimension_count == 3 ? 1 : 0};
  const auto deposit = [=](ParticleRegion& region) {
    const PatchGeometry& patch = region.get_geometry();
    Box points = get_cell_box({});
    for (int axis = 0; axis < dimension_count; ++axis) {
      points.lower[axis] = static_cast<int>(std::lround(patch.lower[axis] * point_count));
      points.upper[axis] = points.lower[axis] + static_cast<int>(std::lround(4 * patch.cell_size[axis] * point_count));
    }
    const auto get_position = [=](const Index& point) {
      return Point{(point[0] + 0.5) / point_count, (point[1] + 0.5) / point_count, (point[2] + 0.5) / point_count};
    };
    // A twist-shift smooths the amounts of a cell, so those are even.
    const auto get_amount = [&](const Index& point) {
      const auto wrap_index = [&](int axis) { return (point[axis] + point_count) % point_count; };
      const double amount = has_twist ? 1 : hash_to_unit({wrap_index(0), wrap_index(1), wrap_index(2)});
      return amount * region.get_step_fraction() / std::pow(point_count, dimension_count);
    };
    points.for_each_index([&](const Index& point) {
      const Index next{point[0] + shift[0], point[1] + shift[1], point[2] + shift[2]};
      const Index former{point[0] - shift[0], point[1] - shift[1], point[2] - shift[2]};
      region.deposit(fields[0]).add(get_position(next), get_amount(point));
      const bool has_crossed = has_transform && (former[1] < 0 || former[1] >= point_count);
      region.deposit(fields[1]).add(get_position(point), (has_crossed ? shift[1] : 1) * get_amount(former),
                                    int{has_crossed});
    });
  };
  const auto add_body = [&] {
    auto kernel = simulation.add_particle_kernel("deposit", deposit);
    kernel.adds_to(fields[0], 1 + static_cast<int>(random() % 2)).adds_to(fields[1]);
    if (random() % 2 == 0) kernel.moves(markers);
  };
  random() % 2 == 0 ? simulation.add_subcycle(add_body) : add_body();
  const StepSnapshot step = run_simulation(simulation, 4).back();
  return {list_field_values(step, fields[0]), list_field_values(step, fields[1])};
}

TEST(Deposits, BeyondThePatchEqualThoseOfThePatchThatHoldsThePosition) {
  for (int seed = 0; seed < 36; ++seed) {
    const auto [actual, expected] = deposit_shifted_lattice(seed);
    EXPECT_THAT(actual, testing::Pointwise(DoubleNear(1e-11), expected)) << "seed " << seed;
  }
}

TEST(Deposits, OfABeamAtTheMiddleOfTheMoveAreNearlyEvenInASubcycle) {
  EXPECT_THAT(deposit_beam(true, 0.5), Each(DoubleNear(1, 0.02)));
}

TEST(Deposits, OfABeamAtEachFinestSubstepAreEvenInASubcycle) {
  EXPECT_THAT(deposit_beam(true, 0, true), Each(DoubleNear(1, 1e-12)));
}

// Expected to fail: see the known issues in README.md.
TEST(Deposits, OfABeamAreEvenInASubcycle) {
  const std::vector<double> source = deposit_beam(true, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(source, Each(DoubleNear(1, 0.02))), "source");
}

TEST(Deposits, InGhostCellsReachTheCellsThatTheyOverlapOnAnyLevel) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const int dimension_count = seed % 4 < 2 ? 2 : 3;
    const int cell_count = dimension_count == 3 ? 4 : 4 + seed % 3 * 2;
    const int max_level = seed % 2 == 0 ? dimension_count : 6 - dimension_count;
    const MeshOptions options{
        .root_patches = {2, 2, 2}, .patch_cells = cell_count, .max_level = max_level, .refine_initial_state = true};
    SimulationBase simulation(dimension_count, options);
    simulation.add_field("density");
    simulation.set_initializer([](Region&) {});
    const double target = seed % 2 == 0 ? 0.501 : 0.74;
    simulation.set_refinement_criterion([=](const Region& region) {
      const PatchGeometry& patch = region.get_geometry();
      const bool has_target = std::ranges::all_of(std::span(patch.lower).first(dimension_count), [&](double lower) {
        return lower <= target && target < lower + cell_count * patch.cell_size[0];
      });
      return has_target ? Refinement::kRefine : Refinement::kKeep;
    });
    // The first root patch fills the cube beyond its upper corner.
    const auto deposit = [=](ParticleRegion& region) {
      const PatchGeometry& patch = region.get_geometry();
      if (patch.level > 0 || patch.position != Index{}) return;
      const int end = cell_count * 3 / 2;
      const bool is_3d = dimension_count == 3;
      Box{{cell_count, cell_count, is_3d ? cell_count : 0}, {end, end, is_3d ? end : 1}}.for_each_index(
          [&](const Index& cell) { region.deposit(kDepositField).add_to_cell(cell, patch.get_cell_volume()); });
    };
    const auto add_body = [&] {
      simulation.add_particle_kernel("deposit", deposit).adds_to(kDepositField, cell_count / 2);
    };
    seed < 4 ? simulation.add_subcycle(add_body) : add_body();
    const StepSnapshot step = run_simulation(simulation, max_level + 1).back();
    const Topology topology(dimension_count, options);
    for (const PatchSnapshot& patch : step.patches) {
      const PatchGeometry geometry = topology.get_geometry(patch.id, patch.get_location());
      const double* density = patch.get_values(kDepositField).data();
      topology.get_cell_box().for_each_index([&](const Index& cell) {
        const Point center = geometry.get_cell_center(cell);
        const bool is_filled = std::ranges::all_of(std::span(center).first(dimension_count), [](double coordinate) {
          return std::abs(coordinate - 0.625) < 0.125;
        });
        ASSERT_NEAR(*density++, is_filled ? 1 : 0, 1e-12);
      });
    }
  }
}

TEST(Deposits, PassThroughTheLinearPartOfATransform) {
  // The components rotate by 90 degrees in each turn along x, and get a jump.
  const auto rotate = [](const ConnectionValues& crossing) {
    const double sign = crossing.is_upper ? -1 : 1;
    crossing.box.for_each_index([&](const Index& cell) {
      const double first = crossing.values(cell, 0);
      crossing.values(cell, 0) = -sign * crossing.values(cell, 1) + 4;
      crossing.values(cell, 1) = sign * first;
    });
  };
  Simulation<2> simulation({.root_patches = {2, 2},
                            .patch_cells = 2,
                            .upper = {4, 4},
                            .connections = {{.axis = 0, .from = {{1, 0, 0}, {2, 1, 1}}, .transform = rotate}}});
  simulation.add_field("current", {.component_count = 2});
  simulation.set_initializer([](Region&) {});
  const auto deposit = [](ParticleRegion& region) {
    const Index& position = region.get_geometry().position;
    if (position == Index{1, 0, 0}) region.deposit(kDepositField).add_to_cell({2, 0, 0}, 1);
    if (position == Index{1, 1, 0}) region.deposit(kDepositField).add_to_cell({2, -1, 0}, 2);
    if (position == Index{0, 0, 0}) region.deposit(kDepositField).add_to_cell({-1, 0, 0}, 3);
  };
  simulation.add_particle_kernel("deposit", deposit).writes(kDepositField);
  const StepSnapshot step = run_simulation(simulation, 1).back();
  for (const PatchSnapshot& patch : step.patches) {
    std::vector<double> expected(8);
    if (patch.get_location().position == Index{0, 0, 0}) expected = {0, 0, 0, 0, 1, 0, 2, 0};
    if (patch.get_location().position == Index{1, 0, 0}) expected = {0, 0, 0, 0, 0, -3, 0, 0};
    EXPECT_THAT(patch.get_values(kDepositField), testing::ElementsAreArray(expected));
  }
}

TEST(Deposits, OfSeveralBatchesOfTasksAreAllAdded) {
  struct Ion {
    Point position;
    ParticleId id;
  };
  Simulation<3> simulation({.root_patches = {1, 1, 1}, .patch_cells = 32});
  simulation.add_field("moments", {.component_count = 10});
  const auto ions = simulation.add_particles<Ion>("ions");
  simulation.set_initializer([](Region&) {});
  simulation.set_particle_initializer(ions, [=](ParticleRegion& region) {
    for (int index = 0; index < 7; ++index) region.create_particle(ions, {{0.1 * index, 0.5, 0.5}});
  });
  const auto deposit = [=](ParticleRegion& region) {
    region.for_each_particle(ions, [&](const Ion& ion) { region.deposit(kDepositField).add(ion.position, 1, 9); });
  };
  simulation.add_particle_kernel("deposit", deposit).reads(ions).writes(kDepositField).set_particles_per_task(1);
  EXPECT_NEAR(integrate_field(run_simulation(simulation, 2, true).back(), kDepositField, 3), 7 * 32768, 1e-6);
}

}  // namespace
}  // namespace nudge::mesh
