// Follows the logged checkpoint. See journal/bounded-memory.md.
#pragma once

#include "membership/control_plane.h"

namespace nudge {

/// A node that has applied a checkpoint has dropped what a recovery from an earlier step needs. So it restarts if the
/// run abandons that checkpoint. The methods that return false have then requested the restart.
class CheckpointTracker {
 public:
  CheckpointTracker(Process& process, std::function<void(const CommitRecord&)> on_checkpoint)
      : process_(process), on_checkpoint_(std::move(on_checkpoint)) {}

  [[nodiscard]] bool apply_commit(Step step);
  /// Calls `on_checkpoint` if `variables` have a new checkpoint that follows the last applied commit.
  [[nodiscard]] bool apply_variables(const std::map<std::string, std::string>& variables);
  /// A resumed run continues from its last commit. Only running nodes that restart their log keep the checkpoint.
  void begin_invocation(const RunSettings& former_settings, ReplicatedState& state) const;

 private:
  bool restart_node();

  Process& process_;
  std::function<void(const CommitRecord&)> on_checkpoint_;
  Step committed_step_;
  Step checkpoint_step_;
};

}  // namespace nudge
