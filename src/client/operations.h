// The client operations that take several requests. The library and the command line share them.
#pragma once

#include <functional>
#include <string>

#include "client/cluster.h"

namespace nudge {

/// A command has taken effect in part, or may still take effect. Repeating it is safe.
class IncompleteCommandError : public Error {
 public:
  using Error::Error;
};

[[nodiscard]] const char* format_state(RunState state);
[[nodiscard]] ClusterStatus describe_cluster(const StatusReply& reply);

/// Sends `command` until the status shows its effect, and returns that status. After a timeout, throws Error if
/// the command has no effect, and otherwise IncompleteCommandError.
StatusReply repeat_command(Cluster& cluster, const CommandRequest& command,
                           const std::function<bool(const StatusReply&)>& has_taken_effect);

/// See Client::stop_run and Client::drain_node.
Step request_stop(Cluster& cluster);
void request_drain(Cluster& cluster, const std::string& node);

/// See Client::watch. Calls `on_poll` at least every few seconds, and returns the last result, also of a failed run.
PollResult watch_commits(Cluster& cluster, const WatchOptions& options, const CommitConsumer& consume_commit,
                         const std::function<void(const PollResult&)>& on_poll);
void throw_if_failed(const RunStatus& status);

/// The warnings of `status` and the dashboard. `status` is describe_cluster(reply).
[[nodiscard]] std::vector<std::string> list_warnings(const ClusterStatus& status, const StatusReply& reply);

}  // namespace nudge
