// The warning about a patch shape whose halos are larger than the patch.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "mesh/program.h"

namespace nudge::mesh {
namespace {

/// By axis, the ghost cells that a patch receives from other patches, relative to its own cells.
Point compute_halo_shares(const Topology& topology, const FieldSpec& field) {
  Point shares{};
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (topology.count_patches(topology.get_options().max_level, axis) == 1) continue;
    const int width = field.sent_ghosts ? field.sent_ghosts->widths[axis] : field.halo_width;
    shares[axis] = 2.0 * width / topology.get_cell_box().upper[axis];
  }
  return shares;
}

}  // namespace

std::vector<std::string> SimulationBase::list_warnings() const {
  const Program& program = get_compiled_program();
  const Index& shape = program.topology.get_cell_box().upper;
  std::vector<std::string> warnings;
  double max_share = 1;
  for (const auto& operation : program.operations) {
    for (const Field field : operation->get_exchanged_fields()) {
      const FieldSpec& spec = operation->get_field_specs(program.fields)[field.index];
      const Point shares = compute_halo_shares(program.topology, spec);
      if (shares[0] + shares[1] + shares[2] <= max_share) continue;
      max_share = shares[0] + shares[1] + shares[2];
      warnings = {fmt::format(
          "the halos of field '{}' are {:.0f}% of its patch of {} cells, because its halo_width is {}. The run is "
          "faster with more cells per patch along axis {}",
          spec.name, 100 * max_share, fmt::join(std::span(shape).first(spec.dimension_count), " x "), spec.halo_width,
          std::ranges::max_element(shares) - shares.begin())};
    }
  }
  return warnings;
}

}  // namespace nudge::mesh
