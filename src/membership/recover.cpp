#include "membership/recover.h"

#include <set>

#include "consensus/disk_label.h"
#include "consensus/log_file.h"
#include "membership/voter_quorum.h"

namespace nudge {

StoredRun abandon_stored_voters(Disk& disk, Disk::WriteCallback callback) {
  const std::optional<StoredRun> run = read_stored_run(disk);
  std::optional<DiskLabel> label = read_disk_label(disk);
  if (!run || !label) throw_error("control.log or control.id is missing or corrupt");
  label->abandoned_generation = run->position.generation;
  write_disk_label(disk, *label, std::move(callback));
  return *run;
}

std::optional<std::size_t> find_recoverable_disk(std::span<Disk* const> disks) {
  std::vector<StoredRun> runs;
  std::vector<std::size_t> indexes;
  std::set<DiskId> intact_disks;
  std::set<DiskId> copied_disks;
  for (std::size_t index = 0; index < disks.size(); ++index) {
    const std::optional<DiskLabel> label = read_disk_label(*disks[index]);
    if (!label) continue;
    if (read_stored_log(*disks[index]).is_intact) {
      intact_disks.insert(label->id);
      if (disks[index]->is_copy(kControlLogFileName)) copied_disks.insert(label->id);
    }
    if (std::optional<StoredRun> run = read_stored_run(*disks[index])) {
      runs.push_back(std::move(*run));
      indexes.push_back(index);
    }
  }
  if (runs.empty()) return std::nullopt;
  const StoredRun& latest = select_latest_run(runs);
  const Configuration voters = list_voter_disks(latest.servers);
  const auto count_voters_on = [&](const std::set<DiskId>& ids) -> std::size_t {
    return std::ranges::count_if(voters, [&](const Server& voter) { return ids.contains(voter.disk); });
  };
  const std::size_t intact_count = count_voters_on(intact_disks);
  if (is_restart_quorum(intact_count, count_voters_on(copied_disks), voters.size())) return std::nullopt;
  if (voters.size() - intact_count >= kMinNodeCount) return std::nullopt;
  return indexes[&latest - runs.data()];
}

}  // namespace nudge
