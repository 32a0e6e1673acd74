// Related components keep their relation in any order of their solves, and unrelated ones are of second order.
#include <gmock/gmock.h>

#include <cmath>

#include "mesh/cell_fields.h"
#include "mesh/testing/profiles.h"
#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

enum class SolveOrder : std::uint8_t { kAxesOutside, kComponentsOutside, kWithKernels, kThroughCopy, kAfterOwnUpdate };

using ComponentProfile = std::function<double(const Point&, int component)>;

constexpr double kSurveyDiffusivity = 1e-3;

/// Diffuses each component along axis 1 and then along axis 0. The left half of the mesh is refined.
class SplitDiffusion {
 public:
  SplitDiffusion(int patch_cells, const FieldOptions& options, SolveOrder order, const ComponentProfile& get_value)
      : simulation_({.root_patches = {4, 4}, .patch_cells = patch_cells, .max_level = 1, .refine_initial_state = true}),
        state_(simulation_.add_field("state", options)),
        component_count_(options.component_count) {
    simulation_.set_refinement_criterion(create_half_space_criterion(0, 0.49));
    simulation_.set_initializer([=, this](Region& region) {
      region.for_each_cell([&, u = region.write(state_)](const Index& cell) {
        for (int index = 0; index < component_count_; ++index)
          u(cell, index) = get_value(region.get_geometry().get_cell_center(cell), index);
      });
    });
    const Field copy = simulation_.add_field("copy", {.lifetime = Lifetime::kStep});
    for (int component = 0; component < component_count_; ++component) {
      if (order == SolveOrder::kAfterOwnUpdate) add_update(state_, {state_, component}, {state_, component}, true);
      if (order == SolveOrder::kThroughCopy) add_update(copy, copy, {state_, component});
      const FieldComponent values = order == SolveOrder::kThroughCopy ? copy : FieldComponent(state_, component);
      add_solve(values, 1);
      if (order == SolveOrder::kWithKernels) add_update(state_, values, values);
      if (order != SolveOrder::kAxesOutside) add_solve(values, 0);
      if (order == SolveOrder::kThroughCopy) add_update(state_, {state_, component}, copy);
    }
    for (int component = 0; component < component_count_ && order == SolveOrder::kAxesOutside; ++component)
      add_solve({state_, component}, 0);
  }

  /// The maximum of measure(center, components) over all cells.
  [[nodiscard]] double find_maximum(
      const std::function<double(const Point&, const std::vector<double>&)>& measure) const {
    const Topology topology = read_topology(simulation_.get_configuration());
    double maximum = 0;
    for (const StepSnapshot step = run_simulation(simulation_, 2).back(); const PatchSnapshot& patch : step.patches) {
      const InputView view = make_view(patch.get_values(state_).data(), topology.get_cell_box());
      topology.get_cell_box().for_each_index([&](const Index& cell) {
        std::vector<double> values(component_count_);
        for (int index = 0; index < component_count_; ++index) values[index] = *view.get_address(cell, index);
        maximum = std::max(
            maximum, measure(topology.get_geometry(patch.id, patch.get_location()).get_cell_center(cell), values));
      });
    }
    return maximum;
  }

 private:
  void add_solve(FieldComponent values, int axis) {
    simulation_.add_elliptic_solve("diffuse",
                                   {values, {values.field, values.component}, 1.0, {kSurveyDiffusivity}, {axis}});
  }

  /// Sets `target`, a component of `field`, to `source`, with a linear change that keeps a sum of 1 if `is_scaled`.
  void add_update(Field field, FieldComponent target, FieldComponent source, bool is_scaled = false) {
    const auto update_values = [=, state = state_, mean = 1.0 / std::min(component_count_, 3)](Region& region) {
      const OutputView output = region.write(field);
      region.for_each_cell([&](const Index& cell) {
        for (int index = 0; index < output.component_count && field == state; ++index)
          output(cell, index) = region.read(state)(cell, index);
        const double value = region.read(source.field)(cell, source.component);
        output(cell, target.component) = is_scaled ? value + (value - mean) * 0.01 * (cell[1] % 2) : value;
      });
    };
    simulation_.add_kernel("update", update_values).reads_local(state_).reads_local(source.field).writes(field);
  }

  Simulation<2> simulation_;
  Field state_;
  int component_count_;
};

bool are_nonnegative(std::span<const double> values) { return std::ranges::min(values) >= 0; }

TEST(ComponentSurvey, GivesUnrelatedComponentsTheSecondOrder) {
  for (const SolveOrder order :
       {SolveOrder::kAxesOutside, SolveOrder::kComponentsOutside, SolveOrder::kWithKernels, SolveOrder::kThroughCopy}) {
    for (const int component_count : {2, 3, 5}) {
      for (const bool has_test : {false, true}) {
        // The last two of five components are a copy of the first and a constant.
        const auto get_wave = [](const Point& point, int index) {
          const int number = index == 4 ? 0 : 1 + index % 3 / 2;
          return std::pair(std::cos(kTwoPi * number * point[1] + index % 3), kTwoPi * number);
        };
        const auto measure_error = [&](int patch_cells) {
          FieldOptions options{.component_count = component_count};
          if (has_test) options.is_admissible = are_nonnegative;
          const SplitDiffusion program(patch_cells, options, order,
                                       [&](const Point& point, int index) { return 2 + get_wave(point, index).first; });
          return program.find_maximum([&](const Point& center, const std::vector<double>& values) {
            double error = 0;
            for (int index = 0; index < component_count; ++index) {
              const auto [wave, wave_number] = get_wave(center, index);
              error = std::max(
                  error, std::abs(values[index] - 2 - wave / (1 + kSurveyDiffusivity * wave_number * wave_number)));
            }
            return error;
          });
        };
        EXPECT_GT(measure_error(16) / measure_error(32), 3.2)
            << static_cast<int>(order) << " " << component_count << " " << has_test;
      }
    }
  }
}

TEST(ComponentSurvey, KeepsTheSumOfFractionsOfAnySize) {
  for (const SolveOrder order : {SolveOrder::kAxesOutside, SolveOrder::kComponentsOutside, SolveOrder::kWithKernels,
                                 SolveOrder::kThroughCopy, SolveOrder::kAfterOwnUpdate}) {
    for (const int component_count : {2, 3, 4}) {
      for (const auto& [first_size, second_size] : {std::pair{1.0, 1.0}, {1.0, 1e-9}, {1e-5, 1e-5}, {1e-9, 1e-9}}) {
        const auto get_fraction = [&, sizes = std::array{first_size, second_size}](const Point& point, int index) {
          const double lower = 0.5 + 0.5 * std::tanh(60 * (point[1] - 0.42)),
                       upper = 0.5 + 0.5 * std::tanh(60 * (point[1] - 0.47));
          const double first = sizes[0] * upper, second = component_count > 2 ? sizes[1] * (lower - upper) : 0;
          return std::array{first, 1 - first - second, second, 2 + std::sin(kTwoPi * point[1])}[index];
        };
        const SplitDiffusion program(8, {.component_count = component_count}, order, get_fraction);
        const double error = program.find_maximum([&](const Point&, const std::vector<double>& values) {
          return std::abs(values[0] + values[1] + (component_count > 2 ? values[2] : 0) - 1);
        });
        EXPECT_LT(error, 1e-12) << static_cast<int>(order) << " " << component_count << " " << first_size << " "
                                << second_size;
      }
    }
  }
}

}  // namespace
}  // namespace nudge::mesh
