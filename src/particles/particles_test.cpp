// Particles in random combinations with the other features, against paths and sums that the test computes itself.
#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <set>

#include "graph/patch_state.h"
#include "mesh/stored_particles.h"
#include "mesh/testing/profiles.h"
#include "particles/patch_faces.h"
#include "simulator/simulation_run.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// It has padding, which must not reach the digest.
struct Tracer {
  std::int16_t age = 0;
  Point position{};
  ParticleId id = 0;
  Point velocity{};
  Point unfolded_position{};  ///< As if there were no walls and no periodic boundaries.
  Point initial_velocity{};
  double mass = 0;
};

ParticleFate reflect_tracer(Tracer& tracer, const FaceCrossing& wall) {
  wall.reflect_position(tracer);
  tracer.velocity[wall.axis] = -tracer.velocity[wall.axis];
  return ParticleFate::kKeep;
}

std::span<const Tracer> get_tracers(const SimulationBase& simulation, const PatchSnapshot& patch) {
  const BlockId block = list_stored_species(simulation.get_configuration()).front().block;
  return view_as<Tracer>(get_stored_particles(ConstBytes(patch.blocks.at(block))));
}

void create_tracers(ParticleRegion& region, Species<Tracer> tracers, int count, double max_speed) {
  RandomStream& random = region.get_random_stream(tracers);
  const PatchGeometry& patch = region.get_geometry();
  for (int created = 0; created < count && region.get_task_index() == 0; ++created) {
    Tracer tracer{.mass = 1};
    for (int axis = 0; axis < patch.dimension_count; ++axis) {
      tracer.position[axis] =
          patch.lower[axis] + random.draw_uniform() * patch.patch_shape[axis] * patch.cell_size[axis];
      tracer.velocity[axis] = max_speed * (2 * random.draw_uniform() - 1);
    }
    tracer.unfolded_position = tracer.position;
    tracer.initial_velocity = tracer.velocity;
    region.create_particle(tracers, tracer);
  }
}

/// Tracers fly straight, lose mass to a field that diffuses, and are created and removed.
class TracerProgram {
 public:
  static constexpr Field kDensity{0}, kGuide{1};
  static constexpr Reduction kCreatedMass{0};
  static constexpr double kTwist = 0.37;

  explicit TracerProgram(int seed) : random_(seed), simulation(dimension_count, options = draw_options()) {
    FieldOptions field{.halo_width = 2, .corner_ghosts = options.connections.empty() && draw_flag()};
    if (has_weight) field.volume_weight = [](const Point& center, const Point&) { return 2 + center[1]; };
    simulation.add_field("density", field);
    simulation.add_field("guide", {.halo_width = 2});
    simulation.add_reduction("created_mass", Sum{});
    const auto tracers = simulation.add_particles<Tracer>("tracers", {.wall = reflect_tracer});
    const bool is_subcycled = random_() % 3 == 0;
    // In a subcycle, a particle that waits for a coarser neighbor must stay within the ghost cells.
    const double max_speed = is_subcycled ? 0.05 : draw_flag() ? 0.2 : 3;
    simulation.set_initializer(create_profile_kernel(kGuide, [](const Point&) { return 0.25; }));
    simulation.set_particle_initializer(tracers,
                                        [=](ParticleRegion& region) { create_tracers(region, tracers, 9, max_speed); });
    simulation.set_refinement_criterion(create_random_criterion(seed));
    const auto add_creation = [&] {
      const auto create = [=](ParticleRegion& region) {
        create_tracers(region, tracers, 2, max_speed);
        if (region.get_task_index() == 0) region.contribute(kCreatedMass, 2);
      };
      simulation.add_particle_kernel("create", create)
          .writes(tracers)
          .contributes(kCreatedMass)
          .set_particles_per_task(7);
    };
    const auto add_flight = [&] {
      simulation.add_flux_update("diffuse", kDensity, 1e-5, [](Region& region, int axis, const OutputView& flux) {
        const InputView u = region.read(kDensity);
        region.for_each_face(axis, [&](const Index& face) { flux(face) = u(shift_index(face, axis, -1)) - u(face); });
      });
      auto kernel = simulation.add_particle_kernel("fly", std::bind_front(advance_tracers, tracers));
      kernel.moves(tracers).reads(kGuide).adds_to(kDensity, 2).set_particles_per_task(draw_flag() ? 5 : 1000);
    };
    const auto add_body = [&] {
      add_creation();
      is_subcycled ? simulation.add_subcycle(add_flight) : add_flight();
    };
    if (draw_flag()) {
      simulation.add_retry(add_body, [](Control& control) { return control.get_attempt() == 0; });
    } else {
      add_body();
    }
  }

  [[nodiscard]] double sum_masses(const StepSnapshot& step) const {
    const Topology topology(dimension_count, options);
    long double mass = 0;
    for (const PatchSnapshot& patch : step.patches) {
      for (const Tracer& tracer : get_tracers(simulation, patch)) mass += tracer.mass;
      const PatchGeometry geometry = topology.get_geometry(patch.id, patch.get_location());
      const double* density = patch.get_values(kDensity).data();
      topology.get_cell_box().for_each_index([&](const Index& cell) {
        mass += *density++ * geometry.get_cell_volume() * (has_weight ? 2 + geometry.get_cell_center(cell)[1] : 1);
      });
    }
    return static_cast<double>(mass);
  }

  /// From the position that `tracer` must have along `axis`.
  [[nodiscard]] double compute_error(const Tracer& tracer, int axis) const {
    const auto get_turns = [&](int other) {
      return (tracer.unfolded_position[other] - options.lower[other]) / (options.upper[other] - options.lower[other]);
    };
    const double length = options.upper[axis] - options.lower[axis];
    double turns = get_turns(axis);
    if (axis == 0 && !options.connections.empty()) turns += kTwist / length * std::floor(get_turns(1));
    if (options.boundaries[axis] == Boundary::kWall) turns = std::abs(std::remainder(turns, 2));
    return std::abs(std::remainder(options.lower[axis] + turns * length - tracer.position[axis], length));
  }

 private:
  bool draw_flag() { return random_() % 2 == 0; }

  MeshOptions draw_options() {
    MeshOptions drawn{.max_level = static_cast<int>(random_() % (5 - dimension_count)),
                      .refine_initial_state = draw_flag(),
                      .lower = {-0.3, 0.1, 0},
                      .upper = {1.1, 1.7, 1.3}};
    const bool has_twist = random_() % 3 == 0;
    for (int axis = 0; axis < dimension_count; ++axis) {
      drawn.root_patches[axis] = 1 + static_cast<int>(random_() % 3);
      drawn.patch_shape[axis] = draw_flag() ? 4 : 6;
      if (draw_flag() && !(has_twist && axis < 2)) drawn.boundaries[axis] = Boundary::kWall;
    }
    if (has_twist) {
      add_twist_connection(drawn, kTwist);
      drawn.connections[0].from.upper[2] = drawn.root_patches[2];
    }
    return drawn;
  }

  static void advance_tracers(Species<Tracer> tracers, ParticleRegion& region) {
    const DepositView density = region.deposit(kDensity);
    const FieldInterpolator guide = region.interpolate(kGuide);
    const double dt = region.get_step_fraction();
    region.update_particles(tracers, [&](Tracer& tracer, RandomStream& random) {
      const double loss = random.draw_uniform() < 0.1 * dt ? tracer.mass : guide(tracer.position) * tracer.mass;
      density.add(tracer.position, loss);
      tracer.mass -= loss;
      tracer.age = static_cast<std::int16_t>(tracer.age + 4 * dt);
      for (int axis = 0; axis < 3; ++axis) {
        tracer.position[axis] += dt * tracer.velocity[axis];
        tracer.unfolded_position[axis] += dt * tracer.initial_velocity[axis];
      }
      return tracer.mass == 0 ? ParticleFate::kRemove : ParticleFate::kKeep;
    });
  }

  std::mt19937 random_;

 public:
  int dimension_count = draw_flag() ? 2 : 3;
  bool has_weight = draw_flag();
  MeshOptions options;
  SimulationBase simulation;
};

void check_tracers(const TracerProgram& program, const StepSnapshot& step) {
  const Topology topology(program.dimension_count, program.options);
  std::set<ParticleId> ids;
  for (const PatchSnapshot& patch : step.patches) {
    for (const Tracer& tracer : get_tracers(program.simulation, patch)) {
      ASSERT_TRUE(ids.insert(tracer.id).second);
      ASSERT_TRUE(get_position_bounds(topology, patch.get_location()).contains_position(tracer.position));
      ASSERT_EQ(tracer.age % 4, 0) << "the substeps of a particle add up to whole steps";
      for (int axis = 0; axis < program.dimension_count; ++axis) ASSERT_LT(program.compute_error(tracer, axis), 1e-12);
    }
  }
  ASSERT_FALSE(ids.empty());
}

TEST(Particles, FollowTheirPathsAndConserveMassInRandomPrograms) {
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const TracerProgram program(seed);
    const std::vector<StepSnapshot> steps = run_simulation(program.simulation, 8);
    for (std::size_t index = 2; index < steps.size(); ++index) {
      check_tracers(program, steps[index]);
      const double expected = program.sum_masses(steps[index - 1]) + 2.0 * steps[index - 1].patches.size();
      ASSERT_NEAR(program.sum_masses(steps[index]), expected, 1e-13 * expected);
    }
  }
}

TEST(Particles, PassTheChecksOfTheReference) {
  for (const int seed : {1, 2, 3}) EXPECT_EQ(run_simulation(TracerProgram(seed).simulation, 2, true).size(), 2);
}

TEST(Particles, MatchTheReferenceUnderStealingAndFaults) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const TracerProgram program(seed);
    const ExpectedRun expected = compute_expected_run(program.simulation, {4}, 1);
    SimulationOptions options;
    options.cluster.node_count = 5;
    options.faults = {3, {parse_fault_name("kill"), parse_fault_name("power-loss")}};
    options.cluster.simulator.seed = seed;
    options.cluster.machine.worker_count = 2;
    options.cluster.node.control.settings.final_step = {4};
    if (seed % 2 == 0) options.cluster.node.policy = "shuffle";
    SimulationRun run(program.simulation, options);
    run.add_checkers(expected);
    run.start();
    EXPECT_NO_THROW(run.run_until_finished());
  }
}

/// Has a fine and a coarse half from step 1 on, and a tracer at each point of a lattice.
class LatticeProgram {
 public:
  explicit LatticeProgram(ParticleOptions<Tracer> options = {}) {
    tracers = simulation.add_particles<Tracer>("tracers", std::move(options));
    simulation.set_initializer(
        create_profile_kernel(field, [](const Point& point) { return 1 + point[0] + 2 * point[1]; }));
    simulation.set_refinement_criterion(create_half_space_criterion(0, 0.49));
    simulation.set_particle_initializer(tracers, [species = tracers](ParticleRegion& region) {
      Box{{}, {64, 64, 1}}.for_each_index([&](const Index& index) {
        const Point position{(index[0] + 0.5) / 64, (index[1] + 0.5) / 64, 0};
        if (region.contains_position(position))
          region.create_particle(species, {.position = position, .mass = 1.0 / 4096});
      });
    });
  }

  void expect_error(const std::function<void(Tracer&)>& change, const std::string& message, bool moves = true) {
    auto kernel = simulation.add_particle_kernel(
        "change", [&](ParticleRegion& region) { region.update_particles(tracers, change); });
    moves ? kernel.moves(tracers) : kernel.writes(tracers);
    EXPECT_THAT([&] { return run_simulation(simulation, 2); },
                ThrowsMessage<Error>(
                    testing::AllOf(HasSubstr(message), testing::ContainsRegex("particle [0-9]+ of 'tracers'"))));
  }

  Simulation<2> simulation{{.root_patches = {4, 2},
                            .patch_cells = 4,
                            .max_level = 1,
                            .refine_initial_state = true,
                            .boundaries = {Boundary::kWall, Boundary::kWall}}};
  Field field = simulation.add_field("field", {.halo_width = 1});
  Species<Tracer> tracers;
};

TEST(Particles, GiveAUniformDensityAcrossLevelsAndAtWalls) {
  LatticeProgram program;
  const auto deposit = [&](ParticleRegion& region) {
    const DepositView density = region.deposit(program.field);
    region.for_each_particle(program.tracers, [&](const Tracer& tracer) { density.add(tracer.position, tracer.mass); });
  };
  program.simulation.add_particle_kernel("deposit", deposit).reads(program.tracers).writes(program.field);
  EXPECT_THAT(list_field_values(run_simulation(program.simulation, 2).back(), program.field),
              testing::Each(testing::DoubleNear(1, 1e-14)));
}

TEST(Particles, InterpolateALinearFieldExactlyWithoutCornerGhosts) {
  LatticeProgram program;
  int checked_count = 0;
  const auto interpolate = [&](ParticleRegion& region) {
    const FieldInterpolator values = region.interpolate(program.field);
    for (const Tracer& tracer : region.read_particles(program.tracers)) {
      const auto [x, y, z] = tracer.position;
      EXPECT_TRUE((Box{{}, {4, 4, 1}}).contains_index(region.find_cell(tracer.position)));
      if (std::max(std::abs(x - 0.5), std::abs(y - 0.5)) > 0.35) continue;
      EXPECT_NEAR(values(tracer.position), 1 + x + 2 * y, 1e-14);
      ++checked_count;
    }
  };
  program.simulation.add_particle_kernel("interpolate", interpolate).reads(program.tracers).reads(program.field);
  std::ignore = run_simulation(program.simulation, 2);
  EXPECT_EQ(checked_count, 44 * 44);
}

TEST(Particles, AreNamedIfTheyBreakARule) {
  LatticeProgram().expect_error([](Tracer& tracer) { tracer.position[1] += 0.1; }, "through the upper wall of axis 1");
  LatticeProgram().expect_error([](Tracer& tracer) { tracer.position[0] = std::nan(""); }, "has no finite position");
  LatticeProgram().expect_error([](Tracer& tracer) { tracer.position[0] = 1e30; }, "lengths of the domain");
  LatticeProgram().expect_error([](Tracer& tracer) { tracer.position[0] = 0.5; }, "moves, not writes", false);
  LatticeProgram({.wall = [](Tracer&, const FaceCrossing&) {
    return ParticleFate::kKeep;
  }}).expect_error([](Tracer& tracer) { tracer.position[0] -= 0.1; }, "the wall rule has left");
}

TEST(Particles, NeedNoReductionWithinAPromisedNumberOfCrossings) {
  const auto run_flight = [](std::optional<int> crossing_count) {
    LatticeProgram program({.wall = reflect_tracer});
    const auto move = [&](ParticleRegion& region) {
      region.update_particles(program.tracers, [](Tracer& tracer) { tracer.position[0] += 0.3; });
    };
    auto kernel = program.simulation.add_particle_kernel("move", move).moves(program.tracers);
    if (crossing_count) kernel.set_max_patch_crossings(*crossing_count);
    return run_simulation(program.simulation, 3).back().commit.digest;
  };
  EXPECT_TRUE(run_flight(4) == run_flight(std::nullopt));
  EXPECT_THAT([&] { return run_flight(2); }, ThrowsMessage<Error>(HasSubstr("has not arrived after 2 patches")));
}

TEST(Particles, DrawNewNumbersInEachIterationWhileOneSpeciesCreatesAnother) {
  struct Ion {
    std::array<double, 2> position;
    ParticleId id;
  };
  LatticeProgram program;
  const auto ions = program.simulation.add_particles<Ion>("ions");
  std::set<std::uint64_t> words;
  std::size_t draw_count = 0;
  const auto ionize = [&](ParticleRegion& region) {
    const auto draw_word = [&](const auto& /*particle*/, RandomStream& random) {
      words.insert(random());
      ++draw_count;
    };
    region.for_each_particle(program.tracers, draw_word);
    region.update_particles(ions, draw_word);
    for (const Tracer& tracer : region.read_particles(program.tracers))
      region.create_particle(ions, {{1 - tracer.position[0], tracer.position[1]}});
  };
  program.simulation.add_do_while(
      [&] {
        program.simulation.add_particle_kernel("ionize", ionize)
            .reads(program.tracers)
            .moves(ions)
            .set_particles_per_task(100);
      },
      [](Control& control) { return control.get_iteration() < 2; });
  std::ignore = run_simulation(program.simulation, 3);
  EXPECT_EQ(draw_count, (1 + 2 + 3 + 4) * 4096);
  EXPECT_EQ(words.size(), draw_count);
}

TEST(Particles, AreInitializedOrDroppedIfOnlyOneOfTwoRunsHasThem) {
  LatticeProgram with_particles;
  Simulation<2> plain(
      {.root_patches = {4, 2}, .patch_cells = 4, .max_level = 1, .boundaries = {Boundary::kWall, Boundary::kWall}});
  plain.add_field("field");
  plain.set_initializer([](Region&) {});
  for (SimulationBase* simulation : {&plain, &with_particles.simulation})
    simulation->add_kernel("idle", [](Region&) {});
  const auto convert_patch = [](const SimulationBase& source, const SimulationBase& target) {
    PatchState former = PatchState::create_initial(source, 0);
    PatchState patch(former.get_id(), {});
    target.plan_continuation(source.get_configuration()).convert_patch(former, patch);
    return patch;
  };
  const BlockId block = list_stored_species(with_particles.simulation.get_configuration()).front().block;
  EXPECT_EQ(convert_patch(plain, with_particles.simulation).get_block_size(block),
            512 * sizeof(Tracer) + sizeof(std::uint64_t));
  EXPECT_EQ(convert_patch(with_particles.simulation, plain).get_block_size(block), 0);
}

TEST(Particles, TakeTheSideOfAnXPointThatTheirPathDoes) {
  // The upper face of root (0, 0) leads to root (0, 2).
  Simulation<2> simulation({.root_patches = {2, 3},
                            .patch_cells = 2,
                            .upper = {2, 3},
                            .connections = {{.axis = 1, .from = {{0, 0, 0}, {1, 1, 1}}, .to = {0, 2, 0}}}});
  const auto tracers = simulation.add_particles<Tracer>("tracers");
  simulation.set_initializer([](Region&) {});
  simulation.set_particle_initializer(tracers, [=](ParticleRegion& region) {
    for (const Point& position : {Point{0.75, 0.875}, Point{0.875, 0.75}}) {
      if (region.contains_position(position)) region.create_particle(tracers, {.position = position});
    }
  });
  const auto move = [=](ParticleRegion& region) {
    region.update_particles(tracers, [](Tracer& tracer) {
      tracer.position = {tracer.position[0] + 0.5, tracer.position[1] + 0.5};
    });
  };
  simulation.add_particle_kernel("move", move).moves(tracers);
  std::vector<Point> positions;
  const std::vector<StepSnapshot> steps = run_simulation(simulation, 1);
  for (const PatchSnapshot& patch : steps.back().patches)
    std::ranges::transform(get_tracers(simulation, patch), std::back_inserter(positions), &Tracer::position);
  EXPECT_THAT(positions, testing::UnorderedElementsAre(Point{1.25, 2.375}, Point{1.375, 1.25}));
}

TEST(Particles, ContinueByTheNameOfTheirSpecies) {
  const auto add_idle_kernel = [](LatticeProgram& program) { program.simulation.add_kernel("idle", [](Region&) {}); };
  LatticeProgram source, target;
  target.simulation.add_field("another");
  add_idle_kernel(source);
  add_idle_kernel(target);
  PatchState former = PatchState::create_initial(source.simulation, 0);
  const ConstBytes bytes = former.read_block(list_stored_species(source.simulation.get_configuration()).front().block);
  const std::vector expected(bytes.begin(), bytes.end());
  PatchState patch(former.get_id(), {});
  Configuration configuration = source.simulation.get_configuration();
  target.simulation.plan_continuation(configuration).convert_patch(former, patch);
  EXPECT_THAT(patch.read_block(list_stored_species(target.simulation.get_configuration()).front().block),
              testing::ElementsAreArray(expected));
  configuration.at(fmt::format("amr.particles.{}.size_bytes", list_stored_species(configuration).front().block)) = "40";
  EXPECT_THAT([&] { return target.simulation.plan_continuation(configuration); },
              ThrowsMessage<Error>(HasSubstr("Rename the species")));
}

TEST(RandomStream, GivesThePublishedWordsOfPhilox) {
  RandomStream random(RandomStream::Key{}, RandomStream::Position{});
  EXPECT_THAT((std::array{random(), random(), random(), random()}),
              testing::ElementsAre(0x16554d9eca36314cU, 0xdb20fe9d672d0fdcU, 0xd7e772cee186176bU, 0x7e68b68aec7ba23bU));
}

TEST(RandomStream, GivesTheSameWordsInBatches) {
  struct Particle {
    ParticleId id;
  };
  RandomStream generator({1, 2}, {});
  std::vector<Particle> particles(100 * detail::ParticleStreams::kBatchSize + 7);
  for (Particle& particle : particles) particle.id = generator();
  particles[0].id = ~ParticleId{0};
  const RandomStream::Key key{generator(), generator()};
  const RandomStream::Position position{0, generator(), generator()};
  RandomStream shared_stream(key, position);
  detail::ParticleStreams streams(shared_stream);
  for (std::size_t index = 0; index < particles.size(); ++index) {
    RandomStream& stream = streams.restart_stream<Particle>(particles, index);
    RandomStream expected_stream(key, {particles[index].id, position[1], position[2]});
    // No batch follows a particle without a draw, and over 4 draws exceed the words of a batch.
    for (std::uint64_t draw_count = generator() % 2 * (generator() % 10); draw_count > 0; --draw_count)
      ASSERT_EQ(stream(), expected_stream()) << "particle " << index;
  }
}

}  // namespace
}  // namespace nudge::mesh
