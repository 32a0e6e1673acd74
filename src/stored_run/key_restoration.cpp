#include "stored_run/key_restoration.h"

#include <map>

#include "consensus/directory_key.h"
#include "consensus/stored_run.h"
#include "platform/linux_disk.h"
#include "storage/segment_format.h"
#include "stored_run/recovery_mark.h"

namespace nudge {
namespace {

std::vector<std::string> list_segment_names(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  for (const FileInfo& file : open_directory_read_only(directory)->list_files()) {
    if (is_segment_name(file.name)) names.push_back(file.name);
  }
  return names;
}

}  // namespace

void restore_run_keys(const std::vector<std::filesystem::path>& directories) {
  std::map<std::filesystem::path, RunKey> keys;
  std::vector<std::filesystem::path> keyless_directories;
  for (const std::filesystem::path& directory : directories) {
    const std::unique_ptr<Disk> disk = open_directory_read_only(directory);
    if (const std::optional<StoredRun> run = read_stored_run(*disk)) {
      const RunKey key = create_run_key(run->identity, run->variables);
      if (describe_foreign_data(*disk, key).empty()) keys.emplace(directory, key);
    } else if (list_key_hashes(*disk).empty() && has_segment_files(*disk)) {
      keyless_directories.push_back(directory);
    }
  }
  while (!keys.empty() && !keyless_directories.empty()) {
    const auto source = keys.extract(keys.begin());
    const std::vector<std::string> source_names = list_segment_names(source.key());
    std::erase_if(keyless_directories, [&](const std::filesystem::path& directory) {
      const auto is_shared = [&](const std::string& name) { return std::ranges::binary_search(source_names, name); };
      if (std::ranges::none_of(list_segment_names(directory), is_shared)) return false;
      write_to_directory(directory, [&](Disk& disk, Disk::WriteCallback callback) {
        write_key_file(disk, source.mapped(), std::move(callback));
      });
      keys.emplace(directory, source.mapped());
      return true;
    });
  }
}

}  // namespace nudge
