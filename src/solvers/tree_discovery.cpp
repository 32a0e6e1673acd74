#include "solvers/tree_discovery.h"

#include <set>

#include "mesh/cache_renewal.h"

namespace nudge::mesh {
namespace {

/// The ends of this many lines are 8 KiB, below which a message's fixed cost exceeds that of its bytes.
constexpr std::size_t kMinSliceLineCount = 128;
constexpr int kMaxSliceCount = 64;

std::span<const std::uint64_t> get_peers(const PatchStage& stage) {
  return std::span(stage.descriptor.operation_state).subspan(1);
}

}  // namespace

std::optional<int> find_slice_axis(const Program& program, AxisSet axes) {
  for (int axis = program.topology.get_dimension_count() - 1; axes.count() == 1 && axis >= 0; --axis) {
    if (!axes[axis] && !(can_have_levels(program) && get_refined_axes(program.topology)[axis])) return axis;
  }
  return std::nullopt;
}

void TreeDiscovery::compile(Program& program) {
  for (int earlier = 0; earlier < index && !partition_; ++earlier) {
    const auto* other = dynamic_cast<const TreeDiscovery*>(program.operations[earlier].get());
    if (other != nullptr && other->axes_ == axes_) partition_ = other->partition_;
  }
  if (!partition_) partition_ = std::make_shared<RootPartition>(program.topology, axes_, can_have_levels(program));
  task_type_ = program.add_task_type(name, std::bind_front(&TreeDiscovery::run_phase, this));
  neighbors_block_ = program.reserve_block("gather tree " + axes_.to_string());
  search_block_ = program.reserve_block("gather tree search");
  if (const std::optional<int> axis = find_slice_axis(program, axes_)) {
    const Index extents = PatchGrid{program.topology.get_cell_box().upper, axes_}.get_profile_extents();
    max_tree_count_ = std::clamp<std::size_t>(count_elements(extents) / kMinSliceLineCount, 1,
                                              std::min(extents[*axis], kMaxSliceCount));
  }
  if (!can_have_levels(program)) return;
  program.cache_blocks[fmt::format("{} gather trees along {} with regrid_interval {} after {} setup steps",
                                   max_tree_count_, axes_.to_string(), program.topology.get_options().regrid_interval,
                                   program.count_setup_steps())] = neighbors_block_;
}

void TreeDiscovery::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const std::uint64_t phase = stage.descriptor.operation_state.front();
  builder.add_task(task_type_, phase, TaskKind::kCommunication).writes(search_block_);
  for (const std::uint64_t peer : get_peers(stage)) {
    if (phase == kReceiveLinks) {
      builder.receives({peer}, get_tag());
    } else {
      builder.sends({peer}, get_tag());
    }
  }
  if (phase == kElectLeaders) {
    builder.contributes(get_election_key(stage).round, ReductionOperator::kMin, Lifetime::kStep);
    builder.add_task(stage.program.await_task, 0, TaskKind::kCommunication).awaits(get_election_key(stage));
  } else if (phase == kSendLinks) {
    builder.add_task(task_type_, kReceiveNeighbors, TaskKind::kCommunication).writes(neighbors_block_);
    builder.receives({get_peers(stage).front()}, get_tag());
  } else if (phase == kSendNeighbors) {
    builder.writes(neighbors_block_).awaits(get_election_key(stage));
  }
}

int TreeDiscovery::finish_stage(PatchStage& stage, StageOutcome& outcome) const {
  std::vector<std::uint64_t>& state = stage.descriptor.operation_state;
  const auto start_phase = [&](Phase phase, std::span<const PatchId> peers) {
    state.assign(1, phase);
    for (const PatchId peer : peers) {
      if (peer != stage.id) state.push_back(peer.value);
    }
    return index;
  };
  if (state.empty()) {
    const bool is_known =
        !can_have_levels(stage.program) || is_cache_valid(stage, outcome.get_patch().read_block(neighbors_block_));
    return is_known ? index + 1 : start_phase(kElectLeaders, {});
  }
  if (state.front() == kElectLeaders) {
    const PatchId leader =
        get_leader(outcome.get_reduction(get_election_key(stage)), partition_->find_cluster_index(stage.id));
    if (leader == stage.id) return start_phase(kReceiveLinks, list_cluster_links(stage));
    return start_phase(kSendLinks, {&leader, 1});
  }
  if (state.front() == kReceiveLinks) {
    ArrayUnpacker search(outcome.get_patch().read_block(search_block_));
    const auto members = search.read_array<PatchId>();
    const auto frontier = search.read_array<PatchId>();
    return frontier.empty() ? start_phase(kSendNeighbors, members) : start_phase(kReceiveLinks, frontier);
  }
  state.clear();
  return index + 1;
}

TreeNeighbors TreeDiscovery::get_neighbors(const PatchStage& stage, const PatchEditor& patch,
                                           bool merges_records) const {
  if (can_have_levels(stage.program)) {
    const auto neighbors = view_as<std::uint64_t>(patch.read_block(neighbors_block_)).subspan(1);
    return {neighbors.begin(), neighbors.end()};
  }
  const RootCluster& cluster = partition_->get_cluster(partition_->find_cluster_index(stage.id));
  const bool is_deep_tree_better = merges_records && cluster.roots.size() > kMaxDirectMemberCount;
  return list_tree_neighbors(cluster.roots, cluster.leading_root, stage.id, is_deep_tree_better ? 1 : max_tree_count_);
}

/// The round that reduction 0 would have if this operation contributed to it.
ReductionKey TreeDiscovery::get_election_key(const PatchStage& stage) const {
  return {stage.step, static_cast<std::uint64_t>(index + 1) * kMaxReductionCount};
}

PatchId TreeDiscovery::get_leader(std::span<const double> election, std::size_t cluster_index) const {
  return partition_->get_cluster(cluster_index).leading_root + static_cast<std::uint64_t>(election[cluster_index]);
}

std::vector<PatchId> TreeDiscovery::list_cluster_links(const PatchStage& stage) const {
  const std::size_t cluster_index = partition_->find_cluster_index(stage.id);
  std::vector<PatchId> patches;
  for (const Link& link : stage.get_links()) {
    if (partition_->find_cluster_index(link.id) == cluster_index) add_handle(patches, link.id);
  }
  return patches;
}

void TreeDiscovery::run_phase(const PatchStage& stage, TaskContext& task) const {
  switch (static_cast<Phase>(task.get_argument())) {
    case kElectLeaders: {
      const std::size_t cluster_index = partition_->find_cluster_index(stage.id);
      const PatchId root = partition_->find_root(stage.id);
      if (root != partition_->get_cluster(cluster_index).leading_root) return;
      std::vector<double> id_offsets(cluster_index + 1, std::numeric_limits<double>::infinity());
      id_offsets.back() = static_cast<double>(stage.id.value - root.value);
      return task.contribute(get_election_key(stage).round, id_offsets);
    }
    case kSendLinks: {
      const std::vector<PatchId> patches = list_cluster_links(stage);
      return send_bytes(task, {get_peers(stage).front()}, get_tag(), std::as_bytes(std::span(patches)));
    }
    case kReceiveNeighbors:
      return store_neighbors(stage, task, view_as<std::uint64_t>(task.receive({get_peers(stage).front()}, get_tag())));
    case kReceiveLinks:
      return receive_links(stage, task);
    case kSendNeighbors:
      return send_neighbors(stage, task);
  }
}

void TreeDiscovery::receive_links(const PatchStage& stage, TaskContext& task) const {
  std::vector<PatchId> members;
  if (const ConstBytes block = task.read_block(search_block_); block.empty()) {
    members = list_cluster_links(stage);
    add_handle(members, stage.id);
    std::ranges::sort(members);
  } else {
    std::ranges::copy(ArrayUnpacker(block).read_array<PatchId>(), std::back_inserter(members));
  }
  std::set<PatchId> frontier;
  for (const std::uint64_t peer : get_peers(stage)) {
    for (const PatchId patch : view_as<PatchId>(task.receive({peer}, get_tag()))) {
      if (!std::ranges::binary_search(members, patch)) frontier.insert(patch);
    }
  }
  std::ranges::inplace_merge(members, members.insert(members.end(), frontier.begin(), frontier.end()));
  ArrayPacker search;
  search.append_array(members);
  search.append_array(std::vector(frontier.begin(), frontier.end()));
  store_bytes(task, search_block_, search.get_bytes());
}

void TreeDiscovery::send_neighbors(const PatchStage& stage, TaskContext& task) const {
  const auto members = ArrayUnpacker(task.read_block(search_block_)).read_array<PatchId>();
  for (const std::uint64_t peer : get_peers(stage)) {
    const TreeNeighbors neighbors = list_tree_neighbors(members, stage.id, {peer}, max_tree_count_);
    send_bytes(task, {peer}, get_tag(), std::as_bytes(std::span(neighbors)));
  }
  const std::span<const double> election = task.get_reduction(get_election_key(stage));
  const std::size_t component = partition_->get_cluster(partition_->find_cluster_index(stage.id)).component;
  const std::span<const std::size_t> clusters = partition_->get_cluster_indices(component);
  TreeNeighbors neighbors = list_tree_neighbors(members, stage.id, stage.id, max_tree_count_);
  const std::size_t rank = std::ranges::find(clusters, partition_->find_cluster_index(stage.id)) - clusters.begin();
  const std::vector<std::size_t> ranks = list_tree_ranks(rank, clusters.size(), 0);
  neighbors[1] = get_leader(election, clusters[ranks.front()]).value;
  for (const std::size_t child : std::span(ranks).subspan(1))
    neighbors.push_back(get_leader(election, clusters[child]).value);
  store_neighbors(stage, task, neighbors);
  store_bytes(task, search_block_, {});
}

void TreeDiscovery::store_neighbors(const PatchStage& stage, TaskContext& task,
                                    std::span<const std::uint64_t> neighbors) const {
  const auto stored = view_as<std::uint64_t>(
      task.resize_block(neighbors_block_, sizeof(std::uint64_t) + neighbors.size_bytes(), Lifetime::kPersistent));
  stored.front() = get_cache_generation(stage.program, stage.step);
  std::ranges::copy(neighbors, stored.begin() + 1);
}

}  // namespace nudge::mesh
