// control.log: a state, two sync marks, and on a voter the entries after the state.
//
// A sync mark holds a size up to which the file was synced. An unreadable record below it is damage, and one above it
// is an append that a crash has interrupted.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "consensus/replicated_state.h"
#include "platform/disk.h"

namespace nudge {

inline constexpr const char* kControlLogFileName = "control.log";

struct LogFileContents {
  /// With the entries before the first unreadable one applied, committed or not. Empty before the run's first epoch.
  std::optional<ReplicatedState> state;
  bool is_intact = false;   ///< The file exists and has every entry that it had synced.
  bool is_corrupt = false;  ///< The file exists, and has lost entries or one of its sync marks.
  /// The file ends with an unreadable record. Above the sync marks, it may still have been synced.
  bool has_unreadable_tail = false;
};

/// Blocking. Throws Error on a newer format.
[[nodiscard]] LogFileContents read_log_file(Disk& disk);

void remove_log_file(Disk& disk, Disk::WriteCallback callback);

[[nodiscard]] Buffer encode_log_record(LogIndex index, const LogEntry& entry);

class LogFile {
 public:
  using Callback = std::function<void(bool is_synced)>;

  /// `position` and `is_intact` describe the existing file.
  LogFile(Disk& disk, LogPosition position, bool is_intact)
      : disk_(disk), position_(position), is_intact_(is_intact), is_copy_(disk.is_copy(kControlLogFileName)) {}

  /// Replaces the file with an encoded state, which may be empty, and the records after it, which end at `position`.
  /// Appends that still wait for the previous replacement are dropped, with their callbacks.
  void replace_contents(const BufferChain& state, const BufferChain& records, LogPosition position, Callback callback);
  /// A record supersedes earlier ones of the same or a higher index. Requires can_append().
  void append_records(BufferChain records, LogPosition position, Callback callback);
  /// Writes the synced size if it has grown. Each append also does that, in the same sync. `callback` may run inside
  /// the call.
  void write_sync_mark(std::function<void()> callback);

  /// False until this incarnation has replaced the file, and after a failed write.
  [[nodiscard]] bool can_append() const { return replacement_ && !replacement_->has_failed; }
  [[nodiscard]] bool is_intact() const { return is_intact_; }
  /// True until this incarnation has replaced a file that was copied here, and may therefore be outdated.
  [[nodiscard]] bool is_copy() const { return is_copy_; }
  /// Of the last write that was issued.
  [[nodiscard]] const LogPosition& get_position() const { return position_; }
  /// Of the last write of this incarnation that has succeeded. Zero before the first.
  [[nodiscard]] const LogPosition& get_synced_position() const { return synced_position_; }

 private:
  /// The file from one call of replace_contents to the next.
  struct Replacement {
    std::uint64_t marks_offset = 0;
    std::uint64_t size_bytes = 0;
    std::uint64_t marked_bytes = 0;
    std::uint64_t synced_bytes = 0;  ///< Zero until the file has its name.
    std::uint64_t mark_count = 0;    ///< The marks are written in turn, one at a time, so a crash tears at most one.
    bool is_marking = false;
    bool has_failed = false;
    /// If the replacement fails, an append that was queued behind it would overwrite entries of the former file.
    std::vector<std::function<void()>> deferred_appends;
  };

  Disk& disk_;
  LogPosition position_;
  LogPosition synced_position_;
  bool is_intact_;
  bool is_copy_;
  std::shared_ptr<Replacement> replacement_;
};

}  // namespace nudge
