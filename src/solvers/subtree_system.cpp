// A setup has the outer couplings, and the packed LevelMatrix without them.
#include "solvers/subtree_system.h"

#include <map>
#include <numeric>

#include "solvers/gathered_level.h"

namespace nudge::mesh {
namespace {

struct OuterCouplingEntry {
  std::int64_t row = 0;  ///< That of `patch`.
  PatchId patch;
  PatchId neighbor;
  double conductance = 0;
};

}  // namespace

void pack_patch_system(const PatchStage& stage, AxisSet axes, ConstBytes level_record, ArrayPacker& setup) {
  ArrayUnpacker arrays(level_record);
  const std::span<const double> masses = arrays.read_array();
  arrays.read_array<Coupling>();
  const std::span<const double> conductances = arrays.read_array();
  std::vector<OuterCouplingEntry> couplings;
  for (const Link& link : stage.get_links()) {
    if (is_face_along(link, axes)) couplings.push_back({0, stage.id, link.id, conductances[couplings.size()]});
  }
  setup.append_array(couplings);
  LevelMatrix(masses).pack_matrix(setup);
}

void unpack_patch_values(const PatchStage& stage, const HierarchyLevel& level, std::span<const double> reply,
                         const MutableArray& values) {
  *values.origin = take_prefix(reply, 1).front();
  for_each_interface(stage, level.grid,
                     [&](const Link&, const PatchInterface& interface) { interface.reset_ghosts(values); });
  std::span<const double> weights = level.interface_weights;
  for_each_interface(stage, level.grid, [&](const Link&, const PatchInterface& interface) {
    interface.fill_ghosts(take_prefix(reply, 1), take_prefix(weights, interface.count_weights()), values);
  });
}

void SubtreeSystem::pack_system(std::span<const ConstBytes> child_setups, ArrayPacker& system) {
  LevelMatrix matrix;
  std::vector<std::pair<int, std::span<const OuterCouplingEntry>>> children;  // With the end of their rows.
  std::map<PatchId, int> rows;
  for (const ConstBytes setup : child_setups) {
    ArrayUnpacker arrays(setup);
    const auto couplings = arrays.read_array<OuterCouplingEntry>();
    for (const OuterCouplingEntry& entry : couplings) rows.emplace(entry.patch, matrix.count_rows() + entry.row);
    matrix.append_packed_rows(arrays);
    children.emplace_back(matrix.count_rows(), couplings);
  }
  std::vector<Coupling> inner_couplings;
  std::vector<OuterCouplingEntry> outer_couplings;
  std::vector<int> outer_rows, reply_sizes, reply_indices;
  int next_row = 0;
  for (const auto& [end_row, couplings] : children) {
    reply_sizes.push_back(end_row - next_row + static_cast<int>(couplings.size()));
    while (next_row < end_row) reply_indices.push_back(next_row++);
    for (const OuterCouplingEntry& entry : couplings) {
      if (const auto neighbor = rows.find(entry.neighbor); neighbor != rows.end()) {
        reply_indices.push_back(neighbor->second);
        inner_couplings.push_back({rows.at(entry.patch), neighbor->second, entry.conductance});
      } else {
        reply_indices.push_back(matrix.count_rows() + static_cast<int>(outer_couplings.size()));
        outer_couplings.push_back(entry);
        outer_rows.push_back(rows.at(entry.patch));
      }
    }
  }
  matrix.add_couplings(inner_couplings);
  ArrayPacker hierarchy;
  const LevelMatrix remainder = pack_algebraic_hierarchy(std::move(matrix), outer_rows, hierarchy);
  for (std::size_t index = 0; index < outer_rows.size(); ++index) outer_couplings[index].row = outer_rows[index];
  ArrayPacker setup;
  setup.append_array(outer_couplings);
  remainder.pack_matrix(setup);
  system.append_array(setup.get_bytes());
  system.append_array(reply_sizes);
  system.append_array(reply_indices);
  system.append_bytes(hierarchy.get_bytes());
}

SubtreeSystem::SubtreeSystem(ArrayUnpacker system)
    : setup_(system.read_array<std::byte>()),
      reply_sizes_(system.read_array<int>()),
      reply_indices_(system.read_array<int>()),
      hierarchy_(system) {}

std::vector<double> SubtreeSystem::reduce_sources(std::span<const double> sources) const {
  std::vector<double> values(sources.size()), reduced;
  run_algebraic_cycle(hierarchy_, sources, values, [&](std::span<const double> remaining_sources, std::span<double>) {
    append_values(reduced, remaining_sources);
    return false;
  });
  return reduced;
}

std::vector<std::vector<double>> SubtreeSystem::solve_system(std::span<const double> sources,
                                                             std::span<const double> reply) const {
  std::vector<double> values(sources.size());
  run_algebraic_cycle(hierarchy_, sources, values, [&](std::span<const double>, std::span<double> remaining_values) {
    std::ranges::copy(take_prefix(reply, remaining_values.size()), remaining_values.begin());
    return true;
  });
  append_values(values, reply);
  std::vector<std::vector<double>> replies;
  std::span<const int> indices = reply_indices_;
  for (const int size : reply_sizes_) {
    std::ranges::transform(take_prefix(indices, size), replies.emplace_back(size).begin(),
                           [&](int index) { return values[index]; });
  }
  return replies;
}

}  // namespace nudge::mesh
