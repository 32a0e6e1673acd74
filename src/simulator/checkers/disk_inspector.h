// What the simulated disks really hold, for the checkers.
#pragma once

#include <deque>
#include <map>

#include "simulator/checkers/expected_run.h"
#include "simulator/simulated_cluster.h"
#include "simulator/volume_reader.h"

namespace nudge {

/// Volumes with their machines. A record counts once per machine.
class DiskSet {
 public:
  /// Stands for the archive, whose durability is the file system's: it counts as 3 copies.
  static constexpr MachineIndex kArchiveOwner = ~MachineIndex{0};

  /// `volume` must outlive the set.
  void add_volume(MachineIndex owner, const Volume& volume);
  void add_owned_volume(MachineIndex owner, Volume volume) {
    add_volume(owner, volumes_.emplace_back(std::move(volume)));
  }

  [[nodiscard]] const std::vector<Disk*>& get_disks() const { return disks_; }
  [[nodiscard]] MachineIndex get_owner(std::size_t disk_index) const { return owners_[disk_index]; }

 private:
  std::deque<Volume> volumes_;
  std::deque<VolumeReader> readers_;
  std::vector<Disk*> disks_;
  std::vector<MachineIndex> owners_;
};

/// Remembers what each fault has destroyed, because a node is not wrong to count a copy whose loss it cannot know of.
class DiskInspector final : public ClusterObserver {
 public:
  DiskInspector(SimulatedCluster& cluster, const ExpectedRun& expected) : cluster_(cluster), expected_(expected) {}

  void on_node_start(Machine& machine, NodeEnvironment& environment) override;
  /// Before a fault destroys data of `machine`.
  void record_data_loss(Machine& machine);

  /// The acknowledged steps that retention must keep.
  [[nodiscard]] std::vector<Step> list_saved_steps() const;
  [[nodiscard]] bool has_lost_data(MachineIndex index) const;

  /// Adds the disks of the members of `view`. Corrupt bytes are restored, since only a read finds them. Missing bytes
  /// are restored only if the member had them.
  void add_member_disks(const View& view, DiskSet& set) const;
  /// Adds the disks of all machines, with every fault undone.
  void add_undamaged_disks(DiskSet& set) const;

  /// Describes the first record of `steps` that `set` has intact on fewer than `copy_count` machines, or in fewer than
  /// `domain_count` failure domains, which are hosts or racks. Empty if there is none.
  [[nodiscard]] std::string find_shortage(const DiskSet& set, const std::vector<Step>& steps, std::size_t copy_count,
                                          std::size_t domain_count = 0, bool counts_racks = false) const;
  /// Describes the first of the ascending `steps` whose commit `set` has intact on fewer than `copy_count` machines.
  /// Empty if there is none. It replays each control.log, so it is too slow for every commit.
  [[nodiscard]] static std::string find_commit_shortage(const DiskSet& set, const std::vector<Step>& steps,
                                                        std::size_t copy_count);

 private:
  struct Incarnation {
    MachineIndex machine_index = 0;
    std::size_t number = 0;
  };
  struct DataLoss {
    Incarnation last_incarnation;  ///< The last that started before the loss.
    Volume volume;                 ///< As it was before the loss.
  };

  void add_disks_of(const Incarnation& incarnation, DiskSet& set) const;

  SimulatedCluster& cluster_;
  const ExpectedRun& expected_;
  std::map<NodeId, Incarnation> incarnations_;
  std::deque<DataLoss> losses_;
};

}  // namespace nudge
