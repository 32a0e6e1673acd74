#include "graph/running_task.h"

#include <algorithm>

#include "base/prefetch.h"

namespace nudge {

RunningTask::RunningTask(PatchExecution& execution, TaskIndex task, TaskOutputs& outputs,
                         std::optional<std::byte> poison)
    : execution_(execution),
      task_(execution.graph_.get_tasks()[task]),
      accesses_(execution.graph_.get_accesses(task)),
      stage_(execution.get_stage_info()),
      poison_(poison),
      next_receive_index_(task_.receives.begin),
      next_send_index_(task_.sends.begin) {
  for (const StageGraph::Scratch& scratch : execution.graph_.get_scratch_blocks()) {
    if (poison && scratch.creator == task)
      std::ranges::fill(execution.state_.get_prepared_bytes(scratch.block, {}), *poison);
  }
  for (std::uint32_t index = task_.awaits.begin; index < task_.awaits.end; ++index) {
    prefetch_bytes(execution.reductions_[index].payload.get_bytes());
  }
  for (std::uint32_t index = task_.receives.begin; index < task_.receives.end; ++index) {
    align_buffer(execution.messages_[index].payload, alignof(double));
    prefetch_bytes(execution.messages_[index].payload.get_bytes());
  }
  for (std::uint32_t index = task_.sends.begin; index < task_.sends.end; ++index) {
    const StageGraph::Port& port = execution.graph_.get_sends()[index];
    outputs.messages.push_back({{port.peer, stage_.step},
                                stage_.patch,
                                port.tag,
                                port.is_to_merge_target ? execution.output_token_ : Token{},
                                {}});
  }
  for (std::uint32_t index = task_.contributions.begin; index < task_.contributions.end; ++index) {
    const ContributionSpec& spec = execution.graph_.get_contributions()[index];
    Contribution& contribution = outputs.contributions.emplace_back();
    contribution.key = {stage_.step, spec.round};
    contribution.op = spec.op;
    contribution.lifetime = spec.lifetime;
  }
  messages_ = std::span(outputs.messages).last(task_.sends.end - task_.sends.begin);
  contributions_ = std::span(outputs.contributions).last(task_.contributions.end - task_.contributions.begin);
}

ConstBytes RunningTask::read_block(BlockId block, ByteRange range) const {
  range = require_access(block, range, false);
  return execution_.state_.get_block_bytes(block).subspan(range.offset, range.size);
}

MutableBytes RunningTask::write_block(BlockId block, ByteRange range) {
  return execution_.state_.get_prepared_bytes(block, require_access(block, range, true));
}

MutableBytes RunningTask::resize_block(BlockId block, std::uint64_t size_bytes, Lifetime lifetime) {
  const bool is_declared = std::ranges::any_of(accesses_, [block](const StageGraph::Access& access) {
    return access.block == block && access.mode == AccessMode::kWrite && access.range.offset == 0 &&
           access.range.size == ByteRange{}.size;
  });
  if (!is_declared) throw_error("undeclared access: resize_block needs writes on the whole of block {}", block);
  return execution_.state_.resize_block(block, size_bytes, lifetime);
}

ConstBytes RunningTask::receive(PatchId source, MessageTag tag) const {
  if (const auto index =
          execution_.graph_.get_receive_table().find_port(source, tag, task_.receives, next_receive_index_)) {
    next_receive_index_ = *index + 1;
    return execution_.messages_[*index].payload.get_bytes();
  }
  throw_error("undeclared access: the message with tag {} from patch {} was not declared with receives", tag, source);
}

MutableBytes RunningTask::send(PatchId destination, MessageTag tag, std::uint64_t size_bytes) {
  if (const auto index =
          execution_.graph_.get_send_table().find_port(destination, tag, task_.sends, next_send_index_)) {
    next_send_index_ = *index + 1;
    PatchMessage& message = messages_[*index - task_.sends.begin];
    if (!message.payload.empty())
      throw_error("it calls send twice for the message with tag {} to patch {}", tag, destination);
    message.payload = Buffer::allocate(size_bytes);
    if (poison_) std::ranges::fill(message.payload.get_mutable_bytes(), *poison_);
    return message.payload.get_mutable_bytes();
  }
  throw_error("undeclared access: the message with tag {} to patch {} was not declared with sends", tag, destination);
}

std::span<const double> RunningTask::get_reduction(ReductionKey key) const {
  return execution_.find_reduction(key, task_.awaits);
}

void RunningTask::contribute(std::uint64_t round, std::span<const double> values) {
  for (Contribution& contribution : contributions_) {
    if (contribution.key.round != round) continue;
    if (!contribution.values.empty()) {
      throw_error("it contributes twice to reduction round {} of step {}. Combine the values, and call contribute once",
                  round, stage_.step);
    }
    return contribution.values.assign(values.begin(), values.end());
  }
  throw_error("undeclared access: reduction round {} was not declared with contributes", round);
}

InputGuard RunningTask::guard_inputs() const {
  using Kind = InputName::Kind;
  const bool is_exhaustive = poison_.has_value();
  InputGuard guard(is_exhaustive, mix_bits(execution_.get_sample_seed()) + task_.argument);
  guard.add_input({Kind::kDescriptor}, stage_.descriptor);
  for (std::uint32_t index = task_.awaits.begin; index < task_.awaits.end; ++index) {
    guard.add_input({Kind::kReduction, execution_.graph_.get_awaits()[index].key.round},
                    execution_.reductions_[index].payload.get_bytes());
  }
  for (std::uint32_t index = task_.receives.begin; index < task_.receives.end; ++index) {
    guard.add_input({Kind::kMessage, execution_.graph_.get_receives()[index].tag},
                    execution_.messages_[index].payload.get_bytes());
  }
  for (const StageGraph::Access& access : accesses_) {
    // Except in a replay, other tasks may be writing the bytes outside the declared range.
    if (!is_exhaustive) {
      if (access.mode == AccessMode::kRead) guard_unwritten_bytes(guard, access.block, access.range, accesses_);
    } else if (&*std::ranges::find(accesses_, access.block, &StageGraph::Access::block) == &access) {
      guard_unwritten_bytes(guard, access.block, {}, accesses_);
    }
  }
  return guard;
}

void RunningTask::guard_unwritten_bytes(const InputGuard& guard, BlockId block, ByteRange range,
                                        std::span<const StageGraph::Access> accesses) const {
  std::uint64_t begin = range.offset;
  const std::uint64_t end = get_range_end(range);
  for (std::size_t index = 0; index < accesses.size() && begin < end; ++index) {
    const StageGraph::Access& access = accesses[index];
    if (access.block != block || access.mode == AccessMode::kRead || access.range.offset >= end) continue;
    if (access.range.offset > begin) {
      guard_unwritten_bytes(guard, block, {begin, access.range.offset - begin}, accesses.subspan(index + 1));
    }
    begin = std::max(begin, get_range_end(access.range));
  }
  if (begin >= end) return;
  const ConstBytes bytes = execution_.state_.get_block_bytes(block);
  if (begin >= bytes.size()) return;
  guard.add_input({InputName::Kind::kBlock, block}, bytes.subspan(begin, std::min(end, bytes.size()) - begin));
}

ByteRange RunningTask::require_access(BlockId block, ByteRange range, bool is_write) const {
  for (const StageGraph::Access& access : accesses_) {
    if (access.block != block || (is_write && access.mode == AccessMode::kRead)) continue;
    const ByteRange resolved = resolve_range(block, range, execution_.state_.get_block_bytes(block).size());
    if (access.range.offset <= resolved.offset && get_range_end(resolved) <= get_range_end(access.range)) {
      return resolved;
    }
  }
  throw_error("undeclared access: the range of block {} from offset {} was not declared with {}", block, range.offset,
              is_write ? "writes" : "reads");
}

}  // namespace nudge
