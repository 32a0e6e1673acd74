// Wires the parts of the control plane together.
#include "membership/control_plane.h"

#include <algorithm>
#include <set>

#include "consensus/stored_run.h"
#include "membership/directory_guard.h"
#include "membership/failure_detector.h"
#include "membership/join_client.h"
#include "membership/root_role.h"
#include "membership/shutdown.h"
#include "membership/voter_plan.h"

namespace nudge {
namespace {

std::string describe_recomputation(const RecoveryPoint& point) {
  if (!point.recomputation) return {};
  const Step verified_step = point.recomputation->find_verified_step(point.checkpoint.step);
  return fmt::format("computing lost steps again from step {}: step {} of {} is {}", point.recomputation->source_step,
                     point.checkpoint.step, point.recomputation->get_target_step(),
                     verified_step == point.checkpoint.step ? "verified and stored" : "stored as a checkpoint");
}

class ReplicatedControlPlane final : public ControlPlane {
 public:
  ReplicatedControlPlane(const Platform& platform, Messenger& messenger, ControlOptions options)
      : platform_(platform),
        messenger_(messenger),
        options_(std::move(options)),
        stored_(read_stored_log(platform.disk)),
        directory_guard_(platform, options_.run_identity, stored_),
        history_(platform.disk),
        replica_(
            platform, messenger, options_.timeouts.election, history_, stored_, [this] { handle_server_change(); },
            options_.timeouts.log),
        tree_(platform, messenger, options_, state_, stored_,
              {.on_route_change = [this] { route_timer_.start_unless_pending(Duration::zero()); },
               .on_parent_position = [this](const LogPosition& position) { handle_parent_position(position); },
               .is_log_in_flight = [this](NodeId child) { return stream_.check_in_flight(child); },
               .has_quorum =
                   [this] {
                     return replica_.has_quorum_since(platform_.clock.get_time() - 3 * options_.timeouts.election / 2);
                   },
               .on_superseded = [this](const std::string& reason) { report_failure(reason); }}),
        stream_(platform, messenger, options_.timeouts, tree_, state_, stored_.state,
                [this](bool is_significant) { follow_state(is_significant); }),
        requests_(platform.clock, messenger, options_.timeouts, tree_,
                  [this](Request request) { root_.handle_request(std::move(request)); }),
        detector_(platform, messenger, options_.timeouts),
        history_service_(platform, messenger, options_, tree_, history_, state_, [this] { notify_observer(); }),
        feed_(messenger.get_self(), history_service_, state_, options_.settings, [this] { notify_observer(); }),
        join_client_(platform, messenger, options_, tree_, requests_, replica_, history_, state_,
                     [this] { root_.handle_server_change(); }),
        root_(platform, messenger, options_, tree_, replica_, stream_, history_, feed_, state_),
        shutdown_(platform, options_.timeouts, *this, join_client_, feed_, replica_, stream_, history_, state_,
                  [this] { notify_observer(); }),
        tick_timer_(platform.clock, [this] { handle_tick(); }),
        route_timer_(platform.clock, [this] { follow_route(); }) {
    messenger.set_address_resolver([this](NodeId peer) { return find_address(peer); });
    messenger.set_member_filter([this](NodeId peer) { return is_listed_ && members_->find_member(peer) != nullptr; });
    messenger.add_link_failure_handler(
        [this](NodeId peer, const Address& address, LinkFailure failure, const std::string& detail) {
          handle_link_failure(peer, address, failure, detail);
        });
  }

  void start(ControlObserver& observer) override {
    observer_ = &observer;
    if (!directory_guard_.discard_imported_commits()) tick_timer_.start(Duration::zero());
  }

  [[nodiscard]] DiskId get_disk_id() const override { return join_client_.get_disk_id(); }
  [[nodiscard]] const RunIdentity& get_run_identity() const override { return options_.run_identity; }
  [[nodiscard]] Generation get_generation() const override {
    return state_ ? state_->position.generation : Generation{};
  }
  [[nodiscard]] std::optional<Generation> find_stored_generation(NodeId member) const override {
    const std::optional<ReplicatedState>& stored = stored_.state;
    if (!state_ || !stored || stored->run_id != state_->run_id || stored->find_member(member) == nullptr)
      return std::nullopt;
    return stored->position.generation;
  }
  [[nodiscard]] RunTag get_run_tag() const override {
    const RunKeyHash key_hash = directory_guard_.get_key_hash();
    if (state_ && state_->epoch != Epoch{}) return {key_hash, state_->run_id, find_campaign_id(state_->variables)};
    // A starting node serves the commits of its disk, which may be from an earlier job of the campaign.
    if (stored_.state && stored_.state->epoch != Epoch{})
      return {key_hash, {}, find_campaign_id(stored_.state->variables)};
    return {key_hash};
  }
  [[nodiscard]] std::optional<LogHead> build_log_head() const override {
    const std::optional<ReplicatedState> head = replica_.build_latest_state(state_);
    if (!head) return std::nullopt;
    const Step retained_step = options_.find_retained_step ? options_.find_retained_step(*head) : Step{};
    return LogHead{head->position, head->committed_step, head->variables,
                   std::max(get_status().committed_step, retained_step), replica_.find_quorum_age()};
  }
  [[nodiscard]] const RunSettings& get_settings() const override { return feed_.get_settings(); }
  [[nodiscard]] const std::map<std::string, std::string>& get_variables() const override { return variables_; }

  [[nodiscard]] bool is_log_available() const override {
    return tree_.is_current() && tree_.get_route().root.state != RootState::kPaused;
  }

  [[nodiscard]] std::string describe_voter_shortage() const override {
    if (!state_ || !state_->has_epoch_in_generation()) return {};
    return nudge::describe_voter_shortage(state_->configuration, *state_->members);
  }

  [[nodiscard]] std::vector<NodeId> list_voter_ids() const override {
    std::vector<NodeId> ids;
    for (const Server& server : state_ ? state_->configuration : Configuration{}) {
      if (server.is_voter) ids.push_back(server.id);
    }
    return ids;
  }

  [[nodiscard]] RunStatus get_status() const override {
    const RootAnnouncement& root = tree_.get_route().root;
    RunStatus status{RunState::kRecovering, root.reason, feed_.get_committed_step(), root.name};
    if (!tree_.get_route().path.empty()) status.coordinator_id = tree_.get_route().path.front();
    status.is_coordinator_new = state_ && state_->position < LogPosition{root.generation, root.term};
    if (!feed_.get_view()) status.committed_step = std::max(status.committed_step, stored_.acknowledged_step);
    if (get_recovery_point().recomputation) status.recomputed_step = get_recovery_point().checkpoint.step;
    // The announcement is renewed only on the coordinator's next tick.
    const bool has_formed = root.state == RootState::kForming && state_ &&
                            state_->position.generation == root.generation && state_->has_epoch_in_generation();
    if (has_formed) status.reason.clear();
    if (shutdown_.has_ended() && state_) {
      status.state = state_->outcome == Outcome::kFailed ? RunState::kFailed : RunState::kFinished;
      status.reason = state_->outcome_reason;
    } else if (root.state == RootState::kPaused) {
      status.state = RunState::kPaused;
    } else if (root.state == RootState::kForming && !has_formed) {
      status.state = RunState::kRecovering;
    } else if (pause_reason_ && !can_end_pause()) {
      status.state = RunState::kPaused;
      status.reason = *pause_reason_;
    } else if (!state_ || !tree_.is_current() || status.is_coordinator_new) {
      status.reason = "looking for the coordinator";
      // Clients take a named coordinator as proof that the answer is current.
      status.coordinator.clear();
    } else if (!feed_.has_delivered_view()) {
      status.reason = "joining the cluster";
    } else if (!state_->pause_reasons.empty()) {
      status.state = RunState::kPaused;
      status.reason = state_->pause_reasons.begin()->second;
    } else if (state_->is_recovered) {
      status.state = RunState::kRunning;
      if (state_->recovery_point.recomputation) status.reason = describe_recomputation(state_->recovery_point);
    }
    if (status.state == RunState::kRecovering && status.reason.empty()) {
      status.reason = "restoring the patches after a start or a membership change";
    }
    if (status.state == RunState::kPaused && status.committed_step > Step{} && !tree_.get_route().has_coordinator()) {
      status.reason += " The step is the last that this node knows: the run may be further, or may have ended.";
    }
    return status;
  }

  void read_commits(Step first_step, std::size_t max_count,
                    std::function<void(std::vector<CommitRecord>)> callback) override {
    platform_.clock.start_timer(Duration::zero(), [=, this, callback = std::move(callback)] {
      history_service_.read_commits(first_step, max_count, callback);
    });
  }

  [[nodiscard]] HistoryHealth get_history_health() const override { return history_service_.get_health(); }
  [[nodiscard]] std::optional<TimePoint> get_history_verification_time() const override {
    return history_service_.get_verification_time();
  }

  void propose_commit(Epoch epoch, CommitRecord commit) override {
    const std::string error = options_.check_commit ? options_.check_commit(commit) : "";
    error.empty() ? requests_.submit_commit(epoch, std::move(commit)) : report_failure(error);
  }
  void propose_reductions(Epoch epoch, std::vector<ReductionResult> results) override {
    requests_.submit_command("reductions", AppendReductions{epoch, std::move(results)});
  }
  [[nodiscard]] std::span<const ReductionResult> get_pending_reductions() const override {
    return state_ ? std::span(state_->pending_reductions) : std::span<const ReductionResult>();
  }
  [[nodiscard]] const RecoveryPoint& get_recovery_point() const override {
    static const RecoveryPoint kLastCommit;
    return state_ ? state_->recovery_point : kLastCommit;
  }
  void propose_checkpoint(Epoch epoch, CommitRecord checkpoint) override {
    requests_.submit_command("checkpoint", SetCheckpoint{epoch, std::move(checkpoint)});
  }
  void propose_rewind(Epoch epoch, RecoveryPoint point) override {
    requests_.submit_command("rewind", Rewind{epoch, std::move(point)});
  }
  void report_recovered(Epoch epoch) override { requests_.submit_command("recovered", MarkRecovered{epoch}); }
  void report_pause(Epoch epoch, const std::string& source, const std::string& reason) override {
    requests_.submit_command("pause/" + source, SetPause{epoch, source, reason});
  }
  void report_failure(const std::string& reason) override {
    requests_.submit_command("end", EndInvocation{Outcome::kFailed, reason});
  }
  void report_archive_failure(const std::string& reason) override {
    requests_.submit_command("end/archive", EndInvocation{Outcome::kFailed, reason, true});
  }
  void request_stop(const std::string& reason) override {
    requests_.submit_command("end", EndInvocation{Outcome::kFinished, reason});
  }
  void set_exit_hooks(ExitHooks hooks) override { shutdown_.set_exit_hooks(std::move(hooks)); }
  void request_exit(const std::string& reason) override {
    if (!shutdown_.has_ended()) request_stop(reason);
    shutdown_.request_exit();
  }
  void exit_without_log() override { shutdown_.exit_without_log(ExitCause::kStoppedWhilePaused); }
  void request_drain(DiskId disk) override { requests_.submit_command(fmt::format("drain/{}", disk), DrainNode{disk}); }
  bool forward_command(ClientCommand command) override {
    if (!state_ || !is_log_available()) return false;
    command.epoch = state_->epoch;
    requests_.send_request({.commands = {encode_command(command)}});
    return true;
  }
  void request_slow_resources(Epoch epoch, const std::map<NodeId, Resource>& resources) override {
    requests_.submit_command("slow_resources", SetSlowResources{epoch, resources});
  }
  void set_variable(const std::string& key, const std::string& value, Epoch epoch) override {
    requests_.submit_command("variable/" + key, SetVariable{epoch, key, value});
  }

 private:
  void handle_tick() {
    tick_timer_.start(options_.timeouts.tick);
    if (shutdown_.has_left()) return;
    detector_.handle_tick();
    for (const NodeId id : detector_.get_silent_peers()) tree_.handle_link_failure(id);
    // A member that has missed the epoch sends its heartbeats elsewhere, until it finds the coordinator.
    if (tree_.is_current()) tree_.advertise_to(detector_.get_silent_peers());
    tree_.handle_tick(detector_.get_delay_margin());
    directory_guard_.save_key();
    request_admission(false);
    report_suspicions();
    requests_.handle_tick();
    root_.handle_tick(detector_.get_delay_margin());
    update_pause_reason();
    history_service_.handle_tick();
    replica_.write_sync_mark();
    replica_.report_disk_failure();
    join_client_.update_log_stamp();
    if (state_ && std::exchange(has_unsaved_state_, false)) replica_.save_state(*state_, [] {});
    notify_observer();
    shutdown_.handle_tick(tree_.get_route());
  }

  void handle_server_change() {
    root_.handle_server_change();
    // A follower often learns that an entry is committed only after the state has applied it.
    if (state_) replica_.compact_log(*state_, false);
  }

  /// A ready coordinator's state arrives without admission, so a node with another run's data causes no epoch.
  void request_admission(bool is_urgent) {
    if (directory_guard_.has_unverified_data() && tree_.get_route().root.state == RootState::kReady) return;
    join_client_.request_admission(is_urgent);
  }

  /// Returns true if the seeds that have refused the handshake show that this node has the wrong secret or version.
  bool record_refusal(const Address& address, const std::string& detail) {
    const std::vector<Address>& seeds = options_.join_addresses;
    if (state_ || tree_.get_parent() || std::ranges::count(seeds, address) == 0) return false;
    const bool is_new = refusing_seeds_.insert(address).second;
    const std::size_t other_count = seeds.size() - std::ranges::count(seeds, options_.address);
    // Until the start-up time is over, one of the remaining seeds may still answer.
    const bool is_conclusive = refusing_seeds_.size() >= other_count ||
                               (refusing_seeds_.size() >= JoinList::get_conclusive_refusal_count(other_count) &&
                                tree_.get_leaderless_time() > options_.timeouts.startup);
    if (is_conclusive && !options_.has_been_member) return true;
    if (is_new) {
      platform_.process.log(LogLevel::kWarning, fmt::format("the --join address {} refuses this node, and counts as "
                                                            "unreachable: {}",
                                                            address, detail));
    }
    return false;
  }

  void handle_link_failure(NodeId peer, const Address& address, LinkFailure failure, const std::string& detail) {
    if (failure == LinkFailure::kRefused && record_refusal(address, detail)) {
      return platform_.process.exit(ExitCode::kFailed, fmt::format("{} refused this node: {}", address, detail));
    }
    tree_.handle_link_failure(peer, address);
    root_.handle_link_failure(peer, address, failure);
    if (peer == NodeId{}) return;
    if (failure == LinkFailure::kReset) replica_.handle_link_reset(peer);
    if (state_ && state_->find_member(peer) != nullptr && detector_.add_link_failure(peer, failure))
      report_suspicions();
  }

  void handle_parent_position(const LogPosition& position) {
    stream_.request_state_if_behind(position);
    notify_observer();
  }

  void report_suspicions() {
    if (!tree_.get_route().has_coordinator()) return;
    std::vector<Suspicion> suspicions = detector_.get_suspicions();
    if (!suspicions.empty()) requests_.send_request({.suspicions = std::move(suspicions)});
  }

  /// Two nodes can elect a coordinator, but an acknowledged entry of its term takes three. After the start-up time,
  /// a coordinator has found its dead members and announces the pause itself.
  [[nodiscard]] bool can_end_pause() const {
    const Route& route = tree_.get_route();
    if (!route.has_coordinator() || !state_) return route.has_coordinator();
    if (tree_.is_route_unanswered()) return false;
    return (state_->position.generation == route.root.generation && state_->position.term == route.root.term) ||
           platform_.clock.get_time() - last_leaderless_time_ > options_.timeouts.startup;
  }

  void update_pause_reason() {
    const Route& route = tree_.get_route();
    if (!route.has_coordinator()) last_leaderless_time_ = platform_.clock.get_time();
    if (route.root.state == RootState::kPaused) {
      pause_reason_ = route.root.reason;
    } else if (can_end_pause()) {
      pause_reason_.reset();
    }
  }

  /// Requests that were on the old path may be lost.
  void follow_route() {
    const Route& route = tree_.get_route();
    update_pause_reason();
    if (std::exchange(followed_path_, route.path) != route.path ||
        std::exchange(followed_term_, route.root.term) != route.root.term) {
      request_admission(true);
      report_suspicions();
      requests_.resend_commands();
    }
    notify_observer();
  }

  void follow_state(bool is_significant) {
    if (!state_ || !directory_guard_.bind_to_run(*state_)) return;
    const ReplicatedState& state = *state_;
    history_service_.follow_state();
    update_pause_reason();
    requests_.retire_commands(state);
    replica_.compact_log(state, false);
    const std::size_t pending_count = state.pending_reductions.size();
    has_new_variables_ |= std::exchange(pending_reduction_count_, pending_count) < pending_count;
    const RecoveryPoint& point = state.recovery_point;
    const std::tuple point_key(point.checkpoint.step, point.recomputation.has_value(), point.rewind_epoch);
    has_new_variables_ |= std::exchange(point_key_, point_key) != point_key;
    if (is_significant) {
      std::map<std::string, std::string> variables = erase_seed_lists(state.variables);
      has_new_variables_ |= variables_ != variables;
      variables_ = std::move(variables);
      has_unsaved_state_ = true;
      join_client_.follow_state();
      replica_.retire_if_removed(state);
      if (state.has_epoch_in_generation() && state.members != members_) follow_members(state.members);
      detector_.update_peers(state);
      shutdown_.follow_state();
      // Until this is on the disk, the disk counts as empty toward the founding of another run.
      if (!stored_.state && state.epoch != Epoch{} && !std::exchange(has_saved_run_, true))
        replica_.save_state(state, [] {});
    }
    notify_observer();
  }

  void follow_members(const MemberTablePointer& members) {
    std::vector<NodeId> removed;
    if (members_)
      std::ranges::set_difference(members_->get_sorted_ids(), members->get_sorted_ids(), std::back_inserter(removed));
    members_ = members;
    is_listed_ = members->find_member(messenger_.get_self()) != nullptr;
    for (const NodeId id : removed) {
      if (id == messenger_.get_self()) continue;
      // The epoch goes on until the next view, which a pause can delay.
      messenger_.block_destination(id);
      platform_.network.disconnect(id);
      tree_.handle_link_failure(id);
    }
    root_.handle_new_members(*members);
    tree_.seek_preferred_parent();
  }

  void notify_observer() {
    if (observer_ == nullptr) return;
    shutdown_.leave_if_due();
    if (shutdown_.has_left()) return;
    feed_.deliver_updates(*observer_);
    shutdown_.update_phase();
    RunStatus status = get_status();
    const bool has_new_status = status.state != notified_status_.state || status.reason != notified_status_.reason ||
                                status.coordinator != notified_status_.coordinator;
    const bool has_new_settings = std::exchange(notified_settings_, get_settings()) != get_settings();
    notified_status_ = std::move(status);
    const std::uint64_t damage_count = history_.get_damage_count();
    const bool has_new_damage = std::exchange(notified_damage_count_, damage_count) != damage_count;
    if (std::exchange(has_new_variables_, false) || has_new_status || has_new_settings || has_new_damage) {
      observer_->on_status_change();
    }
  }

  [[nodiscard]] std::optional<Address> find_address(NodeId peer) const {
    if (const Member* member = members_ ? members_->find_member(peer) : nullptr) return member->address;
    const RaftCore* core = replica_.get_server();
    if (const Server* server = core != nullptr ? find_server(core->get_configuration(), peer) : nullptr)
      return server->address;
    const std::optional<Address> address = tree_.find_address(peer);
    return address ? address : root_.find_address(peer);
  }

  Platform platform_;
  Messenger& messenger_;
  ControlOptions options_;
  ControlObserver* observer_ = nullptr;
  StoredLog stored_;                      ///< What the disk held at the start.
  std::optional<ReplicatedState> state_;  ///< The acknowledged state.
  MemberTablePointer members_;            ///< Of the last epoch.
  bool is_listed_ = false;                ///< This node is in members_.
  std::map<std::string, std::string> variables_;

  DirectoryGuard directory_guard_;
  CommitHistory history_;
  LogReplica replica_;
  ControlTree tree_;
  StateStream stream_;
  RequestQueue requests_;
  FailureDetector detector_;
  HistoryService history_service_;
  ObserverFeed feed_;
  JoinClient join_client_;
  RootRole root_;
  Shutdown shutdown_;

  std::set<Address> refusing_seeds_;
  Timer tick_timer_;
  Timer route_timer_;
  std::vector<NodeId> followed_path_;
  Term followed_term_ = 0;
  /// A pause lasts until a coordinator ends it, also if the root that announced it is lost.
  std::optional<std::string> pause_reason_ = "this node has not found a running cluster yet.";
  TimePoint last_leaderless_time_;
  RunStatus notified_status_;
  RunSettings notified_settings_;
  std::uint64_t notified_damage_count_ = 0;
  std::size_t pending_reduction_count_ = 0;
  std::tuple<Step, bool, Epoch> point_key_;  ///< Changes with the RecoveryPoint.
  bool has_new_variables_ = false;           ///< Or new pending reductions, or a new RecoveryPoint.
  bool has_unsaved_state_ = false;
  bool has_saved_run_ = false;
};

}  // namespace

std::unique_ptr<ControlPlane> create_control_plane(const Platform& platform, Messenger& messenger,
                                                   ControlOptions options) {
  return std::make_unique<ReplicatedControlPlane>(platform, messenger, std::move(options));
}

}  // namespace nudge
