// The tasks of one stage of one patch, as the application declared them.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "base/partial_reduction.h"
#include "base/prefetch.h"
#include "base/small_vector.h"
#include "graph/port_table.h"
#include "nudge/core.h"

namespace nudge {

enum class AccessMode : std::uint8_t { kRead, kWrite, kWriteDisjoint };

/// Reused from stage to stage, so that building allocates nothing. A typical 2D stage fits inside the object.
/// Edges lead from earlier to later tasks.
class StageGraph final : public StageBuilder {
 public:
  static constexpr std::uint32_t kNoIndex = ~0U;

  struct Task {
    std::uint32_t kernel;
    TaskKind kind;
    std::uint64_t argument;
    IndexRange accesses, receives, sends, awaits, contributions;
    std::uint32_t predecessor_count = 0;
    std::uint32_t last_edge = kNoIndex;
  };
  struct Access {
    TaskIndex task;
    BlockId block;
    AccessMode mode;
    /// The task clears this range of a scratch block itself, so tasks clear a large block in parallel.
    bool is_scratch_part;
    std::uint32_t previous_index;  ///< Of the same block and mode.
    ByteRange range;
  };
  using Port = PortTable::Port;
  struct Await {
    TaskIndex task;
    ReductionKey key;
  };
  struct Scratch {
    BlockId block;
    std::uint64_t size_bytes;
    TaskIndex creator = kNoIndex;  ///< Fills the block, which then needs no zeros.
    std::uint64_t part_bytes = 0;  ///< The prefix that accesses with is_scratch_part cover.
  };

  void clear();
  /// After the last declaration.
  void index_ports();

  StageBuilder& add_task(std::uint32_t kernel, std::uint64_t argument, TaskKind kind) override;
  StageBuilder& reads(BlockId block, ByteRange range) override { return add_access(block, range, AccessMode::kRead); }
  StageBuilder& writes(BlockId block, ByteRange range) override { return add_access(block, range, AccessMode::kWrite); }
  StageBuilder& writes_disjoint(BlockId block, ByteRange range) override {
    return add_access(block, range, AccessMode::kWriteDisjoint);
  }
  StageBuilder& creates(BlockId block, std::uint64_t size_bytes) override;
  StageBuilder& receives(PatchId source, MessageTag tag) override;
  StageBuilder& sends(PatchId destination, MessageTag tag) override { return add_send(destination, tag, false); }
  StageBuilder& sends_to_merge_target(PatchId merge_target, MessageTag tag) override {
    return add_send(merge_target, tag, true);
  }
  StageBuilder& awaits(ReductionKey key) override;
  StageBuilder& contributes(std::uint64_t round, ReductionOperator op, Lifetime lifetime) override;
  void allocate_scratch(BlockId block, std::uint64_t size_bytes) override;

  [[nodiscard]] std::span<const Task> get_tasks() const { return tasks_; }
  [[nodiscard]] std::span<const Access> get_accesses() const { return accesses_; }
  [[nodiscard]] std::span<const Access> get_accesses(TaskIndex task) const {
    const IndexRange range = tasks_[task].accesses;
    return get_accesses().subspan(range.begin, range.end - range.begin);
  }
  [[nodiscard]] std::span<const Port> get_receives() const { return receives_.get_ports(); }
  [[nodiscard]] std::span<const Port> get_sends() const { return sends_.get_ports(); }
  [[nodiscard]] const PortTable& get_receive_table() const { return receives_; }
  [[nodiscard]] const PortTable& get_send_table() const { return sends_; }
  [[nodiscard]] std::span<const Await> get_awaits() const { return awaits_; }
  [[nodiscard]] std::span<const ContributionSpec> get_contributions() const { return contributions_; }
  [[nodiscard]] std::span<const Scratch> get_scratch_blocks() const { return scratch_blocks_; }
  [[nodiscard]] bool is_created_by(BlockId block, TaskIndex task) const;

  /// Calls `visit(successor)` once for each edge that predecessor_count counts.
  template <typename Visitor>
  void visit_successors(TaskIndex task, Visitor visit) const {
    for (std::uint32_t edge = tasks_[task].last_edge; edge != kNoIndex; edge = edges_[edge].previous_index) {
      visit(edges_[edge].successor);
    }
  }

 private:
  struct Edge {
    TaskIndex successor;
    std::uint32_t previous_index;  ///< Of the same predecessor.
  };

  [[nodiscard]] TaskIndex get_last_task() const;
  StageBuilder& add_access(BlockId block, ByteRange range, AccessMode mode);
  StageBuilder& add_send(PatchId destination, MessageTag tag, bool is_to_merge_target);
  void find_scratch_parts(Scratch& scratch);
  void add_edge(TaskIndex predecessor, TaskIndex successor);

  SmallVector<Task, 4> tasks_;
  SmallVector<Access, 10> accesses_;
  PortTable receives_;
  PortTable sends_;
  SmallVector<Await, 4> awaits_;
  SmallVector<ContributionSpec, 2> contributions_;
  SmallVector<Scratch, 2> scratch_blocks_;
  SmallVector<Edge, 4> edges_;
  /// By block and AccessMode.
  SmallVector<std::array<std::uint32_t, 3>, 8> last_accesses_;
};

/// One past the last byte of `range`, saturated.
[[nodiscard]] constexpr std::uint64_t get_range_end(ByteRange range) {
  return range.size > ByteRange{}.size - range.offset ? ByteRange{}.size : range.offset + range.size;
}

/// The part of `range` that lies in a block of `size_bytes`.
[[nodiscard]] constexpr ByteRange clamp_range(ByteRange range, std::uint64_t size_bytes) {
  const std::uint64_t offset = std::min(range.offset, size_bytes);
  return {offset, std::min(range.size, size_bytes - offset)};
}

}  // namespace nudge
