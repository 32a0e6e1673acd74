// control.log: a state, followed on a voter by the entries after it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "consensus/replicated_state.h"
#include "platform/disk.h"

namespace nudge {

inline constexpr const char* kControlLogFileName = "control.log";

/// Blocking. Returns the state with every intact entry applied, committed or not. Throws Error on another format.
[[nodiscard]] std::optional<ReplicatedState> read_log_file(Disk& disk);

void remove_log_file(Disk& disk, Disk::WriteCallback callback);

[[nodiscard]] Buffer encode_log_record(LogIndex index, const LogEntry& entry);

class LogFile {
 public:
  using Callback = std::function<void(bool is_synced)>;

  /// `position` is that of the existing file.
  LogFile(Disk& disk, LogPosition position) : disk_(disk), position_(position) {}

  /// Replaces the file with an encoded state and the records after it, which end at `position`.
  void replace_contents(const BufferChain& state, const BufferChain& records, LogPosition position, Callback callback);
  /// A record supersedes earlier ones of the same or a higher index. Requires can_append().
  void append_records(BufferChain records, LogPosition position, Callback callback);

  /// False until this incarnation has replaced the file, and after a failed write.
  [[nodiscard]] bool can_append() const { return size_bytes_ > 0; }
  /// Of the last write that was issued.
  [[nodiscard]] const LogPosition& get_position() const { return position_; }

 private:
  [[nodiscard]] Disk::WriteCallback wrap_callback(Callback callback);

  Disk& disk_;
  LogPosition position_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t replacement_count_ = 0;
  std::uint64_t failed_replacement_ = 0;  ///< The last replacement after which a write failed.
};

}  // namespace nudge
