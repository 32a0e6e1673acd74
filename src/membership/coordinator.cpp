#include "membership/coordinator.h"

#include "consensus/client_commands.h"
#include "consensus/run_origin.h"
#include "membership/pause_reason.h"
#include "membership/voter_plan.h"

namespace nudge {
namespace {

/// Of a generation's first election. Its winner has not received the join requests yet, although the nodes are there.
constexpr Term kFirstElectedTerm = 2;

std::string describe_shortage_remedy(const ReplicatedState& head, const std::string& coordinator_name) {
  std::vector<Server> absent_voters = head.configuration;
  std::erase_if(absent_voters,
                [&](const Server& server) { return !server.is_voter || head.find_member(server.id) != nullptr; });
  const bool has_quorum = 2 * absent_voters.size() < count_voters(head.configuration);
  return has_quorum ? kShortageRemedy : describe_quorum_remedy(absent_voters, coordinator_name);
}

/// An evicted voter holds up the log only until the remaining servers have synced its removal or replacement.
std::string describe_stalled_voters(const ReplicatedState& head, const std::vector<Server>& stalled_voters) {
  const auto is_evicted = [&](const Server& server) { return head.find_member(server.id) == nullptr; };
  std::vector<Server> slow_servers = stalled_voters;
  std::erase_if(slow_servers, is_evicted);
  if (slow_servers.empty()) {
    std::ranges::copy_if(head.configuration, std::back_inserter(slow_servers),
                         [&](const Server& server) { return !server.is_voter && !is_evicted(server); });
  }
  if (slow_servers.empty()) return fmt::format("replacing the evicted voters {}.", format_server_names(stalled_voters));
  return fmt::format(
      "the log can't be synced on {}, whose disks are full, failing or slow, and a commit needs {} nodes with a "
      "writable disk. The run continues when those disks work again or, if they are a minority of the voters, "
      "another node joins.",
      format_server_names(slow_servers), kMinNodeCount);
}

std::string describe_kept_voters(const std::vector<Server>& voters) {
  return fmt::format(
      "waiting for the slow disk of {} to sync the log, because fewer than {} voters tolerate only one loss. The run "
      "continues by itself, with or without that disk.",
      format_server_names(voters), kTargetVoterCount);
}

}  // namespace

Coordinator::Coordinator(const Platform& platform, Messenger& messenger, const ControlOptions& options,
                         LogReplica& replica, StateStream& stream, const std::optional<ReplicatedState>& acknowledged,
                         JoinerTable& joiners)
    : platform_(platform),
      options_(options),
      replica_(replica),
      stream_(stream),
      acknowledged_(acknowledged),
      joiners_(joiners),
      term_(get_core().get_term()),
      head_(replica.build_head_state()),
      epochs_(platform, messenger, options.timeouts, head_, joiners),
      voters_(platform, options.timeouts, replica),
      epoch_timer_(platform.clock, [this] { advance_log(); }) {}

bool Coordinator::is_expired() const {
  const RaftCore* core = replica_.get_server();
  return core == nullptr || !core->is_leader() || core->get_term() != term_ ||
         replica_.get_generation() != head_.position.generation;
}

void Coordinator::handle_request(Request request) {
  if (get_core().is_transferring()) return;
  if (request.join) epochs_.add_joiner(std::move(*request.join));
  for (const Suspicion& suspicion : request.suspicions) epochs_.add_suspicion(request.origin, suspicion);
  if (!request.commands.empty() && request.sequence_number > sequence_numbers_[request.origin]) {
    sequence_numbers_[request.origin] = request.sequence_number;
    try {
      for (const Buffer& command : request.commands) handle_command(decode_command(command));
    } catch (const Error& error) {
      platform_.process.log(LogLevel::kWarning,
                            fmt::format("dropped a request from {:x}: {}", request.origin, error.what()));
    }
  }
  if (epochs_.get_deadline()) advance_log();
}

void Coordinator::handle_command(Command command) {
  if (!head_.has_epoch_in_generation() || std::holds_alternative<ChangeMembers>(command) || head_.is_redundant(command))
    return;
  if (const auto* request = std::get_if<ClientCommand>(&command)) return handle_client_command(*request);
  if (const auto* drain = std::get_if<DrainNode>(&command)) return epochs_.add_drain(drain->disk);
  if (const auto* change = std::get_if<SetSlowResources>(&command))
    return epochs_.set_slow_resources(change->resources);
  if (auto* steps = std::get_if<CommitSteps>(&command)) {
    std::erase_if(steps->commits, [&](const CommitRecord& commit) { return commit.step <= head_.committed_step; });
    if (steps->commits.front().previous_step != head_.committed_step) return;
    steps->history_step = replica_.get_common_history_step();
    // The proposer retransmits its commits on each tick.
    if (check_origin_import_pending(steps->history_step)) return;
  }
  submit_command(command);
}

bool Coordinator::check_origin_import_pending(Step history_step) {
  if (head_.recent_commits.empty() || history_step >= head_.recent_commits.front().previous_step) return false;
  const std::optional<RunOrigin> origin = find_run_origin(head_.variables);
  if (!origin || origin->step != head_.committed_step) return false;
  const TimePoint now = platform_.clock.get_time();
  if (!imported_step_ || *imported_step_ < history_step) {
    imported_step_ = history_step;
    import_deadline_ = now + options_.timeouts.import_stall;
  }
  return now < import_deadline_;
}

void Coordinator::handle_client_command(const ClientCommand& command) {
  // An entry that cannot be acknowledged now would take effect after the client's timeout.
  if (head_.member_count < kMinNodeCount || !voters_.list_stalled_voters().empty()) return;
  for (Command& expanded : expand_client_command(head_, command)) handle_command(std::move(expanded));
}

void Coordinator::handle_probe_reply(NodeId source) {
  epochs_.add_probe_reply(source);
  advance_log();
}

void Coordinator::handle_tick(Duration delay_margin) {
  epochs_.set_delay_margin(delay_margin);
  voters_.handle_tick(head_);
  probe_unwatched_members();
  advance_log();
}

/// Nobody watches a member until its admission is acknowledged. In a small cluster that can last for a whole pause,
/// whose reason depends on the number of live members.
void Coordinator::probe_unwatched_members() {
  if (head_.member_count > kTargetVoterCount) return;
  for (const NodeId id : head_.members->get_sorted_ids()) {
    if (!acknowledged_ || acknowledged_->find_member(id) == nullptr)
      epochs_.add_suspicion(platform_.process.get_node_id(), {id, Symptom::kUnwatched, head_.epoch});
  }
}

void Coordinator::advance_log() {
  if (get_core().is_transferring()) return;
  publish_acknowledged_entries();
  if (const std::optional<ChangeMembers> change = epochs_.plan_change()) {
    adopt_end_marks(epochs_.take_end_marks());
    submit_command(*change);
    platform_.process.log(LogLevel::kInfo, fmt::format("epoch {} has {} members and starts after step {}", head_.epoch,
                                                       head_.member_count, head_.base_step));
    voters_.request_review();
    std::erase_if(sequence_numbers_, [&](const auto& entry) { return head_.find_member(entry.first) == nullptr; });
  }
  voters_.improve_configuration(head_, acknowledged_);
  update_head();
  if (const std::optional<TimePoint> deadline = epochs_.get_deadline()) {
    epoch_timer_.start(std::max(*deadline - platform_.clock.get_time(), Duration::zero()));
  }
}

/// Directly before a new epoch, which voids the requests in which the tree root has not accounted for these steps.
void Coordinator::adopt_end_marks(const EndMarks& marks) {
  if (marks.empty() || !options_.keep_end_steps) return;
  std::map<std::string, std::string> variables = head_.variables;
  options_.keep_end_steps(marks, head_.committed_step, variables);
  for (const auto& [key, value] : variables) {
    if (const SetVariable command{{}, key, value}; !head_.is_redundant(command)) submit_command(command);
  }
}

void Coordinator::submit_command(const Command& command) {
  replica_.operate_server([&](RaftCore& core, TimePoint now) { core.submit_command(encode_command(command), now); });
  update_head();
}

void Coordinator::update_head() {
  while (head_.position.index < get_core().get_last_index())
    head_.apply_entry(get_core().get_entry(head_.position.index + 1));
}

void Coordinator::publish_acknowledged_entries() {
  const LogIndex last_index = voters_.find_acknowledged_index();
  if (last_index == 0) return;
  const Snapshot& snapshot = get_core().get_snapshot();
  if (!acknowledged_ || acknowledged_->position < snapshot.position)
    stream_.publish_state(decode_state(snapshot.state));
  if (!acknowledged_ || acknowledged_->position.generation != head_.position.generation) return;
  std::vector<LogEntry> entries;
  for (LogIndex index = acknowledged_->position.index + 1; index <= last_index; ++index) {
    entries.push_back(get_core().get_entry(index));
  }
  if (!entries.empty()) stream_.publish_entries(std::move(entries));
}

RootAnnouncement Coordinator::build_announcement(std::span<const Member> former) const {
  RootAnnouncement announcement{head_.position.generation, term_,         head_.run_id,
                                head_.inherited_epoch,     options_.name, RootState::kReady};
  announcement.lineage = head_.lineage;
  const std::vector<Server> stalled_voters = voters_.list_stalled_voters();
  if (!head_.has_epoch_in_generation()) {
    const bool has_lost_nodes = !stalled_voters.empty() || term_ > kFirstElectedTerm;
    announcement.state =
        has_lost_nodes && joiners_.get_size() < kMinNodeCount ? RootState::kPaused : RootState::kForming;
    announcement.reason = describe_formation(joiners_.get_size(), head_.member_count);
  } else if (head_.member_count < kMinNodeCount) {
    announcement.state = RootState::kPaused;
    announcement.reason = fmt::format(
        "{} {}", describe_node_shortage(head_.members->get_view().get_members(), former, options_.expected_node_count),
        describe_shortage_remedy(head_, options_.name));
  } else if (!stalled_voters.empty()) {
    announcement.state = RootState::kPaused;
    const bool are_kept =
        std::ranges::all_of(stalled_voters, [this](const Server& voter) { return voters_.is_voter_kept(voter.id); });
    announcement.reason =
        are_kept ? describe_kept_voters(stalled_voters) : describe_stalled_voters(head_, stalled_voters);
  }
  if (announcement.state == RootState::kPaused && head_.has_epoch_in_generation() &&
      head_.member_count <= kTargetVoterCount) {
    announcement.pending_epoch = head_.epoch;
    announcement.remaining_ids = head_.members->get_sorted_ids();
    for (const Server& server : head_.configuration) announcement.remaining_ids.push_back(server.id);
  }
  return announcement;
}

}  // namespace nudge
