// Keeps this node's commit history complete and on disk, and serves it.
#pragma once

#include <functional>
#include <optional>

#include "consensus/history_scrubber.h"
#include "membership/archive_import.h"
#include "membership/commit_read_fallback.h"
#include "membership/control_tree.h"

namespace nudge {

class HistoryService {
 public:
  /// `state` is the acknowledged one. `on_change` runs when commits have arrived from a peer, or a file is damaged.
  HistoryService(const Platform& platform, Messenger& messenger, const ControlOptions& options, const ControlTree& tree,
                 CommitHistory& history, const std::optional<ReplicatedState>& state, std::function<void()> on_change);

  /// Buffers the state's new commits, and fetches earlier ones from a peer if the history has fallen behind it.
  void follow_state();
  /// Flushes periodically, and selects another peer if a request has timed out.
  void handle_tick();
  /// As ControlPlane::read_commits, but the callback may run inside the call.
  void read_commits(Step first_step, std::size_t max_count, CommitHistory::ReadCallback callback);
  [[nodiscard]] HistoryHealth get_health() const;
  [[nodiscard]] std::optional<TimePoint> get_verification_time() const { return scrubber_.get_verification_time(); }

 private:
  /// The step up to which the files must be synced for this disk to count as a copy of every commit.
  [[nodiscard]] Step get_required_step() const;
  [[nodiscard]] bool is_voter() const;
  /// Nothing if only the commit files can have `first_step`.
  [[nodiscard]] std::optional<std::vector<CommitRecord>> select_recent_commits(Step first_step,
                                                                               std::size_t max_count) const;
  void request_from_random_member(Step first_step);
  void flush_history();
  void handle_request_failure();
  void request_commits();
  void receive_commits(NodeId source, const HistoryReply& reply);
  [[nodiscard]] NodeId choose_source();

  Platform platform_;
  Messenger& messenger_;
  const Timeouts& timeouts_;
  const ControlTree& tree_;
  CommitHistory& history_;
  const std::optional<ReplicatedState>& state_;
  std::function<void()> on_change_;
  ArchiveImporter importer_;
  HistoryScrubber scrubber_;
  CommitReadFallback fallback_;
  Step catch_up_step_;  ///< The committed step when the history last ended before the state's commits.
  NodeId source_;
  std::optional<TimePoint> request_deadline_;
  std::uint64_t failed_request_count_ = 0;
  std::uint64_t tick_count_ = 0;
  std::uint64_t repair_index_ = 0;    ///< Modulo their count, the damaged range to request.
  bool is_repair_requested_ = false;  ///< The request is for a damaged range, not for the end of the history.
  bool is_flushing_ = false;
  bool has_flush_failed_ = false;
};

}  // namespace nudge
