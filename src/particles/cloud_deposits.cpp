#include "particles/cloud_deposits.h"

#include <cmath>

#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

/// The c for which the upper share f + c f (1 - f) moves no mass of a uniform gas across the lower face of cell
/// `face_index` of a line of `weights`. That is exact for the cell means of a quadratic weight.
double compute_share_correction(const double* weights, std::ptrdiff_t stride, int cell_count, int face_index) {
  if (cell_count == 1) return 0;
  const int cell = std::clamp(face_index, 1, std::max(cell_count - 2, 1));
  const double lower = weights[(cell - 1) * stride];
  const double middle = weights[cell * stride];
  const double curvature = cell_count > 2 ? (weights[(cell + 1) * stride] - middle) - (middle - lower) : 0;
  const double slope = middle - lower + curvature / 2;
  const double distance = face_index - (cell + 0.5);
  const double face_weight = middle - curvature / 24 + distance * (slope + distance * curvature / 2);
  const double denominator = 4 * (face_weight + curvature / 40);
  // Both shares stay positive.
  return denominator > 0 ? std::clamp((slope + distance * curvature) / denominator, -1.0, 1.0) : 0;
}

}  // namespace

detail::PointGrid create_point_grid(const FieldSpec& field, const PatchGeometry& geometry, int ghost_width) {
  const Box box = field.grow_box(field.owned_box, ghost_width);
  detail::PointGrid grid{.first_point = get_coordinates(field, geometry, box.lower),
                         .row_stride = box.get_extent(0),
                         .plane_stride = std::ptrdiff_t{box.get_extent(0)} * box.get_extent(1),
                         .component_stride = static_cast<std::ptrdiff_t>(box.count_indices()),
                         .component_count = field.component_count,
                         .ghost_width = ghost_width,
                         .is_3d = field.dimension_count == 3,
                         .field = &field};
  for (int axis = 0; axis < 3; ++axis) {
    grid.inverse_spacing[axis] = 1 / geometry.cell_size[axis];
    grid.last_index[axis] = box.get_extent(axis) - 1;
  }
  return grid;
}

void DepositView::share_between_levels(CloudDeposits& clouds, double x, double y, double z, double amount,
                                       int component) {
  clouds.share_between_levels({x, y, z}, amount, component);
}

CloudDeposits::CloudDeposits(const PatchStage& stage, Field field, int ghost_width, double* amounts,
                             bool forwards_positions)
    : field_(field),
      spec_(stage.program.fields[field.index]),
      geometry_(stage.get_geometry()),
      grid_(create_point_grid(spec_, geometry_, ghost_width)),
      rules_{.lower_face_index = ghost_width - 1},
      amounts_(amounts),
      forwards_positions_(forwards_positions) {
  grid_.is_deposit = true;
  for (int axis = 0; axis < 3; ++axis)
    rules_.upper_face_indices[axis] = rules_.lower_face_index + geometry_.patch_shape[axis];
  if (stage.program.topology.get_options().max_level > 0) find_face_levels(stage);
  if (spec_.volume_weight) tabulate_corrections();
}

void CloudDeposits::find_face_levels(const PatchStage& stage) {
  face_levels_.fill({geometry_.level, geometry_.level});
  // Along an unrefined axis the clouds of two levels balance, but in a subcycle only when both substeps have ended.
  for (int axis = 0; axis < 3; ++axis) {
    separates_levels_[axis] = spec_.level_shifts[axis] != 0 || stage.get_operation().scope.is_in_subcycle;
    if (spec_.level_shifts[axis] != 0 || stage.program.topology.get_options().root_patches[axis] > 1)
      neighbor_faces_ |= 3U << 2 * axis;
  }
  unsigned level_faces = 0;
  for (const Link& link : stage.get_links()) {
    const int axis = link.get_face_axis();
    if (!link.is_face() || link.level == geometry_.level || !separates_levels_[axis]) continue;
    const int side = int{link.direction[axis] > 0};
    face_levels_[axis][side] = int{link.level};
    level_faces |= 1U << (2 * axis + side);
  }
  // A patch does not know the levels of its diagonal neighbors.
  for (unsigned faces = 0; faces < 64; ++faces) {
    if ((faces & level_faces) != 0 || std::popcount(faces) > 1)
      rules_.level_dependent_faces |= std::uint64_t{1} << faces;
  }
}

void CloudDeposits::tabulate_corrections() {
  const int dimension_count = spec_.dimension_count;
  const Index& shape = geometry_.patch_shape;
  thread_local std::vector<double> storage;
  // A weight beyond the patch may be invalid, as beyond a wall.
  const OutputView weights = tabulate_volume_weights(spec_, geometry_, spec_.owned_box, storage);
  Box stencils = get_cell_box({});
  std::ptrdiff_t value_count = dimension_count;
  for (int axis = 0; axis < dimension_count; ++axis) {
    if (!spec_.volume_weight_axes[axis]) continue;
    stencils.upper[axis] = shape[axis] + 2 * grid_.ghost_width;
    rules_.correction_strides[axis] = std::exchange(value_count, value_count * stencils.upper[axis]);
  }
  corrections_.reserve(value_count);
  stencils.for_each_index([&](const Index& stencil) {
    Index cell{};
    for (int axis = 0; axis < dimension_count; ++axis)
      cell[axis] = std::clamp(stencil[axis] - grid_.ghost_width, 0, shape[axis] - 1);
    for (int axis = 0; axis < dimension_count; ++axis) {
      const int face_index = std::clamp(stencil[axis] - grid_.ghost_width + 1, 0, shape[axis]);
      corrections_.push_back(compute_share_correction(weights.get_address(shift_index(cell, axis, -cell[axis])),
                                                      weights.strides[axis], shape[axis], face_index));
    }
  });
  rules_.weight_corrections = corrections_.data();
}

double CloudDeposits::get_refinement_ratio(int level, int axis) const {
  if (level == geometry_.level || spec_.level_shifts[axis] == 0) return 1;
  return level > geometry_.level ? 2 : 0.5;
}

CloudDeposits::Cloud CloudDeposits::create_cloud(const Point& position, int component) const {
  const auto stencil =
      grid_.is_3d ? grid_.find_stencil<3>(position, component) : grid_.find_stencil<2>(position, component);
  const unsigned faces = grid_.is_3d ? rules_.find_crossed_faces<3>(stencil) : rules_.find_crossed_faces<2>(stencil);
  Cloud cloud{.level = geometry_.level};
  Point coordinates{};  // In cells from the patch's lower corner.
  std::array<bool, 3> is_clamped{};
  int near_face_count = 0;
  for (int axis = 0; axis < spec_.dimension_count; ++axis) {
    const double coordinate =
        static_cast<double>(stencil.index[axis] - grid_.ghost_width) + 0.5 + stencil.fraction[axis];
    const bool is_outside = coordinate < 0 || coordinate >= geometry_.patch_shape[axis];
    const int face_level = face_levels_[axis][int{2 * coordinate >= geometry_.patch_shape[axis]}];
    coordinates[axis] = coordinate;
    if ((neighbor_faces_ >> 2 * axis & 1U) != 0) {
      cloud.has_unknown_level |= is_outside;
      near_face_count += int{coordinate < 1 || coordinate > geometry_.patch_shape[axis] - 1};
    }
    // The position's own patch would use its own cells.
    if (is_outside && cloud.level == geometry_.level) cloud.level = face_level;
    if (!is_outside && separates_levels_[axis]) cloud.mirrored_axes |= 1U << axis;
    is_clamped[axis] = face_level != geometry_.level && (is_outside || std::popcount(faces) == 1);
  }
  cloud.has_unknown_level &=
      near_face_count > 1 && (rules_.level_dependent_faces >> (faces & neighbor_faces_) & 1U) != 0;
  for (int axis = 0; axis < spec_.dimension_count; ++axis) {
    const double ratio = get_refinement_ratio(cloud.level, axis);
    double coordinate = coordinates[axis] * ratio;
    for (const double face : {0.0, geometry_.patch_shape[axis] * ratio}) {
      if (is_clamped[axis] && std::abs(coordinate - face) < 0.5) coordinate = face + (coordinate < face ? -0.5 : 0.5);
    }
    cloud.first_cell[axis] = static_cast<int>(std::floor(coordinate - 0.5));
    const double correction = rules_.weight_corrections != nullptr ? rules_.get_corrections(stencil)[axis] / ratio : 0;
    cloud.fractions[axis] = detail::CloudRules::correct_fraction(coordinate - 0.5 - cloud.first_cell[axis],
                                                                 std::clamp(correction, -1.0, 1.0));
  }
  return cloud;
}

void CloudDeposits::share_between_levels(const Point& position, double amount, int component) {
  const Cloud cloud = create_cloud(position, component);
  if (cloud.has_unknown_level && forwards_positions_) {
    point_deposits_.push_back({{position[0], position[1], grid_.is_3d ? position[2] : 0},
                               amount,
                               static_cast<std::uint32_t>(component),
                               static_cast<std::uint8_t>(field_.index),
                               CellDeposit::kPointLevel});
    return;
  }
  const Box dense_box = spec_.grow_box(spec_.owned_box, grid_.ghost_width);
  Box{{}, {2, 2, spec_.dimension_count - 1}}.for_each_index([&](const Index& corner) {
    Index cell{};
    double part = amount;
    for (int axis = 0; axis < spec_.dimension_count; ++axis) {
      cell[axis] = cloud.first_cell[axis] + corner[axis];
      part *= corner[axis] == 0 ? 1 - cloud.fractions[axis] : cloud.fractions[axis];
    }
    if (part == 0) return;
    if (amounts_ != nullptr && cloud.level == geometry_.level && spec_.owned_box.contains_index(cell)) {
      *make_view(amounts_, dense_box).get_address(cell, component) += part;
    } else {
      sparse_amounts_[{component, cloud.level, cloud.mirrored_axes, cell}] += part;
    }
  });
}

void CloudDeposits::add_sparse_amounts(Parcel& parcel) const {
  for (const CellDeposit& deposit : point_deposits_) parcel.add_deposit(deposit, Delivery::kInTransit);
  std::vector<std::pair<SparseCell, double>> entries(sparse_amounts_.begin(), sparse_amounts_.end());
  std::ranges::sort(entries, {}, &std::pair<SparseCell, double>::first);
  for (const auto& [key, amount] : entries) {
    const auto& [component, level, mirrored_axes, cell] = key;
    CellDeposit deposit{.amount = amount,
                        .component = static_cast<std::uint32_t>(component),
                        .field_index = static_cast<std::uint8_t>(field_.index),
                        .level = static_cast<std::int8_t>(level),
                        .mirrored_axes = mirrored_axes};
    for (int axis = 0; axis < spec_.dimension_count; ++axis) {
      deposit.center[axis] =
          geometry_.lower[axis] + (cell[axis] + 0.5) * geometry_.cell_size[axis] / get_refinement_ratio(level, axis);
    }
    parcel.add_deposit(deposit, Delivery::kInTransit);
  }
}

}  // namespace nudge::mesh
