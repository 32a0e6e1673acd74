// The messages of the membership protocols.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "consensus/end_marks.h"
#include "consensus/prune_marks.h"
#include "consensus/replicated_state.h"
#include "consensus/stored_settings.h"
#include "membership/seed_lists.h"
#include "membership/start_sources.h"
#include "transport/large_message_sender.h"

namespace nudge {

[[nodiscard]] constexpr MessageTraits make_membership_traits(std::uint8_t index, Lane lane = Lane::kControl) {
  return {Protocol::kMembership, index, lane, MessageScope::kAlways};
}

// The control tree.

enum class RootState : std::uint8_t {
  kSearching,  ///< It has just lost its coordinator, and expects an election.
  kForming,    ///< It waits for nodes or for the log, and continues by itself.
  kPaused,     ///< It continues only when nodes return, or when the operator acts.
  kReady,      ///< It is a coordinator that can acknowledge entries.
};

/// What the root of a control tree announces: the coordinator, or without one the node that bootstraps the log.
struct RootAnnouncement {
  Generation generation;  ///< Nonzero if the root is a coordinator.
  Term term = 0;
  RunId run_id;
  Epoch inherited_epoch;
  std::string name;
  RootState state = RootState::kSearching;
  std::string reason;  ///< For kForming and kPaused.
  /// While a small cluster is paused, its evictions may not be acknowledged. These are the members and voters of
  /// `pending_epoch`, so that an evicted node can return.
  std::vector<NodeId> remaining_ids;
  Epoch pending_epoch;
  Lineage lineage;
  bool is_refusal = false;     ///< With kPaused: the invocation cannot start, and its nodes exit with `reason`.
  bool is_unfinished = false;  ///< Without a coordinator: the nodes of the tree wait for an invocation to continue.
  friend bool operator==(const RootAnnouncement&, const RootAnnouncement&) = default;
  NUDGE_FIELDS(generation, term, run_id, inherited_epoch, name, state, reason, remaining_ids, pending_epoch, lineage,
               is_refusal, is_unfinished)
};

[[nodiscard]] inline RootAnnouncement announce_pause(std::string reason) {
  return {.state = RootState::kPaused, .reason = std::move(reason)};
}
[[nodiscard]] inline RootAnnouncement announce_formation(std::string reason) {
  return {.state = RootState::kForming, .reason = std::move(reason)};
}

struct Route {
  RootAnnouncement root;
  std::uint32_t root_seed_index = 0;
  std::vector<NodeId> path;                      ///< From the root to the sender.
  std::optional<SettingsRequest> root_settings;  ///< Present while the root may start an invocation.
  SourceRank root_source_rank;                   ///< Zero without root_settings.
  std::uint32_t root_handover_count = 0;         ///< See ControlTree::lower_root_rank. Zero with a coordinator.

  [[nodiscard]] bool has_coordinator() const { return root.generation != Generation{}; }
  friend bool operator==(const Route&, const Route&) = default;
  NUDGE_FIELDS(root, root_seed_index, path, root_settings, root_source_rank, root_handover_count)
};

/// Whose run identity holds when two nodes differ.
enum class Authority : std::uint8_t { kNone, kFounder, kArchivedRun, kStoredRun, kMember };

struct Advertisement {
  static constexpr MessageTraits kTraits = make_membership_traits(0);
  Route route;
  Address address;
  RunIdentity identity;
  Authority authority = Authority::kNone;
  bool needs_reply = false;
  Address seed_address;  ///< To which it was sent, if that is a --join address.
  RunIdentity invocation_identity;
  Step acknowledged_step;  ///< Of the sender.
  ScaleClaim scale_claim;
  SeedList announced_list;  ///< If not empty, the sender is a coordinator that contacts an address of this list.
  NUDGE_FIELDS(route, address, identity, authority, needs_reply, seed_address, invocation_identity, acknowledged_step,
               scale_claim, announced_list)
};

/// Also the heartbeat to the parent.
struct Subscribe {
  static constexpr MessageTraits kTraits = make_membership_traits(1);
  Duration send_time{};
  Address address;
  bool is_member = false;
  NUDGE_FIELDS(send_time, address, is_member)
};

struct RouteUpdate {
  static constexpr MessageTraits kTraits = make_membership_traits(2);
  Route route;
  Duration echoed_time{};  ///< Of the last Subscribe.
  LogPosition state_position;
  /// The newest position on the route. Empty while a node on it has had no answer from its parent.
  std::optional<LogPosition> route_position;
  Step acknowledged_step;         ///< Of the sender.
  bool is_log_in_flight = false;  ///< This message may have overtaken the entries that lead to its positions.
  NUDGE_FIELDS(route, echoed_time, state_position, route_position, acknowledged_step, is_log_in_flight)
};

struct Redirect {
  static constexpr MessageTraits kTraits = make_membership_traits(3);
  NodeId id;
  Address address;
  NUDGE_FIELDS(id, address)
};

struct Unsubscribe {
  static constexpr MessageTraits kTraits = make_membership_traits(4);
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

// Down the tree: the acknowledged log.

struct StateRequest {
  static constexpr MessageTraits kTraits = make_membership_traits(5);
  LogPosition epoch_position;
  NUDGE_FIELDS(epoch_position)
};

struct StateUpdate {
  static constexpr MessageTraits kTraits = make_membership_traits(6);
  ReplicatedState state;
  Buffer members;  ///< Empty if the receiver should have the epoch's table.
  NUDGE_FIELDS(state, members)
};

struct EntryUpdate {
  static constexpr MessageTraits kTraits = make_membership_traits(7);
  LogPosition previous_position;
  std::vector<LogEntry> entries;
  NUDGE_FIELDS(previous_position, entries)
};

using LogSender = LargeMessageSender<Protocol::kMembership, 30>;

// Up the tree: requests.

/// The latest state that a node has, committed or not.
struct LogSummary {
  LogPosition position;
  Configuration configuration;
  Epoch epoch;
  Step committed_step;
  Step acknowledged_step;
  std::uint32_t member_count = 0;
  bool is_abandoned = false;  ///< By `nudge recover`.
  Lineage lineage;
  Epoch commit_epoch;
  bool has_outcome = false;
  bool is_rewound = false;  ///< A Rewind has restarted the members, and they have stored no step since.
  NUDGE_FIELDS(position, configuration, epoch, committed_step, acknowledged_step, member_count, is_abandoned, lineage,
               commit_epoch, has_outcome, is_rewound)
};

struct JoinRequest {
  Member member;
  StartSources sources;  ///< Sent only while there is no coordinator.
  RunId run_id;          ///< Zero on an empty disk.
  Epoch known_epoch;
  /// The last of which this incarnation was a member. If nonzero, it holds soft state.
  Epoch member_epoch;
  bool has_seen_outcome = false;  ///< This incarnation knows that its invocation has ended.
  Generation promised_generation;
  std::optional<LogSummary> log;    ///< Sent only while there is no coordinator.
  bool is_log_intact = false;       ///< The disk has every entry and promise that it has synced under its id.
  bool is_log_copied = false;       ///< The log may be from a backup, and then only appears to be intact.
  bool is_log_overwritten = false;  ///< The same for Provenance::kOverwritten.
  bool has_commits = false;         ///< Also if only its commit history is readable.
  std::vector<PruneMark> prune_marks;
  EndMarks end_marks;
  NUDGE_FIELDS(member, sources, prune_marks, end_marks, run_id, known_epoch, member_epoch, has_seen_outcome,
               promised_generation, log, is_log_intact, is_log_copied, is_log_overwritten, has_commits)
};

/// By severity. After a timeout or a reset, messages may be lost.
enum class Symptom : std::uint8_t {
  kUnwatched,  ///< Only from the coordinator: the member's admission is not acknowledged, so it has no watchers.
  kSilence,
  kLinkTimeout,
  kLinkReset,
};

struct Suspicion {
  NodeId suspect;
  Symptom symptom = Symptom::kSilence;
  Epoch epoch;
  NUDGE_FIELDS(suspect, symptom, epoch)
};

struct Request {
  NodeId origin;
  std::uint64_t sequence_number = 0;
  std::optional<JoinRequest> join;
  std::vector<Suspicion> suspicions;
  std::vector<Buffer> commands;
  /// Of a node that does not join because its settings differ from the root's, if its log has an outcome.
  std::optional<LogPosition> ended_log_position;
  RunId ended_run_id;  ///< Of that log.
  NUDGE_FIELDS(origin, sequence_number, join, suspicions, commands, ended_log_position, ended_run_id)
};

struct RequestBatch {
  static constexpr MessageTraits kTraits = make_membership_traits(8);
  std::vector<Request> requests;
  NUDGE_FIELDS(requests)
};

using RequestSender = LargeMessageSender<Protocol::kMembership, 31>;

// Failure detection.

struct Heartbeat {
  static constexpr MessageTraits kTraits = make_membership_traits(9);
  bool needs_reply = false;
  NUDGE_FIELDS(needs_reply)
};

struct Probe {
  static constexpr MessageTraits kTraits = make_membership_traits(10);
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

struct ProbeReply {
  static constexpr MessageTraits kTraits = make_membership_traits(11);
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

// Bootstrapping a generation.

struct SeedQuery {
  static constexpr MessageTraits kTraits = make_membership_traits(19);
  std::uint32_t seed_index = 0;
  NUDGE_FIELDS(seed_index)
};

struct SeedAnswer {
  static constexpr MessageTraits kTraits = make_membership_traits(20);
  std::uint32_t seed_index = 0;
  bool has_run = false;
  NUDGE_FIELDS(seed_index, has_run)
};

/// From each voter to the first seed of each list, on every tick.
struct RunNotice {
  static constexpr MessageTraits kTraits = make_membership_traits(21);
  Address address;  ///< Of the voter.
  RunIdentity identity;
  SeedList announced_list;
  NUDGE_FIELDS(address, identity, announced_list)
};

struct Prepare {
  static constexpr MessageTraits kTraits = make_membership_traits(12);
  Generation generation;
  NUDGE_FIELDS(generation)
};

struct Promise {
  static constexpr MessageTraits kTraits = make_membership_traits(13);
  Generation generation;
  bool is_granted = false;
  JoinRequest join;
  std::optional<ReplicatedState> state;
  NUDGE_FIELDS(generation, is_granted, join, state)
};

struct InstallGeneration {
  static constexpr MessageTraits kTraits = make_membership_traits(14);
  Snapshot snapshot;
  NUDGE_FIELDS(snapshot)
};

// Filling in the commit history.

struct HistoryRequest {
  static constexpr MessageTraits kTraits = make_membership_traits(15);
  Step first_step;
  NUDGE_FIELDS(first_step)
};

struct HistoryReply {
  static constexpr MessageTraits kTraits = make_membership_traits(16, Lane::kBulk);
  std::vector<CommitRecord> commits;
  NUDGE_FIELDS(commits)
};

}  // namespace nudge
