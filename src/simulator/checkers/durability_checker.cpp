#include "simulator/checkers/durability_checker.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "archive/offline_reader.h"
#include "storage/redundancy_warnings.h"

namespace nudge {
namespace {

constexpr std::size_t kRequiredCopyCount = 3;
constexpr Duration kRepairTimeout = std::chrono::seconds(200);

}  // namespace

void DurabilityChecker::on_view(Machine& /*machine*/, const ViewPointer& view) { views_[view->get_epoch()] = view; }

void DurabilityChecker::on_acknowledgement(Machine& /*machine*/, const CommitRecord& commit) {
  // The epochs after the one that committed the step have it as their base step, or a later one.
  const auto epoch = std::find_if(views_.rbegin(), views_.rend(),
                                  [&](const auto& entry) { return entry.second->get_base_step() < commit.step; });
  if (epoch == views_.rend()) return report_violation("step {} is acknowledged before its epoch", commit.step);
  DiskSet set;
  inspector_.add_member_disks(*epoch->second, set);
  if (const std::string shortage = inspector_.find_shortage(set, {commit.step}, kRequiredCopyCount);
      !shortage.empty()) {
    report_violation("among the members of epoch {}, which committed it, {}", epoch->first, shortage);
  }
  // One older step each time keeps the cost linear in the number of steps.
  const std::vector<Step> steps = inspector_.list_saved_steps();
  if (steps.size() > 1) check_retention({steps[mix_bits(commit.step.value) % (steps.size() - 1)]});
}

void DurabilityChecker::check_final_state() {
  check_retention(inspector_.list_saved_steps());
  for (const Step step : inspector_.list_saved_steps()) check_export(step);
  check_repair();
}

void DurabilityChecker::check_retention(const std::vector<Step>& steps) {
  DiskSet set;
  inspector_.add_undamaged_disks(set);
  set.add_volume(DiskSet::kArchiveOwner, cluster_.get_simulator().get_archive());
  if (const std::string shortage = inspector_.find_shortage(set, steps, kRequiredCopyCount); !shortage.empty()) {
    report_violation("when step {} is acknowledged, {}", cluster_.get_acknowledged_step(), shortage);
  }
}

void DurabilityChecker::check_repair() {
  Simulator& simulator = cluster_.get_simulator();
  const Duration deadline = simulator.get_time() + kRepairTimeout;
  for (Duration delay = std::chrono::seconds(1);; delay *= 2) {
    DiskSet set;
    std::set<Address> broken_addresses;
    for (Machine* machine : cluster_.list_running_machines()) {
      const Volume& volume = machine->get_volume();
      volume.is_hung || volume.is_failing ? void(broken_addresses.insert(machine->get_address()))
                                          : set.add_volume(machine->get_index(), volume);
    }
    std::vector<Member> members = cluster_.get_newest_view()->get_members();
    std::erase_if(members, [&](const Member& member) { return broken_addresses.contains(member.address); });
    set.add_volume(DiskSet::kArchiveOwner, simulator.get_archive());
    const std::vector<Step> steps = inspector_.list_saved_steps();
    const View view({}, {}, members);
    std::string shortage = inspector_.find_shortage(set, steps, kRequiredCopyCount, count_available_domains(view),
                                                    view.get_rack_layout() == RackLayout::kUsable);
    if (shortage.empty()) shortage = DiskInspector::find_commit_shortage(set, steps, kRequiredCopyCount);
    if (shortage.empty()) return;
    if (simulator.get_time() > deadline)
      return report_violation("repair does not finish: {}{}", shortage, cluster_.describe_nodes());
    simulator.run_for(delay);
  }
}

void DurabilityChecker::check_export(Step step) {
  Simulator& simulator = cluster_.get_simulator();
  std::set<MachineIndex> excluded;
  for (MachineIndex index = 0; index < simulator.get_machine_count(); ++index) {
    if (inspector_.has_lost_data(index) && excluded.size() < kRequiredCopyCount - 1) excluded.insert(index);
  }
  SeededRandom random(step.value);
  while (excluded.size() < kRequiredCopyCount - 1) excluded.insert(random.draw_index(simulator.get_machine_count()));
  DiskSet set;
  for (MachineIndex index = 0; index < simulator.get_machine_count(); ++index) {
    if (!excluded.contains(index)) set.add_volume(index, simulator.get_machine(index).get_volume());
  }
  set.add_volume(DiskSet::kArchiveOwner, simulator.get_archive());
  const ExpectedStep& expected = expected_.steps.at(step);
  Hash128 export_hash;
  try {
    OfflineReader(set.get_disks()).read_step(expected.commit, [&](const PatchRecord& record) {
      export_hash = extend_export_hash(export_hash, record);
    });
  } catch (const Error& error) {
    return report_violation("step {} cannot be exported without the disks [{}]: {}", step, fmt::join(excluded, ", "),
                            error.what());
  }
  if (export_hash != expected.export_hash) report_violation("the export of step {} differs from the reference's", step);
}

}  // namespace nudge
