// Passes what a client has learned to later processes, which the Python client starts for each of its methods.
#pragma once

#include <filesystem>
#include <vector>

#include "consensus/run_key.h"
#include "platform/network.h"

namespace nudge {

/// The archive of a run that a client has seen on nodes.
struct KnownArchive {
  std::filesystem::path directory;  ///< Empty without one.
  Step min_end_step;                ///< An end at an earlier step is that of a former invocation.
};

struct ClientCache {
  RunTag run;
  std::vector<Address> addresses;
  std::filesystem::path secret_file;  ///< A directory names it only while its node runs.
  KnownArchive archive;
};

/// From the file that NUDGE_CLIENT_CACHE names. Empty without that variable, or if the file is missing or malformed.
[[nodiscard]] ClientCache read_client_cache();
/// Replaces that file atomically. Does nothing without the variable, and ignores I/O errors.
void write_client_cache(const ClientCache& cache);
/// Sets the modification time of that path plus ".progress", which tells a `watch` that another process reads patches.
void report_reader_progress();
/// That time. Constant without the file.
[[nodiscard]] std::filesystem::file_time_type get_reader_progress_time();

}  // namespace nudge
