#include "graph/stage_graph.h"

#include <algorithm>

#include "base/check.h"

namespace nudge {
namespace {

IndexRange make_empty_range_at_end(const auto& elements) {
  const auto size = static_cast<std::uint32_t>(elements.size());
  return {size, size};
}

}  // namespace

void StageGraph::clear() {
  erase_all(tasks_);
  erase_all(accesses_);
  receives_.clear();
  sends_.clear();
  erase_all(awaits_);
  erase_all(contributions_);
  erase_all(scratch_blocks_);
  erase_all(edges_);
  erase_all(last_accesses_);
}

void StageGraph::index_ports() {
  receives_.build_index();
  sends_.build_index();
  for (Scratch& scratch : scratch_blocks_) {
    if (scratch.creator == kNoIndex) find_scratch_parts(scratch);
  }
}

/// The block must start with adjacent writes_disjoint ranges of different tasks, which all other accesses then follow.
void StageGraph::find_scratch_parts(Scratch& scratch) {
  std::uint64_t part_bytes = 0;
  TaskIndex last_task = kNoIndex;
  bool has_other_access = false;
  for (const Access& access : accesses_) {
    if (access.block != scratch.block) continue;
    if (std::exchange(last_task, access.task) == access.task) return;
    has_other_access |= access.mode != AccessMode::kWriteDisjoint;
    if (access.mode != AccessMode::kWriteDisjoint) continue;
    if (has_other_access || access.range.offset != part_bytes || get_range_end(access.range) > scratch.size_bytes)
      return;
    part_bytes += access.range.size;
  }
  scratch.part_bytes = part_bytes;
  for (Access& access : accesses_)
    access.is_scratch_part |= access.block == scratch.block && access.mode == AccessMode::kWriteDisjoint;
}

StageBuilder& StageGraph::add_task(std::uint32_t kernel, std::uint64_t argument, TaskKind kind) {
  tasks_.push_back({kernel, kind, argument, make_empty_range_at_end(accesses_), make_empty_range_at_end(get_receives()),
                    make_empty_range_at_end(get_sends()), make_empty_range_at_end(awaits_),
                    make_empty_range_at_end(contributions_)});
  return *this;
}

StageBuilder& StageGraph::receives(PatchId source, MessageTag tag) {
  const TaskIndex task = get_last_task();
  receives_.add_port({task, false, source, tag});
  ++tasks_[task].receives.end;
  return *this;
}

StageBuilder& StageGraph::awaits(ReductionKey key) {
  const TaskIndex task = get_last_task();
  awaits_.push_back({task, key});
  ++tasks_[task].awaits.end;
  return *this;
}

StageBuilder& StageGraph::contributes(std::uint64_t round, ReductionOperator op, Lifetime lifetime) {
  ++tasks_[get_last_task()].contributions.end;
  contributions_.push_back({round, op, lifetime});
  return *this;
}

void StageGraph::allocate_scratch(BlockId block, std::uint64_t size_bytes) {
  scratch_blocks_.push_back({block, size_bytes});
}

StageBuilder& StageGraph::creates(BlockId block, std::uint64_t size_bytes) {
  const TaskIndex task = get_last_task();
  const auto first_access = std::ranges::find(accesses_, block, &Access::block);
  if (first_access != accesses_.end() && first_access->task != task) {
    throw_error("task {} creates block {}, which the earlier task {} accesses. Use another block", task, block,
                first_access->task);
  }
  scratch_blocks_.push_back({block, size_bytes, task});
  return writes(block, {});
}

bool StageGraph::is_created_by(BlockId block, TaskIndex task) const {
  return std::ranges::any_of(scratch_blocks_,
                             [=](const Scratch& scratch) { return scratch.block == block && scratch.creator == task; });
}

TaskIndex StageGraph::get_last_task() const {
  if (tasks_.empty()) throw_error("a declaration precedes the first add_task");
  return static_cast<TaskIndex>(tasks_.size() - 1);
}

StageBuilder& StageGraph::add_access(BlockId block, ByteRange range, AccessMode mode) {
  const TaskIndex task = get_last_task();
  if (block >= kMaxBlockCount) throw_error("block id {} is not below kMaxBlockCount, {}", block, kMaxBlockCount);
  while (block >= last_accesses_.size()) last_accesses_.push_back({kNoIndex, kNoIndex, kNoIndex});
  auto& last_by_mode = last_accesses_[block];

  for (const AccessMode other_mode : {AccessMode::kRead, AccessMode::kWrite, AccessMode::kWriteDisjoint}) {
    if (other_mode == mode && mode != AccessMode::kWrite) continue;
    for (std::uint32_t index = last_by_mode[static_cast<std::size_t>(other_mode)]; index != kNoIndex;) {
      const Access& other = accesses_[index];
      if (other.task != task && other.range.offset < get_range_end(range) &&
          range.offset < get_range_end(other.range)) {
        add_edge(other.task, task);
      }
      index = other.previous_index;
    }
  }
  std::uint32_t& last_index = last_by_mode[static_cast<std::size_t>(mode)];
  accesses_.push_back({task, block, mode, false, last_index, range});
  last_index = tasks_[task].accesses.end++;
  return *this;
}

StageBuilder& StageGraph::add_send(PatchId destination, MessageTag tag, bool is_to_merge_target) {
  const TaskIndex task = get_last_task();
  sends_.add_port({task, is_to_merge_target, destination, tag});
  ++tasks_[task].sends.end;
  return *this;
}

void StageGraph::add_edge(TaskIndex predecessor, TaskIndex successor) {
  std::uint32_t& last_edge = tasks_[predecessor].last_edge;
  if (last_edge != kNoIndex && edges_[last_edge].successor == successor) return;
  edges_.push_back({successor, last_edge});
  last_edge = static_cast<std::uint32_t>(edges_.size() - 1);
  ++tasks_[successor].predecessor_count;
}

}  // namespace nudge
