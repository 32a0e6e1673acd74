// Random faults for a simulated cluster.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulator/outage.h"
#include "simulator/simulated_cluster.h"

namespace nudge {

enum class FaultKind : std::uint8_t {
  kKill,
  kPowerLoss,
  kClusterPowerLoss,
  kNodeShortage,  ///< All but one or two nodes are down for long enough that the run must pause.
  kPause,
  kPartition,
  kOneWayPartition,
  kPartialPartition,  ///< Two nodes cannot reach each other, and both reach the rest.
  kSilence,           ///< This and the next four are the outages of the same names.
  kFreeze,
  kNoNewLinks,
  kDeadLink,
  kDeadPaths,
  kLinkReset,
  kBadLink,  ///< Loss, duplication and delay.
  kClockJump,
  kDegradedNode,  ///< Any Degradation, for long enough to be excluded.
  kSlowDisk,
  kFullDisk,
  kEmptyDisk,
  kStaleDisk,
  kCorruptDisk,
  kReplacedMachine,  ///< A machine and its disk are gone for good, and a new one joins.
  kDrainedNode,
  kAddedNode,
};

[[nodiscard]] std::vector<std::string> list_fault_names();
/// Throws Error, with the valid names, if `name` is unknown.
[[nodiscard]] FaultKind parse_fault_name(const std::string& name);

struct FaultOptions {
  std::size_t fault_count = 0;
  std::vector<FaultKind> kinds;  ///< Empty means all.
};

/// Injects faults at start-up, after commits (also the last), during recoveries and on top of other faults, and ends
/// each after a random time. It stays within the promises: only two disks, fixed by the seed, ever lose synced data.
class FaultInjector final : public ClusterObserver {
 public:
  FaultInjector(SimulatedCluster& cluster, FaultOptions options, std::uint64_t seed);

  /// `handler` is called before a machine's disk loses synced data.
  void set_data_loss_handler(std::function<void(Machine&)> handler) { data_loss_handler_ = std::move(handler); }
  void start();
  /// Cuts the power of all machines, maybe empties or rolls back the two erasable disks, and starts the nodes again.
  void restart_cluster();
  /// Judges from the disks alone whether the log lacks the restart quorum of docs/internals/membership.md.
  [[nodiscard]] bool are_voters_lost() const;
  /// If too many voters are gone for good for the log to restart, and all nodes ask for `recover`, runs it on one
  /// node and returns true.
  bool recover_if_voters_are_lost();
  /// After `recover`, the nodes also wait for the drained ones that their `--nodes` still counts. Returns true if it
  /// has restarted them with a lower one.
  bool lower_node_count_if_requested();
  /// True once all faults have ended.
  [[nodiscard]] bool is_healed() const { return remaining_count_ == 0 && active_count_ == 0; }
  /// True if a fault is active, or one has ended at or after `time`.
  [[nodiscard]] bool has_fault_since(Duration time) const { return active_count_ > 0 || last_end_time_ >= time; }

  /// True if the archive was full or failing when the last step was acknowledged, or afterwards.
  [[nodiscard]] bool has_failed_archive_at_end() const { return has_failed_archive_at_end_; }

  void on_view(Machine& machine, const ViewPointer& view) override;
  void on_acknowledgement(Machine& machine, const CommitRecord& commit) override;

 private:
  using Undo = std::function<void()>;

  void choose_next_trigger();
  [[nodiscard]] Duration draw_fault_duration(FaultKind kind);
  [[nodiscard]] bool is_finished() const;
  void trigger_after(Duration max_delay);
  void inject_next_fault();
  void count_ended_fault();
  /// Returns what ends the fault.
  Undo inject_fault(FaultKind kind);
  Undo stop_machines(const std::vector<Machine*>& machines, bool cuts_power);
  Undo block_directions(const std::vector<Machine*>& side, bool blocks_inbound, bool blocks_outbound);
  Undo inject_outage(FaultKind kind);
  /// Resets the links of the first machine with the others, now and at a mean `interval` while `is_active` is true.
  void reset_links(const std::vector<Machine*>& machines, Duration interval, const std::shared_ptr<bool>& is_active);
  Undo damage_disk(FaultKind kind);
  Undo degrade_disk(FaultKind kind);
  /// Starts a node on a new machine, with a --join list that names a machine which still exists.
  void add_node();
  void drain_node();
  /// Those whose drain has not finished take part in a restart of the cluster.
  void reclaim_undrained_machines();
  void corrupt_files(Volume& volume);

  [[nodiscard]] std::vector<Machine*> choose_machines(std::size_t count);
  void log_fault(const std::string& message);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  FaultOptions options_;
  SeededRandom random_;
  std::function<void(Machine&)> data_loss_handler_;
  std::size_t remaining_count_;
  std::size_t active_count_ = 0;
  std::optional<Duration> last_end_time_;
  std::vector<Machine*> machines_;  ///< Without those that are gone for good.
  std::vector<Machine*> erasable_machines_;
  std::vector<Machine*> drained_machines_;
  std::map<MachineIndex, Volume> stale_volumes_;
  std::optional<Step> trigger_step_;
  bool has_failed_archive_at_end_ = false;
  bool triggers_on_view_ = false;
  std::uint64_t trigger_count_ = 0;
  Epoch newest_epoch_;
  Duration last_commit_time_{};
};

}  // namespace nudge
