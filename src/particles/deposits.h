// Turns the amounts that particles deposit into densities.
#pragma once

#include "particles/router.h"

namespace nudge::mesh {

/// A field into which a kernel deposits.
struct DepositTarget {
  /// The cells and ghost cells of the amounts.
  [[nodiscard]] Box get_box(const Program& program) const {
    const FieldSpec& spec = program.fields[field.index];
    return spec.grow_box(spec.owned_box, ghost_width);
  }
  [[nodiscard]] std::size_t count_values(const Program& program) const {
    return program.fields[field.index].count_values(get_box(program));
  }

  Field field;
  int ghost_width = 0;
  bool replaces_field = false;
  std::optional<BlockId> estimate_block;  ///< See ParticleOperation::request_estimate.
  std::size_t estimate_offset_bytes = 0;
};

/// Adds the `amounts` of the patch's own cells to the field. One that no kernel has written starts as zero.
void apply_own_amounts(const PatchStage& stage, TaskContext& task, const DepositTarget& target, const double* amounts);
/// Routes the nonzero `amounts` of the ghost cells.
void route_ghost_amounts(const PatchStage& stage, const DepositTarget& target, const double* amounts,
                         ParticleRouter& router);
/// Adds all nonzero `amounts` to `parcel`, as in transit.
void defer_amounts(const PatchStage& stage, const DepositTarget& target, const double* amounts, Parcel& parcel);
/// Makes sure that `field` has values.
OutputView open_deposit_field(const PatchStage& stage, TaskContext& task, Field field);
/// Shares each deposit among the cells that it overlaps, after the transforms of the connections that it has crossed.
void apply_deposits(const PatchStage& stage, TaskContext& task, std::span<const CellDeposit> deposits);
/// Adds the patch's own `deposits` into the field of `target` to its estimate_block. Those beyond a face are mirrored
/// back, in place of the neighbor's.
void estimate_deposits(const PatchStage& stage, TaskContext& task, const DepositTarget& target,
                       std::span<const CellDeposit> deposits);

}  // namespace nudge::mesh
