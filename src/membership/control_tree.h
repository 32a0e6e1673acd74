// A self-healing spanning tree over members and joiners. The log flows down it and requests flow up.
//
// A node without a parent is a root. It adopts any peer whose route leads to a better root, and then tells its former
// parent, so trees merge. Routes carry their whole path, which rules out lasting cycles.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "membership/control_plane.h"
#include "membership/history_guard.h"
#include "membership/join_list.h"
#include "membership/messages.h"

namespace nudge {

enum class HandoverCause : std::uint8_t {
  kBrokenLinks,        ///< The others can start the log without the root, if one knows as late a state to start from.
  kEarlierInvocation,  ///< The root must not start the next one, whatever the others know.
};

struct ControlTreeCallbacks {
  /// The parent or the route changed. May run inside any method.
  std::function<void()> on_route_change;
  /// The parent's state is at this position.
  std::function<void(const LogPosition&)> on_parent_position;
  /// See RouteUpdate::is_log_in_flight.
  std::function<bool(NodeId child)> is_log_in_flight;
  /// On a coordinator: whether its voters have confirmed it recently.
  std::function<bool()> has_quorum;
  /// This cluster must stop, because it would deny steps that another running cluster has acknowledged.
  std::function<void(const std::string& reason)> on_superseded;
};

class ControlTree {
 public:
  /// `state` is the acknowledged one, and `stored` what the disk held at the start. The references must stay
  /// valid.
  ControlTree(const Platform& platform, Messenger& messenger, const ControlOptions& options,
              const std::optional<ReplicatedState>& state, const StoredLog& stored, ControlTreeCallbacks callbacks);

  /// Sends heartbeats, expires silent peers and looks for a better parent. `delay_margin` extends the timeouts.
  void handle_tick(Duration delay_margin);
  void handle_link_failure(NodeId peer, const Address& address = {});
  /// The members changed.
  void seek_preferred_parent();
  /// Sets what this node announces while it is a root. A coordinator always is one.
  void set_announcement(RootAnnouncement announcement);
  /// From the next announcement on, another node becomes the root.
  void lower_root_rank(HandoverCause cause) {
    ++handover_count_;
    is_of_earlier_invocation_ |= cause == HandoverCause::kEarlierInvocation;
  }
  /// On a coordinator: offers itself as the parent.
  void advertise_to(const std::vector<NodeId>& peers);
  /// On a root without a coordinator: asks the node at `address` for its route.
  void probe_address(const Address& address);

  [[nodiscard]] const Route& get_route() const { return route_; }
  [[nodiscard]] std::optional<NodeId> get_parent() const;
  [[nodiscard]] std::vector<NodeId> get_children() const;
  [[nodiscard]] bool has_child(NodeId id) const { return children_.contains(id); }
  [[nodiscard]] bool is_founder() const { return join_list_.get_own_index() == 0; }
  [[nodiscard]] bool is_seed() const { return join_list_.get_own_index() != kUnlistedIndex; }
  /// Also true for the name that this node has in its --join list.
  [[nodiscard]] bool is_own_address(const Address& address) const;
  /// True if the route to a coordinator was confirmed recently, and the state is as new as all on it were then.
  [[nodiscard]] bool is_current() const;
  /// True until the parent has answered a recent message. The route may then be from one that a partition has delayed.
  [[nodiscard]] bool is_route_unanswered() const;
  [[nodiscard]] const HistoryGuard& get_history_guard() const { return guard_; }
  /// How long the route has had no coordinator.
  [[nodiscard]] Duration get_leaderless_time() const;
  [[nodiscard]] std::optional<Address> find_address(NodeId peer) const;
  /// Describes the settings of this node that the root's invocation would override. Empty if there are none.
  [[nodiscard]] std::string find_settings_conflict() const;

 private:
  struct Parent {
    NodeId id;
    Address address;
    TimePoint deadline;
    std::optional<TimePoint> confirmation_time;  ///< When the last answered Subscribe was sent.
    std::optional<LogPosition> route_position;   ///< As in RouteUpdate.
    TimePoint retry_time;                        ///< Of an unanswered Subscribe.
  };
  struct Child {
    Subscribe subscription;
    TimePoint arrival_time;
  };

  void receive_advertisement(NodeId source, const Advertisement& advertisement);
  void handle_other_history(NodeId source, const Advertisement& advertisement);
  void refuse_if_outranked(const Advertisement& advertisement);
  /// Returns true if the scales differ, and one of the two nodes has only assumed its own. That one restarts.
  [[nodiscard]] bool resolve_scale_conflict(const Advertisement& advertisement);
  void refuse_if_settings_conflict();
  void exit_if_start_is_refused();
  void receive_subscription(NodeId source, Subscribe subscription);
  void receive_route(NodeId source, const RouteUpdate& update);
  void receive_redirect(NodeId source, const Redirect& redirect);
  void adopt_parent(NodeId id, const Address& address);
  void close_probe_link(NodeId peer);
  void drop_parent(bool is_unreachable);
  void set_route(Route route);
  void probe_for_parent();
  void probe_seeds();
  void announce_to_seeds();
  void send_to_seed(const std::optional<Address>& seed, Advertisement advertisement);
  void probe_as_orphan();
  void send_subscription();
  void send_route(NodeId id, const Child& child);

  [[nodiscard]] Advertisement build_advertisement(bool needs_reply) const;
  [[nodiscard]] Route build_own_route() const;
  [[nodiscard]] bool is_usable_route(const Route& route, Step sender_step) const;
  [[nodiscard]] Step get_acknowledged_step() const { return state_ ? state_->committed_step : Step{}; }
  [[nodiscard]] std::optional<Address> find_outside_seed(const SeedList& seeds) const;
  [[nodiscard]] bool is_route_confirmed() const;
  [[nodiscard]] bool is_fallback_due() const;
  [[nodiscard]] bool is_member() const { return state_ && state_->find_member(self_) != nullptr; }
  [[nodiscard]] std::optional<NodeId> find_preferred_parent() const;
  [[nodiscard]] std::optional<NodeId> find_unexcluded_parent() const;
  [[nodiscard]] Duration get_joiner_margin() const;
  [[nodiscard]] Authority get_authority() const;
  [[nodiscard]] ScaleClaim get_scale_claim() const;

  Platform platform_;
  Messenger& messenger_;
  const ControlOptions& options_;
  const std::optional<ReplicatedState>& state_;
  const StoredLog& stored_;
  ControlTreeCallbacks callbacks_;
  NodeId self_;
  JoinList join_list_;
  HistoryGuard guard_;
  RootAnnouncement announcement_;
  std::uint32_t handover_count_ = 0;       ///< The initializer of `route_` reads it.
  bool is_of_earlier_invocation_ = false;  ///< It reads this too.
  Route route_;
  TimePoint coordinator_loss_time_;
  std::optional<Parent> parent_;
  std::map<NodeId, Child> children_;
  std::map<NodeId, TimePoint> unreachable_until_;
  std::uint64_t tick_count_ = 0;
  std::uint64_t conflict_tick_count_ = 0;  ///< Consecutive ticks with a settings conflict.
  std::optional<std::string> refusal_;     ///< As the root has announced it. It outlasts the root's exit.
  std::uint64_t refusal_tick_count_ = 0;
  std::uint64_t redirect_count_ = 0;
  std::map<Address, TimePoint> seed_retry_times_;  ///< Of unanswered probes.
  Timer seed_timer_;
  Duration seed_retry_delay_;
  Timer orphan_timer_;
  Duration orphan_retry_delay_{};
};

}  // namespace nudge
