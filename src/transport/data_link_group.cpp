#include "transport/data_link_group.h"

#include "transport/link_limits.h"
#include "transport/peer_stream.h"

namespace nudge {
namespace {

/// A smaller message costs the event loop less than waking two more threads.
constexpr std::size_t kMinDataLinkMessageBytes = 64 << 10;
/// Each link that is used has buffers of its own, so their number grows with the bytes in flight.
constexpr std::uint64_t kBytesPerUsedLink = 3 << 20;
/// A message that is unacknowledged for this long shows a stall, or a path that is too slow to need these links.
constexpr Duration kDataLinkTimeout = kMaxAcknowledgementDelay + std::chrono::seconds(1);
constexpr Duration kMinDataLinkRetryDelay = std::chrono::seconds(5);
constexpr Duration kMaxDataLinkRetryDelay = std::chrono::minutes(10);

}  // namespace

DataLink* DataLinkGroup::select_link(Network& network, NodeId peer, Lane lane, std::size_t size_bytes,
                                     std::uint64_t unacknowledged_bytes, TimePoint now) {
  if (lane == Lane::kControl || size_bytes < kMinDataLinkMessageBytes || now < retry_time_) return nullptr;
  use_time_ = now;
  Links& links = lane == Lane::kBulk ? bulk_links_ : urgent_links_;
  if (links.empty() && network.is_connected(peer)) links = network.open_data_links(peer, lane);
  if (links.empty()) return nullptr;
  const std::size_t used_count = std::min<std::size_t>(1 + unacknowledged_bytes / kBytesPerUsedLink, links.size());
  DataLink& link = *links[used_count > 1 ? next_index_++ % used_count : 0];
  return link.get_state() == DataLink::State::kOpen ? &link : nullptr;
}

DataLinkGroup::State DataLinkGroup::check_links(TimePoint oldest_send_time, TimePoint now) {
  if (bulk_links_.empty() && urgent_links_.empty()) return State::kUsable;
  const auto has_failed = [](const auto& link) { return link->get_state() == DataLink::State::kFailed; };
  const bool is_broken = std::ranges::any_of(bulk_links_, has_failed) || std::ranges::any_of(urgent_links_, has_failed);
  const bool is_stalled = now - oldest_send_time >= kDataLinkTimeout;
  if (!is_broken && !is_stalled && now - use_time_ < LinkLimits{}.idle_timeout) return State::kUsable;
  close_links();
  if (!is_broken && !is_stalled) return State::kIdle;
  // Failures that are far apart do not add up.
  if (retry_time_ < now - kMaxDataLinkRetryDelay) retry_delay_ = {};
  retry_delay_ = std::clamp(2 * retry_delay_, kMinDataLinkRetryDelay, kMaxDataLinkRetryDelay);
  retry_time_ = now + retry_delay_;
  return is_broken ? State::kBroken : State::kStalled;
}

void DataLinkGroup::close_links() {
  bulk_links_.clear();
  urgent_links_.clear();
}

}  // namespace nudge
