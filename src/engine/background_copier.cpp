#include "engine/background_copier.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr double kMinTransferSeconds = 0.002;
/// Copying a slice holds the node lock for about 0.1 ms.
constexpr std::size_t kChunksPerSlice = 8;
constexpr int kMaxUnacknowledgedSlices = 4;
/// How soon a patch with a running task is tried again.
constexpr Duration kRetryInterval = std::chrono::milliseconds(1);

}  // namespace

struct BackgroundCopier::ChunkCopy {
  BlockId block = 0;
  std::uint64_t block_size_bytes = 0;
  std::uint64_t chunk_index = 0;
  Buffer data;
  NUDGE_FIELDS(block, block_size_bytes, chunk_index, data)
};

struct BackgroundCopier::Slice {
  static constexpr MessageTraits kTraits{Protocol::kMigration, 3, Lane::kBulk};
  PatchId patch;
  std::vector<ChunkCopy> chunks;
  bool is_last = false;
  /// In the last slice, unless the patch has retired: its ActivationState, without the data of `staged_blocks`.
  BufferChain encoded_state;
  std::vector<BlockId> staged_blocks;
  NUDGE_FIELDS(patch, chunks, is_last, encoded_state, staged_blocks)
};

struct BackgroundCopier::SliceAcknowledgement {
  static constexpr MessageTraits kTraits{Protocol::kMigration, 4};
  PatchId patch;
  NUDGE_FIELDS(patch)
};

BackgroundCopier::BackgroundCopier(const EngineContext& context, Engine& engine)
    : context_(context), engine_(engine), continue_timer_(context.platform.clock, [this] { continue_copies(); }) {
  context.messenger.subscribe<Slice>([this](NodeId victim, const Slice& slice) { receive_slice(victim, slice); });
  context.messenger.subscribe<SliceAcknowledgement>([this](NodeId, const SliceAcknowledgement& acknowledgement) {
    const auto copy = outgoing_copies_.find(acknowledgement.patch);
    if (copy != outgoing_copies_.end()) --copy->second.unacknowledged_count;
    continue_copies();
  });
}

void BackgroundCopier::on_view() {
  outgoing_copies_.clear();
  staged_blocks_.clear();
}

std::uint64_t BackgroundCopier::count_staged_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const auto& [copy, blocks] : staged_blocks_) {
    for (const auto& [block, data] : blocks) size_bytes += data.size();
  }
  return size_bytes;
}

bool BackgroundCopier::is_copy_needed(const Activation& activation) const {
  // A gated patch is not running anyway. A re-run may share its id with a later activation on this node.
  if (activation.phase == Activation::Phase::kGated || activation.may_have_successors) return false;
  const auto size_bytes = static_cast<double>(activation.execution.get_state().count_stored_bytes());
  return size_bytes > kMinTransferSeconds * context_.platform.network.get_link_estimate().bytes_per_second;
}

void BackgroundCopier::start_copy(PatchId patch, NodeId thief) {
  outgoing_copies_[patch] = {.thief = thief};
  continue_timer_.start(Duration::zero());
}

void BackgroundCopier::continue_copies() {
  for (auto copy = outgoing_copies_.begin(); copy != outgoing_copies_.end();) {
    copy = continue_copy(copy->first, copy->second) ? std::next(copy) : outgoing_copies_.erase(copy);
  }
}

bool BackgroundCopier::continue_copy(PatchId patch, OutgoingCopy& copy) {
  const std::vector<Activation*>& live = engine_.get_table().get_live();
  const auto found = std::ranges::find_if(live, [patch](const Activation* candidate) {
    return candidate->id.patch == patch && !candidate->may_have_successors;
  });
  if (found == live.end()) {
    if (copy.unacknowledged_count > 0) return true;
    context_.messenger.send(copy.thief, Slice{.patch = patch, .is_last = true});
    return false;
  }
  Activation& activation = **found;
  if (!activation.is_movable()) {
    continue_timer_.start_unless_pending(kRetryInterval);
    return true;
  }
  while (copy.unacknowledged_count < kMaxUnacknowledgedSlices) {
    const Slice slice{.patch = patch, .chunks = take_next_chunks(activation.execution.get_state(), copy)};
    if (slice.chunks.empty()) break;
    for (const ChunkCopy& chunk : slice.chunks) context_.counters.migrated_bytes += chunk.data.size();
    context_.messenger.send(copy.thief, slice);
    ++copy.unacknowledged_count;
  }
  if (copy.unacknowledged_count > 0) return true;
  hand_over(activation, copy);
  return false;
}

std::vector<BackgroundCopier::ChunkCopy> BackgroundCopier::take_next_chunks(const PatchState& state,
                                                                            OutgoingCopy& copy) {
  std::vector<ChunkCopy> chunks;
  for (BlockId block = 0; block < state.get_block_count(); ++block) {
    const ConstBytes bytes = state.read_block(block);
    if (bytes.size() <= kChunkSizeBytes) continue;
    SentBlock& sent = copy.blocks.try_emplace(block, SentBlock{bytes.size()}).first->second;
    if (sent.size_bytes != bytes.size()) continue;
    while (sent.keys.size() < count_chunks(bytes.size()) && chunks.size() < kChunksPerSlice) {
      const std::uint64_t index = sent.keys.size();
      if (!sent.keys.emplace_back(state.find_chunk_key(block, index))) continue;
      chunks.push_back({block, bytes.size(), index, Buffer::copy_from(get_chunk_bytes(bytes, index))});
    }
  }
  return chunks;
}

void BackgroundCopier::hand_over(Activation& activation, OutgoingCopy& copy) {
  // Before the state is encoded, which drops the serials.
  for (auto& [block, sent] : copy.blocks) {
    for (std::uint64_t index = 0; index < sent.keys.size(); ++index) {
      if (sent.keys[index] != activation.execution.get_state().find_chunk_key(block, index)) sent.keys[index].reset();
    }
  }
  Slice slice{.patch = activation.id.patch, .is_last = true};
  auto state = decode<ActivationState>(engine_.remove_activation(activation, copy.thief));
  PatchState& patch = state.execution.get_state();
  for (const auto& [block, sent] : copy.blocks) {
    if (patch.read_block(block).size() != sent.size_bytes) continue;
    const Buffer data = patch.exchange_block_data(block, {});
    slice.staged_blocks.push_back(block);
    for (std::uint64_t index = 0; index < count_chunks(data.size()); ++index) {
      if (sent.keys.at(index)) continue;
      const std::size_t size_bytes = get_chunk_bytes(data.get_bytes(), index).size();
      slice.chunks.push_back({block, data.size(), index, data.slice(index * kChunkSizeBytes, size_bytes)});
      context_.counters.migrated_bytes += size_bytes;
    }
  }
  slice.encoded_state = encode(state);
  ++context_.counters.migrations;
  context_.counters.migrated_bytes += get_size_bytes(slice.encoded_state);
  context_.messenger.send(copy.thief, slice);
}

void BackgroundCopier::receive_slice(NodeId victim, const Slice& slice) {
  std::map<BlockId, Buffer>& blocks = staged_blocks_[{victim, slice.patch}];
  for (const ChunkCopy& chunk : slice.chunks) {
    Buffer& block = blocks[chunk.block];
    if (block.empty()) block = Buffer::allocate(chunk.block_size_bytes);
    Buffer destination = block.slice(chunk.chunk_index * kChunkSizeBytes, chunk.data.size());
    std::ranges::copy(chunk.data.get_bytes(), destination.get_mutable_bytes().begin());
  }
  if (!slice.is_last) return context_.messenger.send(victim, SliceAcknowledgement{slice.patch});

  auto staged = staged_blocks_.extract({victim, slice.patch});
  if (slice.encoded_state.empty()) return;
  try {
    auto state = decode<ActivationState>(slice.encoded_state);
    for (const BlockId block : slice.staged_blocks) {
      state.execution.get_state().exchange_block_data(block, std::move(staged.mapped().at(block)));
    }
    state.execution.adopt_decoded(context_.application);
    engine_.admit_activation(std::move(state));
  } catch (const Error& error) {
    engine_.fail_run(error.what());
  }
}

}  // namespace nudge
