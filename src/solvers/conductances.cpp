#include "solvers/conductances.h"

#include <cmath>

#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

/// Adds the cells of a row to their parents. The first row of those parents replaces their values.
template <bool IsFirst>
void add_to_parents(const double* values, std::ptrdiff_t count, bool has_pairs, double* __restrict sums) {
  const std::ptrdiff_t pair_count = has_pairs ? count / 2 : 0;
  for (std::ptrdiff_t i = 0; i < pair_count; ++i)
    sums[i] = (IsFirst ? 0 : sums[i]) + (values[2 * i] + values[2 * i + 1]);
  for (std::ptrdiff_t i = pair_count; i < count - pair_count; ++i)
    sums[i] = (IsFirst ? 0 : sums[i]) + values[pair_count + i];
}

void coarsen_faces(const ConstArray& fine, int axis, const MutableArray& coarse, const MutableArray& resistances) {
  if (fine.extents[axis] == coarse.extents[axis]) return sum_children(fine, coarse);
  Index extents = coarse.extents;
  extents[axis] = fine.extents[axis];
  std::vector<double> storage(count_elements(extents));
  const MutableArray sums = view_dense(storage.data(), extents);
  sum_children(fine, sums);
  for (int depth = 0; depth < extents[axis]; ++depth) {
    const auto input = sums.get_layer(axis, false, depth);
    if (depth % 2 == 0 || depth == extents[axis] - 1) {
      const auto output = coarse.get_layer(axis, false, (depth + 1) / 2);
      input.for_each_element([&](int p, int q, int) { output(p, q) = input(p, q); });
    } else {
      const auto output = resistances.get_layer(axis, false, depth / 2);
      const auto lower = sums.get_layer(axis, false, depth - 1);
      const auto upper = sums.get_layer(axis, false, depth + 1);
      // The inner conductance counts as at least those of the cell's faces, which on the patch's sides are of half
      // cells. Otherwise, at a jump of b, the large residual of a well-conducting child would act on a nearly isolated
      // cell.
      const double lower_share = depth == 1 ? 0.5 : 1;
      const double upper_share = depth == extents[axis] - 2 ? 0.5 : 1;
      input.for_each_element([&](int p, int q, int) {
        output(p, q) =
            0.5 / std::max({input(p, q), lower_share * lower(p, q), upper_share * upper(p, q), kNegligibleConductance});
      });
    }
  }
  const auto add_resistance = [](double face, double resistance) { return face / (1 + face * resistance); };
  combine_cells_at_faces(
      resistances, axis, coarse,
      [&](double face, double lower, double upper) { return add_resistance(face, lower + upper); }, add_resistance);
}

}  // namespace

Conductances::Conductances(const PatchGrid& level_grid, bool is_coarse, std::span<double> storage) : grid(level_grid) {
  const auto take_array = [&](const Index& extents) {
    return view_dense(take_prefix(storage, count_elements(extents)).data(), extents);
  };
  masses = take_array(grid.extents);
  grid.for_each_axis([&](int axis) { faces[axis] = take_array(grid.get_face_extents(axis)); });
  if (is_coarse) grid.for_each_axis([&](int axis) { child_resistances[axis] = take_array(grid.extents); });
}

std::size_t Conductances::count_values(const PatchGrid& grid, bool is_coarse) {
  std::size_t count = grid.count_cells() * (1 + (is_coarse ? grid.axes.count() : 0));
  grid.for_each_axis([&](int axis) { count += count_elements(grid.get_face_extents(axis)); });
  return count;
}

[[gnu::flatten]] NUDGE_VECTOR_LOOPS void sum_children(const ConstArray& fine, const MutableArray& coarse) {
  const Index shifts = get_coarsening_shifts(fine.extents, coarse.extents);
  for_each_row(fine.extents, [&](const Index& row) {
    double* sums = &coarse[{0, row[1] >> shifts[1], row[2] >> shifts[2]}];
    if ((row[1] & shifts[1]) == 0 && (row[2] & shifts[2]) == 0)
      return add_to_parents<true>(&fine[row], fine.extents[0], shifts[0] == 1, sums);
    add_to_parents<false>(&fine[row], fine.extents[0], shifts[0] == 1, sums);
  });
}

void coarsen_conductances(const Conductances& fine, const Conductances& coarse) {
  sum_children(fine.masses, coarse.masses);
  fine.grid.for_each_axis(
      [&](int axis) { coarsen_faces(fine.faces[axis], axis, coarse.faces[axis], coarse.child_resistances[axis]); });
}

std::vector<double> compute_row_sums(const PatchStage& stage, const Conductances& level) {
  std::vector<double> sums(level.masses.origin, level.masses.origin + level.grid.count_cells());
  level.grid.for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    const auto wall = level.faces[axis].get_layer(axis, is_upper);
    const auto cells = view_dense(sums.data(), level.grid.extents).get_layer(axis, is_upper);
    wall.for_each_element([&](int p, int q, int) { cells(p, q) += wall(p, q); });
  });
  return sums;
}

}  // namespace nudge::mesh
