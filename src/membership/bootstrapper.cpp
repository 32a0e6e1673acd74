#include "membership/bootstrapper.h"

#include <algorithm>

#include "consensus/marked_steps.h"
#include "consensus/resume_point.h"
#include "membership/pause_reason.h"
#include "membership/start_check.h"
#include "membership/voter_plan.h"
#include "transport/encoded_message.h"

namespace nudge {
namespace {

/// The position of a generation's first snapshot. libraft never sends a snapshot whose index is 1.
constexpr Term kBaseTerm = 1;
constexpr LogIndex kBaseIndex = 2;
/// A longer round would delay the one without a hung disk, which another joiner can make possible.
constexpr int kMaxRoundTimeoutFactor = 8;

/// A mark of `recover` has lapsed if a later generation has committed a step.
bool is_abandoned(Joiners joiners) {
  std::optional<Generation> marked_generation;
  Generation committing_generation;
  for (const JoinRequest* joiner : joiners) {
    if (!joiner->log) continue;
    const LogSummary& log = *joiner->log;
    if (log.is_abandoned) marked_generation = std::max(marked_generation, std::optional(log.position.generation));
    committing_generation = std::max(committing_generation, log.lineage.find_origin(log.committed_step).generation);
  }
  return marked_generation >= committing_generation;
}

/// The last epoch that a running node has seen as a member. If nonzero, the invocation continues. A node does not count
/// if it has missed the invocation's end, or an epoch that has released steps.
Epoch find_member_epoch(Joiners joiners) {
  const std::optional<LatestLog> latest = find_latest_log(joiners);
  Epoch epoch;
  for (const JoinRequest* joiner : joiners) {
    const bool is_stale = latest && (joiner->member_epoch < latest->log.commit_epoch ||
                                     (latest->log.has_outcome && !joiner->has_seen_outcome));
    if (!is_stale) epoch = std::max(epoch, joiner->member_epoch);
  }
  return epoch;
}

/// True if a node has been started anew, and no survivor continues the former invocation.
bool is_new_invocation(Joiners joiners) {
  return find_member_epoch(joiners) == Epoch{} &&
         std::ranges::any_of(joiners, [](const JoinRequest* joiner) { return joiner->member_epoch == Epoch{}; });
}

std::vector<Member> list_members(Joiners joiners) {
  std::vector<Member> members;
  for (const JoinRequest* joiner : joiners) members.push_back(joiner->member);
  return members;
}

/// Keeps the empty disks and those of the most frequent run.
std::vector<const JoinRequest*> select_main_run(std::vector<const JoinRequest*> joiners) {
  std::map<RunId, std::size_t> counts;
  for (const JoinRequest* joiner : joiners) counts[joiner->run_id] += joiner->run_id == RunId{} ? 0 : 1;
  const auto main_run = std::max_element(
      counts.begin(), counts.end(), [](const auto& left, const auto& right) { return left.second < right.second; });
  std::erase_if(joiners, [&](const JoinRequest* j) { return j->run_id != RunId{} && j->run_id != main_run->first; });
  return joiners;
}

/// False if the cluster was copied, or has other addresses. Its former seeds may then belong to another cluster.
bool has_unmoved_voter(const Configuration& voters, Joiners joiners) {
  return std::ranges::any_of(joiners, [&](const JoinRequest* joiner) {
    return !joiner->is_log_copied && std::ranges::any_of(voters, [&](const Server& voter) {
      return voter.disk == joiner->member.disk && voter.address == joiner->member.address;
    });
  });
}

/// The steps to keep if the invocation of `state` has ended without a log, or if only absent nodes can tell.
EndMarks list_possible_end_steps(const ReplicatedState& state, Joiners joiners) {
  const Step start_step = find_resume_point(state.variables).value_or(ResumePoint{}).committed_step;
  std::size_t log_count = 0;
  EndMarks steps;
  for (const JoinRequest* joiner : joiners) {
    if (!joiner->end_marks.empty() && *joiner->end_marks.rbegin() > start_step) steps = {state.committed_step};
    log_count += joiner->run_id == RunId{} ? 0 : 1;
  }
  if (state.outcome != Outcome::kNone || log_count >= state.member_count) return steps;
  return list_possible_end_marks(state.committed_step, state.settings.commit_interval);
}

Configuration choose_new_voters(Joiners joiners) { return choose_initial_voters(View({}, {}, list_members(joiners))); }

}  // namespace

Bootstrapper::Bootstrapper(const Platform& platform, Messenger& messenger, const ControlOptions& options,
                           JoinerTable& joiners, CommitHistory& history, std::function<bool()> has_run)
    : platform_(platform),
      messenger_(messenger),
      options_(options),
      joiners_(joiners),
      archive_(platform, options, history),
      survey_(messenger, options.join_addresses, std::move(has_run)),
      founding_time_(platform.clock.get_time() + (options.is_new_run ? Duration{} : 7 * options_.timeouts.tick / 5)) {
  messenger.subscribe<Promise>([this](NodeId source, Promise promise) { receive_promise(source, std::move(promise)); });
}

void Bootstrapper::handle_run_notice(const Address& voter_address) {
  notice_address_ = voter_address;
  notice_expiry_time_ = platform_.clock.get_time() + options_.timeouts.startup;
}

RootAnnouncement Bootstrapper::attempt_bootstrap(bool is_founder, std::span<const Member> former) {
  if (refusal_) return {.state = RootState::kPaused, .reason = *refusal_, .is_refusal = true};
  const TimePoint now = platform_.clock.get_time();
  if (round_ && now > round_->deadline) {
    for (const NodeId id : round_->participants) {
      if (!round_->promises.contains(id)) unanswering_ids_.insert(id);
    }
    round_.reset();
  }
  extend_installation_timeout();
  if (round_ || now < earliest_round_time_) return describe_round();
  const std::vector<const JoinRequest*> joiners = select_main_run(joiners_.get_joiners());
  for (const JoinRequest* joiner : joiners) {
    if (joiner->has_commits) run_holder_name_ = joiner->member.name;
  }
  update_growth_time(joiners);
  // All members may be restarting, as after a Rewind. A missing quorum is then no reason for `nudge recover`.
  if (options_.has_been_member && former.empty() && !has_quorum_ && now < founding_time_ + get_startup_timeout()) {
    const std::optional<LatestLog> stored = find_latest_log(joiners);
    if (!stored || !stored->log.has_outcome) {
      // Only a Rewind shows that the others are alive.
      if (joiners.size() >= kMinNodeCount || (stored && stored->log.is_rewound))
        return announce_formation("waiting for the other nodes after a restart");
      return announce_pause(describe_node_shortage(list_members(joiners), former, options_.expected_node_count) +
                            " The others may be restarting too.");
    }
  }
  if (joiners.size() < kMinNodeCount) return announce_pause(describe_shortage(joiners, former));
  const JoinRequest* self = joiners_.find_joiner(messenger_.get_self());
  const bool has_been_member = !former.empty() || (self != nullptr && self->member_epoch != Epoch{});
  if (has_been_member && is_new_invocation(joiners)) {
    // The root's options become those of the invocation.
    handover_cause_ = HandoverCause::kEarlierInvocation;
    return announce_formation(
        fmt::format("{} belongs to an earlier invocation, and waits for a new node to start the log", options_.name));
  }
  const std::vector<const JoinRequest*> candidates = select_candidates(joiners);
  const std::optional<LatestLog> latest = find_latest_log(candidates);
  Delay delay = latest ? check_restart(joiners, candidates, *latest) : check_founding(joiners, is_founder);
  if (!delay) delay = check_attendance(joiners, latest);
  if (delay) return *delay;
  const std::set<NodeId> participants = choose_participants(candidates, latest, is_abandoned(joiners));
  if (std::ranges::any_of(participants, [this](NodeId id) { return is_unreachable(id); }) &&
      can_others_start_log(joiners)) {
    handover_cause_ = HandoverCause::kBrokenLinks;
  }
  begin_round(joiners, participants, latest ? latest->log.position : LogPosition{});
  return describe_round();
}

void Bootstrapper::extend_installation_timeout() {
  for (auto& [id, queued_bytes] : installation_bytes_) {
    const std::uint64_t former_bytes =
        std::exchange(queued_bytes, std::min<std::uint64_t>(queued_bytes, platform_.network.get_queued_bytes(id)));
    if (queued_bytes < former_bytes)
      earliest_round_time_ = platform_.clock.get_time() + options_.timeouts.get_installation_timeout();
  }
}

bool Bootstrapper::has_open_link(NodeId id) const {
  return id == messenger_.get_self() || platform_.network.is_connected(id);
}

bool Bootstrapper::is_unreachable(NodeId id) const { return unanswering_ids_.contains(id) && !has_open_link(id); }

bool Bootstrapper::is_slow(NodeId id) const { return unanswering_ids_.contains(id) && has_open_link(id); }

std::vector<const JoinRequest*> Bootstrapper::select_candidates(Joiners joiners) const {
  for (const bool omits_slow_nodes : {true, false}) {
    std::vector<const JoinRequest*> candidates(joiners.begin(), joiners.end());
    std::erase_if(candidates, [&](const JoinRequest* joiner) {
      return is_unreachable(joiner->member.id) || (omits_slow_nodes && is_slow(joiner->member.id));
    });
    const std::optional<LatestLog> latest = find_latest_log(candidates);
    if (latest && !is_abandoned(joiners) && match_voters(latest->log, candidates).is_sufficient()) return candidates;
  }
  return {joiners.begin(), joiners.end()};
}

RootAnnouncement Bootstrapper::describe_round() const {
  std::vector<std::string> unreachable_names;
  std::vector<std::string> slow_names;
  for (const NodeId id : unanswering_ids_) {
    const JoinRequest* joiner = joiners_.find_joiner(id);
    if (joiner != nullptr && round_ && round_->participants.contains(id) && !round_->promises.contains(id))
      (is_slow(id) ? slow_names : unreachable_names).push_back(joiner->member.name);
  }
  if (!unreachable_names.empty()) {
    return announce_pause(
        fmt::format("{} can't start the log without a link to {}. The run continues when the links work.",
                    options_.name, format_names(unreachable_names)));
  }
  if (slow_names.empty()) return announce_formation("starting the log");
  return announce_pause(fmt::format("the log can't start until {} has synced control.id. Its disk is slow or hangs.",
                                    format_names(slow_names)));
}

bool Bootstrapper::can_others_start_log(Joiners joiners) const {
  std::vector<const JoinRequest*> others(joiners.begin(), joiners.end());
  std::erase_if(others, [this](const JoinRequest* joiner) { return joiner->member.id == messenger_.get_self(); });
  const std::optional<LatestLog> latest = find_latest_log(joiners);
  if (!latest || is_abandoned(joiners)) return others.size() >= kMinNodeCount;
  return match_voters(latest->log, others).is_sufficient();
}

void Bootstrapper::update_growth_time(Joiners joiners) {
  if (!has_quorum_) quorum_time_ = platform_.clock.get_time();
  if (!has_quorum_ || joiners.size() > max_joiner_count_) {
    max_joiner_count_ = joiners.size();
    growth_time_ = joiners_.get_growth_time();
  }
  const std::optional<LatestLog> latest = find_latest_log(joiners);
  has_quorum_ = joiners.size() >= kMinNodeCount &&
                (latest ? is_abandoned(joiners) || match_voters(latest->log, joiners).is_sufficient()
                        : has_founding_node_count(joiners.size()));
}

bool Bootstrapper::has_founding_node_count(std::size_t joiner_count) const {
  const std::size_t expected_count = options_.expected_node_count;
  // No disk held a run when the nodes started, but those behind a partition may have founded one since.
  return options_.is_new_run ? 2 * joiner_count > expected_count : is_founding_quorum(joiner_count, expected_count);
}

std::string Bootstrapper::describe_shortage(Joiners joiners, std::span<const Member> former) const {
  std::string remedy = kShortageRemedy;
  if (const std::optional<LatestLog> latest = find_latest_log(joiners)) {
    const VoterQuorum quorum = match_voters(latest->log, joiners);
    if (!quorum.is_sufficient() && !is_abandoned(joiners))
      remedy = describe_quorum_remedy(quorum.absent_voters, latest->holder.name);
  } else if (!options_.is_new_run && !run_holder_name_ && !joiners.empty()) {
    // A root that was blocked has expired all joiners, including itself.
    remedy = describe_missing_founders(joiners.size());
  }
  return fmt::format("{} {}", describe_node_shortage(list_members(joiners), former, options_.expected_node_count),
                     remedy);
}

std::string Bootstrapper::describe_missing_founders(std::size_t joiner_count) const {
  if (options_.is_new_run) return "A new run needs a majority of --nodes. Start more nodes, or lower --nodes.";
  const std::vector<Address> seeds = survey_.list_missing_seeds(joiners_);
  return fmt::format(
      "The {} empty, and the missing nodes may hold a run.{} Start them, or if there is no earlier run, start the "
      "others with --new-run.",
      joiner_count == 1 ? "disk is" : "disks are",
      seeds.empty() ? "" : fmt::format(" Missing from --join: {}.", format_names(seeds)));
}

bool Bootstrapper::is_startup_over() const {
  const std::size_t expected_count = options_.expected_node_count;
  // A few of many machines are usually late, and can join in a later epoch.
  const bool is_nearly_complete =
      joiners_.get_size() < expected_count && 50 * joiners_.get_size() >= 49 * expected_count;
  return platform_.clock.get_time() - growth_time_ >=
         (is_nearly_complete ? 2 * options_.timeouts.startup / 5 : get_startup_timeout());
}

Duration Bootstrapper::get_startup_timeout() const {
  return options_.timeouts.startup + 4 * options_.timeouts.get_scale_margin(options_.expected_node_count);
}

bool Bootstrapper::is_invocation_unfinished() const {
  const std::vector<const JoinRequest*> joiners = select_main_run(joiners_.get_joiners());
  const std::optional<LatestLog> latest = find_latest_log(joiners);
  if (!latest) return false;
  const VoterQuorum quorum = match_voters(latest->log, joiners);
  // After a stop, a Rewind restarts the members to compute the last step for the archive.
  if (latest->log.has_outcome) return latest->log.is_rewound && options_.has_been_member && quorum.is_sufficient();
  // Without half of the voters, the others cannot have logged an end.
  return find_member_epoch(joiners) != Epoch{} || 2 * quorum.intact_ids.size() >= quorum.configuration.size();
}

Bootstrapper::Delay Bootstrapper::check_attendance(Joiners joiners, const std::optional<LatestLog>& latest) const {
  const TimePoint now = platform_.clock.get_time();
  const bool is_continuation = latest && find_member_epoch(joiners) != Epoch{};
  const bool is_rewound = latest && latest->log.is_rewound && (!latest->log.has_outcome || options_.has_been_member);
  const std::size_t expected_count =
      latest && (is_continuation || is_rewound) ? latest->log.member_count : options_.expected_node_count;
  const bool is_quiet =
      is_continuation ? now - growth_time_ >= options_.timeouts.get_election_grace_period() : is_startup_over();
  if (joiners.size() < expected_count && !is_quiet)
    return announce_formation(describe_formation(joiners.size(), expected_count));
  // A forced restart has no quorum that would include the newest log.
  if (latest && is_abandoned(joiners) && joiners.size() < options_.expected_node_count) {
    return announce_pause(fmt::format(
        "{} of {} nodes have joined since the run was recovered, and the others may have newer logs. Start them, or "
        "start these with --nodes {} if the others are lost for good.",
        joiners.size(), options_.expected_node_count, joiners.size()));
  }
  // `--nodes` may omit a survivor.
  if (latest && is_abandoned(joiners) && now - growth_time_ < options_.timeouts.get_silence_timeout())
    return announce_formation("waiting for further logs after `nudge recover`");
  const bool has_all_voters = latest && !is_abandoned(joiners) && match_voters(latest->log, joiners).is_complete();
  if (!has_all_voters && now < founding_time_) return announce_formation("listening for an existing run");
  return std::nullopt;
}

std::set<NodeId> Bootstrapper::choose_participants(Joiners candidates, const std::optional<LatestLog>& latest,
                                                   bool is_forced) const {
  std::set<NodeId> ids;
  if (latest) ids.insert(latest->holder.id);
  if (latest && !is_forced) {
    const VoterQuorum quorum = match_voters(latest->log, candidates);
    ids.insert(quorum.intact_ids.begin(), quorum.intact_ids.end());
    return ids;
  }
  // Links are not rerouted before the first epoch, so a second attempt relies only on those that are open.
  std::vector<const JoinRequest*> linked(candidates.begin(), candidates.end());
  std::erase_if(linked, [&](const JoinRequest* joiner) {
    return !unanswering_ids_.empty() && !has_open_link(joiner->member.id);
  });
  std::vector<const JoinRequest*> responsive = linked;
  std::erase_if(responsive, [this](const JoinRequest* joiner) { return is_slow(joiner->member.id); });
  if (responsive.size() >= kMinNodeCount) linked = std::move(responsive);
  for (const Server& voter : choose_new_voters(linked.size() >= kMinNodeCount ? linked : candidates))
    ids.insert(voter.id);
  return ids;
}

Bootstrapper::Delay Bootstrapper::check_founding(Joiners joiners, bool is_founder) {
  if (const auto holder = std::ranges::find_if(joiners, &JoinRequest::has_commits); holder != joiners.end()) {
    return announce_pause(fmt::format(
        "{} holds committed steps, but no reachable node has a readable control.log. The run continues when "
        "one joins. To found a new run instead, restart the nodes on empty data directories.",
        (*holder)->member.name));
  }
  if (run_holder_name_) {
    return announce_pause(
        fmt::format("{} holds a run with committed steps and is no longer reachable. The run continues "
                    "when it returns. To found a new run instead, restart {}.",
                    *run_holder_name_, options_.name));
  }
  if (platform_.clock.get_time() < notice_expiry_time_)
    return announce_pause(fmt::format("{} is a voter of an existing run, and has not joined.", notice_address_));
  const std::size_t expected_count = options_.expected_node_count;
  const bool has_node_quorum = has_founding_node_count(joiners.size());
  // Without this condition, each small tree of a large cluster that is starting would contact all seeds.
  if (has_node_quorum || is_startup_over()) survey_.poll_seeds(joiners_);
  if (const std::optional<Address> holder = survey_.find_run_holder(joiners_)) {
    return announce_pause(fmt::format("the --join address {} holds a run, and has not joined.", *holder));
  }
  const std::size_t seed_count = survey_.get_seed_count();
  const std::size_t missing_count = survey_.list_missing_seeds(joiners_).size();
  if (!is_startup_over() && (!is_founder || missing_count > 0 || joiners.size() < expected_count)) {
    return announce_formation(describe_formation(joiners.size(), expected_count));
  }
  if (!has_node_quorum || !(options_.is_new_run || is_founding_quorum(seed_count - missing_count, seed_count))) {
    return announce_pause(fmt::format("{} of {} nodes are reachable. {}", joiners.size(),
                                      std::max(expected_count, joiners.size() + missing_count),
                                      describe_missing_founders(joiners.size())));
  }
  if (options_.is_new_run) return std::nullopt;
  // Only the arrival of the quorum shows that this machine is reachable.
  const Duration listening_time = platform_.clock.get_time() - quorum_time_;
  const Timeouts& timeouts = options_.timeouts;
  // Two failures can empty all seeds of a short list. The survivors need this long to notice, and to contact a seed.
  const Duration contact_time =
      timeouts.get_parent_timeout() + timeouts.get_election_grace_period() + 12 * timeouts.tick / 5;
  if (seed_count < kMinNodeCount && listening_time < contact_time)
    return announce_formation("listening for an existing run, because --join has fewer than 3 addresses");
  if (listening_time < timeouts.get_notice_timeout() && !options_.is_only_cluster)
    return announce_formation("listening for an existing run");
  return std::nullopt;
}

Bootstrapper::Delay Bootstrapper::check_restart(Joiners joiners, Joiners candidates, const LatestLog& latest) {
  if (const auto required = find_last_required_step(joiners); required && required->step > latest.log.committed_step) {
    return announce_pause(
        describe_diverged_logs(required->holder.name, required->step, latest.holder.name, latest.log.committed_step));
  }
  if (is_abandoned(joiners)) return std::nullopt;
  const VoterQuorum quorum = match_voters(latest.log, candidates);
  if (!quorum.is_sufficient()) return announce_pause(describe_lost_quorum(quorum, latest.holder.name));
  // A file system that was rolled back to a snapshot looks intact, and only the absent nodes can reveal it.
  if (!quorum.is_complete() && 2 * joiners.size() < latest.log.member_count) {
    return announce_pause(fmt::format(
        "{} of the last epoch's {} nodes are reachable, and a restart without all voters needs half. {}",
        joiners.size(), latest.log.member_count, describe_quorum_remedy(quorum.absent_voters, latest.holder.name)));
  }
  Duration wait{};
  for (const Server& voter : quorum.absent_voters) {
    // A voter that was only left out of the round has already shown that its log names the same voters.
    const auto has_same_voters = [&](const JoinRequest* joiner) {
      return joiner->member.disk == voter.disk && joiner->log && joiner->log->configuration == latest.log.configuration;
    };
    if (std::ranges::any_of(joiners, has_same_voters)) continue;
    // The wait is short if the voter can't be running behind a partition, and the quorum outnumbers 2 restored disks.
    const bool is_dead = refusing_addresses_.contains(voter.address);
    wait = std::max(wait, is_dead && quorum.intact_ids.size() >= kMinNodeCount ? options_.timeouts.absent_voter / 6
                                                                               : options_.timeouts.absent_voter);
  }
  if (platform_.clock.get_time() - growth_time_ >= wait) return std::nullopt;
  for (const Server& voter : quorum.absent_voters) messenger_.send_to_address(voter.address, Heartbeat{});
  return announce_pause(fmt::format("waiting up to {} s for the voters {}, whose logs may be newer.", to_seconds(wait),
                                    format_server_names(quorum.absent_voters)));
}

void Bootstrapper::begin_round(Joiners joiners, const std::set<NodeId>& participants, const LogPosition& position) {
  const bool needs_slow_node = std::ranges::any_of(participants, [this](NodeId id) { return is_slow(id); });
  timeout_factor_ = needs_slow_node ? std::min(2 * timeout_factor_, kMaxRoundTimeoutFactor) : 1;
  Round round{.deadline = platform_.clock.get_time() + timeout_factor_ * options_.timeouts.first_contact,
              .participants = participants,
              .position = position,
              .is_forced = is_abandoned(joiners),
              .member_epoch = find_member_epoch(joiners)};
  for (const JoinRequest* joiner : joiners) {
    round.generation = std::max(round.generation, joiner->promised_generation);
    if (!joiner->log) continue;
    round.generation = std::max(round.generation, joiner->log->position.generation);
    round.epoch = std::max(round.epoch, joiner->log->epoch);
    round.acknowledged_step = std::max(round.acknowledged_step, joiner->log->acknowledged_step);
  }
  round.generation = create_next_generation(round.generation, round.is_forced, platform_.process.generate_random());
  messenger_.send_to_all({participants.begin(), participants.end()}, Prepare{round.generation});
  round_ = std::move(round);
  installation_bytes_.clear();
}

void Bootstrapper::receive_promise(NodeId source, Promise promise) {
  if (!round_ || promise.generation != round_->generation || !round_->participants.contains(source)) return;
  if (!promise.is_granted) {
    earliest_round_time_ = platform_.clock.get_time() + options_.timeouts.tick;
    return round_.reset();
  }
  round_->promises[source] = std::move(promise);
  if (round_->promises.size() < round_->participants.size()) return;
  const Round round = std::move(*round_);
  round_.reset();
  try {
    finish_round(round);
  } catch (const Error& error) {
    refusal_ = error.what();
  }
}

/// Decides again from the promises, because the logs may have grown since the join requests.
void Bootstrapper::finish_round(const Round& round) {
  std::vector<const JoinRequest*> acceptors;
  acceptors.reserve(round.promises.size());
  for (const auto& [id, promise] : round.promises) acceptors.push_back(&promise.join);
  const std::optional<LatestLog> latest = find_latest_log(acceptors);
  const std::optional<ReplicatedState> previous = latest ? round.promises.at(latest->holder.id).state : std::nullopt;
  earliest_round_time_ = platform_.clock.get_time() + options_.timeouts.tick;
  if (previous ? previous->committed_step < round.acknowledged_step : round.epoch != Epoch{}) return;
  // A log that has grown during the round may have a voter that started after its disk had promised.
  if (previous && previous->position > round.position) return;

  ReplicatedState state = previous ? *previous : archive_.create_first_state();
  if (latest && !round.is_forced) {
    const VoterQuorum quorum = match_voters(latest->log, acceptors);
    if (!quorum.is_sufficient()) return;
    state.configuration = quorum.configuration;
  } else {
    state.configuration = choose_new_voters(acceptors);
  }
  // A node that has not exited yet must not make a resume with more steps a part of the invocation that has ended.
  const bool is_extension = state.outcome != Outcome::kNone &&
                            limit_final_step(options_.settings.final_step, state.variables) > state.settings.final_step;
  const Epoch member_epoch = is_extension ? Epoch{} : round.member_epoch;
  if (member_epoch == Epoch{}) {
    const EndMarks end_steps =
        previous ? list_possible_end_steps(state, select_main_run(joiners_.get_joiners())) : EndMarks{};
    const RunSettings former_settings = std::exchange(state.settings, options_.settings);
    store_seed_list(options_.join_addresses, previous && has_unmoved_voter(previous->configuration, acceptors), state);
    if (previous) archive_.reconcile_with_archive(state);
    if (previous) apply_prune_marks(joiners_.list_prune_marks(), state);
    if (options_.begin_invocation) options_.begin_invocation(former_settings, state);
    // A Rewind has restarted the members only to archive the last step.
    if (!options_.has_been_member || state.outcome != Outcome::kFinished || !state.recovery_point.recomputation) {
      state.outcome = Outcome::kNone;
      state.outcome_reason.clear();
    }
    // The marks themselves follow with the admissions, for which retention might not wait.
    if (options_.keep_end_steps) options_.keep_end_steps(end_steps, state.committed_step, state.variables);
    check_start_sources(state, previous.has_value(), select_main_run(joiners_.get_joiners()));
    archive_.import_history();
  } else {
    // Another job may have continued from the archive while the surviving nodes were paused.
    check_archived_steps(state, select_main_run(joiners_.get_joiners()));
  }
  state.position = {round.generation, kBaseTerm, kBaseIndex};
  state.lineage.add_generation(round.generation, state.committed_step);
  // The log may hold later epochs. If they have no commit or checkpoint, the survivors can skip them.
  state.inherited_epoch = member_epoch >= state.commit_epoch ? member_epoch : Epoch{};
  state.epoch_position = state.position;
  state.epoch = std::max(state.epoch, round.epoch);
  state.member_count = joiners_.get_size();
  state.members = std::make_shared<const MemberTable>(View(state.epoch, state.base_step, Roster{}));

  platform_.process.log(LogLevel::kInfo, fmt::format("{} run {:016x} at step {}", previous ? "resuming" : "founding",
                                                     state.run_id, state.committed_step));
  const EncodedMessage installation(InstallGeneration{create_snapshot(state)});
  for (const Server& voter : state.configuration) {
    if (!round.promises.contains(voter.id)) continue;
    messenger_.send(voter.id, installation);
    if (installation.is_large()) installation_bytes_[voter.id] = platform_.network.get_queued_bytes(voter.id);
  }
  earliest_round_time_ = platform_.clock.get_time() + options_.timeouts.get_installation_timeout();
}

void Bootstrapper::handle_link_failure(NodeId peer, const Address& address, LinkFailure failure) {
  if (failure == LinkFailure::kTimeout) {
    refusing_addresses_.erase(address);
  } else if (peer == NodeId{}) {
    refusing_addresses_.insert(address);
  }
  if (!round_ || !round_->participants.contains(peer)) return;
  // If it joins again through another node, a firewall has rejected the link.
  unanswering_ids_.insert(peer);
  joiners_.remove_joiner(peer);
  round_.reset();
}

void Bootstrapper::cancel_round() {
  round_.reset();
  refusal_.reset();
  refusing_addresses_.clear();
  unanswering_ids_.clear();
  has_quorum_ = false;
}

}  // namespace nudge
