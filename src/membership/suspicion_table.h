// The coordinator's judgment of failure reports. It does no I/O.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "membership/messages.h"
#include "membership/timeouts.h"

namespace nudge {

struct EvictionDecision {
  std::map<NodeId, std::string> evictions;  ///< With the cause.
  bool needs_epoch = false;                 ///< A link between live members failed.
};

/// A suspect is probed. It is evicted if a report still arrives after the probe has timed out, which an observer that
/// is cut off or whose report was stale does not send. If the suspect answers, only the link is at fault.
class SuspicionTable {
 public:
  SuspicionTable(NodeId coordinator, const Timeouts& timeouts) : coordinator_(coordinator), timeouts_(timeouts) {}

  /// The timeout of later probes is at least `margin`.
  void set_delay_margin(Duration margin) { delay_margin_ = margin; }
  /// Both nodes are members in `head`. Returns true if the suspect must be probed.
  bool add_report(NodeId observer, const Suspicion& suspicion, const ReplicatedState& head, TimePoint now);
  void add_probe_reply(NodeId suspect, TimePoint now);
  /// When take_decision has something to return, unless more reports arrive.
  [[nodiscard]] std::optional<TimePoint> get_deadline() const;
  [[nodiscard]] EvictionDecision take_decision(TimePoint now);

 private:
  struct SuspectRecord {
    TimePoint start_time;
    TimePoint probe_time;                 ///< Of the last one.
    TimePoint report_time;                ///< Of the last one.
    Duration timeout{};                   ///< From `start_time`.
    std::map<NodeId, Suspicion> reports;  ///< By observer.
    std::string cause;                    ///< Empty until the failure is confirmed.
  };
  struct LinkRecord {
    unsigned penalty = 0;
    TimePoint time;  ///< Of the last penalty.
    TimePoint expiry_time;
    Epoch epoch;
    NodeId observer;
  };

  [[nodiscard]] bool has_dissenting_watcher(NodeId suspect, const ReplicatedState& head) const;
  void penalize_link(NodeId observer, const Suspicion& suspicion, TimePoint now);
  void evict_link_ends(EvictionDecision& decision);
  void erase_links(NodeId node);
  [[nodiscard]] unsigned sum_penalties(NodeId node) const;

  NodeId coordinator_;
  Timeouts timeouts_;
  Epoch epoch_;
  Duration delay_margin_{};
  std::map<NodeId, SuspectRecord> suspects_;  ///< By suspect.
  std::map<std::pair<NodeId, NodeId>, LinkRecord> links_;
  bool needs_epoch_ = false;
  std::optional<TimePoint> finding_time_;  ///< When the next decision got its first confirmed failure.
};

}  // namespace nudge
