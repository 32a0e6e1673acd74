#include "membership/recover.h"

#include <map>
#include <set>

#include "consensus/directory_stamp.h"
#include "consensus/disk_label.h"
#include "membership/seed_lists.h"
#include "membership/voter_quorum.h"

namespace nudge {
namespace {

/// For a voter whose disk id is on none of `disks`. An added node may have the name of a local one, but its address is
/// not in the --join list that `run` gave to its nodes. Earlier releases stored no list.
bool was_local_node(const Server& voter, const StoredRun& run, std::span<const LocalDisk> disks) {
  if (std::ranges::count(disks, voter.name, &LocalDisk::node_name) == 0) return false;
  return std::ranges::all_of(read_seed_lists(run.variables),
                             [&](const SeedList& seeds) { return std::ranges::count(seeds, voter.address) > 0; });
}

}  // namespace

StoredRun abandon_stored_voters(Disk& disk, Disk::WriteCallback callback) {
  const std::optional<StoredRun> run = read_stored_run(disk);
  std::optional<DiskLabel> label = read_disk_label(disk);
  if (!run || !label) throw_error("control.log or control.id is missing or corrupt");
  label->abandoned_generation = run->position.generation;
  const auto stamp = std::make_shared<DirectoryStamp>(disk, kRecoveryStampName);
  stamp->write_stamp({}, [&disk, stamp, marked_label = *label, callback = std::move(callback)](std::error_code error) {
    error ? callback(error) : write_disk_label(disk, marked_label, callback);
  });
  return *run;
}

std::optional<std::size_t> find_recoverable_disk(std::span<const LocalDisk> disks, bool is_parent_copied) {
  std::vector<StoredRun> runs;
  std::vector<std::size_t> indexes;
  std::set<DiskId> local_ids;
  std::map<DiskId, Provenance> intact_logs;
  Step acknowledged_step;
  for (std::size_t index = 0; index < disks.size(); ++index) {
    Disk& disk = *disks[index].disk;
    const StoredLog log = read_stored_log(disk);
    acknowledged_step = std::max(acknowledged_step, log.acknowledged_step);
    const std::optional<DiskLabel> label = read_disk_label(disk);
    if (!label) continue;
    local_ids.insert(label->id);
    if (log.is_intact) intact_logs[label->id] = read_log_provenance(disk, log);
    if (std::optional<StoredRun> run = read_stored_run(disk)) {
      runs.push_back(std::move(*run));
      indexes.push_back(index);
    }
  }
  if (runs.empty()) return std::nullopt;
  const StoredRun& latest = select_latest_run(runs);
  if (latest.committed_step < acknowledged_step) return std::nullopt;

  const Configuration voters = list_voter_disks(latest.servers);
  std::vector<Provenance> provenances;
  for (const Server& voter : voters) {
    if (!local_ids.contains(voter.disk) && !was_local_node(voter, latest, disks)) return std::nullopt;
    if (const auto log = intact_logs.find(voter.disk); log != intact_logs.end()) provenances.push_back(log->second);
  }
  const std::size_t copy_count = std::ranges::count(provenances, Provenance::kCopied);
  const std::size_t overwritten_count = std::ranges::count(provenances, Provenance::kOverwritten);
  if (is_restart_quorum(provenances.size(), copy_count, voters.size(), overwritten_count)) return std::nullopt;
  // A log that may come from a backup counts as lost.
  const std::size_t original_count = provenances.size() - copy_count - overwritten_count;
  const std::size_t trusted_count = std::max(original_count, is_parent_copied ? copy_count : 0);
  if (voters.size() - trusted_count >= kMinNodeCount) return std::nullopt;
  return indexes[&latest - runs.data()];
}

}  // namespace nudge
