// On the coordinator: decides when the next epoch starts, and with which members.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "membership/joiner_table.h"
#include "membership/suspicion_table.h"

namespace nudge {

class EpochPlanner {
 public:
  /// `head` is the state with the whole log applied. The references must stay valid.
  EpochPlanner(const Platform& platform, Messenger& messenger, const Timeouts& timeouts, const ReplicatedState& head,
               JoinerTable& joiners);

  void add_joiner(JoinRequest request);
  void add_suspicion(NodeId observer, const Suspicion& suspicion);
  void add_probe_reply(NodeId suspect) { suspicions_.add_probe_reply(suspect, platform_.clock.get_time()); }
  void set_delay_margin(Duration margin) { suspicions_.set_delay_margin(margin); }
  void add_drain(DiskId disk);
  void set_slow_resources(std::map<NodeId, Resource> resources) { slow_resources_ = std::move(resources); }

  /// When plan_change may next return a change.
  [[nodiscard]] std::optional<TimePoint> get_deadline() const;
  /// The caller submits the result at once.
  [[nodiscard]] std::optional<ChangeMembers> plan_change();
  /// Of the joiners that plan_change has admitted since the last call.
  [[nodiscard]] EndMarks take_end_marks() { return std::exchange(end_marks_, {}); }

 private:
  struct Eviction {
    NodeId id;
    Epoch epoch;  ///< The first without it.
    TimePoint rejoin_time;
    unsigned count = 0;                        ///< Of this disk's recent incarnations.
    Resource slow_resource = Resource::kNone;  ///< The next incarnation inherits it.
  };

  /// By a member at another address. It may be alive, so the joiner waits until that member has been evicted.
  [[nodiscard]] bool is_disk_in_use(const Member& joiner) const;
  [[nodiscard]] bool is_admissible(const JoinRequest& request) const;
  [[nodiscard]] bool needs_joiners() const;
  [[nodiscard]] std::optional<TimePoint> get_admission_time() const;
  /// Of the previous incarnation on `disk`.
  [[nodiscard]] Resource find_former_slow_resource(DiskId disk) const;
  [[nodiscard]] std::vector<Member> take_joiners();
  void evict_predecessors(const std::vector<Member>& added, EvictionDecision& decision) const;
  [[nodiscard]] Duration get_rejoin_delay(unsigned eviction_count) const;
  void record_eviction(const Member& member, const std::string& cause);

  Platform platform_;
  Messenger& messenger_;
  const Timeouts& timeouts_;
  const ReplicatedState& head_;
  JoinerTable& joiners_;
  SuspicionTable suspicions_;
  EndMarks end_marks_;
  std::set<NodeId> draining_;
  std::set<NodeId> warned_joiner_ids_;
  std::map<NodeId, Resource> slow_resources_;
  std::map<DiskId, Eviction> evictions_;
  std::optional<TimePoint> first_join_time_;
};

}  // namespace nudge
