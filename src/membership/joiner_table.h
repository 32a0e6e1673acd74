// The nodes that have asked the root of a control tree to admit them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "membership/messages.h"

namespace nudge {

class JoinerTable {
 public:
  /// Replaces an earlier incarnation on the same address.
  void add_joiner(JoinRequest request, TimePoint now);
  void remove_joiner(NodeId id);
  /// Drops the joiners whose last request arrived before `time`.
  void expire_joiners(TimePoint time);

  [[nodiscard]] std::size_t get_size() const { return joiners_.size(); }
  /// Ordered by id.
  [[nodiscard]] std::vector<const JoinRequest*> get_joiners() const;
  [[nodiscard]] const JoinRequest* find_joiner(NodeId id) const;
  [[nodiscard]] bool has_address(const Address& address) const { return ids_by_address_.contains(address); }
  /// One element for each joiner that has a log.
  [[nodiscard]] std::vector<std::vector<PruneMark>> list_prune_marks() const;
  /// When a joiner was last added.
  [[nodiscard]] TimePoint get_growth_time() const { return growth_time_; }

 private:
  struct Joiner {
    JoinRequest request;
    TimePoint arrival_time;
  };

  std::map<NodeId, Joiner> joiners_;
  std::map<Address, NodeId> ids_by_address_;
  TimePoint growth_time_;
};

}  // namespace nudge
