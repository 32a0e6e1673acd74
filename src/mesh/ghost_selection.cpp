#include "mesh/ghost_selection.h"

#include <fmt/format.h>

#include <limits>

namespace nudge::mesh {
namespace {

constexpr int kMaxSelectableComponentCount = 64;

GhostSubset resolve_selection(const Operation& kernel, const FieldSpec& field, const GhostSelection& selection) {
  GhostSubset subset;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    subset.widths[axis] = selection.widths ? (*selection.widths)[axis] : field.halo_width;
    check_range(kernel.name, fmt::format("the ghost width along axis {} of field '{}' in the reads", axis, field.name),
                subset.widths[axis], 0, field.halo_width);
  }
  if (selection.components.empty()) return subset;
  if (field.component_count > kMaxSelectableComponentCount) {
    throw Error(
        fmt::format("kernel '{}' selects components of field '{}', which has {}; that needs at most {}, so split "
                    "the field or read all its components",
                    kernel.name, field.name, field.component_count, kMaxSelectableComponentCount));
  }
  subset.omitted_components = ~std::uint64_t{0} >> (kMaxSelectableComponentCount - field.component_count);
  for (const int component : selection.components) {
    check_range(kernel.name, fmt::format("a component of field '{}' in the reads", field.name), component, 0,
                field.component_count - 1);
    subset.omitted_components &= ~(std::uint64_t{1} << component);
  }
  return subset;
}

/// True if a boundary kernel or the prolongation may read any ghost cell of `field`, or its messages have other
/// senders.
bool needs_all_ghosts(const Program& program, const Operation& kernel, Field field) {
  const FieldSpec& spec = program.fields[field.index];
  const auto is_set = [](const BoundaryKernel& boundary_kernel) { return boundary_kernel != nullptr; };
  const auto has_input = [&](Field other) {
    return contains_handle(program.fields[other.index].boundary_inputs, field);
  };
  // A ghost face between two neighbors comes from both.
  const bool has_shared_corners = spec.face_axis || program.topology.get_options().max_level > 0;
  return kernel.scope.is_in_subcycle || (spec.corner_ghosts && has_shared_corners) ||
         std::ranges::any_of(spec.boundary_kernels, is_set) ||
         std::ranges::any_of(kernel.accesses.halo_fields, has_input);
}

/// The transform of a connection gets whole halos.
GhostSubset widen_for_transforms(const FieldSpec& field, GhostSubset subset) {
  for (int& width : subset.widths) width = width > 0 ? field.halo_width : 0;
  subset.omitted_components = 0;
  return subset;
}

}  // namespace

void compile_ghost_selections(Program& program) {
  for (const auto& operation : program.operations) {
    if (operation->accesses.ghost_selections.empty()) continue;
    operation->field_specs = program.fields;
    for (const auto& [index, selection] : operation->accesses.ghost_selections) {
      FieldSpec& spec = operation->field_specs[index];
      const GhostSubset subset = resolve_selection(*operation, spec, selection);
      spec.read_ghosts = subset;
      const bool is_exchanged = std::ranges::count(operation->get_exchanged_fields(), Field{index}) > 0;
      if (!is_exchanged || needs_all_ghosts(program, *operation, Field{index})) continue;
      spec.sent_ghosts = program.topology.has_transforms() ? widen_for_transforms(spec, subset) : subset;
    }
  }
}

void invalidate_unread_ghosts(const FieldSpec& field, const OutputView& padded) {
  const Box array_box = field.grow_box(field.owned_box, field.exchange_width);
  const GhostSubset& subset = field.read_ghosts.value();
  for (int component = 0; component < field.component_count; ++component) {
    const auto invalidate_box = [&](const Box& box) {
      box.for_each_index([&](const Index& index) {
        *padded.get_address(index, component) = std::numeric_limits<double>::quiet_NaN();
      });
    };
    for (int axis = 0; axis < field.dimension_count; ++axis) {
      const int width = subset.has_component(component) ? subset.widths[axis] : 0;
      Box lower_layers = field.corner_ghosts ? array_box : field.owned_box, upper_layers = lower_layers;
      lower_layers.lower[axis] = array_box.lower[axis];
      lower_layers.upper[axis] = -width;
      upper_layers.lower[axis] = field.owned_box.upper[axis] + width;
      upper_layers.upper[axis] = array_box.upper[axis];
      invalidate_box(lower_layers);
      invalidate_box(upper_layers);
    }
  }
}

}  // namespace nudge::mesh
