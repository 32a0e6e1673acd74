#include "graph/task_transfer.h"

#include <algorithm>
#include <atomic>
#include <bitset>
#include <cstring>
#include <memory>

#include "nudge/anonymous_mapping.h"

namespace nudge {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::uint64_t kMaxCompactedBytes = 4 << 10;
constexpr std::uint64_t kMinSparseBlockBytes = 1 << 20;
/// An audit poisons a margin on both sides of each range.
constexpr std::uint64_t kTotalMarginBytes = 256 << 10;
constexpr std::uint64_t kMinMarginBytes = 256;

Buffer map_zero_pages(std::uint64_t size_bytes) {
  const auto mapping = std::make_shared<AnonymousMapping>(size_bytes);
  return Buffer::wrap({static_cast<std::byte*>(mapping->get_address()), size_bytes}, [mapping] {});
}

struct WrittenBlock {
  BlockId block;
  ByteRange range;  ///< Encloses the task's write accesses, within the block's current size.
  bool is_resizable;
  bool is_scratch_part;  ///< No other task writes the range, so the effect is its new contents.
};

SmallVector<WrittenBlock, 4> list_written_blocks(const PatchExecution& execution, TaskIndex task) {
  SmallVector<WrittenBlock, 4> blocks;
  for (const StageGraph::Access& access : execution.get_graph().get_accesses(task)) {
    if (access.mode == AccessMode::kRead) continue;
    const std::uint64_t size_bytes = execution.get_state().get_block_bytes(access.block).size();
    std::uint64_t begin = std::min(access.range.offset, size_bytes);
    std::uint64_t end = std::min(get_range_end(access.range), size_bytes);
    auto found = std::ranges::find(blocks, access.block, &WrittenBlock::block);
    if (found == blocks.end())
      found = blocks.insert(found, {access.block, {begin, end - begin}, false, access.is_scratch_part});
    begin = std::min(begin, found->range.offset);
    end = std::max(end, get_range_end(found->range));
    found->range = {begin, end - begin};
    found->is_resizable |=
        access.mode == AccessMode::kWrite && access.range.offset == 0 && access.range.size == ByteRange{}.size;
  }
  return blocks;
}

/// Pads the last word with zeros.
void copy_words(const PatchState& state, const WrittenBlock& written, std::vector<std::uint64_t>& words) {
  words.resize((written.range.size + kWordBytes - 1) / kWordBytes);
  if (words.empty()) return;
  words.back() = 0;
  std::memcpy(words.data(), state.get_block_bytes(written.block).data() + written.range.offset, written.range.size);
}

/// Touches only the bytes that change, because a running task may own the others.
void apply_xor_word(MutableBytes target, std::uint64_t offset, std::uint64_t difference) {
  const bool has_zero_byte = ((difference - 0x0101010101010101U) & ~difference & 0x8080808080808080U) != 0;
  if (!has_zero_byte && offset + kWordBytes <= target.size()) {
    std::uint64_t word = 0;
    std::memcpy(&word, target.data() + offset, kWordBytes);
    word ^= difference;
    std::memcpy(target.data() + offset, &word, kWordBytes);
    return;
  }
  for (; difference != 0 && offset < target.size(); difference >>= 8U, ++offset) {
    if ((difference & 0xffU) != 0) target[offset] ^= static_cast<std::byte>(difference);
  }
}

/// A run is the index of its first word, its word count, and its words.
void apply_xor_runs(MutableBytes target, ConstBytes runs) {
  const auto take_word = [&runs] {
    if (runs.size() < kWordBytes) throw_error("the changes to a block are truncated");
    std::uint64_t word = 0;
    std::memcpy(&word, runs.data(), kWordBytes);
    runs = runs.subspan(kWordBytes);
    return word;
  };
  while (!runs.empty()) {
    std::uint64_t index = take_word();
    if (index > target.size() / kWordBytes) throw_error("changed word {} is outside {} bytes", index, target.size());
    for (std::uint64_t count = take_word(); count > 0; --count)
      apply_xor_word(target, kWordBytes * index++, take_word());
  }
}

/// The scratch blocks that a copy can allocate anew. A task without predecessors may run first, so it cannot depend on
/// what others have written to them.
std::bitset<kMaxBlockCount> find_omitted_blocks(const PatchExecution& execution, std::span<const TaskIndex> tasks) {
  const StageGraph& graph = execution.get_graph();
  const bool has_predecessors =
      std::ranges::any_of(tasks, [&](TaskIndex task) { return graph.get_tasks()[task].predecessor_count > 0; });
  std::bitset<kMaxBlockCount> is_omitted;
  for (const StageGraph::Scratch& scratch : graph.get_scratch_blocks()) is_omitted[scratch.block] = !has_predecessors;
  return is_omitted;
}

/// The blocks that `tasks` only read, in ranges that add up to less than half of the block.
std::bitset<kMaxBlockCount> find_partial_blocks(const PatchExecution& execution, std::span<const TaskIndex> tasks) {
  std::bitset<kMaxBlockCount> is_partial;
  std::array<std::uint64_t, kMaxBlockCount> accessed_bytes;
  std::fill_n(accessed_bytes.begin(), execution.get_state().get_block_count(), 0);
  for (const TaskIndex task : tasks) {
    for (const StageGraph::Access& access : execution.get_graph().get_accesses(task)) {
      const std::uint64_t block_bytes = execution.get_state().get_block_bytes(access.block).size();
      accessed_bytes[access.block] +=
          access.mode == AccessMode::kRead ? clamp_range(access.range, block_bytes).size : block_bytes;
      is_partial[access.block] = accessed_bytes[access.block] < block_bytes / 2;
    }
  }
  return is_partial;
}

}  // namespace

BufferChain PatchExecution::encode_for_tasks(std::span<const TaskIndex> tasks) {
  std::bitset<kMaxBlockCount> is_accessed;
  for (const TaskIndex task : tasks) {
    NUDGE_CHECK(is_task_ready(task));
    for (const StageGraph::Access& access : graph_.get_accesses(task)) is_accessed.set(access.block);
  }
  BufferChain encoded;
  {
    PatchExecution copy = *this;
    const std::bitset<kMaxBlockCount> is_omitted = find_omitted_blocks(*this, tasks);
    for (std::size_t index = 0; index < is_scratch_allocated_.size(); ++index) {
      if (is_omitted[graph_.get_scratch_blocks()[index].block]) copy.is_scratch_allocated_[index] = 0;
    }
    const std::bitset<kMaxBlockCount> is_partial = find_partial_blocks(*this, tasks) & ~is_omitted;
    for (const TaskIndex task : tasks) {
      for (const StageGraph::Access& access : graph_.get_accesses(task)) {
        if (!is_partial[access.block]) continue;
        const Buffer& data = state_.get_block_data(access.block);
        const ByteRange range = clamp_range(access.range, data.size());
        copy.block_pieces_.push_back({access.block, data.size(), range.offset, data.slice(range.offset, range.size)});
      }
    }
    for (BlockId block = 0; block < state_.get_block_count(); ++block) {
      if (!is_accessed[block] || is_omitted[block] || is_partial[block]) copy.state_.clear_block(block);
    }
    for (std::size_t index = 0; index < messages_.size(); ++index) {
      if (std::ranges::count(tasks, graph_.get_receives()[index].task) == 0) copy.messages_[index].payload = {};
    }
    encoded = encode(copy);
  }
  // A loan keeps the encoding, and the encoder's buffers are up to 4 times as large.
  if (get_size_bytes(encoded) <= kMaxCompactedBytes) encoded = {flatten_chain(encoded)};
  prepare_writes();
  return encoded;
}

BufferChain PatchExecution::encode_task_snapshot(TaskIndex task, bool copies_whole_blocks) const {
  PatchExecution copy(PatchState(state_.get_id(), state_.get_token()));
  copy.state_.set_descriptor(state_.get_descriptor());
  copy.step_ = step_;
  copy.stage_index_ = stage_index_;
  copy.has_stage_ = true;
  copy.is_task_done_.assign(graph_.get_tasks().size(), 1);
  copy.is_task_done_[task] = 0;
  const auto copy_inputs = [](const auto& inputs, IndexRange range, auto& copies) {
    copies.resize(inputs.size());
    std::copy(inputs.begin() + range.begin, inputs.begin() + range.end, copies.begin() + range.begin);
  };
  copy_inputs(messages_, graph_.get_tasks()[task].receives, copy.messages_);
  copy_inputs(reductions_, graph_.get_tasks()[task].awaits, copy.reductions_);

  // Nothing orders an empty range at offset 0 against a task that resizes the block.
  std::bitset<kMaxBlockCount> is_copied;
  for (const StageGraph::Access& access : graph_.get_accesses(task))
    is_copied[access.block] = is_copied[access.block] || get_range_end(access.range) > 0;
  is_copied &= ~find_omitted_blocks(*this, {&task, 1});
  for (std::size_t index = 0; index < is_scratch_allocated_.size(); ++index) {
    const BlockId block = graph_.get_scratch_blocks()[index].block;
    const std::atomic_ref is_allocated(const_cast<std::uint8_t&>(is_scratch_allocated_[index]));
    is_copied[block] = is_copied[block] && is_allocated.load(std::memory_order_acquire) != 0;
    copy.is_scratch_allocated_.push_back(is_copied[block] ? 1 : 0);
  }
  for (const StageGraph::Access& access : graph_.get_accesses(task)) {
    if (!is_copied[access.block]) continue;
    const ConstBytes bytes = state_.get_block_bytes(access.block);
    const ByteRange range = clamp_range(copies_whole_blocks ? ByteRange{} : access.range, bytes.size());
    copy.block_pieces_.push_back(
        {access.block, bytes.size(), range.offset, Buffer::copy_from(bytes.subspan(range.offset, range.size))});
    if (range.size == bytes.size()) is_copied[access.block] = false;
  }
  return encode(copy);
}

void PatchExecution::unpack_block_pieces(std::optional<std::byte> poison) {
  const auto pieces = std::exchange(block_pieces_, {});
  for (const auto& [block, block_bytes, offset, data] : pieces) {
    state_.reserve_block(block);
    if (state_.get_block_bytes(block).empty()) {
      const bool is_sparse = poison && block_bytes >= kMinSparseBlockBytes && data.size() < block_bytes;
      state_.exchange_block_data(block, is_sparse ? map_zero_pages(block_bytes) : Buffer::allocate(block_bytes));
    }
    if (!poison) continue;
    // If both runs had zeros next to a range, neither a read there nor a write of zeros would be detected.
    const std::uint64_t margin_bytes = std::max(kTotalMarginBytes / 2 / pieces.size(), kMinMarginBytes);
    const MutableBytes bytes = state_.get_prepared_bytes(block, {});
    std::ranges::fill(bytes.first(offset).last(std::min(margin_bytes, offset)), *poison);
    const MutableBytes later_bytes = bytes.subspan(offset + data.size());
    std::ranges::fill(later_bytes.first(std::min<std::uint64_t>(margin_bytes, later_bytes.size())), *poison);
  }
  for (const auto& [block, block_bytes, offset, data] : pieces)
    std::copy_n(data.data(), data.size(), state_.get_prepared_bytes(block, {offset, data.size()}).data());
}

Hash128 TaskEffects::compute_hash() const {
  Hash128 hash;
  std::uint64_t seed = 0;
  for (const BlockEffect& block : blocks) hash += hash_bytes(block.data.get_bytes(), mix_bits(++seed));
  for (const PatchMessage& message : outputs.messages)
    hash += hash_bytes(message.payload.get_bytes(), mix_bits(++seed));
  for (const Contribution& part : outputs.contributions)
    hash += hash_bytes(as_bytes(std::span(part.values)), mix_bits(++seed));
  return hash;
}

void EffectRecorder::save_blocks(const PatchExecution& execution, TaskIndex task) {
  const auto blocks = list_written_blocks(execution, task);
  saved_words_.resize(std::max(saved_words_.size(), blocks.size()));
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (!blocks[index].is_resizable && !blocks[index].is_scratch_part)
      copy_words(execution.get_state(), blocks[index], saved_words_[index]);
  }
}

std::vector<BlockEffect> EffectRecorder::extract_effects(const PatchExecution& execution, TaskIndex task) {
  const PatchState& state = execution.get_state();
  std::vector<BlockEffect> effects;
  for (const WrittenBlock& written : list_written_blocks(execution, task)) {
    if (written.is_resizable || written.is_scratch_part) {
      const ConstBytes bytes = state.get_block_bytes(written.block).subspan(written.range.offset, written.range.size);
      effects.push_back({Buffer::copy_from(bytes), state.get_lifetime(written.block)});
      continue;
    }
    const std::vector<std::uint64_t>& old_words = saved_words_[effects.size()];
    copy_words(state, written, new_words_);
    NUDGE_CHECK(new_words_.size() == old_words.size());
    std::ranges::transform(new_words_, old_words, new_words_.begin(), std::bit_xor());
    runs_.clear();
    const auto is_changed = [](std::uint64_t word) { return word != 0; };
    for (auto begin = std::ranges::find_if(new_words_, is_changed); begin != new_words_.end();) {
      const auto end = std::find(begin, new_words_.end(), 0);
      runs_.push_back(begin - new_words_.begin());
      runs_.push_back(end - begin);
      runs_.insert(runs_.end(), begin, end);
      begin = std::find_if(end, new_words_.end(), is_changed);
    }
    effects.push_back({Buffer::copy_from(as_bytes(std::span(runs_)))});
  }
  return effects;
}

void apply_block_effects(PatchExecution& execution, TaskIndex task, const TaskEffects& effects) {
  NUDGE_CHECK(execution.is_task_ready(task));
  execution.prepare_task(task);
  const auto blocks = list_written_blocks(execution, task);
  if (blocks.size() != effects.blocks.size()) {
    throw_error("it declares {} written blocks, and its result has {}", blocks.size(), effects.blocks.size());
  }
  PatchState& state = execution.get_state();
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const auto& [data, lifetime] = effects.blocks[index];
    if (blocks[index].is_resizable) {
      std::copy_n(data.data(), data.size(), state.resize_block(blocks[index].block, data.size(), lifetime).data());
    } else if (blocks[index].is_scratch_part) {
      const MutableBytes part = state.get_prepared_bytes(blocks[index].block, blocks[index].range);
      if (data.size() != part.size())
        throw_error("it declares {} bytes, and its result has {}", part.size(), data.size());
      std::copy_n(data.data(), data.size(), part.data());
    } else {
      apply_xor_runs(state.get_prepared_bytes(blocks[index].block, blocks[index].range), data.get_bytes());
    }
  }
}

std::uint64_t count_transfer_bytes(const PatchExecution& execution, std::span<const TaskIndex> tasks) {
  const StageGraph& graph = execution.get_graph();
  std::bitset<kMaxBlockCount> is_counted = find_omitted_blocks(execution, tasks);
  const std::bitset<kMaxBlockCount> is_partial = find_partial_blocks(execution, tasks);
  std::bitset<kMaxBlockCount> is_written;
  std::uint64_t size_bytes = execution.count_input_bytes();
  for (const TaskIndex task : tasks) {
    for (const StageGraph::Access& access : graph.get_accesses(task)) {
      const std::uint64_t block_bytes = execution.get_state().get_block_bytes(access.block).size();
      if (!is_counted[access.block])
        size_bytes += is_partial[access.block] ? clamp_range(access.range, block_bytes).size : block_bytes;
      if (!is_partial[access.block]) is_counted[access.block] = true;
      if (access.is_scratch_part) size_bytes += access.range.size;
      if (access.mode == AccessMode::kRead || access.is_scratch_part || is_written[access.block]) continue;
      size_bytes += std::min(block_bytes, access.range.size);
      is_written[access.block] = true;
    }
  }
  for (const StageGraph::Scratch& scratch : graph.get_scratch_blocks()) {
    if (is_written[scratch.block] && execution.get_state().get_block_bytes(scratch.block).empty()) {
      size_bytes += scratch.size_bytes;
    }
  }
  return size_bytes;
}

}  // namespace nudge
