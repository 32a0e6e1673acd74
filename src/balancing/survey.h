// What the nodes tell the tree root about their loads.
#pragma once

#include <cereal/types/set.hpp>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "balancing/load_sampler.h"
#include "balancing/placement_benchmark.h"
#include "collective/view.h"
#include "routing/tile_map.h"
#include "scheduler/cost_function.h"

namespace nudge {

/// The rest of a larger patch is taken to be a payload that no step copies.
inline constexpr std::uint64_t kMaxCopiedBytes = 1 << 20;

struct SurveyRequest {
  /// Of a typical node. All times of a survey are those that this node would take.
  CostFunction cost;
  /// The measured ratio of the time that workers lose outside tasks to its estimate by `cost`.
  double overhead_factor = 1;
  /// If set, the survey lists the tiles, and splits those that take longer.
  std::optional<double> max_tile_seconds;
  /// If set, an active node lists only some tiles that it could give away to come down to this elapsed time.
  std::optional<double> target_seconds;
  bool counts_patches = false;  ///< Every patch counts as one second.
  /// If there are any, the survey also estimates the loads under these lattices and under TileMap::create_compact.
  std::vector<Lattice> lattices;
  std::uint64_t commit_interval = 1;
  std::optional<TileMap> candidate_map;  ///< See Survey::candidate_bytes.

  /// For `overhead` that includes no task of the application.
  [[nodiscard]] double estimate_overhead_seconds(const NodeWork& overhead) const {
    return overhead_factor * cost.estimate_seconds(overhead);
  }
  NUDGE_FIELDS(cost, overhead_factor, max_tile_seconds, target_seconds, counts_patches, lattices, commit_interval,
               candidate_map)
};

/// A range of patches that can move as a whole.
struct TileLoad {
  PatchRange patches;
  NodeId owner;
  float seconds = 0;            ///< Per step, with its halos and copies.
  float migration_seconds = 0;  ///< What a move takes at each end.
  float size_bytes = 0;
  float local_halo_seconds = 0;  ///< What its halos within the node would take per step if they were remote.
  NUDGE_FIELDS(patches, owner, seconds, migration_seconds, size_bytes, local_halo_seconds)
};

struct NodeLoad {
  Rank rank = 0;
  float seconds = 0;           ///< Of the next step.
  float finished_seconds = 0;  ///< Of the surveyed step, whose mesh may differ.
  float finished_task_seconds = 0;
  /// Per step since the previous survey: the time in which a worker was neither idle nor in tasks. Zero if unknown.
  float measured_overhead_seconds = 0;
  float time_factor = 1;  ///< The node's elapsed time for a second of the survey.
  float size_bytes = 0;
  float memory_budget_bytes = 0;
  float max_patch_bytes = 0;
  NUDGE_FIELDS(rank, seconds, finished_seconds, finished_task_seconds, measured_overhead_seconds, time_factor,
               size_bytes, memory_budget_bytes, max_patch_bytes)
};

/// The loads under another TileMap, without the fixed costs of messages.
struct LayoutLoad {
  std::vector<float> sampled_seconds;  ///< See Layouts::sample_indices.
  /// Sums over all nodes. The cost is that of changing to the map.
  double seconds = 0;
  double migration_seconds = 0;
  NUDGE_FIELDS(sampled_seconds, seconds, migration_seconds)
};

/// Surveys of disjoint sets of patches merge in any order. The members that are not containers are sums.
struct Survey {
  Token token_sum;
  std::uint64_t id_checksum = 0;
  double task_seconds = 0;
  /// The part of `task_seconds` that would stay with the owners if they lent all that they could.
  double unlendable_seconds = 0;
  /// The same if each node lends only its tasks with the fewest bytes per second, as it can under a lattice.
  double marginal_loan_seconds = 0;
  double patch_count = 0;
  double peer_count = 0;
  double message_seconds = 0;
  std::set<Step> spawn_steps;   ///< See LoadSampler.
  std::vector<NodeLoad> nodes;  ///< In any order, until index_nodes_by_rank.
  std::vector<TileLoad> tiles;
  std::vector<LayoutLoad> layouts;           ///< In the order of Layouts::maps.
  std::vector<CostFunction> costs;           ///< By the link estimates of the sampled nodes.
  std::map<NodeId, double> candidate_bytes;  ///< The size of each owner's patches under SurveyRequest::candidate_map.

  /// `other` is of other nodes, unless both are of the same single node.
  void merge_survey(const Survey& other);
  /// Afterwards `nodes[rank]` is that member's load, which is empty if it has not reported.
  void index_nodes_by_rank(Rank member_count);
  NUDGE_FIELDS(token_sum, id_checksum, task_seconds, unlendable_seconds, marginal_loan_seconds, patch_count, peer_count,
               message_seconds, spawn_steps, nodes, tiles, layouts, costs, candidate_bytes)
};

/// The maps between which the default policy chooses.
struct Layouts {
  /// `shares` is from list_owner_shares.
  Layouts(const Application& application, const std::vector<NodeId>& shares, const std::vector<Lattice>& lattices);

  std::vector<TileMap> maps;  ///< The compact map, and then those of `lattices`.
  /// Numbers up to 128 evenly spaced owners in their order. Their loads stand for all, which bounds a survey's size.
  std::map<NodeId, std::size_t> sample_indices;
  /// By sample: its owner's shares over those of a mean owner.
  std::vector<double> sample_weights;
};

/// What a move of the patch takes at each end. The new owner stores the unchanged chunks again.
[[nodiscard]] double estimate_move_seconds(const CostFunction& cost, const PatchLoad& load, std::uint64_t size_bytes);

/// Per patch of the busiest node, under a layout in which `remote_share` of the halos leave a node. The patches of a
/// block are taken to have equal costs, and different blocks independent ones. `benchmark` has patches.
[[nodiscard]] double estimate_first_step_seconds(const BenchmarkResult& benchmark, double remote_share,
                                                 double blocks_per_node);

struct SurveyContext {
  const Application& application;
  const SurveyRequest& request;
  const TileMap& map;
  const Layouts& layouts;
  NodeId self;
  std::uint64_t node_count = 1;
  double time_factor = 1;  ///< See NodeLoad.
  bool is_active = true;
  std::function<bool(NodeId)> is_connected;
};

/// Leaves the rank, the measured overhead and the memory budget of this node's NodeLoad at zero.
[[nodiscard]] Survey survey_patches(const SurveyContext& context, std::span<const PatchSample> samples,
                                    double finished_task_seconds);

}  // namespace nudge
