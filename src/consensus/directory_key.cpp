#include "consensus/directory_key.h"

#include <algorithm>
#include <charconv>

#include "consensus/history_segment.h"
#include "consensus/record_file.h"

namespace nudge {
namespace {

constexpr std::string_view kKeyFilePrefix = "run-";

}  // namespace

std::string format_key_file_name(RunKeyHash hash) { return fmt::format("{}{:016x}.key", kKeyFilePrefix, hash); }

std::vector<RunKeyHash> list_key_hashes(Disk& disk) {
  std::vector<RunKeyHash> hashes;
  for (const auto& [name, size_bytes] : disk.list_files()) {
    if (!name.starts_with(kKeyFilePrefix)) continue;
    RunKeyHash hash;
    std::from_chars(name.data() + kKeyFilePrefix.size(), name.data() + name.size(), hash.value, 16);
    if (name == format_key_file_name(hash)) hashes.push_back(hash);
  }
  return hashes;
}

std::optional<RunKey> read_key_file(Disk& disk, RunKeyHash hash) {
  const std::string name = format_key_file_name(hash);
  const RecordFile file = read_record_file(disk, name);
  if (file.payloads.empty()) return std::nullopt;
  return decode_payload<RunKey>(name, file.payloads.front());
}

void write_key_file(Disk& disk, const RunKey& key, Disk::WriteCallback callback) {
  disk.replace(format_key_file_name(hash_run_key(key)), {encode_file_header(), frame_record(encode(key))},
               std::move(callback));
}

bool has_segment_files(Disk& disk) {
  return std::ranges::any_of(disk.list_files(),
                             [](const FileInfo& file) { return file.name.ends_with(kSegmentExtension); });
}

bool has_run_data(Disk& disk) { return has_segment_files(disk) || !list_history_segments(disk).empty(); }

std::string describe_foreign_data(Disk& disk, const RunKey& key) {
  for (const RunKeyHash hash : list_key_hashes(disk)) {
    if (hash == hash_run_key(key) || !has_run_data(disk)) continue;
    if (const std::optional<RunKey> stored = read_key_file(disk, hash)) return describe_key_difference(key, *stored);
    return fmt::format("it has {} instead of {}", format_key_file_name(hash), format_key_file_name(hash_run_key(key)));
  }
  return "";
}

}  // namespace nudge
