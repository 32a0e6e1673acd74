// A message that is encoded before it is sent, so that its size can select its lane.
#pragma once

#include <algorithm>

#include "transport/messenger.h"

namespace nudge {

/// The receiver subscribes to `Message`.
template <typename Message>
class EncodedMessage {
 public:
  static constexpr MessageTraits kTraits = Message::kTraits;

  explicit EncodedMessage(const Message& message) : bytes_(encode(message)) {}

  /// True if it would delay heartbeats in the control lane by more than a frame.
  [[nodiscard]] bool is_large() const { return get_size_bytes(bytes_) > kMaxFrameDataBytes; }
  /// For a message that may be reordered with those of other sizes.
  [[nodiscard]] Lane select_lane() const { return is_large() ? std::max(kTraits.lane, Lane::kHalo) : kTraits.lane; }

  void save(Encoder& encoder) const {
    for (const Buffer& piece : bytes_) encoder.write_buffer(piece);
  }

 private:
  BufferChain bytes_;
};

}  // namespace nudge
