#include "solvers/patch_hierarchy.h"

#include "solvers/gathered_level.h"

namespace nudge::mesh {
namespace {

/// Up to this size, the gathered level takes less time than one more exchange between all patches.
constexpr std::size_t kMaxGatheredCellCount = 4096;
constexpr std::size_t kMinGatheredCellCount = 256;
/// A gathered cell costs about as much as this many cells of a patch.
constexpr std::size_t kGatheredCellCost = 16;
/// An axis is coarsened if its strength has these shares of the largest: in the median sample, and in all but outliers.
constexpr double kMinMedianShare = 0.45;
constexpr double kMinLowShare = 0.02;
constexpr std::size_t kSamplesPerOutlier = 100;

bool is_strong_enough(std::span<const StrengthSample> samples, int axis, std::size_t cell_count) {
  std::uint64_t count = 0, below_median_count = 0, below_low_count = 0;
  for (const auto& [strengths, sample_count] : samples) {
    count += sample_count;
    if (strengths[axis] < kMinMedianShare * std::ranges::max(strengths)) below_median_count += sample_count;
    if (strengths[axis] < kMinLowShare * std::ranges::max(strengths)) below_low_count += sample_count;
  }
  return below_median_count <= count / 2 &&
         (cell_count > kMaxEarlyGatheredCellCount || below_low_count <= count / kSamplesPerOutlier);
}

/// Replaces the half-cell conductances on the linked sides of `level`. Returns the conductances of the interfaces.
std::vector<double> connect_sides(const PatchStage& stage, const Conductances& level,
                                  std::span<ArrayUnpacker> messages) {
  const auto for_each_side_face = [&](const auto& function) {
    std::size_t position = 0;
    for_each_interface(stage, level.grid, [&](const Link& link, const PatchInterface& interface) {
      interface.for_each_face(level.faces[link.get_face_axis()], 0,
                              [&](double& side, int) { function(side, position++); });
    });
  };
  std::vector<double> conductances;
  for_each_interface(stage, level.grid, [&](const Link& link, const PatchInterface& interface) {
    const std::span<const double> neighbor_sides = take_prefix(messages, 1).front().read_array();
    interface.for_each_face(level.faces[link.get_face_axis()], 0, [&](double side, int face) {
      conductances.push_back(
          combine_in_series(side * interface.get_own_share(), neighbor_sides[face] * interface.get_neighbor_share()));
    });
  });
  for_each_side_face([](double& side, std::size_t) { side = 0; });
  for_each_side_face([&](double& side, std::size_t position) { side += conductances[position]; });
  return conductances;
}

/// Without interpolation, two fine cells beside one coarse cell exchange a spurious flux through it, since their faces
/// lie in series. This subtracts that conductance from the face between them, which restores the second order. No
/// conductance becomes negative, so the maximum principle holds. `level` must be connected.
void reduce_sibling_conductances(const PatchStage& stage, const Conductances& level) {
  const AxisSet axes = level.grid.axes & get_refined_axes(stage.program.topology);
  for_each_interface(stage, level.grid, [&](const Link& link, const PatchInterface&) {
    if (!link.is_coarser()) return;
    const int normal = link.get_face_axis();
    const bool is_upper = link.direction[normal] > 0;
    const auto side = level.faces[normal].get_layer(normal, is_upper);
    for (int slot = 0; slot < 2; ++slot) {
      const int axis = get_tangential_axes(normal)[slot];
      if (!axes[axis] || level.grid.extents[axis] % 2 != 0) continue;
      const auto faces = level.faces[axis].get_layer(normal, is_upper);
      side.for_each_element([&](int p, int q, int) {
        if ((slot == 0 ? p : q) % 2 == 0) return;
        const double sibling_side = slot == 0 ? side(p - 1, q) : side(p, q - 1);
        faces(p, q) = std::max(0.0, faces(p, q) - combine_in_series(side(p, q), sibling_side));
      });
    }
  });
}

/// Returns the weights and the conductances of the faces to finer neighbors.
std::array<std::vector<double>, 2> compute_interface_weights(const PatchStage& stage, const Conductances& level,
                                                             std::span<const double> conductances) {
  std::vector<double> weights, fine_conductances;
  for_each_interface(stage, level.grid, [&](const Link& link, const PatchInterface& interface) {
    const std::span<const double> faces = take_prefix(conductances, interface.count_faces());
    if (!link.is_finer()) return;
    append_values(fine_conductances, faces);
    interface.for_each_face(level.faces[link.get_face_axis()], 0,
                            [&](double side, int face) { weights.push_back(faces[face] / (side == 0 ? 1 : side)); });
  });
  return {weights, fine_conductances};
}

std::vector<double> compute_face_shares(const PatchStage& stage, const Conductances& level) {
  std::vector<double> shares;
  for_each_interface(stage, level.grid, [&](const Link& link, const PatchInterface&) {
    if (link.is_finer() || link.is_coarser()) return;
    const int normal = link.get_face_axis();
    const bool is_upper = link.direction[normal] > 0;
    const int depth = is_upper ? level.grid.extents[normal] - 1 : 0;
    get_layer({{}, level.grid.extents}, normal, depth).for_each_index([&](const Index& cell) {
      double diagonal = level.masses[cell] + kNegligibleConductance;
      level.grid.for_each_axis(
          [&](int axis) { diagonal += level.faces[axis][cell] + level.faces[axis][shift_index(cell, axis, 1)]; });
      shares.push_back(level.faces[normal][shift_index(cell, normal, is_upper ? 1 : 0)] / diagonal);
    });
  });
  return shares;
}

std::vector<double> compute_ghost_ratios(const Conductances& fine, const Conductances& coarse) {
  const Index shifts = get_coarsening_shifts(fine.grid.extents, coarse.grid.extents);
  std::vector<double> ratios;
  coarse.grid.for_each_side([&](int axis, bool is_upper) {
    const std::size_t start = ratios.size();
    ratios.resize(start + coarse.grid.count_layer_cells(axis), kNegligibleConductance);
    const std::array<int, 2> tangential = get_tangential_axes(axis);
    const auto fine_side = fine.faces[axis].get_layer(axis, is_upper);
    const auto side = coarse.faces[axis].get_layer(axis, is_upper);
    fine_side.for_each_element([&](int p, int q, int) {
      const int parent = (p >> shifts[tangential[0]]) + (q >> shifts[tangential[1]]) * side.extents[0];
      ratios[start + parent] += fine_side(p, q);
    });
    // At the edge of a region with b = 0, a coarse face can conduct although none of its children does.
    constexpr double kMaxRatio = 1e100;
    side.for_each_element([&](int p, int q, int cell) {
      ratios[start + cell] = side(p, q) / std::max(ratios[start + cell], side(p, q) / kMaxRatio);
    });
  });
  return ratios;
}

}  // namespace

std::vector<Index> plan_levels(const PatchGrid& grid, std::vector<StrengthSample> samples, std::size_t patch_count) {
  const std::size_t max_cell_count =
      std::clamp(patch_count * grid.count_cells() / kGatheredCellCost, kMinGatheredCellCount, kMaxGatheredCellCount);
  std::vector<Index> levels{grid.extents};
  while (levels.size() == 1 || patch_count * count_elements(levels.back()) > max_cell_count) {
    Index extents = levels.back();
    const std::size_t cell_count = patch_count * count_elements(extents);
    grid.for_each_axis([&](int axis) {
      if (is_strong_enough(samples, axis, cell_count)) extents[axis] = (extents[axis] + 1) / 2;
    });
    grid.for_each_axis([&](int axis) {
      if (extents[axis] == levels.back()[axis]) return;
      for (StrengthSample& sample : samples) sample.strengths[axis] /= 4;
    });
    if (levels.size() > 1 && extents == levels.back()) break;
    levels.push_back(extents);
  }
  return levels;
}

std::vector<Conductances> view_levels(const PatchGrid& grid, std::span<const Index> extents,
                                      std::span<const double> values) {
  std::span<double> storage(const_cast<double*>(values.data()), values.size());
  std::vector<Conductances> levels;
  levels.reserve(extents.size());
  for (const Index& level : extents) {
    const PatchGrid level_grid{level, grid.axes};
    const bool is_coarse = !levels.empty();
    levels.emplace_back(level_grid, is_coarse, take_prefix(storage, Conductances::count_values(level_grid, is_coarse)));
  }
  return levels;
}

std::vector<double> coarsen_levels(const PatchGrid& grid, std::span<const Index> extents,
                                   std::span<const double> fine_values) {
  std::size_t count = fine_values.size();
  for (const Index& level : extents.subspan(1)) count += Conductances::count_values({level, grid.axes}, true);
  std::vector<double> values;
  values.reserve(count);
  append_values(values, fine_values);
  values.resize(count);
  const std::vector<Conductances> levels = view_levels(grid, extents, values);
  for (std::size_t level = 1; level < levels.size(); ++level) coarsen_conductances(levels[level - 1], levels[level]);
  return values;
}

void pack_side_conductances(const PatchStage& stage, const Link& link, std::span<const Conductances> levels,
                            ArrayPacker& message) {
  for (const Conductances& level : levels) {
    const PatchInterface interface(level.grid, get_refined_axes(stage.program.topology), link);
    const std::span<double> sides = message.append_zeros(interface.count_faces());
    interface.for_each_face(level.faces[link.get_face_axis()], 0, [&](double side, int face) { sides[face] = side; });
  }
}

void pack_hierarchy(const PatchStage& stage, std::span<const Conductances> levels, bool interpolates_traces,
                    std::span<ArrayUnpacker> messages, ArrayPacker& hierarchy, ArrayPacker& record) {
  std::vector<Index> extents;
  for (const Conductances& level : levels) extents.push_back(level.grid.extents);
  std::vector<std::uint64_t> offsets;
  ArrayPacker packed;
  for (std::size_t index = 0; index < levels.size(); ++index) {
    const std::vector<double> conductances = connect_sides(stage, levels[index], messages);
    if (!interpolates_traces) reduce_sibling_conductances(stage, levels[index]);
    const auto [weights, fine_conductances] = compute_interface_weights(stage, levels[index], conductances);
    offsets.push_back(packed.get_bytes().size());
    Stencil::pack_stencil(levels[index], packed);
    packed.append_array(weights);
    packed.append_array(fine_conductances);
    packed.append_array(compute_face_shares(stage, levels[index]));
    packed.append_array(index == 0 ? std::vector<double>() : compute_ghost_ratios(levels[index - 1], levels[index]));
    if (index > 0 && index + 1 == levels.size()) pack_level_record(stage, levels[index], conductances, weights, record);
  }
  hierarchy.append_array(extents);
  hierarchy.append_array(offsets);
  hierarchy.append_bytes(packed.get_bytes());
}

PatchHierarchy::PatchHierarchy(const PatchGrid& grid, ConstBytes packed) : grid_(grid) {
  ArrayUnpacker arrays(packed);
  extents_ = arrays.read_array<Index>();
  level_offsets_ = arrays.read_array<std::uint64_t>();
  levels_ = arrays.get_unread_bytes();
}

HierarchyLevel PatchHierarchy::get_level(int index) const {
  ArrayUnpacker packed(levels_.subspan(level_offsets_[index]));
  return {get_grid(index),     {get_grid(index), packed}, packed.read_array(),
          packed.read_array(), packed.read_array(),       packed.read_array()};
}

void compute_image(const PatchStage& stage, const HierarchyLevel& level, const TraceSource& get_trace,
                   const MutableArray& values, std::span<double> image) {
  // Adding (ghost - cell) to the cell's value would round it, so the flux would differ from the finer neighbor's by
  // epsilon times the conductance times u. These fluxes are added separately.
  std::vector<std::pair<PatchInterface, std::span<const double>>> fine_traces;
  for_each_interface(stage, level.grid, [&](const Link& link, const PatchInterface& interface) {
    if (!link.is_finer()) return interface.fill_ghosts(get_trace(link), {}, values);
    interface.reset_ghosts(values);
    fine_traces.emplace_back(interface, get_trace(link));
  });
  const MutableArray outflows = view_dense(image.data(), level.grid.extents);
  level.stencil.apply_operator(values, outflows);
  std::span<const double> conductances = level.interface_conductances;
  for (const auto& [interface, trace] : fine_traces) {
    interface.add_trace_differences(trace, take_prefix(conductances, trace.size()), -1, values, 0, outflows);
  }
}

void prolong_with_ghosts(const PatchStage& stage, const HierarchyLevel& coarse, const ConstArray& values,
                         const MutableArray& fine) {
  coarse.stencil.prolong_values(values, fine);
  const Index shifts = get_coarsening_shifts(fine.extents, values.extents);
  std::span<const double> remaining_ratios = coarse.ghost_ratios;
  coarse.grid.for_each_side([&](int axis, bool is_upper) {
    const std::span<const double> ratios = take_prefix(remaining_ratios, coarse.grid.count_layer_cells(axis));
    if (stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    const std::array<int, 2> tangential = get_tangential_axes(axis);
    const auto coarse_cells = values.get_layer(axis, is_upper);
    const auto coarse_ghosts = values.get_layer(axis, is_upper, -1);
    const auto cells = fine.get_layer(axis, is_upper);
    const auto ghosts = fine.get_layer(axis, is_upper, -1);
    ghosts.for_each_element([&](int p, int q, int) {
      const int parent_p = p >> shifts[tangential[0]];
      const int parent_q = q >> shifts[tangential[1]];
      ghosts(p, q) = cells(p, q) + ratios[parent_p + parent_q * coarse_cells.extents[0]] *
                                       (coarse_ghosts(parent_p, parent_q) - coarse_cells(parent_p, parent_q));
    });
  });
}

}  // namespace nudge::mesh
