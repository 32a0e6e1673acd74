// Replaces a stored gather tree of several tiers by one of depth 1, for the rest of a step. A round trip then has 2
// hops between nodes instead of up to 6. The root adds summaries in the order of the stored tree, so no result changes.
//
// A stored tree names only a patch's parent and children, but a receiver must name its senders. So the first gather of
// a step uses the stored tree, and its records tell the root the members. Meanwhile a global sum tells all patches the
// root and the number of members. See journal/exchange-chain.md.
#pragma once

#include "solvers/tree_discovery.h"

namespace nudge::mesh {

/// With more members, the root's messages cost more time than the hops that they save.
inline constexpr std::size_t kMaxFlatMemberCount = 2048;

class FlatTree {
 public:
  /// Nothing if no tree of `discovery` has several clusters and could be small enough. `block` has Lifetime::kStep.
  [[nodiscard]] static std::optional<FlatTree> compile_tree(const Program& program, const TreeDiscovery& discovery,
                                                            BlockId block);

  /// For the task that calls count_member, in the stage of the first gather.
  static void declare_count(const PatchStage& stage, StageBuilder& builder);
  void count_member(const PatchStage& stage, TaskContext& task, const GatherTree& stored_tree) const;
  /// For the task that calls store_tree, in the next stage. The runtime would delay the messages of a stage that awaits
  /// a reduction.
  void declare_store(const PatchStage& stage, StageBuilder& builder, const GatherTree& stored_tree) const;
  void store_tree(const PatchStage& stage, TaskContext& task, const GatherTree& stored_tree) const;

  /// The neighbors in the flat tree, which are `stored_neighbors` if that has too many members. Nothing before
  /// store_tree.
  [[nodiscard]] std::optional<TreeNeighbors> find_neighbors(const PatchEditor& patch,
                                                            std::span<const std::uint64_t> stored_neighbors) const;
  /// The argument of GatherTree::receive_summary. The task must read get_block.
  [[nodiscard]] std::span<const std::uint64_t> read_child_counts(const TaskContext& task) const;
  [[nodiscard]] BlockId get_block() const { return block_; }

 private:
  FlatTree(const TreeDiscovery& discovery, BlockId block) : discovery_(&discovery), block_(block) {}

  [[nodiscard]] std::size_t find_component(PatchId patch) const;
  /// No greater than the id of the component's root, and close to it.
  [[nodiscard]] PatchId get_leading_root(std::size_t component) const;

  const TreeDiscovery* discovery_;
  /// Holds the axes, the TreeNeighbors unless the stored ones remain, and on the root the members' child counts.
  BlockId block_;
};

}  // namespace nudge::mesh
