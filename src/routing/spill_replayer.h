// Sends spilled traffic again in a new epoch, no faster than it is used.
#pragma once

#include <deque>
#include <set>

#include "routing/retained_traffic.h"

namespace nudge {

/// Before it reads a part, the sender waits until the earlier recipients have finished the steps before that part. So a
/// node that runs lost work again holds about one step of replayed messages. That cannot deadlock: no part with the
/// cluster's oldest unfinished step ever waits.
class SpillReplayer {
 public:
  /// Sends the traffic to its current owners, and returns those.
  using SendFunction = std::function<std::set<NodeId>(const SentTraffic&)>;

  SpillReplayer(Messenger& messenger, RetainedTraffic& retained, SendFunction send_traffic);

  void on_view();
  /// Replays the parts that are spilled now.
  void start_replay();
  /// The oldest step of which this node has an unfinished activation. Call only once the epoch's census is complete.
  void set_oldest_step(Step step);
  [[nodiscard]] bool is_reading() const { return is_reading_; }

 private:
  void read_next_part();
  void send_part(const SentTraffic& traffic);

  Messenger& messenger_;
  RetainedTraffic& retained_;
  SendFunction send_traffic_;
  std::deque<RetainedTraffic::SpilledPart> remaining_parts_;
  std::set<NodeId> recipients_;  ///< Of all parts so far.
  std::size_t missing_reply_count_ = 0;
  bool is_reading_ = false;
  Step oldest_step_;
  std::map<NodeId, Step> unanswered_offers_;
};

}  // namespace nudge
