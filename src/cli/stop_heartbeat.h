// Tells the nodes of a batch job, without a quorum, whether any of them may still write to the archive.
#pragma once

#include <filesystem>
#include <stop_token>

namespace nudge {

/// Uses the file that NUDGE_HEARTBEAT_FILE names, on a shared file system. Does nothing without that variable.
class StopHeartbeat {
 public:
  StopHeartbeat();
  StopHeartbeat(const StopHeartbeat&) = delete;
  StopHeartbeat& operator=(const StopHeartbeat&) = delete;
  ~StopHeartbeat() { stop_source_.request_stop(); }

  /// Keeps the file's content changing, from a thread. Later calls do nothing.
  void start_updates();
  /// Ends this node's updates, and blocks until all other nodes have ended theirs, or are dead or frozen. Returns false
  /// without the variable.
  [[nodiscard]] bool wait_for_other_nodes();

 private:
  std::filesystem::path path_;
  std::stop_source stop_source_;
  bool is_started_ = false;
};

}  // namespace nudge
