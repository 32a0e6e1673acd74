// The crashes and hangs of all nodes, and the rules that tell a faulty task from a faulty node.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "collective/view.h"
#include "consensus/recovery_point.h"
#include "consensus/variable.h"
#include "engine/step_failure.h"

namespace nudge {

/// `task` may be empty.
[[nodiscard]] std::string format_fault(const std::string& task, const std::string& cause);

struct Incident {
  enum class Kind : std::uint8_t {
    kOverdue,  ///< The task still runs. The incident is withdrawn if it finishes.
    kTimeout,  ///< The node has abandoned the task.
    kCrash,
    kOutOfMemory,
    kLoss,  ///< The node was lost without a report while the task ran. See FatalTaskDetector.
  };

  [[nodiscard]] bool is_crash() const { return kind == Kind::kCrash || kind == Kind::kOutOfMemory; }
  [[nodiscard]] std::string format_message() const { return format_fault(task, cause) + " on " + node_name; }
  [[nodiscard]] bool has_same_task(const Incident& other) const { return !task.empty() && task == other.task; }

  Kind kind = Kind::kCrash;
  std::string node_name;
  NodeId node_id;
  Epoch epoch;
  Step step;
  std::string task;   ///< Its description, which is equal on all nodes. Empty outside application code.
  std::string cause;  ///< See CallFault::describe_cause.
  Duration elapsed_time{};
  NUDGE_FIELDS(kind, node_name, node_id, epoch, step, task, cause, elapsed_time)
};

[[nodiscard]] std::string encode_incidents(const std::vector<Incident>& incidents);
[[nodiscard]] std::vector<Incident> decode_incidents(const std::string& text);
/// The newest incidents of each node, by its name. They are stored, so a change of the encoding needs another prefix.
inline constexpr VariableFamily<std::vector<Incident>> kIncidentVariables{"incidents/1/",
                                                                          {encode_incidents, decode_incidents}};

/// Names the task and the nodes of `losses`, which is not empty.
[[nodiscard]] std::string describe_losses(const std::vector<Incident>& losses);

/// At the start of an invocation. With `is_restart`, processes of the former one continue it.
void record_first_epoch(Epoch epoch, bool is_restart, Variables& variables);
/// The epoch from which incidents count, for a process whose first view is `view`.
[[nodiscard]] Epoch find_first_epoch(const Variables& variables, const View& view);

/// A snapshot of the replicated variables. An incident is *open* until its step is committed, or stored again if it has
/// occurred in a recomputation.
class IncidentLog {
 public:
  /// Ignores the incidents before `first_epoch`, which belong to earlier invocations. `view` must outlive the log.
  IncidentLog(const std::map<std::string, std::string>& variables, const View& view, Step committed_step,
              Epoch first_epoch = {}, const RecoveryPoint& point = {});

  /// For incidents that may not have reached the variables yet.
  void replace_incidents_of(const std::string& node_name, const std::vector<Incident>& incidents);
  [[nodiscard]] std::vector<Incident> list_incidents_of(const std::string& node_name) const;
  /// True if the incarnation has crashed or abandoned a task.
  [[nodiscard]] bool has_reported_fault(NodeId id) const;
  [[nodiscard]] std::vector<Incident> list_open_losses() const;
  /// One line for each overdue task of a member.
  [[nodiscard]] std::vector<std::string> list_warnings() const;

  /// The application is at fault if one task crashes on two nodes, or if there are more open crashes than the two
  /// node failures that a run tolerates. Losses do not count: their cause may be outside the process.
  [[nodiscard]] std::optional<StepFailure> find_step_failure() const;
  /// The open losses of nodes while they ran `task`.
  [[nodiscard]] std::vector<Incident> list_losses_in(const std::string& task) const;
  /// Those whose node has not returned, one for each node. `returned_ids` are the results of list_returned_losses in
  /// earlier epochs.
  [[nodiscard]] std::vector<Incident> list_lasting_losses(const std::string& task,
                                                          const std::set<NodeId>& returned_ids = {}) const;
  /// The incarnations of the open losses whose node is a member again.
  [[nodiscard]] std::set<NodeId> list_returned_losses() const;
  /// The time from the last loss until `task` may run again. Zero unless two nodes were lost while they ran it.
  [[nodiscard]] Duration compute_retry_delay(const std::string& task) const;
  /// Extends `base_timeout` by the evidence that the task of `overdue` is long, not hung.
  [[nodiscard]] Duration compute_timeout(const Incident& overdue, Duration base_timeout) const;
  /// True if kMinNodeCount members remain without those that have crashed or abandoned a task.
  [[nodiscard]] bool has_enough_healthy_members() const;
  /// True if the node of `incident`, which is in the log, is to exit. Otherwise it restarts.
  [[nodiscard]] bool should_node_exit(const Incident& incident, Duration longest_task_time) const;

 private:
  [[nodiscard]] bool is_open(const Incident& incident) const {
    return incident.step > (incident.epoch > rewind_epoch_ ? completed_step_ : committed_step_);
  }
  [[nodiscard]] bool is_open_loss(const Incident& incident, const std::string& task) const {
    return incident.kind == Incident::Kind::kLoss && is_open(incident) && incident.task == task;
  }
  [[nodiscard]] bool is_of_member(const Incident& incident) const {
    return view_.find_rank(incident.node_id).has_value();
  }
  [[nodiscard]] bool has_member_name(const Incident& incident) const;
  /// True if the node keeps running out of memory, in different tasks.
  [[nodiscard]] bool is_short_of_memory(const std::string& node_name) const;
  /// An incident of the same task and class, crash or hang, on another node. Null if there is none.
  [[nodiscard]] const Incident* find_repetition(const Incident& incident) const;

  std::vector<Incident> incidents_;  ///< By node name, and then in the order of their occurrence.
  const View& view_;
  Step committed_step_;
  Step completed_step_;  ///< See RunStatus::get_completed_step.
  Epoch rewind_epoch_;
};

}  // namespace nudge
