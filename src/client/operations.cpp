#include "client/operations.h"

#include <algorithm>
#include <set>

#include "archive/archive_format.h"
#include "base/history_gap.h"
#include "consensus/client_commands.h"
#include "consensus/replicated_state.h"
#include "transport/listener.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCommandTimeout = 30s;
constexpr Duration kFirstContactTimeout = 10s;
constexpr Duration kConsumerUpdateInterval = 500ms;
constexpr Duration kFinalPositionTimeout = 10s;
constexpr std::size_t kMaxDrainQueryCount = 8;
constexpr Duration kLogHeadTimeout = 2s;
constexpr std::size_t kMaxLogHeadQueryCount = 8;

void check_deadline(TimePoint deadline, const RunStatus& status) {
  if (std::chrono::steady_clock::now() <= deadline) return;
  throw_error("the request has not taken effect after {} s. The run is {}: {}", to_seconds(kCommandTimeout),
              format_state(status.state), status.reason);
}

Member find_drainable_member(const std::vector<Member>& members, const std::string& node) {
  auto target = std::ranges::find(members, normalize_address(node),
                                  [](const Member& member) { return normalize_address(member.address); });
  if (target == members.end()) {
    if (const auto count = std::ranges::count(members, node, &Member::name); count > 1)
      throw_error("{} nodes are named {}: give the address of the one to drain", count, node);
    target = std::ranges::find(members, node, &Member::name);
  }
  if (target == members.end()) throw_error("the cluster has no node with the name or address {}", node);
  const auto is_remaining = [&](const Member& member) { return !member.is_draining && member.id != target->id; };
  if (const std::size_t count = std::ranges::count_if(members, is_remaining); count < kMinNodeCount) {
    throw_error("cannot drain {}: {} nodes would remain, and a commit needs {}", node, count, kMinNodeCount);
  }
  return *target;
}

/// Passes `operation` a flag, which it sets once a node may have accepted its command. An Error after that becomes an
/// IncompleteCommandError.
template <typename Operation>
auto track_outcome(const Operation& operation) {
  bool may_take_effect = false;
  try {
    return operation(may_take_effect);
  } catch (const Error& error) {
    if (!may_take_effect) throw;
    throw IncompleteCommandError(fmt::format(
        "the outcome is unknown, and the request may still take effect. Check `status`, or repeat the command: {}",
        error.what()));
  }
}

/// The latest among the logs of the nodes that answer at `addresses`, with the greatest of their acknowledged steps.
std::optional<LogHead> query_log_head(Cluster& cluster, const std::vector<Address>& addresses) {
  std::optional<LogHead> head;
  Step acknowledged_step;
  for (std::optional<StatusReply>& reply :
       cluster.call_nodes(addresses, StatusRequest{.needs_log_head = true}, kLogHeadTimeout)) {
    if (!reply || !reply->log_head) continue;
    acknowledged_step = std::max(acknowledged_step, reply->log_head->acknowledged_step);
    if (!head || head->position < reply->log_head->position) head = std::move(reply->log_head);
  }
  if (head) head->acknowledged_step = acknowledged_step;
  return head;
}

/// Makes the nodes exit, since they cannot log a stop. `reply` is their most current status. Returns the last one.
RunStatus stop_paused_nodes(Cluster& cluster, StatusReply reply) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kCommandTimeout;
  const bool has_coordinator = !is_possibly_stale(reply);
  std::set<DiskId> remaining_disks(reply.voter_disks.begin(), reply.voter_disks.end());
  for (const Member& member : reply.members) remaining_disks.insert(member.disk);
  const std::set<DiskId> known_disks = remaining_disks;
  const std::size_t known_count = known_disks.size();
  Step logged_step;
  while (!has_ended(reply.status.state)) {
    check_deadline(deadline, reply.status);
    for (const DiskId disk : cluster.broadcast_command({.kind = CommandKind::kExitNode})) remaining_disks.erase(disk);
    if (const std::optional<LogHead> head = query_log_head(cluster, cluster.get_addresses())) {
      logged_step = std::max(logged_step, head->committed_step);
      reply.status.committed_step = std::max(reply.status.committed_step, head->acknowledged_step);
    }
    std::this_thread::sleep_for(200ms);
    std::optional<StatusReply> current = cluster.query_nodes(0);
    if (current) {
      current->status.committed_step = std::max(current->status.committed_step, reply.status.committed_step);
      reply = std::move(*current);
      continue;
    }
    if (has_coordinator) break;
    if (known_count == 0)
      throw_error("the nodes that answered have stopped, but had never joined a run. Other nodes may be running");
    // A majority may have admitted new nodes in place of the stopped ones.
    const std::size_t stopped_count = known_count - remaining_disks.size();
    if (remaining_disks.size() < kMinNodeCount &&
        (2 * stopped_count > known_count || cluster.has_voter_directories(known_disks)))
      break;
    throw_error("{} of {} known nodes have stopped. The others do not answer, and may be running", stopped_count,
                known_count);
  }
  // The lost nodes may have acknowledged those commits, so a resume and the archive keep them too.
  if (logged_step > reply.status.committed_step) print_to_stderr("note: {}\n", describe_unconfirmed_step(logged_step));
  return reply.status;
}

/// The status of the stopped cluster, or of a node that is in contact with the coordinator.
StatusReply wait_for_current_status(Cluster& cluster, const WatchOptions& options) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  TimePoint contact_time = start_time;
  const auto can_retry = [&] {
    const Duration elapsed_time = std::chrono::steady_clock::now() - contact_time;
    return elapsed_time < options.timeout && (cluster.has_had_contact() || elapsed_time < kFirstContactTimeout);
  };
  while (true) {
    if (!cluster.is_stopped() && !cluster.query_nodes(0) && can_retry()) continue;
    StatusReply reply = cluster.get_status();
    contact_time = std::chrono::steady_clock::now();
    if (cluster.is_stopped() || has_ended(reply.status.state)) return reply;
    try {
      if (reply.epoch != Epoch{}) return cluster.query_current_cluster();
    } catch (const Error&) {
      if (std::chrono::steady_clock::now() - start_time > options.timeout) throw;
      continue;
    }
    const Duration elapsed_time = std::chrono::steady_clock::now() - start_time;
    if (elapsed_time > kCommandTimeout && elapsed_time > options.timeout)
      throw_error("the run has not started after {:.0f} s: {}", to_seconds(elapsed_time), reply.status.reason);
    std::this_thread::sleep_for(20ms);
  }
}

/// Sends a consumer's position until the log has it.
class PositionRecorder {
 public:
  /// Does nothing if `consumer` is empty.
  PositionRecorder(Cluster& cluster, std::string consumer, Step logged_step, std::uint64_t removal_id,
                   std::uint64_t fencing_token)
      : cluster_(cluster),
        consumer_(std::move(consumer)),
        last_read_step_(logged_step),
        removal_id_(removal_id),
        fencing_token_(fencing_token) {}

  /// Voids the delayed positions of former watches. It does not wait for the log, because the run may be paused.
  void fence_former_watches() {
    repeats_fence_ = true;
    send_position();
  }

  void set_position(Step last_read_step) {
    last_read_step_ = last_read_step;
    is_logged_ = consumer_.empty();
    send_position_if_due();
  }

  void send_position_if_due() {
    // The next job of a campaign limits the position to the step from which it resumes.
    const RunId former_run_id = std::exchange(run_id_, cluster_.get_run_id());
    if (former_run_id != RunId{} && former_run_id != run_id_) is_logged_ = consumer_.empty();
    const bool is_pending = !is_logged_ || (repeats_fence_ && !is_fenced_);
    if (is_pending && std::chrono::steady_clock::now() - send_time_ >= kConsumerUpdateInterval) send_position();
  }

  void flush_position() {
    const TimePoint deadline = std::chrono::steady_clock::now() + kFinalPositionTimeout;
    while (!is_logged_ && send_position() && send_time_ < deadline) std::this_thread::sleep_for(10ms);
  }

 private:
  std::optional<CommandReply> send_command() {
    return cluster_.send_command({.kind = is_fenced_ ? CommandKind::kSetPosition : CommandKind::kFenceConsumer,
                                  .name = consumer_,
                                  .last_read_step = last_read_step_,
                                  .removal_id = removal_id_,
                                  .fencing_token = fencing_token_});
  }

  /// Returns true if another attempt is needed, and may succeed.
  bool send_position() {
    std::optional<CommandReply> reply = send_command();
    if (reply && std::exchange(fencing_token_, reply->fencing_token) != reply->fencing_token) {
      // A node without a log may have a stale token.
      is_fenced_ |= reply->is_accepted && fencing_token_ != initial_token_;
      reply = send_command();
    }
    is_logged_ = reply && reply->is_position_logged;
    bool can_succeed = reply && reply->is_accepted;
    if (!is_logged_ && !can_succeed) {
      // Selects the most current node for the next attempt.
      const std::optional<StatusReply> current = cluster_.query_nodes(0);
      can_succeed = current && !(reply && has_ended(current->status.state));
    }
    send_time_ = std::chrono::steady_clock::now();
    return can_succeed && !is_logged_;
  }

  Cluster& cluster_;
  std::string consumer_;
  Step last_read_step_;
  std::uint64_t removal_id_;
  std::uint64_t fencing_token_;
  std::uint64_t initial_token_ = fencing_token_;  ///< That of the former watches.
  bool is_fenced_ = false;
  bool repeats_fence_ = false;
  RunId run_id_ = cluster_.get_run_id();
  bool is_logged_ = true;
  TimePoint send_time_ = std::chrono::steady_clock::now();
};

/// Advances the consumers of `reply` to the positions that are logged but not applied yet. Those would take effect
/// under a reader that starts before them.
void apply_pending_positions(Cluster& cluster, StatusReply& reply) {
  std::vector<Address> addresses;
  for (const Member& member : reply.members) {
    if (addresses.size() < kMaxLogHeadQueryCount || member.name == reply.status.coordinator)
      addresses.push_back(member.address);
  }
  const std::optional<LogHead> head = query_log_head(cluster, addresses);
  if (!head) return;
  for (const auto& [name, position] : list_consumers(head->variables)) {
    if (const auto entry = reply.consumers.find(name); entry != reply.consumers.end())
      entry->second = std::max(entry->second, position);
  }
}

Step find_first_unread_step(const StatusReply& reply, const std::string& consumer) {
  const auto position = reply.consumers.find(consumer);
  const Step last_read_step{position == reply.consumers.end() ? 0 : position->second};
  return std::max(last_read_step, parse_retention_state(reply.variables).origin_step) + 1;
}

/// As wait_for_current_status, with the pending positions. Waits until one that passes `options.first_step` is applied,
/// since the status would otherwise show the effect of a rewind that has not happened.
StatusReply query_consumer_status(Cluster& cluster, const WatchOptions& options) {
  StatusReply reply = wait_for_current_status(cluster, options);
  const TimePoint deadline = std::chrono::steady_clock::now() + kCommandTimeout;
  const auto needs_rewind = [&] {
    const auto position = reply.consumers.find(options.consumer);
    return options.first_step && position != reply.consumers.end() && position->second >= options.first_step->value;
  };
  while (true) {
    const bool is_rewind_visible = needs_rewind();
    apply_pending_positions(cluster, reply);
    if (is_rewind_visible || !needs_rewind() || has_ended(reply.status.state)) return reply;
    check_deadline(deadline, reply.status);
    std::this_thread::sleep_for(20ms);
    reply = wait_for_current_status(cluster, options);
  }
}

/// Makes the cluster keep the steps from `first_step` on. Returns false if no invocation is running that could.
/// `reply` is from wait_for_current_status.
bool register_consumer(Cluster& cluster, const std::string& consumer, Step first_step, StatusReply reply) {
  const auto is_settled = [&](const StatusReply& current) {
    const auto entry = current.consumers.find(consumer);
    return has_ended(current.status.state) || (entry != current.consumers.end() && entry->second < first_step.value);
  };
  if (reply.epoch == Epoch{} || cluster.is_stopped()) return false;
  while (!is_settled(reply)) {
    const std::uint64_t token = get_fencing_token(reply.variables, consumer);
    reply = repeat_command(
        cluster,
        {.kind = CommandKind::kSetConsumer, .name = consumer, .last_read_step = first_step - 1, .fencing_token = token},
        [&](const StatusReply& current) {
          return is_settled(current) ||
                 (!is_possibly_stale(current) && get_fencing_token(current.variables, consumer) != token);
        });
  }
  return !has_ended(reply.status.state);
}

}  // namespace

const char* format_state(RunState state) {
  switch (state) {
    case RunState::kRunning:
      return "running";
    case RunState::kRecovering:
      return "recovering";
    case RunState::kPaused:
      return "paused";
    case RunState::kFinished:
      return "finished";
    case RunState::kFailed:
      return "failed";
  }
  return "unknown";
}

ClusterStatus describe_cluster(const StatusReply& reply) {
  ClusterStatus status{.state = format_state(reply.status.state),
                       .reason = reply.status.reason,
                       .committed_step = reply.status.committed_step,
                       .final_step = reply.final_step,
                       .min_copies = reply.min_copies,
                       .consumers = reply.consumers,
                       .waiting_tasks = reply.waiting_tasks,
                       .min_failure_domains = reply.min_failure_domains,
                       .copies_verified_within_s = reply.copies_verified_within_s};
  for (const Member& member : reply.members) {
    status.nodes.push_back(
        {member.name, member.address, member.failure_domain, member.worker_count, member.is_draining});
  }
  if (const Member* coordinator = find_coordinator_member(reply)) status.coordinator = coordinator->address;
  return status;
}

StatusReply repeat_command(Cluster& cluster, const CommandRequest& command,
                           const std::function<bool(const StatusReply&)>& has_taken_effect) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kCommandTimeout;
  StatusReply reply = cluster.query_running_cluster(kAllMembers);
  track_outcome([&](bool& may_take_effect) {
    for (Duration delay = 10ms; !has_taken_effect(reply); delay = std::min<Duration>(2 * delay, 500ms)) {
      check_deadline(deadline, reply.status);
      const std::optional<CommandReply> result = cluster.send_command(command);
      may_take_effect |= !result || result->is_accepted;
      std::this_thread::sleep_for(delay);
      std::optional<StatusReply> current = cluster.query_nodes(kAllMembers);
      reply = current ? std::move(*current) : cluster.get_status();
    }
  });
  return reply;
}

Step request_stop(Cluster& cluster) {
  const bool is_watching = cluster.has_reader_session();
  const TimePoint deadline = std::chrono::steady_clock::now() + kCommandTimeout;
  RunStatus status = cluster.query_running_cluster(0).status;
  if (!has_ended(status.state)) cluster.clear_end_status();
  track_outcome([&](bool& may_take_effect) {
    // Polling keeps a session open, so the node does not exit before it has told the outcome.
    for (Step next_step = status.committed_step + 1; !has_ended(status.state);) {
      check_deadline(deadline, status);
      const std::optional<CommandReply> result = cluster.send_command({.kind = CommandKind::kStop});
      const bool is_refused = result && !result->is_accepted;
      may_take_effect |= !is_refused;
      // Commands and polls share one rotation of the addresses, so the commands may reach only dead nodes.
      const std::optional<StatusReply> current =
          is_refused || !result ? cluster.query_nodes(kAllMembers) : std::nullopt;
      if (current && current->status.state == RunState::kPaused) {
        may_take_effect = true;
        status = stop_paused_nodes(cluster, *current);
        return;
      }
      status = cluster.poll_commits(next_step, false, [](const CommitRecord&) { return true; }).status;
    }
  });
  // The callback of a watch may stop the run, and that watch still has steps to read.
  if (!is_watching) cluster.end_session();
  throw_if_failed(status);
  return status.committed_step;
}

void request_drain(Cluster& cluster, const std::string& node) {
  StatusReply reply = cluster.query_current_cluster();
  Member target = find_drainable_member(reply.members, node);
  Epoch member_epoch = reply.epoch;
  bool has_left = false;
  // An evicted node may be back as a new incarnation, which continues the drain.
  const auto follow_target = [&](const StatusReply& current) {
    if (current.epoch < member_epoch) return has_ended(current.status.state);
    const auto member = std::ranges::find(current.members, target.disk, &Member::disk);
    has_left = member == current.members.end() || (target.is_draining && !member->is_draining);
    if (!has_left) std::tie(target, member_epoch) = std::pair(*member, current.epoch);
    return has_left || target.is_draining || has_ended(current.status.state);
  };
  reply = repeat_command(cluster, {.kind = CommandKind::kDrainNode, .disk = target.disk}, follow_target);
  track_outcome([&](bool& may_take_effect) {
    may_take_effect = true;
    for (bool has_warned = false; !has_left && !has_ended(reply.status.state);) {
      const std::size_t staying_count = std::ranges::count(reply.members, false, &Member::is_draining);
      if (staying_count < kMinNodeCount && !std::exchange(has_warned, true)) {
        print_to_stderr("warning: only {} nodes would remain, so the drain of {} waits until {} do\n", staying_count,
                        node, kMinNodeCount);
      }
      std::this_thread::sleep_for(200ms);
      reply = cluster.query_running_cluster(kAllMembers);
      follow_target(reply);
    }
  });
  if (!has_left) throw_error("the run ended before {} was drained", node);
  // A node that has just joined did not see the drain.
  const auto has_seen_drain = [&](const std::optional<StatusReply>& status) {
    return status && std::ranges::count(status->drained_ids, target.id) > 0;
  };
  reply.members.resize(std::min(reply.members.size(), kMaxDrainQueryCount));
  if (has_seen_drain(reply) ||
      std::ranges::any_of(cluster.call_members(reply.members, StatusRequest{}, 2s), has_seen_drain))
    return;
  throw_error(
      "{} failed or was evicted before it had handed over its copies. Keep its disk until `status` shows "
      "min_copies {}, and drain it again if it rejoins",
      node, kMinNodeCount);
}

PollResult watch_commits(Cluster& cluster, const WatchOptions& options, const CommitConsumer& consume_commit,
                         const std::function<void(const PollResult&)>& on_poll) {
  if (options.first_step == Step{}) throw_error("the first step to watch is 1 or later");
  cluster.clear_end_status();
  Step next_step = options.first_step.value_or(Step{1});
  bool needs_registration = false;
  std::uint64_t removal_id = 0;
  std::uint64_t fencing_token = 0;
  Step logged_step;
  if (!options.consumer.empty()) {
    check_consumer_name(options.consumer);
    const StatusReply reply = query_consumer_status(cluster, options);
    removal_id = get_removal_id(reply.variables, options.consumer);
    next_step = options.first_step.value_or(find_first_unread_step(reply, options.consumer));
    fencing_token = get_fencing_token(reply.variables, options.consumer);
    logged_step = next_step - 1;
    if (const auto position = reply.consumers.find(options.consumer); position != reply.consumers.end())
      logged_step = std::min(logged_step, Step{position->second});
    needs_registration = !register_consumer(cluster, options.consumer, next_step, reply);
  }
  // A resume may start at any time after a status that showed the end of the former invocation.
  const auto register_if_resumed = [&](Step first_step) {
    if (!needs_registration || !cluster.query_nodes(0)) return;
    needs_registration =
        !register_consumer(cluster, options.consumer, first_step, wait_for_current_status(cluster, options));
  };
  TimePoint contact_time = std::chrono::steady_clock::now();
  bool is_retrying = false;
  Step last_step;
  // Paused nodes send their totals when they announce their exit, which precedes the last poll.
  std::optional<RunTotals> totals;
  PositionRecorder recorder(cluster, options.consumer, logged_step, removal_id, fencing_token);
  if (!options.consumer.empty() && !needs_registration) recorder.fence_former_watches();
  while (true) {
    const Step first_step = next_step;
    PollResult result = cluster.poll_commits(next_step, false, [&](CommitRecord commit) {
      if (is_history_gap(commit)) throw Error(describe_history_gap(commit));
      // The commits of a job that has resumed from the archive may overlap those of the former job.
      trim_commit(commit, std::exchange(last_step, commit.step));
      cluster.renew_session();
      if (commit.previous_step < first_step) register_if_resumed(first_step);
      const bool is_reading = consume_commit(commit);
      recorder.set_position(commit.step);
      return is_reading;
    });
    result.is_last ? recorder.flush_position() : recorder.send_position_if_due();
    if (result.totals || (result.is_reachable && result.status.state != RunState::kPaused)) totals = result.totals;
    if (result.is_last) {
      result.totals = std::move(totals);
      cluster.end_session();
      return result;
    }
    if (result.is_reachable) register_if_resumed(next_step);
    on_poll(result);
    const TimePoint now = std::chrono::steady_clock::now();
    if (result.is_reachable) {
      contact_time = now;
      is_retrying = false;
    }
    // This process may have been suspended, so all nodes are asked once more before the timeout counts.
    if (now - contact_time > options.timeout && !std::exchange(is_retrying, true) && cluster.query_nodes(0)) {
      contact_time = std::chrono::steady_clock::now();
      continue;
    }
    if (now - contact_time > options.timeout ||
        (!cluster.has_had_contact() && now - contact_time > kFirstContactTimeout)) {
      throw_error("cannot reach the cluster for step {}: {}", next_step, cluster.describe_unreachability());
    }
  }
}

std::vector<std::string> list_warnings(const ClusterStatus& status, const StatusReply& reply) {
  std::vector<std::string> warnings;
  std::set<std::string> domains;
  for (const NodeDescription& node : status.nodes) domains.insert(node.failure_domain);
  if (!domains.empty() && domains.size() < 3) {
    warnings.push_back(
        fmt::format("copies share a host: the {} nodes are in {} failure domain(s), and independent copies need 3",
                    status.nodes.size(), domains.size()));
  }
  warnings.insert(warnings.end(), reply.copy_warnings.begin(), reply.copy_warnings.end());
  warnings.insert(warnings.end(), reply.archive_warnings.begin(), reply.archive_warnings.end());
  warnings.insert(warnings.end(), reply.task_warnings.begin(), reply.task_warnings.end());
  return warnings;
}

void throw_if_failed(const RunStatus& status) {
  if (status.state != RunState::kFailed) return;
  throw_error("the run failed after step {}: {}", status.committed_step, status.reason);
}

}  // namespace nudge
