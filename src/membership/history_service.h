// Keeps this node's commit history complete and on disk, and serves it.
#pragma once

#include <functional>
#include <optional>

#include "consensus/commit_history.h"
#include "membership/archive_import.h"
#include "membership/control_tree.h"

namespace nudge {

class HistoryService {
 public:
  /// `state` is the acknowledged one. `on_growth` runs when commits have arrived from a peer.
  HistoryService(const Platform& platform, Messenger& messenger, const ControlOptions& options, const ControlTree& tree,
                 CommitHistory& history, const std::optional<ReplicatedState>& state, std::function<void()> on_growth);

  /// Buffers the state's new commits, and fetches earlier ones from a peer if the history has fallen behind it.
  void follow_state();
  /// Flushes periodically, and selects another peer if a request has timed out.
  void handle_tick();
  /// As ControlPlane::read_commits, but the callback may run inside the call.
  void read_commits(Step first_step, std::size_t max_count, CommitHistory::ReadCallback callback);

 private:
  void request_commits();
  void receive_commits(NodeId source, const HistoryReply& reply);
  [[nodiscard]] NodeId choose_source();

  Platform platform_;
  Messenger& messenger_;
  const Timeouts& timeouts_;
  const ControlTree& tree_;
  CommitHistory& history_;
  const std::optional<ReplicatedState>& state_;
  std::function<void()> on_growth_;
  ArchiveImporter importer_;
  NodeId source_;
  std::optional<TimePoint> request_deadline_;
  std::uint64_t failed_request_count_ = 0;
  std::uint64_t tick_count_ = 0;
  bool is_flushing_ = false;
};

}  // namespace nudge
