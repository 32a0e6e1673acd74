// The name and range of every workload key, shared by the parser and the formatter.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string_view>

#include "stencil/workload.h"

namespace nudge::stencil {

/// Indexed by DtReduction.
inline constexpr std::array<std::string_view, 3> kDtReductionNames{"none", "every_step", "lagged"};

/// Both ends are allowed.
template <typename Number>
struct Range {
  Number min;
  Number max;
};
using IntegerRange = Range<std::int64_t>;
using FloatRange = Range<double>;

inline constexpr std::int64_t kMaxStepCount = 1'000'000'000'000;
inline constexpr std::int64_t kMaxPayloadKib = 16 << 20;
inline constexpr FloatRange kFractionRange{0, 1};
inline constexpr FloatRange kCostRange{0, 3'600'000};

// Each overload calls visit(name, member, range) for the keys of one table. DtReduction has no range argument.

void visit_keys(Workload& workload, auto& visit) {
  using Limits = std::numeric_limits<std::int64_t>;
  visit("seed", workload.seed, IntegerRange{Limits::min(), Limits::max()});
}

void visit_keys(MeshSettings& mesh, auto& visit) {
  visit("dimensions", mesh.dimensions, IntegerRange{2, 3});
  visit("patches_per_node", mesh.patches_per_node, FloatRange{1e-6, 1e9});
  visit("patch_cells", mesh.patch_cells, IntegerRange{2, 16'384});
  visit("fields", mesh.fields, IntegerRange{1, 65'536});
  visit("halo_width", mesh.halo_width, IntegerRange{1, 16'384});
  visit("regrid_interval", mesh.regrid_interval, IntegerRange{1, 1'000'000'000});
}

void visit_keys(StepSettings& steps, auto& visit) {
  visit("count", steps.count, IntegerRange{1, kMaxStepCount});
  visit("stages", steps.stages, IntegerRange{1, 1000});
  visit("interior_tasks", steps.interior_tasks, IntegerRange{0, 100'000});
  visit("dt_reduction", steps.dt_reduction);
  visit("solver_iterations", steps.solver_iterations, IntegerRange{0, 100'000});
  visit("retry_probability", steps.retry_probability, kFractionRange);
}

void visit_keys(CostSettings& cost, auto& visit) {
  visit("min_ms", cost.min_ms, kCostRange);
  visit("max_ms", cost.max_ms, kCostRange);
  visit("spike_probability", cost.spike_probability, kFractionRange);
  visit("jitter", cost.jitter, kFractionRange);
  visit("limit_ms", cost.limit_ms, kCostRange);
}

void visit_keys(PayloadSettings& payload, auto& visit) {
  visit("patch_fraction", payload.patch_fraction, kFractionRange);
  visit("size_kib", payload.size_kib, IntegerRange{0, kMaxPayloadKib});
  visit("modified_kib", payload.modified_kib, IntegerRange{0, kMaxPayloadKib});
}

void visit_keys(FlareSettings& flare, auto& visit) {
  visit("area_fraction", flare.area_fraction, kFractionRange);
  visit("radius", flare.radius, FloatRange{1e-3, 1e6});
  visit("count", flare.count, IntegerRange{1, kMaxFlareCount});
  visit("refine_levels", flare.refine_levels, IntegerRange{0, 15});
  visit("cost_factor", flare.cost_factor, FloatRange{0, 1e6});
  visit("speed", flare.speed, FloatRange{0, 1e6});
  visit("start_step", flare.start_step, IntegerRange{0, kMaxStepCount});
  visit("ramp_steps", flare.ramp_steps, IntegerRange{0, kMaxStepCount});
  visit("lifetime_steps", flare.lifetime_steps, IntegerRange{1, kMaxStepCount});
}

/// Calls visit(name, settings) for each table except the flares.
void visit_tables(Workload& workload, const auto& visit) {
  visit("mesh", workload.mesh);
  visit("steps", workload.steps);
  visit("cost", workload.cost);
  visit("payload", workload.payload);
}

}  // namespace nudge::stencil
