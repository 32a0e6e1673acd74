#include "mesh/relaxed_limiter.h"

#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

/// The limited values take over between these differences of the two prolongations, relative to the coarse value.
constexpr double kMaxUnlimitedDifference = 0.003;
constexpr double kMinLimitedDifference = 0.012;

}  // namespace

void relax_limiter(FieldSpec& field, std::vector<double> absolute_tolerances) {
  if (field.prolongation != Prolongation::kLimited) return;
  // The messages then have the stencil of kQuadratic too.
  field.extrapolates_along_normal = true;
  RelaxedLimiter limiter{field, field, std::move(absolute_tolerances)};
  limiter.quadratic_spec.prolongation = Prolongation::kQuadratic;
  field.relaxed_limiter = std::make_shared<const RelaxedLimiter>(std::move(limiter));
}

void prolong_relaxed(const RelaxedLimiter& limiter, const CoarsePatch& coarse, const OutputView& target,
                     const Box& box) {
  const FieldSpec& field = limiter.limited_spec;
  const Box cells = coarsen_box(field, box);
  const Box children = refine_box(field, cells);
  thread_local std::array<std::vector<double>, 2> buffers;
  const OutputView limited = make_scratch_view(buffers[0], field, children);
  const OutputView values = make_scratch_view(buffers[1], field, children);
  prolong_values(field, coarse, limited, children);
  prolong_values(limiter.quadratic_spec, coarse, values, children);
  // One weight for the children keeps their mean, and one for the components keeps their relations and is_admissible.
  const int group_size = field.limits_components_separately && !field.is_admissible ? 1 : field.component_count;
  const auto blend_group = [&](const Index& cell, int first_component) {
    const auto for_each_value = [&](const auto& function) {
      for (int component = first_component; component < first_component + group_size; ++component) {
        refine_box(field, get_cell_box(cell)).for_each_index([&](const Index& child) {
          function(component, *values.get_address(child, component), *limited.get_address(child, component));
        });
      }
    };
    double difference = 0;
    for_each_value([&](int component, double value, double limited_value) {
      const double tolerance = limiter.absolute_tolerances[component % limiter.absolute_tolerances.size()];
      const double magnitude =
          std::abs(*coarse.values.get_address(cell, component)) + tolerance / kMaxUnlimitedDifference;
      difference = std::max(difference, std::abs(value - limited_value) / magnitude);
    });
    if (difference <= kMaxUnlimitedDifference) return;
    const double weight = (difference - kMaxUnlimitedDifference) / (kMinLimitedDifference - kMaxUnlimitedDifference);
    for_each_value([&](int, double& value, double limited_value) {
      value = std::lerp(value, limited_value, std::min(weight, 1.0));
    });
  };
  cells.for_each_index([&](const Index& cell) {
    for (int first = 0; first < field.component_count; first += group_size) blend_group(cell, first);
  });
  copy_values(field, make_input_view(values), target, box);
}

}  // namespace nudge::mesh
