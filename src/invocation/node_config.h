// The options of `node`.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "invocation/options.h"

namespace nudge {

/// Files in a node's data directory.
inline constexpr const char* kLogFileName = "node.log";
/// Under Slurm, has the last step once the run has ended and the archive needs no more nodes. campaign.sbatch reads it.
inline constexpr const char* kEndedFileName = "ended";
inline constexpr const char* kCrashReportFileName = "crash-report";
/// Starts the warning by which a node tells `run` that the write of its report has failed.
inline constexpr const char* kReportWarningPrefix = "this node wrote no report: ";

/// For real processes: `run` passes these to its nodes.
struct ProcessOptions {
  bool is_pinned = false;
  double wall_time_s = 0;  ///< Zero is no limit.
  double task_timeout_s = 15;
  double recomputation_delay_s = 60;
  double max_pause_s = 0;  ///< Zero is no limit.
  std::vector<std::string> consumers;
  bool is_verbose = false;
};

struct NodeConfig {
  RunOptions run;
  ProcessOptions process;
  std::optional<std::uint64_t> default_scale;  ///< Of a new run without --scale. By default the node count.
  bool has_worker_count = false;
  Address listen_address;
  Address advertised_address;  ///< Where the other nodes reach this one. By default from listen_address.
  std::vector<Address> join_addresses;
  std::filesystem::path data_directory;
  std::filesystem::path secret_file;
  std::string name;            ///< By default the advertised address.
  std::string failure_domain;  ///< RACK/HOST or HOST. By default the host name.
  std::size_t first_core = 0;
  bool is_draining = false;
  bool is_new_run = false;
  bool restarts_after_death = false;  ///< See run_under_watchdog.
  double hang_timeout_s = 120;        ///< Twice the longest wait of the main thread, for a shared file system.
  bool is_in_local_cluster = false;   ///< `run` has started this node.
  int call_table_descriptor = -1;     ///< See CallTable.
};

/// n00, n01 and so on.
[[nodiscard]] inline std::string format_node_name(std::uint64_t index) { return fmt::format("n{:02}", index); }

}  // namespace nudge
