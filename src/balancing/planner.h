// The policies: from a survey to the owners of the next steps. A policy can cost time, but never change a result.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "balancing/survey.h"
#include "collective/view.h"
#include "platform/platform.h"
#include "routing/tile_table.h"

namespace nudge {

inline constexpr const char* kDefaultPolicyName = "tiles";

/// The answer to the survey of a step s.
struct Plan {
  std::optional<TileMap> map;  ///< For the steps that no node may start yet.
  SurveyRequest request;
  /// The next survey is of this many steps after the last one that the nodes may start already. Zero repeats s.
  std::uint64_t step_count = 1;
  /// The steps after the next surveyed one that run while the root decides. Zero makes the survey a barrier.
  std::uint64_t overlap_step_count = 0;
};

/// Lives on the tree root for one epoch.
class Planner {
 public:
  virtual ~Planner() = default;

  /// Members that should own no tiles. A policy may ignore them. Never called between two surveys of the same step.
  virtual void set_late_nodes(const std::set<NodeId>& /*late_nodes*/) {}
  /// Its `step_count` is ignored.
  [[nodiscard]] virtual Plan create_first_plan(const TileMap& map) = 0;
  /// `survey` is complete, and its nodes are indexed by rank.
  [[nodiscard]] virtual Plan create_plan(Step step, Survey survey, const TileTable& table) = 0;
};

struct PlannerContext {
  const Platform& platform;
  const Application& application;
  ViewPointer view;
  Step final_step;
};

/// The root's CPU time for decoding, merging and answering reports that list tiles. See journal/growing-callbacks.md.
[[nodiscard]] constexpr Duration estimate_planning_time(std::size_t node_count, std::size_t tile_count) {
  return std::chrono::nanoseconds(2000 * node_count + 1000 * tile_count);
}
/// The same for any survey. See journal/scale-limits.md.
[[nodiscard]] constexpr Duration estimate_survey_time(std::size_t node_count, std::size_t tile_count) {
  return tile_count > 0 ? estimate_planning_time(node_count, tile_count) : std::chrono::nanoseconds(600 * node_count);
}

[[nodiscard]] std::vector<std::string> list_policy_names();
/// Throws Error, with the valid names, if `name` is unknown.
void validate_policy_name(const std::string& name);
/// Null for the policy that never moves a tile.
[[nodiscard]] std::unique_ptr<Planner> create_planner(const std::string& policy_name, const PlannerContext& context);
/// The map with which a run starts.
[[nodiscard]] TileMap create_initial_map(const PlannerContext& context, const BenchmarkResult& benchmark);

/// The members that are not draining, in rank order, or all if there is none.
[[nodiscard]] std::vector<NodeId> list_owners(const View& view);
/// The same with each owner repeated in proportion to its workers, for a TileMap that deals equal shares.
[[nodiscard]] std::vector<NodeId> list_owner_shares(const View& view);
/// The same for `owners`, which are some members of `view`.
[[nodiscard]] std::vector<NodeId> list_owner_shares(const View& view, const std::vector<NodeId>& owners);

[[nodiscard]] std::unique_ptr<Planner> create_tile_planner(const PlannerContext& context);

}  // namespace nudge
