// Computes a committed step again: in this process for `export --recompute`, or on a new cluster.
#pragma once

#include "client/cluster.h"
#include "invocation/options.h"
#include "stored_run/step_export.h"

namespace nudge {

/// Throws Error that names the difference unless this program and `options` are those of the run. `purpose` says why
/// they are needed.
[[nodiscard]] Workload load_run_workload(Cluster& cluster, WorkloadOptions options,
                                         const ApplicationFactory& create_application, std::string_view purpose);

/// As Cluster::read_step. If `step` is not saved or is damaged, computes it from the newest intact step before it. No
/// record is passed before the results have matched each commit up to the first one at or after `step`.
void read_or_recompute_step(Cluster& cluster, const Workload& workload, Step step, std::size_t thread_count,
                            const RecordConsumer& consume_record, const RecordSelection& selection);

/// For --recompute of `run` and `node`, and otherwise without effect. Changes `options` to a run from the newest step
/// of
/// --from before the requested one. It keeps that one, and must reproduce each commit up to the first at or after it.
/// Precedes initialize_settings. Throws Error.
void plan_cluster_recomputation(RunOptions& options, const ApplicationFactory& create_application);

}  // namespace nudge
