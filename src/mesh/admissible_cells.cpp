#include "mesh/admissible_cells.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace nudge::mesh {

thread_local std::vector<Box> SavedCells::boxes_;
thread_local std::vector<double> SavedCells::values_;

SavedCells::SavedCells(const FieldSpec& field, const OutputView& state) : field_(field), state_(state) {
  boxes_.clear();
  values_.clear();
}

void SavedCells::save_box(const Box& box) {
  const std::size_t offset = values_.size();
  values_.resize(offset + field_.count_values(box));
  copy_values(field_, make_input_view(state_), make_view(&values_[offset], box), box);
  boxes_.push_back(box);
}

template <typename Function>
void SavedCells::for_each_cell(const Function& function) const {
  const double* values = values_.data();
  for (const Box& box : boxes_) {
    const InputView saved = make_view(values, box);
    box.for_each_index([&](const Index& cell) { function(cell, saved); });
    values += field_.count_values(box);
  }
}

std::vector<Index> SavedCells::list_invalidated_cells() const {
  std::vector<Index> cells;
  for_each_cell([&](const Index& cell, const InputView& saved) {
    if (!is_cell_admissible(field_, state_.get_address(cell), state_.component_stride) &&
        is_cell_admissible(field_, saved.get_address(cell), saved.component_stride)) {
      cells.push_back(cell);
    }
  });
  std::ranges::sort(cells);
  return cells;
}

void SavedCells::restore_cells(std::span<const Index> cells) const {
  for_each_cell([&](const Index& cell, const InputView& saved) {
    if (std::ranges::binary_search(cells, cell)) copy_values(field_, saved, state_, get_cell_box(cell));
  });
}

bool mix_until_admissible(const FieldSpec& field, const PatchGeometry& geometry, const OutputView& state,
                          const Index& cell) {
  if (is_cell_admissible(field, state.get_address(cell), state.component_stride)) return true;
  std::vector<double> means;
  Box box;
  for (int radius = 1; box != field.owned_box; radius *= 2) {
    box = intersect_boxes(field.grow_box(get_cell_box(cell), radius), field.owned_box);
    means.assign(field.component_count, 0);
    double total_weight = 0;
    box.for_each_index([&](const Index& index) {
      const double weight = field.volume_weight ? get_volume_weight(field, geometry, index) : 1;
      total_weight += weight;
      for (int component = 0; double& sum : means) sum += weight * *state.get_address(index, component++);
    });
    for (double& mean : means) mean /= total_weight;
    if (!field.is_admissible(means)) continue;
    box.for_each_index([&](const Index& index) {
      for (int component = 0; const double mean : means) *state.get_address(index, component++) = mean;
    });
    return true;
  }
  return false;
}

void check_unrepaired_cells(const FieldSpec& field, const PatchGeometry& geometry, const InputView& state,
                            std::span<const Index> cells) {
  for (const Index& cell : cells) {
    if (is_cell_admissible(field, state.get_address(cell), state.component_stride)) continue;
    const Point center = geometry.get_cell_center(cell);
    throw Error(fmt::format(
        "field '{}' fails its is_admissible at ({:g}) after a flux correction, because neither of two patches can take "
        "the flux of the other; reduce the timestep",
        field.name, fmt::join(std::span(center).first(field.dimension_count), ", ")));
  }
}

}  // namespace nudge::mesh
