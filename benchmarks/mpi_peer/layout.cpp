#include "mpi_peer/layout.h"

#include "mesh/numbering.h"

namespace nudge::peer {

Layout::Layout(const stencil::Workload& workload, int root_side)
    : mesh_(workload.mesh),
      root_side_(root_side),
      cell_box_{.upper = {mesh_.patch_cells, mesh_.patch_cells, mesh_.dimensions == 3 ? mesh_.patch_cells : 1}},
      padded_side_(mesh_.patch_cells + 2 * mesh_.halo_width),
      component_stride_(padded_side_ * padded_side_ * (mesh_.dimensions == 3 ? padded_side_ : 1)) {
  const mesh::PatchNumbering numbering(mesh_.dimensions, {root_side, root_side, mesh_.dimensions == 3 ? root_side : 1},
                                       0);
  patches_by_position_.resize(numbering.count_roots());
  for (int patch = 0; patch < std::ssize(patches_by_position_); ++patch) {
    positions_.push_back(numbering.get_location(numbering.get_root_id(patch)).position);
    patches_by_position_[linearize_position(positions_.back())] = patch;
  }
  split_patch(workload.steps.interior_tasks);
}

std::size_t Layout::linearize_position(const mesh::Index& position) const {
  return (static_cast<std::size_t>(position[2]) * root_side_ + position[1]) * root_side_ + position[0];
}

int Layout::get_neighbor(int patch, int face) const {
  mesh::Index position = positions_[patch];
  position[face / 2] = (position[face / 2] + (face % 2 == 0 ? root_side_ - 1 : 1)) % root_side_;
  return patches_by_position_[linearize_position(position)];
}

mesh::OutputView Layout::view_patch(double* values) const {
  const std::ptrdiff_t plane_stride = mesh_.dimensions == 3 ? padded_side_ * padded_side_ : 0;
  return {values + mesh_.halo_width * (1 + padded_side_ + plane_stride),
          {1, padded_side_, plane_stride},
          component_stride_};
}

mesh::OutputView Layout::view_packed(double* values, const mesh::Box& box) {
  const std::ptrdiff_t row_length = box.get_extent(0);
  mesh::OutputView view{
      values, {1, row_length, row_length * box.get_extent(1)}, static_cast<std::ptrdiff_t>(box.count_indices())};
  view.origin = view.get_address({-box.lower[0], -box.lower[1], -box.lower[2]});
  return view;
}

void Layout::copy_box(mesh::OutputView source, const mesh::Box& box, mesh::OutputView target,
                      const mesh::Index& target_corner) const {
  const mesh::Box offsets{.upper = {box.get_extent(0), box.get_extent(1), box.get_extent(2)}};
  source.origin = source.get_address(box.lower);
  target.origin = target.get_address(target_corner);
  for (int field = 0; field < mesh_.fields; ++field) {
    offsets.for_each_index(
        [&](const mesh::Index& offset) { *target.get_address(offset, field) = *source.get_address(offset, field); });
  }
}

mesh::Box Layout::get_slab(int axis, int lower) const {
  mesh::Box box = cell_box_;
  box.lower[axis] = lower;
  box.upper[axis] = lower + mesh_.halo_width;
  return box;
}

mesh::Box Layout::get_edge_box(int face) const {
  return get_slab(face / 2, face % 2 == 0 ? 0 : mesh_.patch_cells - mesh_.halo_width);
}

mesh::Box Layout::get_ghost_box(int face) const {
  return get_slab(face / 2, face % 2 == 0 ? -mesh_.halo_width : mesh_.patch_cells);
}

void Layout::split_patch(int interior_task_count) {
  task_boxes_.resize(1 + interior_task_count);
  if (interior_task_count == 0 || 2 * mesh_.halo_width >= mesh_.patch_cells) {
    task_boxes_[0] = {cell_box_};
    return;
  }
  const int last_axis = mesh_.dimensions - 1;
  const int interior_extent = mesh_.patch_cells - 2 * mesh_.halo_width;
  mesh::Box interior = cell_box_;
  for (int axis = last_axis; axis >= 0; --axis) {
    for (const int lower : {0, mesh_.patch_cells - mesh_.halo_width}) {
      mesh::Box& box = task_boxes_[0].emplace_back(interior);
      box.lower[axis] = lower;
      box.upper[axis] = lower + mesh_.halo_width;
    }
    interior.lower[axis] += mesh_.halo_width;
    interior.upper[axis] -= mesh_.halo_width;
  }
  for (int index = 0; index < interior_task_count; ++index) {
    interior.lower[last_axis] = mesh_.halo_width + interior_extent * index / interior_task_count;
    interior.upper[last_axis] = mesh_.halo_width + interior_extent * (index + 1) / interior_task_count;
    if (!interior.is_empty()) task_boxes_[1 + index] = {interior};
  }
}

}  // namespace nudge::peer
