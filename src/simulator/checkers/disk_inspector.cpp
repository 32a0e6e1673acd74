#include "simulator/checkers/disk_inspector.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "archive/offline_reader.h"
#include "consensus/stored_commit_index.h"
#include "simulator/checkers/kept_steps.h"

namespace nudge {

void DiskSet::add_volume(MachineIndex owner, const Volume& volume) {
  disks_.push_back(&readers_.emplace_back(volume));
  owners_.push_back(owner);
}

void DiskInspector::on_node_start(Machine& machine, NodeEnvironment& /*environment*/) {
  incarnations_[machine.get_platform().process.get_node_id()] = {machine.get_index(), machine.get_incarnation_count()};
}

void DiskInspector::record_data_loss(Machine& machine) {
  losses_.push_back({{machine.get_index(), machine.get_incarnation_count()}, machine.get_volume()});
}

std::vector<Step> DiskInspector::list_saved_steps() const {
  return list_kept_steps(cluster_.get_options(), expected_, cluster_.get_acknowledged_step());
}

bool DiskInspector::has_lost_data(MachineIndex index) const {
  return std::ranges::any_of(losses_,
                             [&](const DataLoss& loss) { return loss.last_incarnation.machine_index == index; });
}

void DiskInspector::add_member_disks(const View& view, DiskSet& set) const {
  for (const Member& member : view.get_members()) add_disks_of(incarnations_.at(member.id), set);
}

void DiskInspector::add_undamaged_disks(DiskSet& set) const {
  for (MachineIndex index = 0; index < cluster_.get_simulator().get_machine_count(); ++index)
    add_disks_of({index}, set);
}

void DiskInspector::add_disks_of(const Incarnation& incarnation, DiskSet& set) const {
  const MachineIndex owner = incarnation.machine_index;
  const Volume& current = cluster_.get_simulator().get_machine(owner).get_volume();
  set.add_volume(owner, current);
  if (!has_lost_data(owner)) return;
  auto losses = losses_ | std::views::reverse |
                std::views::filter([&](const DataLoss& loss) { return loss.last_incarnation.machine_index == owner; });
  // A record may refer to an older chunk that a fault has corrupted, so the faults are undone in place, newest first.
  const auto add_without_corruption = [&](const Volume& damaged, auto&& earlier_losses) {
    Volume volume = damaged;
    for (const DataLoss& loss : earlier_losses) {
      for (auto& [name, file] : volume.files) {
        const auto earlier = loss.volume.files.find(name);
        if (earlier == loss.volume.files.end()) continue;
        const Buffer earlier_bytes = earlier->second.read(0, file.get_size_bytes());
        // The tail of a replacement does not continue the earlier file.
        if (!file.has_same_inode(earlier->second)) file = {};
        file.write(0, {earlier_bytes});
      }
      set.add_owned_volume(owner, volume);
    }
  };
  add_without_corruption(current, losses);
  for (auto loss = losses.begin(); loss != losses.end() && loss->last_incarnation.number >= incarnation.number;
       ++loss) {
    add_without_corruption(loss->volume, std::ranges::subrange(loss, losses.end()));
  }
}

std::string DiskInspector::find_shortage(const DiskSet& set, const std::vector<Step>& steps, std::size_t copy_count,
                                         std::size_t domain_count, bool counts_racks) const {
  OfflineReader reader(set.get_disks());
  for (const Step step : steps) {
    std::map<std::pair<PatchId, Hash128>, std::set<MachineIndex>> owners;
    for (std::size_t index = 0; index < set.get_disks().size(); ++index) {
      for (const RecordSummary& record : reader.list_intact_records(index, step)) {
        owners[{record.patch, record.hash}].insert(set.get_owner(index));
      }
    }
    for (const auto& record : expected_.steps.at(step).patch_hashes) {
      const std::set<MachineIndex>& holders = owners[record];
      if (holders.contains(DiskSet::kArchiveOwner)) continue;
      std::set<std::string> domains;
      for (const MachineIndex index : holders) {
        const Member member{.failure_domain = cluster_.get_options().get_failure_domain(index)};
        domains.emplace(counts_racks ? member.get_rack() : member.failure_domain);
      }
      if (holders.size() >= copy_count && domains.size() >= domain_count) continue;
      return fmt::format("patch {} of step {} is intact only on the disks [{}], in {} failure domain(s)", record.first,
                         step, fmt::join(holders, ", "), domains.size());
    }
  }
  return {};
}

std::string DiskInspector::find_commit_shortage(const DiskSet& set, const std::vector<Step>& steps,
                                                std::size_t copy_count) {
  std::map<Step, std::set<MachineIndex>> owners;
  const auto has_enough_copies = [&](Step step) { return owners[step].size() >= copy_count; };
  for (std::size_t index = 0; index < set.get_disks().size(); ++index) {
    if (std::ranges::all_of(steps, has_enough_copies)) break;
    if (set.get_owner(index) == DiskSet::kArchiveOwner) continue;
    StoredCommitIndex commits(*set.get_disks()[index]);
    for (const Step step : steps) {
      if (commits.has_commit(step)) owners[step].insert(set.get_owner(index));
    }
  }
  const auto step = std::ranges::find_if_not(steps, has_enough_copies);
  if (step == steps.end()) return {};
  return fmt::format("the commit of step {} is intact only on the disks [{}]", *step, fmt::join(owners[*step], ", "));
}

}  // namespace nudge
