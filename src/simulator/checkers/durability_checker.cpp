#include "simulator/checkers/durability_checker.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "simulator/volume_reader.h"
#include "storage/offline_reader.h"

namespace nudge {
namespace {

constexpr std::size_t kRequiredCopyCount = 3;
constexpr Duration kRepairTimeout = std::chrono::seconds(200);
/// The owner of the archive, whose durability is the file system's.
constexpr MachineIndex kArchiveOwner = ~MachineIndex{0};

struct DiskSet {
  void add_volume(MachineIndex owner, const Volume& volume) {
    disks.push_back(&readers.emplace_back(volume));
    owners.push_back(owner);
  }

  std::deque<VolumeReader> readers;
  std::vector<Disk*> disks;
  std::vector<MachineIndex> owners;
};

/// Describes the first record of `steps` that has too few intact copies, if there is one.
std::string find_missing_copies(const DiskSet& set, const ExpectedRun& expected, const std::vector<Step>& steps) {
  OfflineReader reader(set.disks);
  for (const Step step : steps) {
    std::map<std::pair<PatchId, Hash128>, std::set<MachineIndex>> owners;
    for (std::size_t index = 0; index < set.disks.size(); ++index) {
      for (const RecordSummary& record : reader.list_intact_records(index, step)) {
        owners[{record.patch, record.hash}].insert(set.owners[index]);
      }
    }
    for (const auto& record : expected.steps.at(step).patch_hashes) {
      const std::set<MachineIndex>& holders = owners[record];
      if (holders.size() >= kRequiredCopyCount || holders.contains(kArchiveOwner)) continue;
      return fmt::format("patch {} of step {} is intact only on the disks [{}]", record.first, step,
                         fmt::join(holders, ", "));
    }
  }
  return {};
}

}  // namespace

std::vector<Step> DurabilityChecker::list_saved_steps() const {
  const RunSettings& settings = cluster_.get_options().node.control.settings;
  const Step last_step = cluster_.get_acknowledged_step();
  std::vector<Step> steps;
  for (const auto& [step, expected] : expected_.steps) {
    const bool is_periodic = settings.keep_every == 0 ? settings.keep_last == 0 : step.value % settings.keep_every == 0;
    if (step == last_step || (step < last_step && (is_periodic || step + settings.keep_last > last_step)))
      steps.push_back(step);
  }
  return steps;
}

void DurabilityChecker::on_acknowledgement(Machine& /*machine*/, const CommitRecord& commit) {
  const std::vector<Step> steps = list_saved_steps();
  if (steps.empty()) return;
  // One older step each time keeps the cost linear in the number of steps.
  const Step older_step = steps[mix_bits(commit.step.value) % steps.size()];
  check_copies(older_step == steps.back() ? std::vector{older_step} : std::vector{steps.back(), older_step});
}

void DurabilityChecker::check_final_state() {
  check_copies(list_saved_steps());
  for (const Step step : list_saved_steps()) check_export(step);
  check_repair();
}

void DurabilityChecker::check_copies(const std::vector<Step>& steps) {
  Simulator& simulator = cluster_.get_simulator();
  DiskSet set;
  for (MachineIndex index = 0; index < simulator.get_machine_count(); ++index) {
    set.add_volume(index, simulator.get_machine(index).get_volume());
  }
  // A later record may refer to an unchanged chunk that a fault has corrupted, so the faults are also undone in place.
  std::map<MachineIndex, Volume> restored_volumes;
  for (const auto& [owner, volume] : lost_volumes_ | std::views::reverse) {
    set.add_volume(owner, volume);
    Volume& restored = restored_volumes.emplace(owner, simulator.get_machine(owner).get_volume()).first->second;
    for (const auto& [name, file] : volume.files) restored.files[name].write(0, {file.read(0, file.get_size_bytes())});
  }
  for (const auto& [owner, volume] : restored_volumes) set.add_volume(owner, volume);
  set.add_volume(kArchiveOwner, simulator.get_archive());
  if (const std::string shortage = find_missing_copies(set, expected_, steps); !shortage.empty()) {
    report_violation("when step {} is acknowledged, {}", cluster_.get_acknowledged_step(), shortage);
  }
}

void DurabilityChecker::check_repair() {
  Simulator& simulator = cluster_.get_simulator();
  const Duration deadline = simulator.get_time() + kRepairTimeout;
  for (Duration delay = std::chrono::seconds(1);; delay *= 2) {
    DiskSet set;
    for (Machine* machine : cluster_.list_running_machines())
      set.add_volume(machine->get_index(), machine->get_volume());
    set.add_volume(kArchiveOwner, simulator.get_archive());
    const std::string shortage = find_missing_copies(set, expected_, list_saved_steps());
    if (shortage.empty()) return;
    if (simulator.get_time() > deadline)
      return report_violation("repair does not finish: {}{}", shortage, cluster_.describe_nodes());
    simulator.run_for(delay);
  }
}

void DurabilityChecker::check_export(Step step) {
  Simulator& simulator = cluster_.get_simulator();
  std::set<MachineIndex> excluded;
  for (const auto& [owner, volume] : lost_volumes_) excluded.insert(owner);
  SeededRandom random(step.value);
  while (excluded.size() < kRequiredCopyCount - 1) excluded.insert(random.draw_index(simulator.get_machine_count()));
  DiskSet set;
  for (MachineIndex index = 0; index < simulator.get_machine_count(); ++index) {
    if (!excluded.contains(index)) set.add_volume(index, simulator.get_machine(index).get_volume());
  }
  set.add_volume(kArchiveOwner, simulator.get_archive());
  const ExpectedStep& expected = expected_.steps.at(step);
  Hash128 export_hash;
  try {
    OfflineReader(set.disks).read_step(
        expected.commit, [&](const PatchRecord& record) { export_hash = extend_export_hash(export_hash, record); });
  } catch (const Error& error) {
    return report_violation("step {} cannot be exported without the disks [{}]: {}", step, fmt::join(excluded, ", "),
                            error.what());
  }
  if (export_hash != expected.export_hash) report_violation("the export of step {} differs from the reference's", step);
}

}  // namespace nudge
