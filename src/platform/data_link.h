// A path for large messages that bypasses the event loop. See journal/link-threads.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/buffer.h"

namespace nudge {

using MessageType = std::uint16_t;
enum class Lane : std::uint8_t;

/// The threads that move the bulk messages of a node with `worker_count` workers. With few workers the event loop
/// keeps up, and a second connection would only compete with the halos.
[[nodiscard]] constexpr std::size_t count_link_threads(std::size_t worker_count) {
  constexpr std::size_t kMinWorkerCount = 4;
  constexpr std::size_t kMaxThreadCount = 8;
  return worker_count < kMinWorkerCount ? 0 : std::min(2 * worker_count / 5, kMaxThreadCount);
}

/// Carries authenticated messages in one direction, to the NetworkHandler of one peer. It promises no delivery and no
/// order, so the sender numbers and retains them. Destroying it drops what is queued. Used under the node lock.
class DataLink {
 public:
  enum class State : std::uint8_t { kOpening, kOpen, kFailed };

  virtual ~DataLink() = default;

  /// Changes without notice, and only to a later value.
  [[nodiscard]] virtual State get_state() const = 0;
  /// Once the link has opened. Only queues the message, which overtakes those of less urgent lanes.
  virtual void send_message(Lane lane, MessageType type, BufferChain payload) = 0;
};

}  // namespace nudge
