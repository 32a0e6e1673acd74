// Reveals a directory that was restored in place, or copied on a file system without birth times.
//
// A stamp holds the FileMetadata::version of an anchor file that is written once. Each stamp has a new anchor, so the
// restore of an earlier one has to write its anchor again, which cannot restore that version.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "consensus/stored_run.h"
#include "platform/disk.h"

namespace nudge {

/// Covers control.log.
inline constexpr const char* kLogStampName = "control.stamp";
/// Covers DiskLabel::abandoned_generation.
inline constexpr const char* kRecoveryStampName = "recover.stamp";

/// Whether a file may come from a backup.
enum class Provenance : std::uint8_t {
  kOriginal,
  kOverwritten,  ///< In its own directory.
  kCopied,
};

class DirectoryStamp {
 public:
  /// Blocking. Reads the file `name`. `disk` must stay valid.
  DirectoryStamp(Disk& disk, std::string name);

  /// Of a file with `position`, as of the last write. kOriginal without a readable stamp.
  [[nodiscard]] Provenance get_provenance(const LogPosition& position) const;
  /// Declares the directory an original, whose log has synced `position`. Call it only after the previous callback,
  /// which runs inside the call on a disk without metadata. This object must stay valid until then.
  void write_stamp(const LogPosition& position, Disk::WriteCallback callback);
  void remove_stamp();

 private:
  struct Contents {
    std::uint8_t anchor_index = 0;  ///< 0 and 1 in turn, so that a crash leaves the former stamp valid.
    std::uint64_t anchor_version = 0;
    std::uint64_t directory_inode = 0;
    LogPosition position;
    NUDGE_FIELDS(anchor_index, anchor_version, directory_inode, position)
  };

  [[nodiscard]] std::string format_anchor_name(std::uint8_t index) const;
  /// Nothing if the anchor `index` is missing.
  [[nodiscard]] std::optional<Contents> read_current_contents(std::uint8_t index, const LogPosition& position) const;

  Disk& disk_;
  std::string name_;
  bool has_metadata_ = false;
  std::optional<Contents> contents_;
  Provenance provenance_ = Provenance::kOriginal;
};

/// Blocking. Of the control.log that `log` was read from.
[[nodiscard]] Provenance read_log_provenance(Disk& disk, const StoredLog& log);

}  // namespace nudge
