// The stage before a particle kernel: it receives the halos, and keeps the padded fields for all tasks of that kernel.
#pragma once

#include "mesh/kernel_operation.h"

namespace nudge::mesh {

/// A corner ghost of a field without corner_ghosts is extrapolated linearly from the face ghosts, and keeps their sign.
class FieldPadding final : public KernelOperation {
 public:
  explicit FieldPadding(const std::string& kernel_name);

  void compile(Program& program) override;
  [[nodiscard]] BlockId get_block() const { return block_; }
  /// The dense array of `field` in `block`. Null if it has no ghost cells here.
  template <typename Byte>
  [[nodiscard]] auto* find_values(const Program& program, std::span<Byte> block, Field field) const {
    const std::size_t slot = find_handle(accesses.halo_fields, field);
    return slot < accesses.halo_fields.size() ? &view_as<double>(block)[count_values(program, slot)] : nullptr;
  }

 private:
  void declare_boundary_accesses(const PatchStage& stage, StageBuilder& builder) const override;
  void update_region(const PatchStage& stage, TaskContext& task, TaskRegion& region) const override;
  /// Of the halo_fields before `end_slot`.
  [[nodiscard]] std::size_t count_values(const Program& program, std::size_t end_slot) const;

  BlockId block_ = 0;
};

}  // namespace nudge::mesh
