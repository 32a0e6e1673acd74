#include "simulator/voter_disks.h"

#include <set>

#include "consensus/disk_label.h"
#include "membership/recover.h"
#include "simulator/volume_reader.h"

namespace nudge {
namespace {

std::set<DiskId> read_voter_disk_ids(const std::vector<Machine*>& machines) {
  std::vector<StoredRun> runs;
  for (Machine* machine : machines) {
    VolumeReader disk(machine->get_volume());
    if (std::optional<StoredRun> run = read_stored_run(disk)) runs.push_back(std::move(*run));
  }
  std::set<DiskId> ids;
  if (runs.empty()) return ids;
  for (const Server& server : select_latest_run(runs).servers) {
    if (server.is_voter) ids.insert(server.disk);
  }
  return ids;
}

}  // namespace

std::vector<Machine*> list_voter_machines(const std::vector<Machine*>& machines) {
  const std::set<DiskId> ids = read_voter_disk_ids(machines);
  std::vector<Machine*> voters = machines;
  std::erase_if(voters, [&](Machine* machine) {
    VolumeReader disk(machine->get_volume());
    return !ids.contains(read_disk_label(disk).value_or(DiskLabel{}).id);
  });
  return voters;
}

bool lacks_voter_quorum(const std::vector<Machine*>& machines) {
  const std::size_t voter_count = read_voter_disk_ids(machines).size();
  const std::size_t intact_count = std::ranges::count_if(list_voter_machines(machines), [](Machine* machine) {
    VolumeReader disk(machine->get_volume());
    return read_stored_log(disk).is_intact;
  });
  return voter_count > 0 && 2 * intact_count <= voter_count;
}

void run_recover_command(Simulator& simulator, Machine& machine) {
  machine.kill();
  machine.start([](const Platform& platform) {
    abandon_stored_voters(platform.disk, [](std::error_code /*error*/) {});
    return nullptr;
  });
  simulator.run_for(std::chrono::seconds(1));
  machine.kill();
}

}  // namespace nudge
