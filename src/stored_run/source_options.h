// --from and --from-step: whether they start a new run or resume the one that they started.
#pragma once

#include <memory>

#include "invocation/node_config.h"
#include "stored_run/source_run.h"

namespace nudge {

/// Throws Error if a run on `data_directory` would write to its source. Creates nothing.
void check_source_is_separate(const RunOptions& options, const std::filesystem::path& data_directory);

/// Opens the source of a new run, and gives `workload_options` its scale. Throws Error if the workload cannot continue
/// it.
[[nodiscard]] std::unique_ptr<SourceRun> open_source_run(const SourceOptions& options,
                                                         WorkloadOptions& workload_options,
                                                         const ApplicationFactory& create_application);

// These check the source and complete the options if the run is new. If `data_directory` or the archive holds a run,
// they need no source, and throw Error if that run has another origin.
void prepare_run_source(const std::filesystem::path& data_directory, RunOptions& options,
                        const ApplicationFactory& create_application);
/// Returns the origin of a new run. `archive_directory` is empty if this node cannot read it.
[[nodiscard]] std::optional<RunOrigin> prepare_node_source(NodeConfig& config,
                                                           const std::filesystem::path& archive_directory,
                                                           const ApplicationFactory& create_application);

}  // namespace nudge
