// The data links from this node to one member, and the rules for using them. See journal/link-threads.md.
#pragma once

#include <memory>
#include <vector>

#include "platform/network.h"

namespace nudge {

/// The links are only an optimization: until they are open, and after any trouble, messages take the main link.
class DataLinkGroup {
 public:
  enum class State : std::uint8_t { kUsable, kIdle, kStalled, kBroken };

  /// Returns the link for a message of `lane`, or null for the main link. Starts to open the links if they would be
  /// used. `unacknowledged_bytes` are those of all messages to `peer`.
  [[nodiscard]] DataLink* select_link(Network& network, NodeId peer, Lane lane, std::size_t size_bytes,
                                      std::uint64_t unacknowledged_bytes, TimePoint now);
  /// Call periodically with the time at which the oldest unacknowledged message took one of the links, or with `now`.
  /// Closes them unless the result is kUsable.
  [[nodiscard]] State check_links(TimePoint oldest_send_time, TimePoint now);
  void close_links();

 private:
  using Links = std::vector<std::unique_ptr<DataLink>>;

  Links bulk_links_;
  Links urgent_links_;  ///< For halos and migrations, which must not wait behind the megabytes in a bulk link's socket.
  std::size_t next_index_ = 0;
  TimePoint use_time_;
  TimePoint retry_time_ = TimePoint::min();
  Duration retry_delay_{};
};

}  // namespace nudge
