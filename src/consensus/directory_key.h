// run-HASH.key: the run to which the segments and commit files of a data directory belong.
//
// The hash of the RunKey is in the name, so it survives damage to the contents of all files.
#pragma once

#include "consensus/run_key.h"
#include "platform/disk.h"

namespace nudge {

[[nodiscard]] std::string format_key_file_name(RunKeyHash hash);
/// Blocking. More than one only if the files of several runs were copied into the directory.
[[nodiscard]] std::vector<RunKeyHash> list_key_hashes(Disk& disk);
/// Blocking. Nothing if the file of `hash` is missing or corrupt.
[[nodiscard]] std::optional<RunKey> read_key_file(Disk& disk, RunKeyHash hash);
void write_key_file(Disk& disk, const RunKey& key, Disk::WriteCallback callback);

/// Blocking.
[[nodiscard]] bool has_segment_files(Disk& disk);
/// Blocking. True if the directory has segments or commit files. Otherwise its key file binds nothing.
[[nodiscard]] bool has_run_data(Disk& disk);
/// Blocking. Empty unless the directory has data and a key file of another run than that with `key`.
[[nodiscard]] std::string describe_foreign_data(Disk& disk, const RunKey& key);

}  // namespace nudge
