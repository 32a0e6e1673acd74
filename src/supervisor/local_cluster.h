// The node processes of `run`.
#pragma once

#include <sys/types.h>

#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "invocation/addresses.h"
#include "invocation/node_config.h"
#include "supervisor/call_table.h"

namespace nudge {

struct LocalNode {
  std::string name;
  std::filesystem::path data_directory;
  /// Beyond --nodes, and started only to hand over the copies of an earlier invocation.
  bool is_draining = false;
  Address address;
  std::vector<std::string> argv;
  pid_t pid = 0;
  std::optional<int> wait_status;       ///< Set once the process has ended.
  int stderr_index = 0;                 ///< The number of rotated files whose warnings have been read.
  std::streamoff stderr_offset = 0;     ///< Up to which those of the next file have been read.
  std::vector<std::string> last_calls;  ///< The calls of the application during which it was killed.

  [[nodiscard]] std::optional<int> get_exit_code() const;
  [[nodiscard]] bool is_killed() const;
  /// How the process ended, and its last message.
  [[nodiscard]] std::string describe_exit() const;
};

/// The nodes die with this process, however it ends.
class LocalCluster {
 public:
  /// Starts the nodes and writes cluster.json. Call it from the main thread. `options` has its scale and node count.
  /// `is_copied` is false if the previous `run` of these nodes used the same `directory`.
  LocalCluster(const std::filesystem::path& directory, bool is_copied, const std::filesystem::path& secret_file,
               const RunOptions& options, const ProcessOptions& process_options);
  ~LocalCluster();

  [[nodiscard]] std::vector<Address> list_addresses() const;
  [[nodiscard]] bool has_live_node() const;
  /// True if a node that was started again from cluster.json, and so is no child of this process, is running.
  [[nodiscard]] bool has_restarted_node() const;
  /// Returns the nodes that have ended since the last call.
  std::vector<const LocalNode*> reap_nodes();
  /// Returns the warnings that the nodes have printed since the last call, each distinct one once.
  [[nodiscard]] std::vector<std::string> read_new_warnings();
  /// Another thread may call it.
  void send_signal(int signal_number);
  /// Kills the nodes that SIGSTOP has frozen, as they cannot exit.
  void kill_frozen_nodes();
  /// The report of the node that saw the most steps, if any node wrote one.
  [[nodiscard]] std::optional<std::string> read_report() const;
  /// The error of a failed write, if `run` has --report and no node wrote one.
  [[nodiscard]] std::optional<std::string> find_report_failure() const;

 private:
  void write_cluster_file(const std::filesystem::path& path) const;

  bool needs_report_;
  CallTable call_table_;
  std::vector<LocalNode> nodes_;
  std::mutex reap_mutex_;  ///< Keeps send_signal from using the id of a reaped process.
  std::deque<PortReservation> ports_;
};

/// The indexes of the node directories in `directory` that hold data, in ascending order. Includes the
/// voters whose directory is gone: the log has a quorum again once they are started with an empty one.
[[nodiscard]] std::vector<std::uint32_t> list_node_directories(const std::filesystem::path& directory);

}  // namespace nudge
