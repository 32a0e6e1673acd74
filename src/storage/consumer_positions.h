// The positions of registered consumers in the archive, which outlive the nodes' disks.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "storage/retention.h"
#include "storage/timeout_disk.h"

namespace nudge {

/// Writes one file for each consumer that this node serves. It needs no quorum, so it also records what a consumer
/// reads after the run has ended. A lost write makes the consumer see steps again, and never skip one.
class ConsumerPositionWriter {
 public:
  /// Does nothing without `platform.archive`.
  ConsumerPositionWriter(const Platform& platform, const ControlPlane& control);

  /// Creates an empty file unless one exists, so it never overwrites the position that another node writes.
  void add_consumer(const std::string& name) { queue_update(name, {Action::kCreate}); }
  void set_position(const std::string& name, Step last_read_step) {
    queue_update(name, {Action::kReplace, last_read_step});
  }
  void remove_consumer(const std::string& name) { queue_update(name, {Action::kRemove}); }
  /// Calls back after one attempt to write the pending positions.
  void flush_positions(std::function<void()> callback);

 private:
  enum class Action : std::uint8_t { kCreate, kReplace, kRemove };
  struct Update {
    Action action = Action::kCreate;
    Step last_read_step;
  };

  void queue_update(const std::string& name, const Update& update);
  void begin_round();
  void write_positions(const std::function<void()>& callback);

  const ControlPlane& control_;
  std::optional<TimeoutDisk> archive_;
  std::map<std::string, Update> pending_positions_;
  bool is_writing_ = false;
  std::function<void()> flush_callback_;
  Timer round_timer_;
};

/// Blocking. Registers the archive's consumers in `run.variables`. One whose file is damaged has read nothing.
void restore_consumer_positions(Disk& archive, ArchivedRun& run);

}  // namespace nudge
