#include "mesh/index_check.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "mesh/padded_array.h"
#include "nudge/anonymous_mapping.h"

namespace nudge::mesh {
namespace {

thread_local constinit const OutputAccessObserver::Callback* output_access_callback = nullptr;

[[gnu::cold, gnu::noinline]] void report_output_access(const AccessRule& rule, int i, int j, int k, int component) {
  (*output_access_callback)(*rule.field, {i, j, k}, component);
}

/// By axis, how far `index` lies outside `box`. In 64 bits, because the index may have any value.
std::array<std::int64_t, 3> get_distances(const Box& box, const Index& index) {
  const auto get_distance = [&](int axis) {
    const std::int64_t value = index[axis];
    return std::max(std::max(box.lower[axis] - value, value - (box.upper[axis] - 1)), std::int64_t{0});
  };
  return {get_distance(0), get_distance(1), get_distance(2)};
}

std::string describe_cause(const AccessRule& rule, const Index& index) {
  const FieldSpec& field = *rule.field;
  if (field.dimension_count == 2 && index[2] != 0) {
    return "in 2D the third index must be 0, and the component is the fourth argument";
  }
  if (rule.is_output) {
    return "that is outside this task's boxes; use for_each_cell, for_each_face or get_boxes, and access the output "
           "only at the loop's index";
  }
  if (rule.is_interior_task && rule.has_ghosts) {
    return fmt::format(
        "that is more than halo_width = {} from this interior task's box; increase halo_width, or give the kernel the "
        "whole patch with set_interior_task_count(0)",
        field.halo_width);
  }
  const std::int64_t depth = std::ranges::max(get_distances(field.owned_box, index));
  if (depth > field.halo_width) {
    return fmt::format("that needs a halo_width of at least {}, but the field has {}", depth, field.halo_width);
  }
  if (!rule.has_ghosts && field.read_ghosts) {
    return "that is a ghost cell, and the kernel's reads selects components; list this one there, and get its view "
           "from "
           "read_component";
  }
  if (!rule.has_ghosts) {
    return "that is a ghost cell; a kernel needs reads instead of reads_local, a refinement criterion needs the field "
           "in halo_fields, and the initializer has no ghost cells";
  }
  if (field.read_ghosts) {
    const auto distances = get_distances(field.owned_box, index);
    for (int axis = 0; axis < field.dimension_count; ++axis) {
      if (distances[axis] <= field.read_ghosts->widths[axis]) continue;
      return fmt::format("that needs a ghost width of {} along axis {}, but the kernel's reads selects {}",
                         distances[axis], axis, field.read_ghosts->widths[axis]);
    }
  }
  if (field.corner_ghosts) return "that is an edge or corner ghost cell along an axis that corner_axes omits";
  return "that is an edge or corner ghost cell, which needs corner_ghosts = true";
}

/// A box, possibly empty, of which `rule` allows every index but those of get_excluded_box.
Box get_included_box(const AccessRule& rule) {
  const FieldSpec& field = *rule.field;
  if (rule.is_output) return rule.is_interior_task ? rule.interior_box : field.owned_box;
  if (!rule.has_ghosts) return field.owned_box;
  if (!rule.is_interior_task)
    return field.has_all_corners() && !field.read_ghosts ? field.get_padded_box() : field.owned_box;
  return rule.interior_box.is_empty() ? Box{} : field.get_stencil_box(rule.interior_box);
}

Box get_excluded_box(const AccessRule& rule) {
  return rule.is_output && !rule.is_interior_task ? rule.interior_box : Box{};
}

/// The distances along `axis` that are below `-lower` or above `upper`.
constexpr std::uint64_t find_invalid_distances(int axis, int lower, int upper) {
  constexpr int kMax = detail::kMaxConstantOffset;
  const auto get_bits_below = [](int distance) { return detail::get_distance_bit(0, distance) - 1; };
  const std::uint64_t valid = get_bits_below(std::min(upper, kMax) + 1) & ~get_bits_below(-std::min(lower, kMax));
  return (get_bits_below(kMax + 1) & ~valid) * detail::get_distance_bit(axis, -kMax);
}

/// The offsets that may leave a field, or reach its corner ghosts, from some index of a loop of `kind`.
constexpr detail::OffsetSet find_invalid_offsets(int dimension_count, int field_kind, int halo_width, bool has_corners,
                                                 int kind) {
  // How far the field extends beyond the loop's upper end.
  const auto get_slack = [&](int axis) { return int{field_kind == axis} - int{kind == axis}; };
  detail::OffsetSet invalid;
  for (int axis = 0; axis < 3; ++axis) {
    const int width = axis < dimension_count ? halo_width : 0;
    invalid.distances |= find_invalid_distances(axis, width, width + get_slack(axis));
  }
  for (int code = 0; code < 64 && !has_corners; ++code) {
    const Index offset{code % 4 - 1, code / 4 % 4 - 1, code / 16 - 1};
    int outside_count = 0;
    for (int axis = 0; axis < 3; ++axis) outside_count += int{offset[axis] < 0 || offset[axis] > get_slack(axis)};
    if (outside_count > 1) invalid.directions |= std::uint64_t{1} << code;
  }
  return invalid;
}

/// Adds the directions that leave the patch along two axes, of which corner_axes omits one.
void forbid_omitted_corners(const FieldSpec& field, detail::IndexLimits& limits) {
  for (int kind = 0; kind <= detail::kCellLoop; ++kind) {
    // By axis, the directions that leave the patch along it.
    std::array<std::uint64_t, 3> outside{};
    for (int axis = 0; axis < 3; ++axis) {
      constexpr std::array<std::uint64_t, 3> kLowestClass{0x1111111111111111, 0x000f000f000f000f, 0xffff};
      const int slack = int{field.face_axis == axis} - int{kind == axis};
      for (int distance = -1; distance <= 2; ++distance) {
        if (distance < 0 || distance > slack) outside[axis] |= kLowestClass[axis] << ((distance + 1) << 2 * axis);
      }
    }
    for (int axis = 0; axis < 3; ++axis) {
      if (!field.corner_axes[axis])
        limits.invalid_offsets[kind].directions |= outside[axis] & (outside[(axis + 1) % 3] | outside[(axis + 2) % 3]);
    }
  }
}

/// The results of find_invalid_offsets, because kernels may ask for a view at every cell.
struct OffsetTable {
  OffsetTable() {
    Box{{}, {4, 4, detail::kMaxConstantOffset + 2}}.for_each_index([this](const Index& index) {
      const auto [flags, field_kind, halo_width] = index;
      for (int kind = 0; kind <= detail::kCellLoop; ++kind) {
        sets[flags / 2][field_kind][halo_width][flags % 2][kind] =
            find_invalid_offsets(2 + flags / 2, field_kind, halo_width, flags % 2 == 1, kind);
      }
    });
  }

  detail::OffsetSet sets[2][4][detail::kMaxConstantOffset + 2][2][4];
};

}  // namespace

bool AccessRule::allows_index(const Index& index) const {
  if (field == nullptr) return false;
  if (is_output || !has_ghosts || is_interior_task) {
    return get_included_box(*this).contains_index(index) && !get_excluded_box(*this).contains_index(index);
  }
  const auto [di, dj, dk] = get_distances(field->owned_box, index);
  const int width = field->halo_width;
  const auto [width_i, width_j, width_k] =
      field->read_ghosts ? field->read_ghosts->widths : Index{width, width, field->dimension_count == 3 ? width : 0};
  return di <= width_i && dj <= width_j && dk <= width_k && field->has_ghosts_toward(std::array{di, dj, dk});
}

detail::IndexLimits AccessRule::get_limits() const {
  if (field == nullptr || (is_output && OutputAccessObserver::is_active())) {
    // No index passes the inline tests, so each access calls is_index_valid.
    detail::IndexLimits limits{.included = {}, .rule = this};
    std::ranges::fill(limits.invalid_offsets, detail::OffsetSet{~0ULL, ~0ULL});
    return limits;
  }
  detail::IndexLimits limits{.included = convert_to_ranges(get_included_box(*this)),
                             .excluded = convert_to_ranges(get_excluded_box(*this)),
                             .rule = this};
  static const OffsetTable kTable;
  const int halo_width = is_output || !has_ghosts ? 0 : std::min(field->halo_width, detail::kMaxConstantOffset + 1);
  std::ranges::copy(kTable.sets[field->dimension_count - 2][field->face_axis.value_or(detail::kCellLoop)][halo_width]
                               [is_interior_task || field->corner_ghosts],
                    limits.invalid_offsets);
  if (field->corner_ghosts && !field->has_all_corners() && !is_interior_task) forbid_omitted_corners(*field, limits);
  if (!field->read_ghosts || is_output || !has_ghosts || is_interior_task) return limits;
  for (int kind = 0; kind <= detail::kCellLoop; ++kind) {
    for (int axis = 0; axis < 3; ++axis) {
      const int width = field->read_ghosts->widths[axis];
      limits.invalid_offsets[kind].distances |=
          find_invalid_distances(axis, width, width + int{field->face_axis == axis} - int{kind == axis});
    }
  }
  return limits;
}

detail::IndexLimits get_table_limits(const Box& box, const Margins& margins) {
  detail::IndexLimits limits{.included = convert_to_ranges(box)};
  for (int kind = 0; kind <= detail::kCellLoop; ++kind) {
    for (int axis = 0; axis < 3; ++axis) {
      limits.invalid_offsets[kind].distances |=
          find_invalid_distances(axis, margins.lower[axis], margins.upper[axis] - int{kind == axis});
    }
  }
  return limits;
}

std::string AccessRule::describe_violation(const Index& index, int component) const {
  if (field == nullptr)
    return "the fluxes along axis 2 are accessed, but the mesh is 2D; set only those of axes 0 and 1";
  const char* access = is_output ? "written" : "read";
  if (is_single_component && component != 0) {
    return fmt::format("field '{}' is read at component {} of a view from read_component, which has only component 0",
                       field->name, component);
  }
  if (component < 0 || component >= field->component_count) {
    return fmt::format("field '{}' is {} at component {}, but its component_count is {}", field->name, access,
                       component, field->component_count);
  }
  return fmt::format("field '{}' is {} at index ({}): {}", field->name, access, fmt::join(index, ", "),
                     describe_cause(*this, index));
}

OutputAccessObserver::OutputAccessObserver(Callback callback) : callback_(std::move(callback)) {
  output_access_callback = &callback_;
}

OutputAccessObserver::~OutputAccessObserver() { output_access_callback = nullptr; }

bool OutputAccessObserver::is_active() { return output_access_callback != nullptr; }

std::ptrdiff_t count_margin_values(std::ptrdiff_t row_stride, std::ptrdiff_t plane_stride) {
  return (detail::kMaxConstantOffset + 1) * (1 + row_stride + plane_stride) + kCacheLineValueCount;
}

InputView copy_with_margins(InputView view, const Box& box, std::unique_ptr<double[]>& storage) {
  const double* first = view.get_address(box.lower);
  const double* end = view.get_address({box.upper[0], box.upper[1] - 1, box.upper[2] - 1}, view.component_count - 1);
  const std::ptrdiff_t margin = count_margin_values(view.strides[1], view.strides[2]);
  storage = std::make_unique_for_overwrite<double[]>(end - first + 2 * margin);
  double* copy = align_down(storage.get() + margin) + get_cache_line_offset(first);
  std::copy(first, end, copy);
  view.origin = copy + (view.origin - first);
  return view;
}

bool try_speculative_run(absl::FunctionRef<void()> function) {
  using detail::loop_state;
  const auto take_violations = [] { return std::exchange(loop_state.violations, {}) != detail::LoopFlags{}; };
  take_violations();
  thread_local const AnonymousMapping discarded_row((detail::kMaxPatchCells + 1) * sizeof(double));
  detail::discarded_row = static_cast<double*>(discarded_row.get_address());
  try {
    function();
    return !take_violations();
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception&) {
    // An invalid read may be the cause, and the exact checks name it. Any other error recurs.
    return false;
  }
}

void SpeculationControl::run_kernel(const std::function<void(bool is_speculative)>& function) {
  if (try_speculative_run([&] { function(true); })) {
    State expected = State::kUntested;
    if (state_ == expected) state_.compare_exchange_strong(expected, State::kPassed);
    return;
  }
  state_ = State::kFailed;
  function(false);
}

[[gnu::flatten]] bool detail::is_index_valid(const AccessRule* rule, int i, int j, int k,
                                             int output_component) noexcept {
  if (rule == nullptr || !rule->allows_index({i, j, k})) return false;
  if (rule->is_output && OutputAccessObserver::is_active()) report_output_access(*rule, i, j, k, output_component);
  return true;
}

void detail::throw_index_error(const AccessRule* rule, int i, int j, int k, int component) {
  if (rule == nullptr) {
    throw Error(
        fmt::format("index ({}, {}, {}) is outside its view, or component {} exceeds the component_count of its view; "
                    "a view from tabulate_cells covers the region's cells and the margins that it was given",
                    i, j, k, component));
  }
  throw Error(rule->describe_violation({i, j, k}, component));
}

}  // namespace nudge::mesh
