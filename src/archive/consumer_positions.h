// The positions of registered consumers in the archive, which outlive the nodes' disks.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "archive/archive_mounts.h"
#include "storage/timeout_disk.h"

namespace nudge {

/// The value of each position or tombstone file, by file name. Nothing for the position file of a removed consumer.
using ConsumerPositions = std::map<std::string, std::optional<Step>>;

/// On the root: keeps the position files equal to the log, through the archive's delegate.
class ConsumerArchiver {
 public:
  /// `error` is empty on success.
  using SyncCallback = std::function<void(const std::string& error)>;

  ConsumerArchiver(StorageContext& context, ArchiveMounts& mounts);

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
    std::string error;            ///< Of the last round.
    SyncCallback next_callback;
  };

  void begin_round();
  void sync_file(const std::string& file_name, std::optional<Step> position, const Disk::WriteCallback& callback);

  StorageContext& context_;
  ArchiveMounts& mounts_;
  Progress progress_;
  Timer round_timer_;
};

/// On the node that serves a consumer: records what it reads after the run has ended, when the root may have exited.
/// A lost write makes the consumer see steps again, and never skip one.
class ConsumerPositionWriter {
 public:
  /// Does nothing without `platform.archive`.
  ConsumerPositionWriter(const Platform& platform, const ControlPlane& control);

  /// Deletes the file instead if the log shows the consumer as removed by then.
  void set_position(const std::string& name, Step last_read_step);
  /// Calls back after one attempt to write the pending positions.
  void flush_positions(std::function<void()> callback);

 private:
  void begin_round();
  void write_positions(const std::function<void()>& callback);

  const ControlPlane& control_;
  std::optional<TimeoutDisk> archive_;
  std::map<std::string, Step> pending_positions_;  ///< By file name.
  bool is_writing_ = false;
  std::function<void()> flush_callback_;
  Timer round_timer_;
};

/// Blocking. The variables of the archive's tombstones, and of its consumers, at most at `max_step`. One whose file is
/// damaged has read nothing.
[[nodiscard]] Variables read_consumer_positions(Disk& archive, const RunIdentity& identity, Step max_step);
/// Adds those of the `archived` consumers that `variables` has neither as registered nor as removed, and the
/// tombstones that it lacks.
void add_unknown_consumers(const Variables& archived, Variables& variables);
/// For a log that may be stale: takes the lower position of each consumer, unless `variables` has a removal of it that
/// `archived` lacks.
void lower_consumer_positions(const Variables& archived, Variables& variables);

}  // namespace nudge
