#include "transport/peer_stream.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr std::uint64_t kMaxUnacknowledgedBytes = std::uint64_t{1} << 20U;
/// Past kMaxUnacknowledgedBytes. Long enough for a replica to confirm its write, which carries the acknowledgement.
constexpr Duration kBulkAcknowledgementDelay = std::chrono::milliseconds(200);

std::size_t get_lane_index(const PeerStream::RetainedMessage& retained) {
  return static_cast<std::size_t>(retained.lane);
}

}  // namespace

BufferChain prepend_header(const StreamHeader& header, const BufferChain& payload) {
  static_assert(std::has_unique_object_representations_v<StreamHeader>);
  BufferChain chain;
  chain.reserve(payload.size() + 1);
  chain.push_back(Buffer::copy_from(std::as_bytes(std::span(&header, 1))));
  chain.insert(chain.end(), payload.begin(), payload.end());
  return chain;
}

PeerStream::RetainedMessage& PeerStream::add_message(Lane lane, Message message) {
  retained_bytes_ += get_size_bytes(message.payload);
  retained_.push_back({lane, next_sequences_[static_cast<std::size_t>(lane)]++, std::move(message)});
  return retained_.back();
}

void PeerStream::drop_retained_messages() {
  retained_.clear();
  retained_bytes_ = 0;
  first_retained_sequences_ = next_sequences_;
}

BufferChain PeerStream::encode_message(const RetainedMessage* retained) {
  unacknowledged_bytes_ = 0;
  acknowledgement_deadline_.reset();
  if (retained == nullptr) return prepend_header({.acknowledgements = expected_sequences_}, {});
  const std::size_t lane_index = get_lane_index(*retained);
  return prepend_header({lane_index, retained->sequence, first_retained_sequences_[lane_index], expected_sequences_},
                        retained->message.payload);
}

bool PeerStream::apply_acknowledgements(const StreamHeader& header) {
  bool has_progress = false;
  for (std::size_t lane_index = 0; lane_index < kLaneCount; ++lane_index) {
    const std::uint64_t sequence = std::min(header.acknowledgements[lane_index], next_sequences_[lane_index]);
    if (sequence <= first_retained_sequences_[lane_index]) continue;
    first_retained_sequences_[lane_index] = sequence;
    has_progress = true;
  }
  if (!has_progress) return false;
  std::erase_if(retained_, [this](const RetainedMessage& retained) {
    const bool is_acknowledged = retained.sequence < first_retained_sequences_[get_lane_index(retained)];
    if (is_acknowledged) retained_bytes_ -= get_size_bytes(retained.message.payload);
    return is_acknowledged;
  });
  return true;
}

std::optional<PeerStream::Message> PeerStream::receive_message(const StreamHeader& header, Message message,
                                                               TimePoint now) {
  unacknowledged_bytes_ += get_size_bytes(message.payload);
  if (!acknowledgement_deadline_) acknowledgement_deadline_ = now + kMaxAcknowledgementDelay;
  if (unacknowledged_bytes_ >= kMaxUnacknowledgedBytes)
    acknowledgement_deadline_ = std::min(*acknowledgement_deadline_, now + kBulkAcknowledgementDelay);
  std::uint64_t& expected_sequence = expected_sequences_[header.lane_index];
  expected_sequence = std::max(expected_sequence, header.first_retained_sequence);
  if (header.sequence == expected_sequence) {
    ++expected_sequence;
    return message;
  }
  if (header.sequence > expected_sequence)
    early_messages_[header.lane_index].emplace(header.sequence, std::move(message));
  return std::nullopt;
}

std::optional<PeerStream::Message> PeerStream::take_next_message(std::size_t lane_index) {
  std::map<std::uint64_t, Message>& messages = early_messages_[lane_index];
  if (messages.empty()) return std::nullopt;
  messages.erase(messages.begin(), messages.lower_bound(expected_sequences_[lane_index]));
  auto entry = messages.extract(expected_sequences_[lane_index]);
  if (!entry) return std::nullopt;
  ++expected_sequences_[lane_index];
  return std::move(entry.mapped());
}

bool PeerStream::is_acknowledgement_due(TimePoint now) const {
  return now >= acknowledgement_deadline_.value_or(TimePoint::max());
}

}  // namespace nudge
