#include "routing/message_group.h"

#include <algorithm>
#include <tuple>

namespace nudge {
namespace {

/// A mesh patch sends one tag to at most 4 neighbors. See journal/solver-speed.md.
constexpr std::size_t kMinReplyFanOutCount = 5;
/// A smaller payload is copied while it is in the cache. That costs less than retaining, authenticating and releasing
/// it as a piece of its own. See journal/two-plane-engine.md.
constexpr std::size_t kMinSharedPayloadBytes = 4096;

/// Replaces each run of small pieces by one of exactly their size.
SmallVector<Buffer, 1> join_small_pieces(BufferChain chain) {
  const auto is_large = [](const Buffer& piece) { return piece.size() >= kMinSharedPayloadBytes; };
  SmallVector<Buffer, 1> pieces;
  for (auto first = chain.begin(); first != chain.end();) {
    if (is_large(*first)) {
      pieces.push_back(std::move(*first++));
      continue;
    }
    const std::span run(first, std::find_if(first, chain.end(), is_large));
    std::size_t size_bytes = 0;
    for (const Buffer& piece : run) size_bytes += piece.size();
    std::byte* output = pieces.emplace_back(Buffer::allocate(size_bytes, alignof(double))).get_mutable_bytes().data();
    for (const Buffer& piece : run) output = std::copy_n(piece.data(), piece.size(), output);
    first += std::ssize(run);
  }
  return pieces;
}

}  // namespace

std::vector<PatchMessage> MessageGroup::decode_messages() const {
  const BufferChain chain(pieces.begin(), pieces.end());
  Decoder decoder(chain);
  std::vector<PatchMessage> messages(message_count);
  for (PatchMessage& message : messages) decoder(message);
  return messages;
}

void MessageGrouper::add_message(NodeId recipient, PatchMessage message, bool is_deferrable) {
  const PatchMessage* last = entries_.empty() ? nullptr : &entries_.back().message;
  const bool is_continued = last != nullptr && message.source == last->source && message.tag == last->tag &&
                            message.destination.patch != last->destination.patch;
  fan_out_count_ = is_continued ? fan_out_count_ + 1 : 1;
  entries_.push_back({recipient, std::move(message), is_deferrable, fan_out_count_ == kMinReplyFanOutCount});
}

void MessageGrouper::take_groups(std::vector<MessageGroup>& groups) {
  if (entries_.empty()) return;
  sorted_entries_.clear();
  for (const Entry& entry : entries_) sorted_entries_.push_back(&entry);
  std::ranges::sort(sorted_entries_, {}, [](const Entry* entry) {
    return std::tuple(entry->recipient, entry->message.destination.step, entry);
  });
  Encoder encoder;
  for (auto entry = sorted_entries_.begin(); entry != sorted_entries_.end();) {
    MessageGroup group{.recipient = (*entry)->recipient, .step = (*entry)->message.destination.step};
    for (; entry != sorted_entries_.end(); ++entry) {
      const auto& [recipient, message, is_deferrable, answers_gather] = **entry;
      if (recipient != group.recipient || message.destination.step != group.step) break;
      encoder(message);
      ++group.message_count;
      group.payload_bytes += message.payload.size();
      group.is_deferrable &= is_deferrable;
      group.answers_gather |= answers_gather;
    }
    group.pieces = join_small_pieces(encoder.take_chain());
    groups.push_back(std::move(group));
  }
  entries_.clear();
}

}  // namespace nudge
