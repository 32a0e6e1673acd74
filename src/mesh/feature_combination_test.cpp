// Random combinations of mesh features, with checks that do not rely on the library's own results.
#include <gmock/gmock.h>

#include <cmath>
#include <future>
#include <numeric>
#include <random>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

/// A density that diffuses and decays, a field derived from it, and a tracer that only regrids change.
class CombinedFeatures {
 public:
  static constexpr Field kDensity{0}, kTracer{1}, kMass{2}, kDiffused{3}, kDecayed{4};

  CombinedFeatures(int seed, int interior_task_count) : random_(seed), simulation_(draw_mesh_options()) {
    FieldOptions options{.halo_width = draw_flag() ? 1 : 2, .corner_ghosts = draw_flag() && !has_twist_shift_};
    if (draw_flag()) options.volume_weight = [](const Point& center, const Point&) { return 0.5 + center[1]; };
    for (const char* name : {"density", "tracer", "mass", "diffused", "decayed"}) {
      options.lifetime = name == std::string_view("diffused") ? Lifetime::kStep : Lifetime::kPersistent;
      simulation_.add_field(name, options);
    }
    const auto get_disk = [radius = 0.2 + 0.4 * hash_to_unit({seed})](const Point& point) {
      return std::hypot(point[0] - 0.4, point[1] - 0.3) < radius ? 1.0 : 0.0;
    };
    simulation_.set_initializer([=](Region& region) {
      for (const Field field : {kDensity, kTracer}) create_profile_kernel(field, get_disk)(region);
    });
    simulation_.set_refinement_criterion(create_random_criterion(seed));
    const Field output = draw_flag() ? kDiffused : kDensity;
    const auto add_body = [&] {
      simulation_.add_flux_update("diffuse", kDensity, 1e-4, compute_flux, {.output = output})
          .set_interior_task_count(interior_task_count);
      add_decay_kernel(output);
      add_mass_kernel(options);
    };
    for (int count = 0; count < 2; ++count) draw_flag() ? simulation_.add_subcycle(add_body) : add_body();
  }

  [[nodiscard]] std::vector<StepSnapshot> run_steps() const { return run_simulation(simulation_, 10); }

 private:
  bool draw_flag() { return random_() % 2 == 0; }

  MeshOptions draw_mesh_options() {
    MeshOptions options{.root_patches = {2, 3}, .max_level = 2, .regrid_interval = 2};
    has_twist_shift_ = draw_flag();
    for (const int axis : {0, 1}) {
      options.patch_shape[axis] = 4 << random_() % 3;
      if (draw_flag() && !has_twist_shift_) options.boundaries[axis] = Boundary::kWall;
    }
    if (has_twist_shift_) add_twist_connection(options, 0.11);
    return options;
  }

  static void compute_flux(Region& region, int axis, const OutputView& flux) {
    const InputView density = region.read(kDensity);
    region.for_each_face(axis,
                         [&](const Index& face) { flux(face) = density(shift_index(face, axis, -1)) - density(face); });
  }

  /// Divides `input` between kDensity and kDecayed.
  void add_decay_kernel(Field input) {
    const auto apply_decay = [=](Region& region) {
      const InputView values = region.read(input), decayed = region.read(kDecayed);
      const OutputView new_density = region.write(kDensity), new_decayed = region.write(kDecayed);
      region.for_each_cell([&](const Index& cell) {
        const double loss = 0.01 * values(cell) * values(cell);
        new_density(cell) = values(cell) - loss;
        new_decayed(cell) = decayed(cell) + loss;
      });
    };
    simulation_.add_kernel("decay", apply_decay)
        .reads_local(input)
        .reads_local(kDecayed)
        .writes(kDensity)
        .writes(kDecayed);
  }

  void add_mass_kernel(const FieldOptions& options) {
    const auto compute_mass = [get_weight = options.volume_weight](Region& region) {
      const PatchGeometry& geometry = region.get_geometry();
      const InputView density = region.read(kDensity), decayed = region.read(kDecayed);
      const OutputView mass = region.write(kMass);
      region.for_each_cell([&](const Index& cell) {
        const double weight = get_weight ? get_weight(geometry.get_cell_center(cell), geometry.cell_size) : 1;
        mass(cell) = (density(cell) + decayed(cell)) * weight * geometry.get_cell_volume();
      });
    };
    simulation_.add_kernel("mass", compute_mass).reads_local(kDensity).reads_local(kDecayed).writes(kMass);
  }

  std::mt19937 random_;
  bool has_twist_shift_ = false;
  Simulation<2> simulation_;
};

constexpr int kCombinationCount = 60;

TEST(FeatureCombination, ConservesTheMassThatALaterKernelDerives) {
  const auto sum_masses = [](const StepSnapshot& step) {
    const std::vector<double> masses = list_field_values(step, CombinedFeatures::kMass);
    return static_cast<double>(std::accumulate(masses.begin(), masses.end(), 0.0L));
  };
  int refined_mesh_count = 0;
  for (int seed = 0; seed < kCombinationCount; ++seed) {
    const std::vector<StepSnapshot> steps = CombinedFeatures(seed, seed % 2).run_steps();
    std::vector<double> masses;
    // The mass per cell is valid only if no regrid has followed its kernel.
    for (std::size_t index = 0; index < steps.size(); index += 2) masses.push_back(sum_masses(steps[index]));
    EXPECT_THAT(masses, testing::Each(testing::DoubleNear(masses[0], 1e-14))) << "seed " << seed;
    refined_mesh_count += steps.back().patches.size() != steps.front().patches.size() ? 1 : 0;
  }
  EXPECT_GT(refined_mesh_count, kCombinationCount / 2);
}

TEST(FeatureCombination, KeepsATracerWithinItsBounds) {
  for (int seed = 0; seed < kCombinationCount; ++seed) {
    for (const StepSnapshot& step : CombinedFeatures(seed, 0).run_steps()) {
      const auto [min_value, max_value] = std::ranges::minmax(list_field_values(step, CombinedFeatures::kTracer));
      ASSERT_GE(min_value, 0) << "seed " << seed;
      ASSERT_LE(max_value, 1 + 1e-14) << "seed " << seed;
    }
  }
}

TEST(FeatureCombination, DependsOnNeitherTheTaskSplitNorReusedBuffers) {
  for (int seed = 0; seed < kCombinationCount; ++seed) {
    const auto compute_digest = [=](int task_count) {
      return CombinedFeatures(seed, task_count).run_steps().back().commit.digest;
    };
    // The padded arrays of a new thread hold NaNs, and those of this thread the values of other seeds.
    EXPECT_TRUE(std::async(std::launch::async, compute_digest, 0).get() == compute_digest(3)) << "seed " << seed;
  }
}

TEST(FeatureCombination, ASubstepChangesThePayloadOnceAfterAFluxCorrection) {
  Simulation<2> simulation({.root_patches = {2, 1}, .patch_cells = 4, .max_level = 1, .refine_initial_state = true});
  const Field field = simulation.add_field("substep_count", {.halo_width = 1});
  simulation.set_initializer([](Region& region) {
    if (region.get_geometry().level == 0) region.create_payload(sizeof(double));
  });
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.49));
  const auto count_substep = [=](Region& region) {
    if (region.get_geometry().level > 0) return clear_output(region, field);
    std::fill_n(region.write_array(field), 16, ++view_as<double>(region.write_payload({0, sizeof(double)}))[0]);
  };
  simulation.add_subcycle([&] {
    simulation.add_flux_update("advect", field, 1.0, [](Region&, int, const OutputView&) {})
        .set_task_kind(TaskKind::kCommunication);
    simulation.add_kernel("count", count_substep).writes(field).writes_payload([](Step, std::uint64_t size_bytes) {
      return ByteRange{0, size_bytes};
    });
  });
  EXPECT_EQ(std::ranges::max(list_field_values(run_simulation(simulation, 4).back(), field)), 3);
}

}  // namespace
}  // namespace nudge::mesh
