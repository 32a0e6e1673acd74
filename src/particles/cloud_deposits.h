// The shares of DepositView::add where linear weights would give an uneven density. See journal/particles.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "particles/parcel.h"

namespace nudge::mesh {

[[nodiscard]] detail::PointGrid create_point_grid(const FieldSpec& field, const PatchGeometry& geometry,
                                                  int ghost_width);

/// The deposits of one task into one field.
class CloudDeposits {
 public:
  /// `amounts` is the dense array with `ghost_width`, or null if all amounts are sparse. If `forwards_positions`, an
  /// amount whose position is outside the patch and near a corner is passed on with kPointLevel.
  CloudDeposits(const PatchStage& stage, Field field, int ghost_width, double* amounts, bool forwards_positions);

  [[nodiscard]] Field get_field() const { return field_; }
  [[nodiscard]] DepositView get_view() { return {grid_, rules_, amounts_, *this}; }
  /// For a cloud that reaches beyond a face to another level, or beyond an edge or a corner of the patch.
  void share_between_levels(const Point& position, double amount, int component);
  /// Adds the amounts that the dense array cannot hold, as in transit.
  void add_sparse_amounts(Parcel& parcel) const;

 private:
  /// The linear weights on one level, whose cell indices count from the patch's lower corner.
  struct Cloud {
    int level = 0;
    Index first_cell{};
    Point fractions{};
    std::uint8_t mirrored_axes = 0;  ///< As in CellDeposit.
    bool has_unknown_level = false;  ///< It lies outside the patch, and may reach a diagonal neighbor.
  };
  /// The component, the level, the mirrored_axes and the cell.
  using SparseCell = std::tuple<int, int, std::uint8_t, Index>;

  void find_face_levels(const PatchStage& stage);
  void tabulate_corrections();
  [[nodiscard]] Cloud create_cloud(const Point& position, int component) const;
  /// The number of cells of `level` in one of the patch.
  [[nodiscard]] double get_refinement_ratio(int level, int axis) const;

  Field field_;
  const FieldSpec& spec_;
  PatchGeometry geometry_;
  detail::PointGrid grid_;
  detail::CloudRules rules_;
  double* amounts_;
  bool forwards_positions_;
  std::vector<CellDeposit> point_deposits_;
  std::array<bool, 3> separates_levels_{};  ///< By axis: no cloud crosses a face to another level.
  /// Bit 2 * axis + side is set unless one patch spans the axis. A twist-shift keeps an even density only if all
  /// positions along such an axis are treated alike.
  unsigned neighbor_faces_ = 0;
  /// By axis and side: the neighbor's level if separates_levels_, and otherwise the patch's.
  std::array<std::array<int, 2>, 3> face_levels_{};
  std::vector<double> corrections_;
  absl::flat_hash_map<SparseCell, double> sparse_amounts_;
};

}  // namespace nudge::mesh
