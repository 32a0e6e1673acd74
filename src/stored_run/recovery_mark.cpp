#include "stored_run/recovery_mark.h"

#include "client/endpoint_file.h"
#include "consensus/disk_label.h"
#include "membership/recover.h"
#include "platform/linux_disk.h"

namespace nudge {

void write_to_directory(const std::filesystem::path& directory,
                        const std::function<void(Disk&, Disk::WriteCallback)>& write) {
  EventLoop loop;
  const std::unique_ptr<Disk> disk = open_data_directory(loop, directory);
  const FileHandle lock = lock_stopped_directory(directory);
  std::error_code write_error;
  write(*disk, [&](std::error_code error) {
    write_error = error;
    loop.stop();
  });
  loop.run();
  if (write_error) throw_error("can't write to {}: {}", directory.string(), write_error.message());
}

StoredRun mark_for_recovery(const std::filesystem::path& directory) {
  StoredRun run;
  write_to_directory(directory, [&](Disk& disk, Disk::WriteCallback callback) {
    run = abandon_stored_voters(disk, std::move(callback));
  });
  return run;
}

void check_recovery_preconditions(const std::filesystem::path& directory) {
  write_to_directory(directory, [](Disk& /*disk*/, const Disk::WriteCallback& callback) { callback({}); });
  if (!read_disk_label(*open_directory_read_only(directory)))
    throw_error("{} is missing or corrupt", (directory / kLabelFileName).string());
}

void remove_recovery_mark(const std::filesystem::path& directory) {
  const std::optional<DiskLabel> unlocked_label = read_disk_label(*open_directory_read_only(directory));
  if (!unlocked_label || unlocked_label->abandoned_generation == Generation{}) return;
  write_to_directory(directory, [](Disk& disk, Disk::WriteCallback callback) {
    // Read again under the lock, since a node may have raised promised_generation.
    std::optional<DiskLabel> label = read_disk_label(disk);
    if (!label) return callback({});
    label->abandoned_generation = {};
    write_disk_label(disk, *label, std::move(callback));
  });
}

bool recover_complete_cluster(const std::vector<std::filesystem::path>& directories, bool is_parent_copied) {
  std::vector<std::unique_ptr<Disk>> owners;
  std::vector<LocalDisk> disks;
  disks.reserve(directories.size());
  for (const std::filesystem::path& directory : directories)
    disks.push_back({directory.filename(), owners.emplace_back(open_directory_read_only(directory)).get()});
  const std::optional<std::size_t> index = find_recoverable_disk(disks, is_parent_copied);
  if (index) mark_for_recovery(directories[*index]);
  return index.has_value();
}

}  // namespace nudge
