// The requests that clients send to any node, and their replies.
//
// `run` is the run that the client has pinned, or that of the answering node. If the two conflict, the node does not
// execute the request, and the client discards the reply.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/history_health.h"
#include "consensus/command.h"
#include "engine/trace_recorder.h"
#include "membership/control_plane.h"
#include "telemetry/run_totals.h"
#include "telemetry/timeline.h"

namespace nudge {

/// A node holds a CommitsRequest for at most this long, so silence beyond it means a failure.
inline constexpr Duration kMaxPollTime = std::chrono::milliseconds(500);
inline constexpr std::size_t kMaxCommitsPerReply = 4096;

[[nodiscard]] constexpr MessageTraits make_client_traits(std::uint8_t index) {
  return {Protocol::kClient, index, Lane::kHalo, MessageScope::kAlways};
}

struct StatusReply {
  static constexpr MessageTraits kTraits = make_client_traits(1);
  std::uint64_t request_id = 0;
  RunStatus status;
  Epoch epoch;  ///< Zero before the node's first view.
  Step final_step;
  std::uint64_t member_count = 0;
  std::vector<Member> members;              ///< In rank order, up to the requested count.
  std::optional<std::uint32_t> min_copies;  ///< Only the first member knows it, and the next three.
  std::optional<std::uint32_t> min_failure_domains;
  std::optional<double> copies_verified_within_s;
  std::vector<std::string> copy_warnings;
  std::vector<std::string> archive_warnings;
  std::vector<std::string> task_warnings;
  std::map<std::string, std::uint64_t> consumers;
  std::string waiting_tasks;  ///< Empty unless the run is stuck.
  RunTotals totals;
  RunIdentity identity;
  SettingMap settings;  ///< Of the run. Empty before the node's first view.
  /// With `variables`: from the log, or from the node's disk before its first view.
  RunSettings run_settings;
  std::map<std::string, std::string> variables;
  std::vector<NodeId> drained_ids;  ///< The latest members that have handed over all of their copies.
  Buffer shared_options;            ///< See ClientService.
  DiskId disk_id;                   ///< Of the answering node.
  std::vector<DiskId> voter_disks;  ///< From the node's disk. Empty after its first view.
  std::optional<LogHead> log_head;  ///< Only if requested.
  bool has_sessions = false;        ///< The node would delay its exit for a client.
  RunTag run;
  NUDGE_FIELDS(request_id, status, epoch, final_step, member_count, members, min_copies, min_failure_domains,
               copies_verified_within_s, copy_warnings, archive_warnings, task_warnings, consumers, waiting_tasks,
               totals, identity, settings, run_settings, variables, drained_ids, shared_options, disk_id, voter_disks,
               log_head, has_sessions, run)
};

struct StatusRequest {
  static constexpr MessageTraits kTraits = make_client_traits(2);
  using Reply = StatusReply;
  std::uint64_t request_id = 0;
  std::uint64_t max_member_count = 0;
  bool needs_log_head = false;
  RunTag run;
  NUDGE_FIELDS(request_id, max_member_count, needs_log_head, run)
};

struct CommitsReply {
  static constexpr MessageTraits kTraits = make_client_traits(3);
  std::uint64_t request_id = 0;
  std::vector<CommitRecord> commits;
  RunStatus status;
  bool is_last = false;  ///< The run has ended, no commit follows these, and the totals are final.
  std::optional<RunTotals> totals;
  Epoch epoch;
  std::optional<CommitRange> lost_range;  ///< Set if no member has the first commit requested.
  RunTag run;
  Step final_step;          ///< Zero if the node has no view.
  std::string stop_reason;  ///< Set if the run is paused, and this node is about to exit without a logged end.
  NUDGE_FIELDS(request_id, commits, status, is_last, totals, epoch, lost_range, run, final_step, stop_reason)
};

/// Answered when there is a commit from `first_step` on, the status changes, or kMaxPollTime has passed.
struct CommitsRequest {
  static constexpr MessageTraits kTraits = make_client_traits(4);
  using Reply = CommitsReply;
  std::uint64_t request_id = 0;
  Step first_step;
  std::uint64_t max_count = kMaxCommitsPerReply;
  bool needs_totals = false;  ///< The last reply always has them.
  RunTag run;
  NUDGE_FIELDS(request_id, first_step, max_count, needs_totals, run)
};

struct CommandReply {
  static constexpr MessageTraits kTraits = make_client_traits(5);
  std::uint64_t request_id = 0;
  std::string error;                ///< Empty if the command is valid.
  bool is_accepted = false;         ///< It may take effect. False while the node has no contact with an available log.
  bool is_position_logged = false;  ///< The log already has the consumer's position, or its removal.
  DiskId disk_id;                   ///< Of the answering node.
  RunTag run;
  std::uint64_t fencing_token = 0;  ///< Of the consumer, before the command.
  NUDGE_FIELDS(request_id, error, is_accepted, is_position_logged, disk_id, run, fencing_token)
};

/// From a client that is making progress, or from a node that answers a SessionQuery while it has such a client.
struct SessionRenewal {
  static constexpr MessageTraits kTraits = make_client_traits(24);
  bool is_from_reader = false;
  RunTag run;
  NUDGE_FIELDS(is_from_reader, run)
};

/// From a node that is ready to exit. Answered with SessionRenewal, and with SessionEnd once no reader remains.
struct SessionQuery {
  static constexpr MessageTraits kTraits = make_client_traits(25);
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

/// The client no longer follows the commits through this node, which therefore need not wait for it at exit.
struct SessionEnd {
  static constexpr MessageTraits kTraits = make_client_traits(7);
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

using CommandKind = ClientCommand::Kind;

/// Commands are idempotent, and no node retains them. Clients repeat them until the status shows their effect.
struct CommandRequest {
  static constexpr MessageTraits kTraits = make_client_traits(6);
  using Reply = CommandReply;
  std::uint64_t request_id = 0;
  CommandKind kind = CommandKind::kStop;
  std::string name;  ///< Of the consumer, or of the variable of the prune rule.
  Step last_read_step;
  DiskId disk;  ///< Of the node to drain.
  RunTag run;
  std::uint64_t removal_id = 0;
  std::uint64_t fencing_token = 0;
  NUDGE_FIELDS(request_id, kind, name, last_read_step, disk, run, removal_id, fencing_token)
};

struct TimelineReply {
  static constexpr MessageTraits kTraits = make_client_traits(20);
  std::uint64_t request_id = 0;
  NodeTimeline timeline;  ///< The times are relative to the reply.
  RunTag run;
  NUDGE_FIELDS(request_id, timeline, run)
};

struct TimelineRequest {
  static constexpr MessageTraits kTraits = make_client_traits(21);
  using Reply = TimelineReply;
  std::uint64_t request_id = 0;
  RunTag run;
  NUDGE_FIELDS(request_id, run)
};

struct TraceReply {
  static constexpr MessageTraits kTraits = make_client_traits(22);
  std::uint64_t request_id = 0;
  Duration time{};  ///< The node's monotonic clock.
  Step computed_step;
  std::optional<NodeTrace> trace;  ///< Only for kFetch, and only to the session that started the recording.
  RunTag run;
  NUDGE_FIELDS(request_id, time, computed_step, trace, run)
};

enum class TraceAction : std::uint8_t { kReadClock, kStart, kFetch };

/// A node records one trace at a time: kStart replaces that of any session.
struct TraceRequest {
  static constexpr MessageTraits kTraits = make_client_traits(23);
  using Reply = TraceReply;
  std::uint64_t request_id = 0;
  TraceAction action = TraceAction::kReadClock;
  std::uint64_t session_id = 0;  ///< Nonzero.
  StepRange steps;
  RunTag run;
  NUDGE_FIELDS(request_id, action, session_id, steps, run)
};

/// True if `name` has 1 to 64 letters, digits, '.', '_' or '-'.
[[nodiscard]] bool is_consumer_name(const std::string& name);
/// Throws Error otherwise.
void check_consumer_name(const std::string& name);

/// The last step that each registered consumer has read, by name.
[[nodiscard]] std::map<std::string, std::uint64_t> list_consumers(const std::map<std::string, std::string>& variables);

[[nodiscard]] constexpr bool has_ended(RunState state) {
  return state == RunState::kFinished || state == RunState::kFailed;
}

}  // namespace nudge
