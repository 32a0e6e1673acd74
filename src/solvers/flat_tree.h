// Replaces a stored gather tree of several tiers by one of depth 1, for the rest of a step. A round trip then has 2
// hops between nodes instead of up to 6. The root adds summaries in the order of the stored tree, so no result changes.
//
// A stored tree names only a patch's parent and children, but a receiver must name its senders. So in one stage of each
// step, a global sum tells all patches the root and the number of members, while their ids go up the stored tree.
// See journal/exchange-chain.md.
#pragma once

#include "solvers/tree_discovery.h"

namespace nudge::mesh {

/// With more members, the root's messages cost more time than the hops that they save.
inline constexpr std::size_t kMaxFlatMemberCount = 2048;

class FlatTree {
 public:
  /// Nothing if no tree of `discovery` has several clusters and could be small enough. `block` has Lifetime::kStep.
  [[nodiscard]] static std::optional<FlatTree> compile_tree(Program& program, const TreeDiscovery& discovery,
                                                            BlockId block);

  /// The neighbors in the flat tree, which are `stored_neighbors` if that has too many members. Nothing unless the
  /// tasks of declare_tasks have run for this tree.
  [[nodiscard]] std::optional<TreeNeighbors> find_neighbors(const PatchEditor& patch,
                                                            std::span<const std::uint64_t> stored_neighbors) const;
  /// For the root's task that calls GatherTree::receive_summary, which must read the block.
  [[nodiscard]] std::span<const std::uint64_t> read_child_counts(const TaskContext& task) const;
  [[nodiscard]] BlockId get_block() const { return block_; }

  // `stored_tree` has a tag of its own.
  void declare_tasks(const PatchStage& stage, StageBuilder& builder, const GatherTree& stored_tree,
                     TaskType task_type) const;
  void run_task(const PatchStage& stage, TaskContext& task, const GatherTree& stored_tree) const;

 private:
  enum Phase : std::uint8_t { kCountMembers, kSendMembers, kStoreTree };

  FlatTree(const TreeDiscovery& discovery, BlockId block) : discovery_(&discovery), block_(block) {}

  const TreeDiscovery* discovery_;
  /// Holds the axes, the TreeNeighbors unless the stored ones remain, and on the root the members' child counts.
  BlockId block_;
};

}  // namespace nudge::mesh
