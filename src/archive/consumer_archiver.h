// Decides when the nodes of a running cluster write the consumers' positions to the archive.
#pragma once

#include "archive/archive_mounts.h"
#include "archive/archive_timeouts.h"
#include "archive/consumer_positions.h"
#include "storage/timeout_disk.h"

namespace nudge {

/// On the root: keeps the position files equal to the log, through the archive's delegate.
class ConsumerArchiver {
 public:
  /// `error` is empty on success.
  using SyncCallback = std::function<void(const std::string& error)>;

  ConsumerArchiver(StorageContext& context, const ArchiveTimeouts& timeouts, ArchiveMounts& mounts);

  void on_view();
  /// No file is changed until the directory has been validated in this epoch. Each validation starts a round.
  void set_validated(bool is_validated);
  /// Schedules a round if the logged positions have changed.
  void follow_log();
  /// Calls back after a round that has begun after this call, unless the epoch ends first.
  void sync_positions(SyncCallback callback);

 private:
  struct Progress {
    bool is_validated = false;
    bool is_in_round = false;
    ConsumerPositions positions;  ///< Of the last round.
    SyncCallback next_callback;
  };

  void begin_round();

  StorageContext& context_;
  const ArchiveTimeouts& timeouts_;
  ArchiveMounts& mounts_;
  Progress progress_;
  Timer round_timer_;
};

/// On the node that serves a consumer: records what it reads after the run has ended, when the root may have exited.
/// A lost write makes the consumer see steps again, and never skip one.
class ConsumerPositionWriter {
 public:
  /// Does nothing without `platform.archive`.
  ConsumerPositionWriter(const Platform& platform, const ControlPlane& control, const ArchiveTimeouts& timeouts = {});

  /// Deletes the file instead if the log shows the consumer as removed by then.
  void set_position(const std::string& name, Step last_read_step);
  /// Calls back after one attempt to write the pending positions.
  void flush_positions(std::function<void()> callback);

 private:
  void begin_round();

  const ControlPlane& control_;
  Duration write_interval_;
  std::optional<TimeoutDisk> archive_;
  std::map<std::string, Step> pending_positions_;  ///< By consumer.
  bool is_writing_ = false;
  std::function<void()> flush_callback_;
  Timer round_timer_;
};

}  // namespace nudge
