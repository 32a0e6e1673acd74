#include "membership/root_role.h"

#include "membership/overlay.h"

namespace nudge {

RootRole::RootRole(const Platform& platform, Messenger& messenger, const ControlOptions& options, ControlTree& tree,
                   LogReplica& replica, StateStream& stream, CommitHistory& history, const ObserverFeed& feed,
                   const std::optional<ReplicatedState>& state)
    : platform_(platform),
      messenger_(messenger),
      options_(options),
      tree_(tree),
      replica_(replica),
      stream_(stream),
      feed_(feed),
      state_(state),
      bootstrapper_(platform, messenger, options, joiners_, history,
                    [this] { return replica_.get_latest_summary(state_).has_value(); }),
      bootstrap_timer_(platform.clock, [this] { update_announcement(); }) {
  messenger.subscribe<ProbeReply>([this](NodeId source, ProbeReply /*message*/) {
    if (coordinator_) coordinator_->handle_probe_reply(source);
  });
  messenger.subscribe<RunNotice>([this](NodeId /*source*/, const RunNotice& notice) {
    if (is_address_reused(notice.identity, notice.announced_list, options_)) return;
    bootstrapper_.handle_run_notice(notice.address);
    // The coordinator may not know this address, or have no link to it.
    if (!state_) tree_.probe_address(notice.address);
  });
  platform.clock.start_timer(bootstrapper_.get_founding_time() - platform.clock.get_time(),
                             [this] { update_announcement(); });
}

void RootRole::handle_server_change() {
  if (coordinator_ && coordinator_->is_expired()) {
    coordinator_.reset();
    joiners_ = {};
    tree_.set_announcement({});
  }
  const RaftCore* server = replica_.get_server();
  if (!coordinator_ && server != nullptr && server->is_leader()) {
    platform_.process.log(LogLevel::kInfo, fmt::format("coordinating in term {}", server->get_term()));
    bootstrapper_.cancel_round();
    coordinator_.emplace(platform_, messenger_, options_, replica_, stream_, state_, joiners_);
    update_announcement();
    advertise_coordinator(true);
  }
  if (coordinator_) coordinator_->advance_log();
}

void RootRole::handle_request(Request request) {
  if (coordinator_) return coordinator_->handle_request(std::move(request));
  if (request.ended_log_position) hand_over_if_stale(request.ended_run_id, *request.ended_log_position);
  if (!request.join) return;
  const std::size_t former_count = joiners_.get_size();
  joiners_.add_joiner(std::move(*request.join), platform_.clock.get_time());
  if (former_count < joiners_.get_size() && joiners_.get_size() == options_.expected_node_count) {
    bootstrap_timer_.start_unless_pending(Duration::zero());
  }
}

/// Another coordinator has granted these requests. After a restart of their node, they would evict its successor.
void RootRole::handle_new_members(const MemberTable& members) {
  if (coordinator_) return;
  for (const JoinRequest* request : joiners_.get_joiners()) {
    if (members.find_member(request->member.id) != nullptr) joiners_.remove_joiner(request->member.id);
  }
}

/// A root that has missed the end of its invocation must not refuse the settings of the next one.
void RootRole::hand_over_if_stale(RunId run_id, const LogPosition& ended_log_position) {
  const std::optional<ReplicatedState> latest = replica_.get_latest_summary(state_);
  if (latest && latest->run_id == run_id && latest->outcome == Outcome::kNone && latest->position < ended_log_position)
    tree_.lower_root_rank(HandoverCause::kEarlierInvocation);
}

void RootRole::handle_link_failure(NodeId peer, const Address& address, LinkFailure failure) {
  if (!coordinator_ && !tree_.get_parent()) bootstrapper_.handle_link_failure(peer, address, failure);
}

void RootRole::handle_tick(Duration delay_margin) {
  const std::size_t node_count =
      std::max<std::size_t>({options_.expected_node_count, state_ ? state_->member_count : 0, joiners_.get_size()});
  joiners_.expire_joiners(platform_.clock.get_time() - 4 * options_.timeouts.get_join_interval(node_count) -
                          options_.timeouts.get_scale_margin(node_count));
  if (coordinator_) {
    coordinator_->handle_tick(delay_margin);
    advertise_coordinator(false);
  }
  update_announcement();
  send_run_notice();
}

/// Only the first seed founds a run in less time than an election takes. Some voter survives any 2 failures to tell it.
void RootRole::send_run_notice() {
  if (!state_ || state_->outcome != Outcome::kNone) return;
  // A log without an epoch cannot be restarted, so it must not prevent another founding.
  if (state_->epoch == Epoch{} || find_server(state_->configuration, messenger_.get_self()) == nullptr) return;
  for (const SeedList& seeds : collect_seed_lists(state_, options_.join_addresses)) {
    if (!tree_.is_own_address(seeds.front()))
      messenger_.announce_to_address(seeds.front(), RunNotice{options_.address, options_.run_identity, seeds});
  }
}

void RootRole::update_announcement() {
  const ViewPointer& view = feed_.get_view();
  const auto former = view ? std::span(view->get_members()) : std::span<const Member>{};
  if (coordinator_) return tree_.set_announcement(coordinator_->build_announcement(former));
  // The nodes of an invocation that has failed are exiting. After a finish, the archive and repair still need the log.
  if (tree_.get_parent() || (state_ && state_->outcome == Outcome::kFailed)) {
    bootstrapper_.cancel_round();
    return tree_.set_announcement({});
  }
  RootAnnouncement announcement = bootstrapper_.attempt_bootstrap(tree_.is_founder(), former);
  if (tree_.get_leaderless_time() < options_.timeouts.get_election_grace_period() && !announcement.is_refusal)
    announcement = {};
  const bool is_restarting = announcement.state == RootState::kForming && options_.has_been_member;
  announcement.is_unfinished =
      (announcement.state == RootState::kPaused || is_restarting) && bootstrapper_.is_invocation_unfinished();
  if (const std::optional<HandoverCause> cause = bootstrapper_.take_handover_request()) tree_.lower_root_rank(*cause);
  tree_.set_announcement(std::move(announcement));
}

/// The voters are told only at first. Later they and the heads find the coordinator through any tree that has it.
void RootRole::advertise_coordinator(bool is_new) {
  if (!coordinator_) return;
  const ReplicatedState& head = coordinator_->get_head();
  std::vector<NodeId> peers = find_overlay_heads(head.members->get_sorted_ids());
  for (const Server& server : head.configuration) {
    if (is_new || !head.has_epoch_in_generation()) peers.push_back(server.id);
  }
  std::erase_if(peers, [&](NodeId id) { return id == messenger_.get_self() || tree_.has_child(id); });
  tree_.advertise_to(peers);
}

std::optional<Address> RootRole::find_address(NodeId peer) const {
  if (const Member* member = coordinator_ ? coordinator_->get_head().find_member(peer) : nullptr)
    return member->address;
  const JoinRequest* joiner = joiners_.find_joiner(peer);
  return joiner == nullptr ? std::nullopt : std::optional(joiner->member.address);
}

}  // namespace nudge
