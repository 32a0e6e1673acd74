// Follows a run and reads its saved steps, from another program. Needs no Application.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "nudge/core.h"

namespace nudge {

/// Either `directories`, or `addresses` and `secret_file`.
struct ClusterLocation {
  /// Of a `run`, of single nodes, or archives. The cluster may be running or stopped.
  std::vector<std::filesystem::path> directories;
  std::vector<std::string> addresses;  ///< HOST:PORT of one or more nodes.
  std::filesystem::path secret_file;
};

struct NodeDescription {
  std::string name;
  std::string address;
  std::string failure_domain;
  std::uint32_t worker_count = 0;
  bool is_draining = false;
};

struct ClusterStatus {
  std::string state;  ///< running, recovering, paused, finished or failed.
  std::string reason;
  Step committed_step;
  Step final_step;
  std::string coordinator;  ///< Its address, or empty.
  std::vector<NodeDescription> nodes;
  std::optional<std::uint32_t> min_copies;           ///< Of any saved step, if known.
  std::map<std::string, std::uint64_t> consumers;    ///< The last step that each has read.
  std::string waiting_tasks;                         ///< What a stuck run's oldest tasks wait for.
  std::optional<std::uint32_t> min_failure_domains;  ///< That hold the copies of any saved step, if known.
  /// Each copy that min_copies counts has been checked against its hashes within this time, if known.
  std::optional<double> copies_verified_within_s;
};

struct CommittedStep {
  Step step;
  std::string digest;  ///< 32 hexadecimal digits.
  std::uint64_t patch_count = 0;
  std::uint64_t size_bytes = 0;
  std::map<ReductionKey, std::vector<double>> reductions;  ///< The persistent ones.
};

struct SavedStep {
  Step step;
  bool is_on_nodes = false;
  bool is_archived = false;
};

struct PatchData {
  PatchId id;
  std::vector<std::byte> descriptor;
  std::vector<std::vector<std::byte>> blocks;  ///< By BlockId.
};

struct WatchOptions {
  /// By default 1, or the step after the last that `consumer` has read.
  std::optional<Step> first_step;
  /// Registers under this name. Retention then keeps each step until the callback has returned from it. After a
  /// restart a consumer may see its last steps again.
  std::string consumer;
  /// How long to reconnect while no node is reachable.
  std::chrono::duration<double> timeout = std::chrono::minutes(10);
};

class Cluster;

/// Methods block, and throw Error with the cause. One thread at a time.
class Client {
 public:
  /// Raises the process's soft limit of open files to the hard one, since a read connects to every node.
  explicit Client(const ClusterLocation& location);
  ~Client();

  /// From the most current node that answers, or from the directories if none does.
  [[nodiscard]] ClusterStatus get_status();

  /// Passes the committed steps in order, without gaps or repeats, across node failures. Returns when the run has
  /// finished or stopped, or `consume_step` returns false. Throws if the run fails. `consume_step` may call read_step.
  void watch(const WatchOptions& options, const std::function<bool(const CommittedStep&)>& consume_step);

  /// The steps that retention has kept, in ascending order. Reads no patch. Throws if only stale nodes answer.
  [[nodiscard]] std::vector<SavedStep> list_saved_steps();
  /// Passes the verified patches of a saved step in id order, possibly on another thread. A step that is only in the
  /// archive needs that in `directories`, or under the same path as on the nodes. `consume_patch` must not call this
  /// Client.
  void read_step(Step step, const std::function<void(const PatchData&)>& consume_patch);

  /// Ends the run at a committed step, from which it can resume. Returns that step, which is acknowledged. A run that
  /// was paused may resume from a later one, which the lost nodes may have acknowledged.
  Step stop_run();
  /// Returns when the node, given by name or address, has handed over its patches and copies and has left.
  /// Throws if it fails or is evicted before that.
  void drain_node(const std::string& node);
  /// Retention no longer waits for the consumer.
  void remove_consumer(const std::string& name);

 private:
  std::unique_ptr<Cluster> cluster_;
};

}  // namespace nudge
