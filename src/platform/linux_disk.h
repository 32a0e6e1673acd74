// A directory of the Linux file system as a Disk.
#pragma once

#include <filesystem>
#include <memory>

#include "platform/disk.h"
#include "platform/event_loop.h"

namespace nudge {

/// Creates `directory` with mode 0700 if needed, and locks it until the Disk is destroyed. Throws Error if it is not
/// writable or another process has locked it. `loop` must outlive the Disk, and be stopped before its destruction.
/// That lock excludes no other host, so the caller also needs an EndpointFile or lock_stopped_directory.
/// See DiskQueueSelector for `worker_count`.
[[nodiscard]] std::unique_ptr<Disk> open_data_directory(EventLoop& loop, const std::filesystem::path& directory,
                                                        std::size_t worker_count = 0);

/// The same for a directory that several nodes share, so without the lock, and with modes that follow the umask. This
/// call does not access it, as its server may hang. While it is absent, operations fail. The blocking methods throw
/// Error after `timeout`.
[[nodiscard]] std::unique_ptr<Disk> open_archive_directory(EventLoop& loop, const std::filesystem::path& directory,
                                                           Duration timeout = kArchiveTimeout);

using ReadErrorHandler = std::function<void(const std::string& message)>;

/// For offline tools: only the blocking methods may be called. Throws Error if `directory` is not readable.
/// `on_read_error` also gets the message of each read or listing that fails, unless the file is missing.
[[nodiscard]] std::unique_ptr<Disk> open_directory_read_only(const std::filesystem::path& directory,
                                                             ReadErrorHandler on_read_error = {});

}  // namespace nudge
