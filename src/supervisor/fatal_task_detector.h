// Finds the task or other callback that ends its node without a report, as one that causes SIGKILL does.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "node/incident_log.h"
#include "node/node.h"
#include "platform/call_scope.h"
#include "supervisor/suspect_calls.h"
#include "transport/host.h"

namespace nudge {

/// After nodes were lost in two epochs before the same steps could commit, each node announces its SuspectCalls to two
/// other members before they run. Those add the running tasks of a lost member to the IncidentLog.
class FatalTaskDetector final : private CallListener {
 public:
  /// All arguments must outlive it.
  FatalTaskDetector(const Application& application, Host& host, Node& node, std::function<IncidentLog()> read_log);
  FatalTaskDetector(const FatalTaskDetector&) = delete;
  FatalTaskDetector& operator=(const FatalTaskDetector&) = delete;
  ~FatalTaskDetector();

  void on_view(const ViewPointer& view);
  void on_commit();
  /// True while a worker waits for IncidentLog::compute_retry_delay.
  [[nodiscard]] bool is_delaying_task() const { return std::chrono::steady_clock::now() < last_retry_time_; }

 private:
  struct TaskRelease {
    TimePoint retry_time;  ///< If set, the task is announced again at this time instead of running.
    std::string refusal;   ///< If set, the task fails instead of running.
  };
  struct Announcement;
  struct AnnouncementReply;
  struct RunningTask {
    Step step;
    std::string description;  ///< Empty once the task has ended.
    NUDGE_FIELDS(step, description)
  };

  // On the workers.
  [[nodiscard]] std::uint64_t on_call_begin(const ApplicationCall& call) override;
  void on_call_end(std::uint64_t serial) override;

  void announce_task(std::uint64_t serial, const RunningTask& task);
  void release_task(std::uint64_t serial, TaskRelease release);
  void publish_tasks_of(const Member& lost_member, const IncidentLog& log);

  const Application& application_;
  Host& host_;
  Node& node_;
  std::function<IncidentLog()> read_log_;
  ViewPointer view_;
  std::vector<NodeId> witnesses_;
  std::map<std::uint64_t, std::vector<NodeId>> recipients_;  ///< By the serial of a running task of this node.
  TimePoint last_loss_time_;
  TimePoint last_retry_time_;
  std::map<NodeId, std::map<std::uint64_t, RunningTask>> running_tasks_;  ///< By node and serial.

  std::mutex mutex_;
  SuspectCalls suspect_calls_;  ///< Only the event loop changes it.
  std::condition_variable confirmation_;
  std::uint64_t last_serial_ = 0;
  /// The tasks that wait to run, by serial. Their value becomes the argument of release_task.
  std::map<std::uint64_t, std::optional<TaskRelease>> waiting_tasks_;
  std::chrono::steady_clock::time_point next_start_time_;
};

}  // namespace nudge
