// This node's side of joining and of bootstrapping: its disk label, its join requests and its promises.
#pragma once

#include <functional>
#include <optional>

#include "consensus/directory_stamp.h"
#include "consensus/disk_label.h"
#include "consensus/log_replica.h"
#include "membership/request_queue.h"

namespace nudge {

class JoinClient {
 public:
  /// Reads the disk label, or draws a new one. `state` is the acknowledged one. `on_server_change` runs after a
  /// promise or an installation.
  JoinClient(const Platform& platform, Messenger& messenger, const ControlOptions& options, const ControlTree& tree,
             RequestQueue& requests, LogReplica& replica, const CommitHistory& history,
             const std::optional<ReplicatedState>& state, std::function<void()> on_server_change);

  /// Asks the root for admission if this node needs it, at once with `is_urgent` and otherwise at the join interval.
  void request_admission(bool is_urgent);
  /// Notes whether the state has this node as a member.
  void follow_state();
  /// Call on every tick. Stamps the directory once a member's log has synced other voters or an outcome, and
  /// periodically while it grows.
  void update_log_stamp();
  /// Writes the stamp that is due, if any. `callback` may run inside the call.
  void flush_log_stamp(std::function<void()> callback);
  /// Adds `marks` to those on the disk, which later incarnations send with their requests. Calls back after a failure
  /// too.
  void save_end_marks(const EndMarks& marks, std::function<void()> callback);
  /// Why this incarnation can't take part in the coordinator's log, if so.
  [[nodiscard]] std::optional<std::string> find_restart_cause() const;

  [[nodiscard]] DiskId get_disk_id() const { return label_.id; }

 private:
  void save_label(std::function<void(bool)> callback);
  void receive_prepare(NodeId source, Generation generation);
  [[nodiscard]] JoinRequest build_request(const std::optional<ReplicatedState>& latest) const;

  Platform platform_;
  Messenger& messenger_;
  const ControlOptions& options_;
  const ControlTree& tree_;
  RequestQueue& requests_;
  LogReplica& replica_;
  const CommitHistory& history_;
  const std::optional<ReplicatedState>& state_;
  std::function<void()> on_server_change_;
  std::vector<PruneMark> prune_marks_ = read_prune_marks(platform_.disk);
  EndMarks end_marks_ = read_end_marks(platform_.disk);
  DiskLabel label_;
  bool is_label_saved_ = false;
  std::size_t label_write_count_ = 0;  ///< In progress.
  Epoch admission_epoch_;              ///< The first of which this incarnation was a member.
  Epoch member_epoch_;                 ///< The last of which this incarnation was a member.
  Generation member_generation_;
  DirectoryStamp log_stamp_{platform_.disk, kLogStampName};
  DirectoryStamp recovery_stamp_{platform_.disk, kRecoveryStampName};
  Provenance log_provenance_ = Provenance::kOriginal;  ///< By `log_stamp_`.
  Configuration member_configuration_;
  std::optional<LogPosition> unstamped_position_;  ///< For the next stamp.
  std::optional<LogPosition> stamped_position_;    ///< By this incarnation.
  TimePoint next_stamp_time_;
  std::function<void()> on_stamped_;
  bool is_stamping_ = false;
  TimePoint next_request_time_;
  std::optional<TimePoint> installation_time_;
};

}  // namespace nudge
