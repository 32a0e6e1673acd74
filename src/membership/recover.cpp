#include "membership/recover.h"

#include "consensus/disk_label.h"

namespace nudge {

StoredRun abandon_stored_voters(Disk& disk, Disk::WriteCallback callback) {
  const std::optional<ReplicatedState> state = read_stored_state(disk);
  const std::optional<StoredRun> run = read_stored_run(disk);
  std::optional<DiskLabel> label = read_disk_label(disk);
  if (!state || !run || !label) throw_error("control.log or control.id is missing or corrupt");
  label->abandoned_generation = state->position.generation;
  write_disk_label(disk, *label, std::move(callback));
  return *run;
}

}  // namespace nudge
