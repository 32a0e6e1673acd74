#include "consensus/log_file.h"

#include "consensus/record_file.h"

namespace nudge {

std::optional<ReplicatedState> read_log_file(Disk& disk) {
  const RecordFile file = read_record_file(disk, kControlLogFileName);
  if (file.payloads.empty()) return std::nullopt;
  ReplicatedState state =
      decode_payload<std::pair<ReplicatedState, Buffer>>(kControlLogFileName, file.payloads.front()).first;
  std::vector<LogEntry> entries;
  for (const Buffer& payload : std::span(file.payloads).subspan(1)) {
    auto [index, entry] = decode_payload<std::pair<LogIndex, LogEntry>>(kControlLogFileName, payload);
    if (index <= state.position.index || index > state.position.index + entries.size() + 1) break;
    entries.resize(index - state.position.index - 1);
    entries.push_back(std::move(entry));
  }
  for (const LogEntry& entry : entries) state.apply_entry(entry);
  // A founding that never reached its first epoch has promised nothing.
  if (state.epoch == Epoch{}) return std::nullopt;
  return state;
}

void remove_log_file(Disk& disk, Disk::WriteCallback callback) {
  disk.remove(kControlLogFileName, std::move(callback));
}

Buffer encode_log_record(LogIndex index, const LogEntry& entry) { return frame_record(encode(index, entry)); }

void LogFile::replace_contents(const BufferChain& state, const BufferChain& records, LogPosition position,
                               Callback callback) {
  BufferChain contents{encode_file_header(), frame_record(state)};
  contents.insert(contents.end(), records.begin(), records.end());
  position_ = position;
  size_bytes_ = get_size_bytes(contents);
  ++replacement_count_;
  disk_.replace(kControlLogFileName, std::move(contents), wrap_callback(std::move(callback)));
}

void LogFile::append_records(BufferChain records, LogPosition position, Callback callback) {
  NUDGE_CHECK(can_append());
  position_ = position;
  const std::uint64_t offset = std::exchange(size_bytes_, size_bytes_ + get_size_bytes(records));
  disk_.write(kControlLogFileName, offset, std::move(records), wrap_callback(std::move(callback)));
}

Disk::WriteCallback LogFile::wrap_callback(Callback callback) {
  return [this, replacement = replacement_count_, callback = std::move(callback)](std::error_code error) {
    if (error) failed_replacement_ = replacement;
    if (error && replacement == replacement_count_) size_bytes_ = 0;
    // A write behind a failed one is unreadable, even if it succeeded.
    callback(failed_replacement_ != replacement);
  };
}

}  // namespace nudge
