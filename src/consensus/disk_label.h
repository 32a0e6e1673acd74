// control.id: the identity of a data directory, and what it has promised.
#pragma once

#include <optional>
#include <string>

#include "consensus/log_entry.h"
#include "platform/disk.h"

namespace nudge {

inline constexpr const char* kLabelFileName = "control.id";

struct DiskLabel {
  DiskId id;
  /// The next generation that this disk takes part in bootstrapping is higher.
  Generation promised_generation;
  /// Set by `nudge recover`: the log of this generation may be rebuilt without a quorum of its voters.
  Generation abandoned_generation;
  NUDGE_FIELDS(id, promised_generation, abandoned_generation)
};

/// Blocking. Returns nothing if the file is missing or corrupt. Throws Error on another format.
[[nodiscard]] std::optional<DiskLabel> read_disk_label(Disk& disk);
void write_disk_label(Disk& disk, const DiskLabel& label, Disk::WriteCallback callback);

/// Two nodes with one disk id would take each other for their former incarnations.
[[nodiscard]] std::string describe_copied_directory(const std::string& node_name);

}  // namespace nudge
