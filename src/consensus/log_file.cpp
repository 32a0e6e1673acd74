#include "consensus/log_file.h"

#include "consensus/record_file.h"

namespace nudge {
namespace {

/// Version 1 has no sync marks. upgrade_state has the other differences.
constexpr std::uint32_t kLogFormatVersion = 4;
constexpr std::uint64_t kSyncMarkCount = 2;
constexpr std::uint64_t kSyncMarkBytes = kRecordHeaderBytes + sizeof(std::uint64_t);

/// The state and the members, with the fields of `kVersion`.
template <std::uint32_t kVersion>
struct StateOfVersion {
  ReplicatedState state;
  Buffer members;

  template <typename Archive>
  void serialize(Archive& archive) {
    state.serialize_version_1(archive);
    if constexpr (kVersion >= 2) archive(state.lineage);
    if constexpr (kVersion >= 3) archive(state.pending_reductions);
    archive(members);
  }
};

/// Decodes the state of any version. The fields that it lacks stay empty.
ReplicatedState upgrade_state(std::uint32_t version, const Buffer& payload) {
  if (version == 1) return decode_payload<StateOfVersion<1>>(kControlLogFileName, payload).state;
  if (version == 2) return decode_payload<StateOfVersion<2>>(kControlLogFileName, payload).state;
  if (version == 3) return decode_payload<StateOfVersion<3>>(kControlLogFileName, payload).state;
  return decode_payload<std::pair<ReplicatedState, Buffer>>(kControlLogFileName, payload).first;
}

Buffer encode_sync_mark(std::uint64_t synced_bytes) { return frame_record(encode(synced_bytes)); }

std::optional<ReplicatedState> replay_log(std::uint32_t version, const Buffer& state_payload,
                                          std::span<const Buffer> entry_payloads) {
  if (state_payload.empty()) return std::nullopt;
  ReplicatedState state = upgrade_state(version, state_payload);
  std::vector<LogEntry> entries;
  for (const Buffer& payload : entry_payloads) {
    auto [index, entry] = decode_payload<std::pair<LogIndex, LogEntry>>(kControlLogFileName, payload);
    if (index <= state.position.index || index > state.position.index + entries.size() + 1) break;
    entries.resize(index - state.position.index - 1);
    entries.push_back(std::move(entry));
  }
  for (const LogEntry& entry : entries) state.apply_entry(entry);
  // Only running nodes continue from a checkpoint, and those have the present version.
  if (version < 4) state.variables.erase("storage/checkpoint");
  // A founding that never reached its first epoch has promised nothing.
  if (state.epoch == Epoch{}) return std::nullopt;
  return state;
}

LogFileContents parse_log_file(const Buffer& contents) {
  RecordReader reader(contents);
  const std::optional<std::uint32_t> version = reader.read_file_header(kControlLogFileName, kLogFormatVersion);
  const std::optional<Buffer> state_payload = version ? reader.read_record() : std::nullopt;
  // The header and the state are written atomically.
  if (!version || !state_payload) return {.is_corrupt = true};

  std::vector<std::uint64_t> marks;
  for (std::uint64_t index = 0; index<kSyncMarkCount&& * version> 1; ++index) {
    if (const std::optional<Buffer> mark = reader.read_record()) {
      marks.push_back(decode_payload<std::uint64_t>(kControlLogFileName, *mark));
    } else {
      reader.skip_bytes(kSyncMarkBytes);
    }
  }
  LogFileContents log{.state = replay_log(*version, *state_payload, reader.read_records())};
  log.has_unreadable_tail = reader.get_offset() != contents.size();
  if (*version == 1) {
    log.is_intact = !log.has_unreadable_tail;
    log.is_corrupt = reader.has_wrong_checksum();
  } else {
    log.is_intact = !marks.empty() && std::ranges::max(marks) <= reader.get_offset();
    log.is_corrupt = !log.is_intact || marks.size() < kSyncMarkCount;
  }
  return log;
}

}  // namespace

LogFileContents read_log_file(Disk& disk) {
  // A running node may append and mark after the file's size was taken, so a file that has grown is read again.
  for (std::optional<std::size_t> former_size;;) {
    const std::optional<Buffer> contents = read_whole_file(disk, kControlLogFileName);
    if (!contents) return {};
    LogFileContents log = parse_log_file(*contents);
    if (!log.is_corrupt || std::exchange(former_size, contents->size()) == contents->size()) return log;
  }
}

void remove_log_file(Disk& disk, Disk::WriteCallback callback) {
  disk.remove(kControlLogFileName, std::move(callback));
}

Buffer encode_log_record(LogIndex index, const LogEntry& entry) { return frame_record(encode(index, entry)); }

void LogFile::replace_contents(const BufferChain& state, const BufferChain& records, LogPosition position,
                               Callback callback) {
  BufferChain contents = frame_shared_record(state);
  contents.insert(contents.begin(), encode_file_header(kLogFormatVersion));
  const std::uint64_t marks_offset = get_size_bytes(contents);
  const std::uint64_t size_bytes = marks_offset + kSyncMarkCount * kSyncMarkBytes + get_size_bytes(records);
  contents.insert(contents.end(), kSyncMarkCount, encode_sync_mark(size_bytes));
  contents.insert(contents.end(), records.begin(), records.end());
  position_ = position;
  if (replacement_) replacement_->deferred_appends.clear();
  replacement_ = std::make_shared<Replacement>(
      Replacement{.marks_offset = marks_offset, .size_bytes = size_bytes, .marked_bytes = size_bytes});
  disk_.replace(
      kControlLogFileName, std::move(contents),
      [this, file = replacement_, size_bytes, position, callback = std::move(callback)](std::error_code error) {
        file->has_failed = static_cast<bool>(error);
        file->synced_bytes = error ? 0 : size_bytes;
        if (!error) synced_position_ = position;
        is_intact_ |= !error;
        is_copy_ &= file->has_failed;
        for (const auto& append : std::exchange(file->deferred_appends, {})) append();
        callback(!error);
      });
}

void LogFile::append_records(BufferChain records, LogPosition position, Callback callback) {
  NUDGE_CHECK(can_append());
  position_ = position;
  const std::uint64_t offset = replacement_->size_bytes;
  replacement_->size_bytes += get_size_bytes(records);
  auto append = [this, offset, position, end_offset = replacement_->size_bytes, records = std::move(records),
                 callback = std::move(callback)] {
    if (replacement_->has_failed) return callback(false);
    write_sync_mark([] {});
    disk_.write(kControlLogFileName, offset, records,
                [this, file = replacement_, end_offset, position, callback](std::error_code error) {
                  // A write behind a failed one is unreadable, even if it succeeded.
                  file->has_failed |= static_cast<bool>(error);
                  if (!file->has_failed) {
                    file->synced_bytes = end_offset;
                    synced_position_ = position;
                  }
                  callback(!file->has_failed);
                });
  };
  if (replacement_->synced_bytes > 0) return append();
  replacement_->deferred_appends.emplace_back(std::move(append));
}

void LogFile::write_sync_mark(std::function<void()> callback) {
  if (!can_append() || replacement_->is_marking || replacement_->synced_bytes <= replacement_->marked_bytes) {
    return callback();
  }
  Replacement& file = *replacement_;
  file.is_marking = true;
  file.marked_bytes = file.synced_bytes;
  disk_.write(kControlLogFileName, file.marks_offset + file.mark_count++ % kSyncMarkCount * kSyncMarkBytes,
              {encode_sync_mark(file.marked_bytes)},
              [replacement = replacement_, callback = std::move(callback)](std::error_code error) {
                replacement->is_marking = false;
                replacement->has_failed |= static_cast<bool>(error);
                callback();
              });
}

}  // namespace nudge
