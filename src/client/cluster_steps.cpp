// The methods of Cluster that list and read saved steps.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <thread>

#include "archive/archive_owner.h"
#include "client/cluster.h"

namespace nudge {
namespace {

constexpr Duration kSlowReadTimeout = std::chrono::seconds(30);
constexpr Duration kMaxReadRequestTimeout = std::chrono::seconds(90);
constexpr Duration kImportTimeout = std::chrono::seconds(60);
constexpr Duration kImportPollInterval = std::chrono::milliseconds(200);
constexpr Duration kQuorumTimeout = std::chrono::seconds(5);
constexpr Duration kQuorumPollInterval = std::chrono::milliseconds(25);

/// Wraps an Error of the consumer of records, which is no reason to try another source.
struct ConsumerFailure : std::nested_exception {};

/// An isolated coordinator counts as current until a timeout expires, but after connection resets the voters elect a
/// successor at once. So this waits until a majority of them has answered the coordinator of `reply` again.
/// Returns false if that fails, and nothing if the client gets no answer from the coordinator.
std::optional<bool> confirm_coordinator(ClientConnection& connection, const StatusReply& reply, Duration call_timeout) {
  if (has_ended(reply.status.state)) return true;
  const Member* coordinator = find_coordinator_member(reply);
  if (coordinator == nullptr) return std::nullopt;
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (std::optional<bool> result;; result = false, std::this_thread::sleep_for(kQuorumPollInterval)) {
    const Duration elapsed_time = std::chrono::steady_clock::now() - start_time;
    const auto newest = connection.call(coordinator->address, StatusRequest{.needs_log_head = true}, call_timeout);
    if (!newest) return result;
    if (newest->status.coordinator_id != reply.status.coordinator_id) return false;
    const std::optional<Duration> quorum_age = newest->log_head ? newest->log_head->quorum_age : std::nullopt;
    if (has_ended(newest->status.state) || (quorum_age && *quorum_age <= elapsed_time)) return true;
    if (!quorum_age || elapsed_time > kQuorumTimeout) return false;
  }
}

/// The steps that the archive has according to the log.
std::vector<Step> list_logged_archived_steps(const Variables& variables) {
  const ArchiveState archive = parse_archive_state(variables);
  const RetentionState retention = parse_retention_state(variables);
  std::vector<Step> steps = archive.kept_steps.list_steps();
  std::erase_if(steps, [&](Step step) {
    return step > archive.stored_step || archive.lost_steps.contains(step) || retention.is_pruned(step);
  });
  return steps;
}

/// The run's archive. Null unless this machine has it under the same path as the nodes.
std::unique_ptr<StoredCluster> open_run_archive(const Variables& variables, const RunIdentity& identity,
                                                Step needed_step) {
  const std::optional<std::filesystem::path> directory = find_run_archive(variables, identity);
  return directory ? std::make_unique<StoredCluster>(std::vector{*directory}, needed_step) : nullptr;
}

/// Throws Error if the run has committed the step of `archived` with another digest. `read_commit` returns the run's
/// first commit at or after that step, or throws Error if the archive is the only source left.
void check_archived_digest(const CommitRecord& archived, const std::function<CommitRecord()>& read_commit) {
  CommitRecord commit;
  try {
    commit = read_commit();
  } catch (const Error&) {
    return;
  }
  const std::string difference = describe_digest_difference(archived, commit);
  if (!difference.empty()) throw Error(describe_foreign_archive(difference));
}

std::vector<CommitRecord> collect_stored_commits(const StoredCluster& stored, Step first_step, std::size_t max_count) {
  std::vector<CommitRecord> commits;
  stored.read_commits(first_step, [&](const CommitRecord& commit) {
    commits.push_back(commit);
    return commits.size() < max_count;
  });
  return commits;
}

/// The committed steps that `retention` keeps on the nodes. `read_commits` returns one or more consecutive commits.
std::vector<Step> list_steps_on_nodes(const Retention& retention, Step committed_step,
                                      const std::function<std::vector<CommitRecord>(Step first_step)>& read_commits) {
  std::vector<Step> steps;
  for (Step step{1}; step <= committed_step; step = step + 1) {
    if (!retention.is_saved(step)) continue;
    for (const CommitRecord& commit : read_commits(step)) {
      step = commit.step;
      if (step <= committed_step && retention.is_saved(step)) steps.push_back(step);
    }
  }
  return steps;
}

/// From the archive, or from the log if this machine lacks the archive.
std::vector<Step> list_steps_in_run_archive(const Variables& variables, const RunIdentity& identity) {
  const std::optional<std::filesystem::path> directory = find_run_archive(variables, identity);
  if (!directory || !is_campaign_archive(*directory, variables)) return list_logged_archived_steps(variables);
  return StoredCluster({*directory}).list_unpruned_archived_steps();
}

std::vector<SavedStep> merge_saved_steps(const std::vector<Step>& steps_on_nodes,
                                         const std::vector<Step>& archived_steps) {
  std::vector<Step> steps;
  std::ranges::set_union(steps_on_nodes, archived_steps, std::back_inserter(steps));
  std::vector<SavedStep> saved_steps;
  saved_steps.reserve(steps.size());
  for (const Step step : steps) {
    saved_steps.push_back(
        {step, std::ranges::binary_search(steps_on_nodes, step), std::ranges::binary_search(archived_steps, step)});
  }
  return saved_steps;
}

}  // namespace

std::vector<CommitRecord> Cluster::fetch_commits(Step first_step, std::uint64_t max_count, Duration retry_timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + retry_timeout;
  for (;; std::this_thread::sleep_for(kImportPollInterval)) {
    bool may_be_importing = false;
    for (const Address& address : addresses_.get_addresses()) {
      const CommitsRequest request{.first_step = first_step, .max_count = max_count};
      auto reply = connection_->call(address, request, kPollTimeout);
      // A node that answers from memory may be reading the commits behind slow syncs.
      if (!reply && connection_->call(address, StatusRequest{}, kPollTimeout))
        reply = connection_->call(address, request, kSlowReadTimeout);
      if (!reply) continue;
      if (address != session_address_) end_poll_session(address);
      if (!reply->commits.empty()) return std::move(reply->commits);
      if (reply->lost_range) throw LostCommitsError(*reply->lost_range);
      may_be_importing |= reply->status.state == RunState::kRunning || reply->status.state == RunState::kRecovering;
    }
    if (!may_be_importing || std::chrono::steady_clock::now() >= deadline) break;
  }
  throw_error("step {} is committed, but none of the {} known nodes has sent its commit record", first_step,
              addresses_.size());
}

void Cluster::read_step_from_nodes(Step step, StatusReply& reply, const ClusterReader::RecordConsumer& consume_record,
                                   const RecordSelection& selection, Duration request_timeout) {
  if (step > reply.status.committed_step) {
    const bool is_newest = update_to_newest_status(reply);
    const Step committed_step = reply.status.committed_step;
    if (step > committed_step && !(is_newest && confirm_coordinator(*connection_, reply, kPollTimeout) == true))
      throw_error("step {} may be committed, but {}", step, describe_staleness(reply.status));
    if (step > committed_step)
      throw_error("step {} is not committed: the last committed step is {}", step, committed_step);
  }
  const CommitRecord commit = fetch_commits(step, 1).front();
  check_is_commit_of(step, commit);
  const Retention retention(reply.run_settings, reply.variables, reply.status.committed_step);
  if (const std::optional<std::string> reason = retention.explain_drop(step)) {
    if (!std::ranges::binary_search(list_logged_archived_steps(reply.variables), step)) throw Error(*reason);
    throw_error(
        "step {} was dropped from the nodes by retention, and is in the --archive directory {}, "
        "where this machine does not find it",
        step, get_archive_directory(reply.variables).string());
  }
  try {
    connection_->read_step(addresses_.get_addresses(), commit, consume_record, selection, request_timeout,
                           [this] { renew_session(); });
  } catch (const Error&) {
    if (!is_possibly_stale(reply)) throw;
    throw_error(
        "step {} is committed, but cannot be read now: its records may be on other nodes or in the archive, and {}",
        step, describe_staleness(reply.status));
  }
}

void Cluster::read_step(Step step, const std::function<void(const PatchRecord&)>& consume_record,
                        const RecordSelection& selection) {
  const absl::Cleanup restore_step = [this, former_step = std::exchange(needed_step_, step)] {
    needed_step_ = former_step;
  };
  std::optional<PatchId> last_patch;
  const auto consume_new_record = [&](const PatchRecord& record) {
    if (last_patch && record.patch <= *last_patch) return;
    try {
      consume_record(record);
    } catch (const Error&) {
      throw ConsumerFailure();
    }
    last_patch = record.patch;
    renew_session();
  };
  // A node that answers from memory may be reading behind slow syncs.
  const auto has_slow_holder = [this] {
    return connection_ &&
           std::ranges::any_of(call_nodes(connection_->take_timed_out_addresses(), StatusRequest{}, kPollTimeout),
                               [](const std::optional<StatusReply>& reply) { return reply.has_value(); });
  };
  // All sources are tried before the timeout grows, so that a hung disk does not block the other copies.
  for (Duration timeout = kMinReadRequestTimeout;; timeout = std::min(3 * timeout, kMaxReadRequestTimeout)) {
    const std::optional<PatchId> former_last_patch = last_patch;
    try {
      return read_step_from_any_source(step, consume_new_record, selection, timeout);
    } catch (const ConsumerFailure& failure) {
      failure.rethrow_nested();
    } catch (const Error&) {
      if (!has_slow_holder() || (timeout == kMaxReadRequestTimeout && last_patch == former_last_patch)) throw;
    }
  }
}

void Cluster::read_step_from_any_source(Step step, const ClusterReader::RecordConsumer& consume_record,
                                        const RecordSelection& selection, Duration request_timeout) {
  const auto read_if_archived = [&](const Variables& variables, const RunIdentity& identity,
                                    const std::function<CommitRecord()>& read_commit) {
    const std::unique_ptr<StoredCluster> archive = open_run_archive(variables, identity, step);
    if (!archive || !std::ranges::binary_search(archive->get_archived_steps(), step)) return false;
    const CommitRecord commit = archive->read_commit(step);
    check_archived_digest(commit, read_commit);
    archive->read_step(commit, consume_record, selection);
    return true;
  };
  if (has_cached_members_ && !has_live_endpoint_) {
    try {
      StoredCluster stored = open_directories();
      return stored.read_step(stored.read_commit(step), consume_record, selection);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the cached members may be alive, and have the step.
    }
  }
  StatusReply reply;
  std::exception_ptr node_error;
  try {
    reply = query_running_cluster(0);
    return read_step_from_nodes(step, reply, consume_record, selection, request_timeout);
  } catch (const Error&) {
    if (location_.directories.empty()) {
      if (read_if_archived(reply.variables, reply.identity, [&] { return fetch_commits(step, 1).front(); })) return;
      // An archived step does not change, so it is valid whether or not the run has ended.
      std::optional<StoredCluster> archive = reply.variables.empty() ? open_known_archive() : std::nullopt;
      if (!archive || !std::ranges::binary_search(archive->get_archived_steps(), step)) throw;
      return archive->read_step(archive->read_commit(step), consume_record, selection);
    }
    node_error = std::current_exception();
  }
  // The directories also have the copies of dead nodes.
  StoredCluster stored = open_directories();
  try {
    stored.read_step(stored.read_commit(step), consume_record, selection);
  } catch (const Error&) {
    const StoredRun& run = stored.get_run();
    if (stored.has_archive()) throw;
    if (read_if_archived(run.variables, run.identity, [&] { return stored.read_commit(step); })) return;
    // The records that a minority's directories lack may be on the other nodes.
    if (stored.is_saved_on_nodes(step) && !are_directories_current()) std::rethrow_exception(node_error);
    throw;
  }
}

void Cluster::check_step_is_newest(const StatusReply& reply) {
  if (confirm_coordinator(*connection_, reply, kPollTimeout) == false) throw Error(describe_staleness(reply.status));
  if (!reply.status.is_coordinator_new || has_ended(reply.status.state)) return;
  // The coordinator's log has every acknowledged commit.
  if (const Member* coordinator = find_coordinator_member(reply)) {
    const auto newest = connection_->call(coordinator->address, StatusRequest{.needs_log_head = true}, kPollTimeout);
    if (newest && newest->log_head && newest->log_head->committed_step <= reply.status.committed_step) return;
  }
  throw Error(describe_staleness(reply.status));
}

void Cluster::read_commits(Step first_step, const CommitConsumer& consume_commit) {
  Step next_step = first_step;
  bool is_reading = true;
  const auto consume_next = [&](CommitRecord commit) {
    if (next_step > first_step) trim_commit(commit, next_step - 1);
    next_step = commit.step + 1;
    return is_reading = consume_commit(commit);
  };
  try {
    const StatusReply reply = query_current_cluster();
    while (is_reading && next_step <= reply.status.committed_step)
      is_reading = std::ranges::all_of(fetch_commits(next_step, kMaxCommitsPerReply, kImportTimeout), consume_next);
    if (is_reading) check_step_is_newest(reply);
    return;
  } catch (const Error&) {
    if (!are_directories_current()) throw;
  }
  const StoredCluster stored = open_directories();
  read_directory_commits(stored, next_step, consume_next);
  if (is_reading) check_end_is_current(stored);
}

std::vector<SavedStep> Cluster::list_saved_steps(std::optional<Step> needed_step) {
  try {
    const StatusReply reply = query_current_cluster();
    const Step committed_step = reply.status.committed_step;
    if (!needed_step || *needed_step > committed_step) check_step_is_newest(reply);
    return merge_saved_steps(
        list_steps_on_nodes(
            {reply.run_settings, reply.variables, committed_step}, committed_step,
            [this](Step first_step) { return fetch_commits(first_step, kMaxCommitsPerReply, kImportTimeout); }),
        list_steps_in_run_archive(reply.variables, reply.identity));
  } catch (const Error&) {
    if (!are_directories_current()) throw;
  }
  const StoredCluster stored = open_directories();
  const StoredRun& run = stored.get_run();
  if (!needed_step || *needed_step > run.committed_step) check_end_is_current(stored);
  return merge_saved_steps(
      list_steps_on_nodes(
          {run.settings, run.variables, stored.get_node_step()}, stored.get_node_step(),
          [&](Step first_step) { return collect_stored_commits(stored, first_step, kMaxCommitsPerReply); }),
      stored.has_archive() ? stored.list_unpruned_archived_steps()
                           : list_steps_in_run_archive(run.variables, run.identity));
}

}  // namespace nudge
