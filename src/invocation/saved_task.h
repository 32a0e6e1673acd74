// The file from which `replay` runs one task. It is for debugging, and only the version that wrote it reads it.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "graph/application_call.h"

namespace nudge {

struct SavedTask {
  std::string working_directory;
  std::string workload_path;
  std::map<std::string, std::string> overrides;
  std::uint64_t scale = 1;
  std::map<std::string, std::string> configuration;
  BufferChain encoded_execution;
  TaskIndex task = 0;
  InputBackup backup;
  NUDGE_FIELDS(working_directory, workload_path, overrides, scale, configuration, encoded_execution, task, backup)
};

/// Both throw Error.
void write_saved_task(const std::filesystem::path& path, const SavedTask& task);
[[nodiscard]] SavedTask read_saved_task(const std::filesystem::path& path);

}  // namespace nudge
