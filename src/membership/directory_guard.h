// Keeps the segments and commit files of one run out of every other run, also if control.log is unreadable.
#pragma once

#include "consensus/run_key.h"
#include "consensus/stored_run.h"
#include "platform/platform.h"

namespace nudge {

class DirectoryGuard {
 public:
  /// Throws Error if the data directory has data of no known run, or of a run with another `identity`.
  DirectoryGuard(const Platform& platform, const RunIdentity& identity, const StoredLog& stored);

  /// Deletes the commits that an interrupted founding has imported, as the next founding may have another origin.
  /// Returns true if there are any. The node then restarts.
  [[nodiscard]] bool discard_imported_commits();
  /// Must precede every write of data of the run of `state`. Returns false, and ends this incarnation, if the
  /// directory belongs to another run.
  [[nodiscard]] bool bind_to_run(const ReplicatedState& state);
  /// Makes the key file of the bound run the only one. Does nothing once that has succeeded.
  void save_key();

  /// True if only the cluster's state can show whether the data is of the cluster's run.
  [[nodiscard]] bool has_unverified_data() const { return has_unverified_data_; }
  [[nodiscard]] RunKeyHash get_key_hash() const { return key_hash_; }

 private:
  Platform platform_;
  const RunIdentity& identity_;
  std::vector<RunKeyHash> stored_hashes_;  ///< Of the key files on the disk.
  std::optional<RunKey> key_;              ///< From bind_to_run.
  RunId run_id_;                           ///< From bind_to_run.
  RunKeyHash key_hash_;
  std::vector<Step> imported_base_steps_;
  bool has_unverified_data_ = false;
  std::size_t pending_operation_count_ = 0;
};

}  // namespace nudge
