// Storage on simulated machines, under a control plane that the test drives.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "archive/offline_reader.h"
#include "simulator/simulator.h"
#include "storage/retention.h"

namespace nudge {

/// What the replicated log would hold.
struct SharedLog {
  RunSettings settings{.final_step = {1'000'000}};
  Variables variables;
  std::vector<CommitRecord> commits;
  RecoveryPoint recovery_point;
  Epoch epoch;
  RunState state = RunState::kRunning;
  std::string failure;
  std::map<std::string, std::string> pause_reasons;  ///< By source.
  bool are_commits_held = false;                     ///< Proposed commits are then dropped.
  bool are_owners_known = true;                      ///< The owner of an id has the rank `id % member_count`.
};

/// Each patch has a block that every step rewrites, and one of which a step rewrites one chunk.
struct PatchLayout {
  std::uint64_t patch_count = 12;
  std::uint64_t rewritten_bytes = 3000;
  std::uint64_t static_chunk_count = 0;
  bool is_compressed = false;  ///< Two thirds of the chunks are then written as frames.
};

class StorageCluster {
 public:
  explicit StorageCluster(std::size_t node_count, const PatchLayout& layout = {}, const RunSettings& settings = {},
                          bool has_archive = false, std::size_t worker_count = 1);

  /// With the running nodes as members. Node 0 is the root while it runs.
  void start_epoch();
  /// By node index. Applies from the next epoch. By default each node is its own failure domain.
  void set_failure_domains(std::vector<std::string> domains) { failure_domains_ = std::move(domains); }
  void restart_node(std::size_t index);
  void drain_node(std::size_t index);
  /// Changes the shared log's variables or state, and tells the nodes.
  void update_log(const std::function<void(SharedLog&)>& update);

  /// Hands the records of `step` to their holders, as the engine would, unless their holder has done so already.
  /// The patches of a node that has left go to other nodes.
  void compute_step(Step step);
  [[nodiscard]] bool wait_for_commit(Step step, Duration timeout = std::chrono::seconds(60));
  /// Computes and commits `count` more steps, one at a time.
  [[nodiscard]] bool commit_steps(std::uint64_t count);
  [[nodiscard]] bool wait_for_min_copies(std::uint32_t expected_count);
  [[nodiscard]] bool wait_for_min_failure_domains(std::uint32_t expected_count);
  /// As the root reports it.
  [[nodiscard]] std::optional<Redundancy> get_redundancy();
  /// Finishes the run, and waits until every node may exit.
  [[nodiscard]] bool finish_run(RunState state = RunState::kFinished);

  [[nodiscard]] PatchRecord create_record(Step step, std::uint64_t patch_index) const;
  /// The raw export of the step, from create_record.
  [[nodiscard]] Buffer get_expected_export(Step step) const;
  /// The raw export from a ClusterReader on another machine that knows only `contact_index`. Throws Error.
  [[nodiscard]] Buffer export_from_cluster(Step step, std::size_t contact_index);
  /// The raw export from an OfflineReader. Throws Error.
  [[nodiscard]] Buffer export_from_disks(const std::vector<Disk*>& disks, Step step);
  /// Over the disks of the running nodes.
  [[nodiscard]] StepVerification verify_step(Step step);

  [[nodiscard]] Simulator& get_simulator() { return simulator_; }
  [[nodiscard]] Machine& get_machine(std::size_t index) { return simulator_.get_machine(index); }
  [[nodiscard]] Storage& get_storage(std::size_t index);
  [[nodiscard]] std::vector<Disk*> list_running_disks();
  [[nodiscard]] Disk& get_archive();
  [[nodiscard]] const SharedLog& get_log() const { return log_; }
  [[nodiscard]] const CommitRecord& get_commit(Step step) const { return log_.commits.at(step.value - 1); }
  [[nodiscard]] std::uint64_t count_used_bytes();

 private:
  class TestNode;
  struct Holding {
    NodeId holder;
    Step step;  ///< Of its last record.
    std::uint64_t chunk_generation = 0;
  };

  [[nodiscard]] bool wait_for_count(std::uint32_t Redundancy::*field, std::uint32_t expected_count);
  [[nodiscard]] TestNode* find_node(std::size_t index);
  [[nodiscard]] std::vector<TestNode*> list_nodes();
  /// Runs `callback` on each running node's event loop.
  void notify_nodes(const std::function<void(TestNode&)>& callback);
  void write_patch(TestNode& node, Step step, std::uint64_t patch_index);

  std::size_t node_count_;
  PatchLayout layout_;
  SharedLog log_;
  std::vector<bool> is_draining_;
  std::vector<std::string> failure_domains_;
  std::map<std::uint64_t, Holding> holdings_;  ///< By patch index.
  Simulator simulator_;
};

}  // namespace nudge
