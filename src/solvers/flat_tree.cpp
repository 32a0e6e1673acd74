#include "solvers/flat_tree.h"

namespace nudge::mesh {
namespace {

/// The elements of the global sum for each component.
enum ComponentSum : std::uint8_t { kMemberCount, kRootOffset, kComponentSumCount };

}  // namespace

std::optional<FlatTree> FlatTree::compile_tree(const Program& program, const TreeDiscovery& discovery, BlockId block) {
  const RootPartition& partition = discovery.get_partition();
  for (std::size_t component = 0; can_have_levels(program) && component < partition.count_components(); ++component) {
    const std::vector<std::size_t>& clusters = partition.get_cluster_indices(component);
    std::size_t root_count = 0;
    for (const std::size_t cluster : clusters) root_count += partition.get_cluster(cluster).roots.size();
    if (clusters.size() > 1 && root_count <= kMaxFlatMemberCount) return FlatTree(discovery, block);
  }
  return std::nullopt;
}

std::optional<TreeNeighbors> FlatTree::find_neighbors(const PatchEditor& patch,
                                                      std::span<const std::uint64_t> stored_neighbors) const {
  ArrayUnpacker arrays(patch.read_block(block_));
  if (arrays.is_at_end() || arrays.read_value<std::uint64_t>() != discovery_->get_axes().to_ulong())
    return std::nullopt;
  auto neighbors = arrays.read_array<std::uint64_t>();
  if (neighbors.empty()) neighbors = stored_neighbors;
  return TreeNeighbors(neighbors.begin(), neighbors.end());
}

std::span<const std::uint64_t> FlatTree::read_child_counts(const TaskContext& task) const {
  ArrayUnpacker arrays(task.read_block(block_));
  arrays.read_value<std::uint64_t>();
  arrays.read_array<std::uint64_t>();
  return arrays.read_array<std::uint64_t>();
}

std::size_t FlatTree::find_component(PatchId patch) const {
  const RootPartition& partition = discovery_->get_partition();
  return partition.get_cluster(partition.find_cluster_index(patch)).component;
}

PatchId FlatTree::get_leading_root(std::size_t component) const {
  const RootPartition& partition = discovery_->get_partition();
  return partition.get_cluster(partition.get_cluster_indices(component).front()).leading_root;
}

void FlatTree::declare_count(const PatchStage& stage, StageBuilder& builder) {
  builder.contributes(get_private_reduction_key(stage).round, ReductionOperator::kSum, Lifetime::kStep);
}

void FlatTree::count_member(const PatchStage& stage, TaskContext& task, const GatherTree& stored_tree) const {
  const std::size_t component = find_component(stage.id);
  std::vector<double> values(kComponentSumCount * (component + 1));
  const std::span<double> sums = std::span(values).last(kComponentSumCount);
  sums[kMemberCount] = 1;
  if (stored_tree.is_root())
    sums[kRootOffset] = static_cast<double>(stage.id.value - get_leading_root(component).value);
  task.contribute(get_private_reduction_key(stage).round, values);
}

void FlatTree::declare_store(const PatchStage& stage, StageBuilder& builder, const GatherTree& stored_tree) const {
  builder.writes(block_).awaits(get_private_reduction_key(stage));
  if (stored_tree.is_root()) stored_tree.declare_received_records(builder);
}

void FlatTree::store_tree(const PatchStage& stage, TaskContext& task, const GatherTree& stored_tree) const {
  const std::size_t component = find_component(stage.id);
  const std::span<const double> sums =
      task.get_reduction(get_private_reduction_key(stage)).subspan(kComponentSumCount * component);
  TreeNeighbors neighbors;
  std::vector<std::uint64_t> child_counts;
  if (sums[kMemberCount] <= kMaxFlatMemberCount) {
    neighbors = {1, get_leading_root(component).value + static_cast<std::uint64_t>(sums[kRootOffset])};
    for (const GatheredRecord& member :
         stored_tree.is_root() ? stored_tree.receive_records(task) : std::vector<GatheredRecord>()) {
      if (member.patch != stage.id) neighbors.push_back(member.patch.value);
      child_counts.push_back(member.child_count);
    }
  }
  ArrayPacker arrays;
  arrays.append_value(std::uint64_t{discovery_->get_axes().to_ulong()});
  arrays.append_array(neighbors);
  arrays.append_array(child_counts);
  store_bytes(task, block_, arrays.get_bytes());
}

}  // namespace nudge::mesh
