#include "mesh/index_check.h"

#include <fmt/format.h>

#include <algorithm>

namespace nudge::mesh {
namespace {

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
  if (!rule.has_ghosts) {
    return "that is a ghost cell; a kernel needs reads instead of reads_local, a refinement criterion needs the field "
           "in halo_fields, and the initializer has no ghost cells";
  }
  return "that is an edge or corner ghost cell, which needs corner_ghosts = true";
}

/// A box, possibly empty, of which `rule` allows every index but those of get_excluded_box.
Box get_included_box(const AccessRule& rule) {
  const FieldSpec& field = *rule.field;
  if (rule.is_output) return rule.is_interior_task ? rule.interior_box : field.owned_box;
  if (!rule.has_ghosts) return field.owned_box;
  if (!rule.is_interior_task) return field.corner_ghosts ? field.get_padded_box() : field.owned_box;
  if (rule.interior_box.is_empty()) return {};
  Box box = field.grow_box(rule.interior_box, field.halo_width);
  if (field.face_axis) ++box.upper[*field.face_axis];
  return box;
}

Box get_excluded_box(const AccessRule& rule) {
  return rule.is_output && !rule.is_interior_task ? rule.interior_box : Box{};
}

}  // namespace

bool AccessRule::allows_index(const Index& index) const {
  if (is_output || !has_ghosts || is_interior_task || field->corner_ghosts) {
    return get_included_box(*this).contains_index(index) && !get_excluded_box(*this).contains_index(index);
  }
  const auto [di, dj, dk] = get_distances(field->owned_box, index);
  const std::int64_t distance = std::max(std::max(di, dj), dk);
  return distance == di + dj + dk && distance <= field->halo_width && (field->dimension_count == 3 || dk == 0);
}

detail::IndexLimits AccessRule::get_limits() const {
  detail::IndexLimits limits{.included = convert_to_ranges(get_included_box(*this)),
                             .excluded = convert_to_ranges(get_excluded_box(*this)),
                             .rule = this};
  if (is_output || !has_ghosts) return limits;
  limits.max_axial_offset = field->halo_width;
  if (is_interior_task || field->corner_ghosts) limits.max_diagonal_offset = field->halo_width;
  return limits;
}

std::string AccessRule::describe_violation(const Index& index, int component) const {
  const char* access = is_output ? "written" : "read";
  if (component < 0 || component >= field->component_count) {
    return fmt::format("field '{}' is {} at component {}, but its component_count is {}", field->name, access,
                       component, field->component_count);
  }
  return fmt::format("field '{}' is {} at index ({}): {}", field->name, access, fmt::join(index, ", "),
                     describe_cause(*this, index));
}

bool detail::is_index_valid(const AccessRule* rule, int i, int j, int k) noexcept {
  return rule == nullptr || rule->allows_index({i, j, k});
}

void detail::throw_index_error(const AccessRule* rule, int i, int j, int k, int component) {
  if (rule == nullptr) throw Error(fmt::format("component {} exceeds the component_count of its view", component));
  throw Error(rule->describe_violation({i, j, k}, component));
}

}  // namespace nudge::mesh
