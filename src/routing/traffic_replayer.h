// Sends the retained traffic that its owners lack in a new epoch, no faster than it is used. See
// journal/bounded-memory.md.
#pragma once

#include <atomic>
#include <deque>
#include <set>

#include "routing/delivery_tracker.h"
#include "routing/retained_traffic.h"

namespace nudge {

/// After each burst of parts, the sender offers the next part to the earlier recipients. A recipient replies once it
/// has finished the steps before that part, and has used enough of that sender's messages and of its backlog. This
/// cannot deadlock: no part with the cluster's oldest unfinished step waits for the first condition, and a stalled
/// recipient raises its limit. The messages beyond a few stages then enter the backlog of the Router, which spills
/// them.
class TrafficReplayer {
 public:
  struct Callbacks {
    /// By current owner. Omits what was sent to the recipients that satisfy the predicate.
    std::function<std::map<NodeId, RouteBatch>(const SentTraffic&, const std::function<bool(NodeId)>&)> route_traffic;
    std::function<void(NodeId sender, RouteBatch)> deliver_batch;
    std::function<bool()> is_idle;
    std::function<bool()> is_disk_congested;
    std::function<std::uint64_t()> get_backlog_bytes;
  };

  TrafficReplayer(Clock& clock, Messenger& messenger, RetainedTraffic& retained, DeliveryTracker& deliveries,
                  Callbacks callbacks);

  void on_view();
  /// Replays what is retained now.
  void start_replay();
  /// The oldest step of which this node has an unfinished activation. Call only once the epoch's recovery is complete.
  void set_oldest_step(Step step);
  [[nodiscard]] bool has_unsent_parts() const { return is_reading_ || !remaining_parts_.empty(); }
  /// True if it will continue without any message.
  [[nodiscard]] bool is_active() const { return is_reading_ || poll_timer_.is_pending(); }

 private:
  struct Sender {
    std::optional<Step> offered_step;
    /// Of its replayed messages that no task has used yet.
    std::shared_ptr<std::atomic<std::uint64_t>> held_bytes = std::make_shared<std::atomic<std::uint64_t>>();
  };

  void send_next_parts();
  void send_part(std::uint64_t serial, const SentTraffic& traffic);
  void receive_batch(NodeId sender, RouteBatch batch);
  void answer_offers();

  Clock& clock_;
  Messenger& messenger_;
  RetainedTraffic& retained_;
  DeliveryTracker& deliveries_;
  Callbacks callbacks_;

  std::deque<RetainedTraffic::PartSummary> remaining_parts_;
  std::set<NodeId> recipients_;  ///< Of all parts so far.
  std::uint64_t burst_bytes_ = 0;
  std::size_t missing_reply_count_ = 0;
  bool is_reading_ = false;

  std::map<NodeId, Sender> senders_;
  Step oldest_step_;
  std::uint64_t raised_limit_bytes_ = 0;  ///< Per sender.
  std::uint64_t raised_backlog_limit_bytes_ = 0;
  std::uint64_t last_held_bytes_ = 0;
  TimePoint progress_time_;
  Timer poll_timer_;
};

}  // namespace nudge
