#include "cli/recovery_mark.h"

#include "membership/recover.h"
#include "platform/linux_disk.h"

namespace nudge {

void write_to_directory(const std::filesystem::path& directory,
                        const std::function<void(Disk&, Disk::WriteCallback)>& write) {
  EventLoop loop;
  const std::unique_ptr<Disk> disk = open_data_directory(loop, directory);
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

void recover_complete_cluster(const std::vector<std::filesystem::path>& directories, bool is_parent_copied) {
  std::vector<std::unique_ptr<Disk>> owners;
  std::vector<LocalDisk> disks;
  disks.reserve(directories.size());
  for (const std::filesystem::path& directory : directories)
    disks.push_back({directory.filename(), owners.emplace_back(open_directory_read_only(directory)).get()});
  if (const std::optional<std::size_t> index = find_recoverable_disk(disks, is_parent_copied))
    mark_for_recovery(directories[*index]);
}

}  // namespace nudge
