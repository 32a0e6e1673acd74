// Finds each patch's neighbors in the gather trees of its component, once after each regrid that changes the mesh.
//
// Without refinement they follow from the roots. Otherwise a patch knows only its links, and a receiver must name its
// senders, so:
// 1. A global minimum tells all patches the leader of each cluster of roots.
// 2. Each patch sends its links to its leader, which receives them in breadth-first order, one stage per distance.
// 3. The leader sends each its neighbors. The leaders of a component's clusters form a tree too.
#pragma once

#include <memory>

#include "mesh/patch_stage.h"
#include "solvers/gather_tree.h"
#include "solvers/root_partition.h"

namespace nudge::mesh {

/// Also without a refinement criterion, because --from keeps the refined patches of its source.
[[nodiscard]] inline bool can_have_levels(const Program& program) {
  return program.topology.get_options().max_level > 0;
}

/// If `axes` is one axis, the other one along which its lines can be cut into slices that no interpolation couples.
[[nodiscard]] std::optional<int> find_slice_axis(const Program& program, AxisSet axes);

class TreeDiscovery final : public Operation {
 public:
  explicit TreeDiscovery(AxisSet axes) : Operation("discover_gather_tree"), axes_(axes) {}

  void compile(Program& program) override;
  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    return !stage.descriptor.operation_state.empty();
  }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;
  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override;
  [[nodiscard]] bool can_prefetch() const override { return false; }

  /// Valid after this operation. `merges_records` is true if inner patches send less than they receive.
  [[nodiscard]] TreeNeighbors get_neighbors(const PatchStage& stage, const PatchEditor& patch,
                                            bool merges_records) const;

  /// After compile. It is empty unless a discovery is under way.
  [[nodiscard]] BlockId get_search_block() const { return search_block_; }

 private:
  /// The first word of the operation_state. The others are the patches with which the stage communicates.
  enum Phase : std::uint8_t { kElectLeaders, kSendLinks, kReceiveNeighbors, kReceiveLinks, kSendNeighbors };

  [[nodiscard]] ReductionKey get_election_key(const PatchStage& stage) const;
  [[nodiscard]] MessageTag get_tag() const { return MessageChannel(index, 0).get_tag(); }
  [[nodiscard]] PatchId get_leader(std::span<const double> election, std::size_t cluster_index) const;
  [[nodiscard]] std::vector<PatchId> list_cluster_links(const PatchStage& stage) const;
  void run_phase(const PatchStage& stage, TaskContext& task) const;
  void receive_links(const PatchStage& stage, TaskContext& task) const;
  void store_neighbors(const PatchStage& stage, TaskContext& task, std::span<const std::uint64_t> neighbors) const;
  void send_neighbors(const PatchStage& stage, TaskContext& task) const;

  AxisSet axes_;
  std::shared_ptr<const RootPartition> partition_;
  TaskType task_type_ = 0;
  std::size_t max_tree_count_ = 1;
  BlockId neighbors_block_ = 0;  ///< Persistent: the get_cache_generation, and the TreeNeighbors.
  BlockId search_block_ = 0;     ///< On a leader: the sorted patches found, and those whose links it has not received.
};

}  // namespace nudge::mesh
