// Tells the nodes of a batch job, without a quorum, whether any of them may still write to the archive.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <stop_token>

namespace nudge {

/// Uses the file that NUDGE_HEARTBEAT_FILE names, on a shared file system. Nodes that are not stopping use that name
/// with the suffix `-running` or `-paused`. Does nothing without that variable.
class StopHeartbeat {
 public:
  StopHeartbeat();
  StopHeartbeat(const StopHeartbeat&) = delete;
  StopHeartbeat& operator=(const StopHeartbeat&) = delete;
  ~StopHeartbeat() { stop_source_.request_stop(); }

  [[nodiscard]] bool is_enabled() const { return !path_.empty(); }
  /// Makes a thread update the file of the running or paused nodes once. Does not block. Requires is_enabled().
  void report_activity(bool is_paused);
  /// Tells the job script that the run stops because of --max-pause. Does not block.
  void report_expired_pause() const;
  /// Keeps the file of the stopping nodes changing, from a thread. Later calls do nothing.
  void start_updates();
  /// Ends this node's updates, and blocks until all other stopping nodes have ended theirs, or are dead or frozen.
  /// Returns false if a node remains that is not stopping, and without the variable. Throws Error if a read times out.
  [[nodiscard]] bool wait_for_other_nodes();

 private:
  std::filesystem::path path_;
  std::stop_source stop_source_;
  std::shared_ptr<std::atomic<const char*>> pending_suffix_;  ///< Null until report_activity starts its thread.
  bool is_started_ = false;
};

}  // namespace nudge
