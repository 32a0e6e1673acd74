// The option values that several subcommands share.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "invocation/run_identity.h"
#include "node/node.h"
#include "nudge/main.h"

namespace nudge {

/// The values of --set, by key.
using InputOverrides = std::map<std::string, std::string>;

/// What to compute. For `reference` and every subcommand that starts nodes.
struct WorkloadOptions {
  std::filesystem::path path;
  std::optional<std::uint64_t> scale;
  std::optional<std::uint64_t> step_count;
  double cost_scale = 1.0;
  std::uint64_t commit_interval = 1;
  std::filesystem::path report_path;
  InputOverrides overrides;
};

/// --from and --from-step.
struct SourceOptions {
  std::vector<std::filesystem::path> directories;  ///< Absolute.
  std::optional<std::uint64_t> step;
};

/// --recompute of `run` and `node`. See plan_cluster_recomputation.
struct RecomputationOptions {
  std::optional<std::uint64_t> step;
  SourceOptions source;               ///< As given, while RunOptions::source becomes the state to start from.
  std::vector<CommitRecord> commits;  ///< Of the source, which the run must reproduce. Ascending.
  std::string request;                ///< See format_recomputation_request.
};

/// How nodes compute it. For `run`, `node` and `simulate`.
struct RunOptions {
  WorkloadOptions workload;
  std::uint32_t node_count = 0;  ///< Zero if --nodes is absent.
  std::uint32_t worker_count = 1;
  std::string policy = kDefaultPolicyName;
  std::uint64_t keep_last = 0;
  std::uint64_t keep_every = 0;
  std::filesystem::path archive_directory;
  double archive_interval_s = 0;  ///< Zero is off.
  double audit_fraction = 0;
  std::uint64_t memory_budget_mib = 0;  ///< Zero is no limit.
  SettingsRequest settings;             ///< The members above that the run stores. See setting_options.h.
  SourceOptions source;
  RecomputationOptions recomputation;
};

/// An application and the values it was created from.
struct Workload {
  std::shared_ptr<const Application> application;
  std::uint64_t scale = 1;
  Step final_step;
};

/// `default_scale` applies without --scale. Throws Error if the workload is invalid.
[[nodiscard]] Workload load_workload(const WorkloadOptions& options, std::uint64_t default_scale,
                                     const ApplicationFactory& create_application);
/// Prints the result of Application::list_warnings.
void print_application_warnings(const Workload& workload);

/// Without --memory-budget-mib, the `local_node_count` nodes of this host share a third of its memory, or less if
/// `data_directory` is in RAM. That need not exist yet.
void apply_default_memory_budget(RunOptions& options, const std::filesystem::path& data_directory,
                                 std::uint64_t local_node_count,
                                 std::uint64_t allocated_mib = std::numeric_limits<std::uint64_t>::max());

/// The scale, the cost scale, the node count and the settings, for nodes that join without them.
[[nodiscard]] Buffer encode_shared_options(RunOptions options);
void decode_shared_options(const Buffer& encoded, RunOptions& options);

/// The arguments with which `node` gets the same options, but for the report path.
[[nodiscard]] std::vector<std::string> format_run_arguments(const RunOptions& options);

/// Sets everything but the node's name, address, failure domain and join addresses.
[[nodiscard]] NodeOptions build_node_options(const RunOptions& options, const Workload& workload,
                                             const NodeIdentity& identity);

}  // namespace nudge
