// Distinguishes a file from its copies. An extended attribute holds the file's birth time, which no copy shares.
#pragma once

#include <filesystem>
#include <optional>

#include "platform/disk.h"

namespace nudge {

/// In the name of an anchor file. Disk::remove and Disk::replace change the FileMetadata::version of such a file first,
/// so that its hard links in snapshots do not keep that version.
inline constexpr const char* kAnchorInfix = "-anchor-";

/// Has no effect on a file system without birth times or user attributes.
void mark_file_as_original(int descriptor);

/// Sets FileMetadata::is_superseded durably. Has no effect on a file system without user attributes.
void mark_file_as_superseded(int descriptor);

/// True if the file was never marked, or has the mark of another. False if it is missing or the file system can't tell.
/// Throws Error if a query fails.
[[nodiscard]] bool is_copied_file(const std::filesystem::path& path);

/// Nothing if the file is missing. Throws Error if a query fails.
[[nodiscard]] std::optional<FileMetadata> read_file_metadata(const std::filesystem::path& path);

}  // namespace nudge
