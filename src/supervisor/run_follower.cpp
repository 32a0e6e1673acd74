#include "supervisor/run_follower.h"

#include <atomic>
#include <csignal>
#include <thread>

#include "base/history_gap.h"
#include "client/secret.h"
#include "consensus/client_commands.h"
#include "consensus/marked_steps.h"
#include "invocation/output.h"
#include "platform/linux_process.h"
#include "supervisor/stop_signal.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// After the end, the wait for nodes that hang or that missed the end. It restarts while a node serves a client.
constexpr Duration kExitTimeout = 12s;
constexpr Duration kSessionQueryInterval = 3s;
constexpr Duration kSessionQueryTimeout = 2s;
constexpr Duration kWarningInterval = 1s;
constexpr Duration kSignalPollInterval = 10ms;

std::atomic<int> stop_signal_count = 0;
std::atomic<int> interrupt_count = 0;

/// Has a thread of its own, because a write to stdout or stderr may block for any time.
void forward_stop_signals(const std::stop_token& stop_token, LocalCluster& nodes) {
  for (bool is_forwarded = false; !stop_token.stop_requested(); std::this_thread::sleep_for(kSignalPollInterval)) {
    if (is_abort_requested()) return nodes.send_signal(SIGKILL);
    if (stop_signal_count > 0 && !std::exchange(is_forwarded, true)) nodes.send_signal(SIGTERM);
  }
}

}  // namespace

void install_stop_handlers() {
  for (const int signal_number : kStopSignals) {
    std::signal(signal_number, [](int received) {
      ++stop_signal_count;
      if (received == SIGINT) ++interrupt_count;
    });
  }
}

bool is_abort_requested() { return interrupt_count >= 2; }

RunFollower::RunFollower(Step final_step, LocalCluster& nodes, bool has_time_limit)
    : final_step_(final_step), nodes_(nodes), has_time_limit_(has_time_limit) {
  print_commit_ = [this](const CommitRecord& commit) {
    if (is_history_gap(commit)) {
      display_.show_message(fmt::format("{}{}", kWarningPrefix, describe_history_gap(commit)));
      return true;
    }
    display_.erase_line();
    print_step_line(commit.step, format_hex(commit.digest));
    display_.draw_line();
    return true;
  };
}

std::optional<RunStatus> RunFollower::follow_nodes(const std::filesystem::path& secret_file,
                                                   EndpointFile& endpoint_file, std::function<void()> on_running) {
  Cluster cluster({.addresses = nodes_.list_addresses(), .secret_file = secret_file});
  secret_ = read_secret_file(secret_file);
  const std::jthread signal_forwarder(forward_stop_signals, std::ref(nodes_));
  // A write to stdout may block until the run has ended.
  const CommitConsumer consume_commit = [&](const CommitRecord& commit) {
    endpoint_file.finish_start();
    return print_commit_(commit);
  };
  while (!is_abort_requested()) {
    PollResult poll;
    try {
      poll = cluster.poll_commits(next_step_, display_.is_update_due(), consume_commit);
    } catch (const LostCommitsError& error) {
      // The run needs no old commit.
      display_.show_message(fmt::format("{}{}", kWarningPrefix, error.what()));
      next_step_ = error.range.last_step + 1;
      continue;
    }
    if (poll.is_reachable) endpoint_file.finish_start();
    if (on_running && poll.status.state == RunState::kRunning) std::exchange(on_running, {})();
    if (poll.is_last && poll.status.state == RunState::kPaused && !poll.is_reachable) {
      // Paused nodes have no log in which they could record their end. After a signal or a time limit, they are
      // awaited.
      if (poll.status.reason == kClientStopReason)
        return RunStatus{RunState::kFinished, kClientStopReason, poll.status.committed_step};
      cluster.clear_end_status();
      continue;
    }
    if (!has_ended(poll.status.state) && !poll.is_last) display_.show_status(poll.status);
    if (poll.totals) display_.show_progress(next_step_ - 1, final_step_, *poll.totals);
    if (poll.is_last) return poll.status;
    has_formed_ |= poll.status.state == RunState::kRunning;
    report_deaths();
    show_warnings();
    if (stop_signal_count > 0 && !std::exchange(is_stopping_, true)) {
      display_.show_message("stopping at a committed step; a second Ctrl-C kills the nodes");
    }
    if (is_stopping_) nodes_.kill_frozen_nodes();
    if (nodes_.has_live_node()) continue;
    // Killed nodes may be started again from cluster.json.
    if ((is_stopping_ || has_node_ended_itself_) && !poll.is_reachable && !cluster.query_nodes(0)) break;
    if (is_stopping_) cluster.send_command({.kind = CommandKind::kStop});
  }
  return std::nullopt;
}

std::optional<std::string> RunFollower::wait_for_nodes(bool is_storing) {
  std::optional<std::string> failure;
  nodes_.send_signal(SIGTERM);
  TimePoint deadline = std::chrono::steady_clock::now() + kExitTimeout;
  TimePoint query_time = std::chrono::steady_clock::now() + kSessionQueryInterval;
  while ((nodes_.has_live_node() || nodes_.has_restarted_node()) && !is_abort_requested()) {
    std::this_thread::sleep_for(2ms);
    nodes_.kill_frozen_nodes();
    if (is_storing) show_warnings();
    for (const LocalNode* node : nodes_.reap_nodes()) {
      is_storing &= !node->get_exit_code();
      if (node->get_exit_code() == static_cast<int>(ExitCode::kFailed)) failure = node->describe_exit();
    }
    if (const TimePoint now = std::chrono::steady_clock::now(); now >= query_time) {
      if (has_client_sessions()) deadline = std::max(deadline, now + kExitTimeout);
      query_time = now + kSessionQueryInterval;
    }
    if (std::chrono::steady_clock::now() < deadline) continue;
    if (!is_storing) break;
    display_.show_message("waiting until all copies are stored; a second Ctrl-C kills the nodes");
    deadline += 1min;
  }
  next_warning_time_ = {};
  show_warnings();
  return failure ? failure : nodes_.find_report_failure();
}

bool RunFollower::has_client_sessions() const {
  const auto is_serving = [](const StatusReply& reply) { return reply.has_sessions && has_ended(reply.status.state); };
  ClientConnection connection(secret_);
  const auto replies = connection.call_all(nodes_.list_addresses(), StatusRequest{}, kSessionQueryTimeout, is_serving);
  return std::ranges::any_of(replies, [&](const auto& reply) { return reply && is_serving(*reply); });
}

RunStatus RunFollower::follow_directories(const std::filesystem::path& directory) {
  StoredCluster stored({directory});
  RunStatus status{RunState::kPaused};
  if (stored.has_run()) {
    stored.omit_unconfirmed_commits();
    status = stored.get_status();
    // `stop` and the other clients of paused nodes end at that step too.
    if (const std::optional<Step> end_step = stored.find_paused_end_step())
      status.committed_step = std::min(status.committed_step, std::max(*end_step, next_step_ - 1));
    stored.read_commits(next_step_, [&](const CommitRecord& commit) {
      return commit.step <= status.committed_step && print_commit_(commit);
    });
    // That is the end of an earlier invocation with fewer steps, so this one has never started.
    if (status.state == RunState::kFinished && status.reason.empty() &&
        status.committed_step < limit_final_step(final_step_, stored.get_run().variables))
      status.state = RunState::kPaused;
  }
  if (has_ended(status.state)) return status;
  if (stop_signal_count == 0 && !last_failure_.empty())
    return {RunState::kFailed, "all nodes have ended. " + last_failure_, status.committed_step};
  status.state = RunState::kFinished;
  status.reason = stop_signal_count > 0 ? "a signal ended the nodes" : "all nodes have exited";
  return status;
}

void RunFollower::show_warnings() {
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  for (const std::string& warning : nodes_.read_new_warnings()) display_.show_message(warning);
}

void RunFollower::report_deaths() {
  for (const LocalNode* node : nodes_.reap_nodes()) {
    const std::optional<int> code = node->get_exit_code();
    const bool is_clean =
        code == static_cast<int>(ExitCode::kFinished) || code == static_cast<int>(ExitCode::kResumable);
    // Application code runs only in a cluster that has formed.
    has_formed_ |= std::filesystem::exists(node->data_directory / kCrashReportFileName);
    if (code && !is_clean && !has_formed_) throw Error(node->describe_exit());
    if (!is_clean && !is_stopping_) display_.show_message(node->describe_exit());
    if (!is_clean && !node->is_killed()) last_failure_ = node->describe_exit();
    is_stopping_ |= has_time_limit_ && code == static_cast<int>(ExitCode::kResumable);
    has_node_ended_itself_ = !node->is_killed();
  }
}

}  // namespace nudge
