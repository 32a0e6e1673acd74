// The hard state of a run as one node sees it: membership epochs, commits and the run's state.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/commit_record.h"
#include "base/history_health.h"
#include "collective/view.h"
#include "consensus/command.h"
#include "consensus/end_marks.h"
#include "consensus/log_entry.h"
#include "consensus/run_key.h"
#include "consensus/stored_settings.h"
#include "membership/start_sources.h"
#include "membership/timeouts.h"
#include "platform/platform.h"
#include "transport/messenger.h"

namespace nudge {

struct ReplicatedState;

/// An archived step from which a run without any stored state continues.
struct ArchivedRun {
  RunIdentity identity;
  Step base_step;
  std::map<std::string, std::string> variables;
  /// Blocking. Returns one or more consecutive commits, from the first at or after `first_step`. Throws Error.
  std::function<std::vector<CommitRecord>(Step first_step)> read_commits;
  std::string resume_error;  ///< If not empty, the archive has only the commits, and no run can start from it.
};

struct ControlOptions {
  std::string name;
  Address address;  ///< Where the other nodes reach this one.
  std::string failure_domain;
  /// Where to find the cluster. All nodes of a new run get the same list.
  std::vector<Address> join_addresses;
  /// The first epoch of an invocation waits for this many nodes, or for a timeout.
  std::uint32_t expected_node_count = 3;
  /// Build id, numerical fingerprint and application configuration. A node that differs from the run is refused.
  RunIdentity run_identity;
  /// Content hashes of further files. All nodes of an invocation must agree on them.
  RunIdentity invocation_identity;
  std::map<std::string, std::string> input_file_variables;  ///< Stored if the run has none yet.
  RunSettings settings;
  /// A node is refused if the invocation that it would help to start overrides these.
  SettingsRequest settings_request;
  /// Optional. Completes the first `state` of an invocation, in which `settings` have replaced `former_settings`.
  std::function<void(const RunSettings& former_settings, ReplicatedState& state)> begin_invocation;
  /// Optional. Makes `variables` keep the steps at which nodes have ended without a log.
  std::function<void(const EndMarks&, Step committed_step, std::map<std::string, std::string>& variables)>
      keep_end_steps;
  /// Optional. A proposed commit for which it returns an error is not logged, and fails the run.
  std::function<std::string(const CommitRecord&)> check_commit;
  /// Optional. A lower bound of LogHead::acknowledged_step.
  std::function<Step(const ReplicatedState&)> find_retained_step;
  /// The caller knows that no disk holds a run, so a majority of `expected_node_count` may found one.
  bool is_new_run = false;
  /// No other cluster runs on the network, so the founders need not wait for a notice that an outage has delayed.
  bool is_only_cluster = false;
  /// An earlier incarnation of this process was a member, so its secret is the cluster's.
  bool has_been_member = false;
  bool is_draining = false;  ///< Joins only to hand over what its disk holds.
  /// Optional. Called on the node that starts an invocation. Returns nothing for an empty archive. Throws Error.
  std::function<std::optional<ArchivedRun>()> open_archive;
  /// Optional. As open_archive, for the source of --from. `variables` are the run's, or empty when it is founded.
  std::function<std::optional<ArchivedRun>(const std::map<std::string, std::string>& variables)> open_origin;
  StartSources start_sources;
  ScaleClaim scale_claim;  ///< Of the scale in `run_identity`.
  /// Set if this node has only assumed its scale. Called before it restarts to take on that of a peer.
  std::function<void(const ScaleClaim&)> adopt_scale;
  Timeouts timeouts;
};

/// A draining node exits once this variable holds the current epoch.
inline constexpr Variable<Epoch> kRepairedEpochVariable{"storage/repaired_epoch"};

enum class RunState : std::uint8_t { kRunning, kRecovering, kPaused, kFinished, kFailed };

struct RunStatus {
  RunState state = RunState::kPaused;
  std::string reason;
  Step committed_step;
  std::string coordinator;              ///< Its name, or empty.
  NodeId coordinator_id;                ///< Names need not be unique.
  std::optional<Step> recomputed_step;  ///< While lost steps are computed again: the last one that is stored.
  /// No entry of the coordinator's term is acknowledged yet, so its predecessor may have acknowledged commits of its
  /// log beyond `committed_step`. The state is then not kRunning.
  bool is_coordinator_new = false;
  NUDGE_FIELDS(state, reason, committed_step, coordinator, coordinator_id, recomputed_step, is_coordinator_new)

  /// The steps after this one are under way.
  [[nodiscard]] Step get_completed_step() const { return recomputed_step.value_or(committed_step); }
};

enum class ExitCause : std::uint8_t {
  kCompleted,
  kStoppedWhilePaused,  ///< The run could not log the stop. That loses no committed step.
  kLogLost,             ///< The other nodes are gone before this one has completed the invocation.
};

/// The owner's part in the end of a node.
struct ExitHooks {
  /// Runs once the observer has seen the end of the invocation. Calls its argument when the node's work is complete.
  std::function<void(std::function<void()>)> complete_invocation;
  std::function<void(ExitCause)> exit_process;
  bool needs_log = false;            ///< complete_invocation cannot finish while the log is unavailable.
  bool has_seen_end = false;         ///< An earlier incarnation in this process has seen the end of the invocation.
  bool may_have_missed_end = false;  ///< The process was executed again, and the invocation may have ended meanwhile.
};

struct LogHead {
  LogPosition position;
  Step committed_step;
  std::map<std::string, std::string> variables;
  Step acknowledged_step;  ///< The last that this node knows to be acknowledged.
  /// Only on the coordinator: no successor had been elected this long ago.
  std::optional<Duration> quorum_age;
  NUDGE_FIELDS(position, committed_step, variables, acknowledged_step, quorum_age)
};

/// Called in log order, never from inside a ControlPlane method.
class ControlObserver {
 public:
  /// An epoch with this node as a member, and at least 3 members, begins. Epochs may be skipped. The commits of the
  /// last kMaxReductionLag steps up to the view's base step have been delivered.
  virtual void on_view(const ViewPointer& view) = 0;
  /// The step is acknowledged. Steps increase, and have no gaps after this incarnation's first view.
  virtual void on_commit(const CommitRecord& commit) = 0;
  /// The status, the settings, the variables or the damage count of the commit history changed.
  virtual void on_status_change() = 0;
  /// An epoch after the last view has lacked this node, so the commits that follow may be the work of others. Repeated
  /// until the restart, which waits for the status to show an outcome of the invocation.
  virtual void on_eviction() {}

 protected:
  ~ControlObserver() = default;
};

/// Detects failures, and starts a new epoch whenever members change or a link between members fails. On eviction it
/// calls Process::restart, and on refusal Process::exit. Requests are retried until they take effect or are void.
class ControlPlane {
 public:
  virtual ~ControlPlane() = default;

  virtual void start(ControlObserver& observer) = 0;

  [[nodiscard]] virtual DiskId get_disk_id() const = 0;
  [[nodiscard]] virtual const RunIdentity& get_run_identity() const = 0;
  /// The run id is zero until this node has the state of a cluster.
  [[nodiscard]] virtual RunTag get_run_tag() const = 0;
  /// Of the acknowledged state. Zero until this node has one.
  [[nodiscard]] virtual Generation get_generation() const = 0;
  /// Of the log that this node's disk held at its start, if that is of this run, and has `member` in its last epoch.
  [[nodiscard]] virtual std::optional<Generation> find_stored_generation(NodeId member) const = 0;
  /// Includes the entries of this node's log that are not acknowledged yet. Nothing if it has seen no epoch.
  [[nodiscard]] virtual std::optional<LogHead> build_log_head() const = 0;
  /// Never kRunning on a node that has lost contact with the coordinator.
  [[nodiscard]] virtual RunStatus get_status() const = 0;
  /// False while the log can't acknowledge entries, as far as this node knows. The status hides that after the end.
  [[nodiscard]] virtual bool is_log_available() const = 0;
  /// Empty unless the acknowledged voters tolerate fewer losses than the members could.
  [[nodiscard]] virtual std::string describe_voter_shortage() const { return {}; }
  /// Of the acknowledged state. Some may no longer be members.
  [[nodiscard]] virtual std::vector<NodeId> list_voter_ids() const { return {}; }
  /// Valid from the first view, and constant within an epoch.
  [[nodiscard]] virtual const RunSettings& get_settings() const = 0;
  /// Passes the acknowledged commits from `first_step` on, at most `max_count`, without gaps. Passes none if this
  /// node does not have them yet.
  virtual void read_commits(Step first_step, std::size_t max_count,
                            std::function<void(std::vector<CommitRecord>)> callback) = 0;
  [[nodiscard]] virtual HistoryHealth get_history_health() const = 0;
  /// Every commit file of this node has been written or read at or after this time. Nothing while some are unchecked.
  [[nodiscard]] virtual std::optional<TimePoint> get_history_verification_time() const = 0;

  /// From the tree root, in step order: the step is on 3 disks of `epoch`'s members. Void if the epoch has changed.
  /// `commit` may omit the results that get_pending_reductions has had in `epoch`.
  virtual void propose_commit(Epoch epoch, CommitRecord commit) = 0;
  /// From the tree root: `results` directly follow the acknowledged commits and get_pending_reductions.
  virtual void propose_reductions(Epoch epoch, std::vector<ReductionResult> results) = 0;
  /// The acknowledged results of uncommitted steps, by key. An addition causes ControlObserver::on_status_change.
  [[nodiscard]] virtual std::span<const ReductionResult> get_pending_reductions() const = 0;
  /// Acknowledged. A change causes ControlObserver::on_status_change.
  [[nodiscard]] virtual const RecoveryPoint& get_recovery_point() const = 0;
  /// From the tree root, once the epoch's recovery is complete: the step is on 3 disks of `epoch`'s members.
  virtual void propose_checkpoint(Epoch epoch, CommitRecord checkpoint) = 0;
  /// Makes all members restart and continue from `point`, or from the last commit if that is empty. Void once `epoch`
  /// has ended.
  virtual void propose_rewind(Epoch epoch, RecoveryPoint point) = 0;
  /// From the tree root: the epoch's recovery is complete, so the state changes from kRecovering to kRunning.
  virtual void report_recovered(Epoch epoch) = 0;
  /// Shows the run as paused on every node until the epoch ends or `source` reports an empty `reason`.
  virtual void report_pause(Epoch epoch, const std::string& source, const std::string& reason) = 0;
  /// Ends this invocation as failed on every node. Saved steps stay intact.
  virtual void report_failure(const std::string& reason) = 0;
  /// As report_failure, but also takes effect in the state kFinished, in which the nodes still wait for the archive.
  virtual void report_archive_failure(const std::string& reason) = 0;
  /// Ends this invocation at a committed step: the state becomes kFinished, and nothing more is committed.
  virtual void request_stop(const std::string& reason) = 0;
  /// Without hooks, the node keeps running after the end of the invocation.
  virtual void set_exit_hooks(ExitHooks hooks) = 0;
  /// As request_stop, and this node exits as early as it can, also if the run is paused.
  virtual void request_exit(const std::string& reason) = 0;
  /// While the log is unavailable: this node exits at once, and leaves no request that could stop the others later.
  virtual void exit_without_log() {}
  virtual void request_drain(DiskId disk) = 0;
  /// Sends `command` to the coordinator once, bound to the current epoch. Returns false, and sends nothing, while the
  /// log is unavailable.
  virtual bool forward_command(ClientCommand command) = 0;
  /// Starts an epoch in which these members have these values of Member::slow_resource. Void once `epoch` has ended.
  virtual void request_slow_resources(Epoch epoch, const std::map<NodeId, Resource>& resources) = 0;

  /// A small replicated map for other components: consumer positions, archive progress, repair results.
  [[nodiscard]] virtual const std::map<std::string, std::string>& get_variables() const = 0;
  /// An empty `value` erases. With a nonzero `epoch` the request is void once that epoch has ended.
  virtual void set_variable(const std::string& key, const std::string& value, Epoch epoch = {}) = 0;
  /// The same, for the result of Variable::create_command.
  void submit_variable(const SetVariable& command) { set_variable(command.key, command.value, command.epoch); }
};

/// Reads this node's control files. Throws Error if they are of another run identity or a newer format.
[[nodiscard]] std::unique_ptr<ControlPlane> create_control_plane(const Platform& platform, Messenger& messenger,
                                                                 ControlOptions options);

}  // namespace nudge
