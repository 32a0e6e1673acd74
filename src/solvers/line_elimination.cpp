#include "solvers/line_elimination.h"

#include <utility>

namespace nudge::mesh {
namespace {

void eliminate_reduced_cell(std::span<ReducedCell> cells, int index) {
  ReducedCell& cell = cells[index];
  double row_sum_pivot = cell.row_sum;
  for (ReducedNeighbor& neighbor : cell.neighbors) {
    if (neighbor.cell == index) cell.diagonal += std::exchange(neighbor, {}).coefficient;
    row_sum_pivot -= neighbor.coefficient;
  }
  cell.diagonal = 1 / select_pivot(cell.diagonal, row_sum_pivot);
  for (const int side : {0, 1}) {
    const ReducedNeighbor& near = cell.neighbors[side];
    const ReducedNeighbor& far = cell.neighbors[1 - side];
    if (near.cell == kNoCell) continue;
    ReducedCell& neighbor = cells[near.cell];
    neighbor.diagonal -= near.reverse_coefficient * cell.diagonal * near.coefficient;
    neighbor.row_sum -= near.reverse_coefficient * cell.diagonal * cell.row_sum;
    neighbor.magnitude += std::abs(near.reverse_coefficient) * propagate_magnitude(cell.magnitude, cell.diagonal,
                                                                                   cell.diagonal * near.coefficient,
                                                                                   cell.diagonal * far.coefficient);
    ReducedNeighbor& bypass = neighbor.neighbors[1 - side];
    // A coarser neighbor collects the couplings of all its branches.
    if (neighbor.level == cell.level) {
      bypass = {};
    } else if (far.cell != kNoCell && cells[far.cell].level == cell.level) {
      continue;
    }
    bypass.cell = far.cell;
    bypass.coefficient -= near.reverse_coefficient * cell.diagonal * far.coefficient;
    bypass.reverse_coefficient -= far.reverse_coefficient * cell.diagonal * near.coefficient;
  }
}

}  // namespace

void LineElimination::eliminate_cells() {
  for_each_cell([&](int index) { eliminate_reduced_cell(cells, index); });
}

void LineElimination::substitute_values(std::span<double> values) const {
  for_each_cell([&](int index) {
    values[index] *= cells[index].diagonal;
    for (const ReducedNeighbor& neighbor : cells[index].neighbors) {
      if (neighbor.cell != kNoCell) values[neighbor.cell] -= neighbor.reverse_coefficient * values[index];
    }
  });
  for (std::size_t remaining = patch_starts.size(); remaining > 0; --remaining) {
    const int start = patch_starts[remaining - 1];
    for (int index = start + 2 * line_count - 1; index >= start; --index) {
      for (const ReducedNeighbor& neighbor : cells[index].neighbors) {
        if (neighbor.cell == kNoCell) continue;
        values[index] -= cells[index].diagonal * neighbor.coefficient * values[neighbor.cell];
      }
    }
  }
}

}  // namespace nudge::mesh
