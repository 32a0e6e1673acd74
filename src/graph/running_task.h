// The TaskContext of one execution of one task. It checks every access against the task's declarations.
#pragma once

#include <optional>

#include "graph/input_guard.h"
#include "graph/patch_execution.h"

namespace nudge {

class RunningTask final : public TaskContext {
 public:
  /// Appends the task's declared messages and contributions, still empty, to `outputs`.
  RunningTask(PatchExecution& execution, TaskIndex task, TaskOutputs& outputs, std::optional<std::byte> poison);

  [[nodiscard]] const StageInfo& get_stage() const override { return stage_; }
  [[nodiscard]] std::uint32_t get_kernel() const override { return task_.kernel; }
  [[nodiscard]] std::uint64_t get_argument() const override { return task_.argument; }

  [[nodiscard]] ConstBytes read_block(BlockId block, ByteRange range) const override;
  [[nodiscard]] MutableBytes write_block(BlockId block, ByteRange range) override;
  MutableBytes resize_block(BlockId block, std::uint64_t size_bytes, Lifetime lifetime) override;
  [[nodiscard]] ConstBytes receive(PatchId source, MessageTag tag) const override;
  [[nodiscard]] MutableBytes send(PatchId destination, MessageTag tag, std::uint64_t size_bytes) override;
  [[nodiscard]] std::span<const double> get_reduction(ReductionKey key) const override;
  void contribute(std::uint64_t round, std::span<const double> values) override;

  /// Before the task runs. With `poison`, the guard covers every byte of the task's blocks that it may not write.
  [[nodiscard]] InputGuard guard_inputs() const;

 private:
  /// Adds the part of `range` that none of `accesses` writes.
  void guard_unwritten_bytes(const InputGuard& guard, BlockId block, ByteRange range,
                             std::span<const StageGraph::Access> accesses) const;
  /// Returns `range` with its default size resolved.
  [[nodiscard]] ByteRange require_access(BlockId block, ByteRange range, bool is_write) const;

  PatchExecution& execution_;
  const StageGraph::Task& task_;
  std::span<const StageGraph::Access> accesses_;
  StageInfo stage_;
  std::span<PatchMessage> messages_;
  std::span<Contribution> contributions_;
  std::optional<std::byte> poison_;
  // A task usually takes its ports in the order of their declaration.
  mutable std::uint32_t next_receive_index_;
  std::uint32_t next_send_index_;
};

}  // namespace nudge
