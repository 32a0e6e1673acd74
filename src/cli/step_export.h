// Writes one step in a format of `export`.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <string>

#include "base/patch_record.h"
#include "cli/run_identity.h"

namespace nudge {

struct ExportTarget {
  std::string format = "raw";
  std::filesystem::path path;
};

using RecordConsumer = std::function<void(const PatchRecord&)>;

/// Adds --format and --output, and returns the latter.
CLI::Option* add_export_options(CLI::App& command, ExportTarget& target);
/// Throws Error if the target is set and cannot be written. Leaves nothing behind.
void check_export_target(const ExportTarget& target);
/// `read_records` passes the step's records in patch order. The target appears only when it is complete.
void export_step(const ExportTarget& target, Step step, const std::function<RunIdentity()>& get_identity,
                 const std::function<void(const RecordConsumer&)>& read_records);

}  // namespace nudge
