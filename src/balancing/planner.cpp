#include "balancing/planner.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "balancing/layout_selector.h"

namespace nudge {
namespace {

double count_workers(const View& view, NodeId member) {
  return std::max(view.get_members()[view.find_rank(member).value()].worker_count, 1U);
}

/// A barrier per step, and a repartition by patches per worker in id order whenever the set of patches has changed.
class BarrierPlanner final : public Planner {
 public:
  explicit BarrierPlanner(const PlannerContext& context) : view_(context.view), owners_(list_owners(*view_)) {}

  Plan create_first_plan(const TileMap& /*map*/) override { return {.request = {.counts_patches = true}}; }

  Plan create_plan(Step /*step*/, Survey survey, const TileTable& table) override {
    Plan plan = create_first_plan(table.get_last_map());
    if (partitioned_checksum_ == survey.id_checksum) return plan;
    if (survey.tiles.empty()) {
      plan.request.max_tile_seconds = 0;
      plan.step_count = 0;
      return plan;
    }
    partitioned_checksum_ = survey.id_checksum;
    MoveProblem problem{.tiles = std::move(survey.tiles)};
    for (const NodeId owner : owners_) {
      const NodeLoad& load = survey.nodes.at(view_->find_rank(owner).value());
      problem.nodes.push_back({.id = owner,
                               .time_factor = 1 / count_workers(*view_, owner),
                               .size_bytes = load.size_bytes,
                               .memory_budget_bytes = load.memory_budget_bytes});
    }
    MovePlan ranges = cut_ranges(problem);
    plan.map = ranges.exceeds_memory_budget ? move_tiles(problem, table.get_last_map()).map : std::move(ranges.map);
    return plan;
  }

 private:
  ViewPointer view_;
  std::vector<NodeId> owners_;
  std::optional<std::uint64_t> partitioned_checksum_;
};

/// For tests: gives the patches to random nodes at every opportunity.
class ShufflePlanner final : public Planner {
 public:
  explicit ShufflePlanner(const PlannerContext& context) : context_(context), owners_(list_owners(*context.view)) {}

  Plan create_first_plan(const TileMap& /*map*/) override {
    return {.request = {.max_tile_seconds = 0, .counts_patches = true},
            .overlap_step_count = draw_index(3) == 0 ? 1U : 0U};
  }

  Plan create_plan(Step /*step*/, Survey survey, const TileTable& table) override {
    Plan plan = create_first_plan(table.get_last_map());
    if (draw_index(4) == 0) {
      plan.map.emplace(choose_lattice(context_.application.get_tile_grid(), owners_.size(), 1 + draw_index(2)),
                       owners_);
      return plan;
    }
    std::vector<TileAssignment> assignments;
    assignments.reserve(survey.tiles.size());
    for (const TileLoad& tile : survey.tiles)
      assignments.push_back({tile.patches, owners_[draw_index(owners_.size())]});
    plan.map = table.get_last_map();
    plan.map->assign_ranges(assignments);
    return plan;
  }

 private:
  [[nodiscard]] std::uint64_t draw_index(std::uint64_t count) const {
    return context_.platform.process.generate_random() % count;
  }

  PlannerContext context_;
  std::vector<NodeId> owners_;
};

}  // namespace

std::vector<std::string> list_policy_names() { return {kDefaultPolicyName, "none", "barrier", "shuffle"}; }

void validate_policy_name(const std::string& name) {
  const std::vector<std::string> names = list_policy_names();
  if (std::ranges::count(names, name) == 0) {
    throw_error("unknown policy '{}': the policies are {}", name, fmt::join(names, ", "));
  }
}

std::unique_ptr<Planner> create_planner(const std::string& policy_name, const PlannerContext& context) {
  if (policy_name == "barrier") return std::make_unique<BarrierPlanner>(context);
  if (policy_name == "shuffle") return std::make_unique<ShufflePlanner>(context);
  return policy_name == "none" ? nullptr : create_tile_planner(context);
}

TileMap create_initial_map(const PlannerContext& context, const BenchmarkResult& benchmark) {
  const Application& application = context.application;
  const std::vector<NodeId> owners = list_owner_shares(*context.view);
  const TilePosition grid = application.get_tile_grid();
  const double tiles_per_node = static_cast<double>(grid[0] * grid[1] * grid[2]) / static_cast<double>(owners.size());
  const double compact_remote_share = std::pow(tiles_per_node, -1.0 / std::max(count_dimensions(grid), 1));
  // A placement benchmark misses rare jumps of the cost, which larger blocks would concentrate. So only surveys choose
  // those.
  const bool prefers_lattice = benchmark.patch_count > 0 && tiles_per_node > 1 &&
                               estimate_first_step_seconds(benchmark, 1, tiles_per_node) <
                                   estimate_first_step_seconds(benchmark, compact_remote_share, 1);
  TileMap map = prefers_lattice ? TileMap(choose_lattice(grid, owners.size(), 1), owners)
                                : TileMap::create_compact(application, owners);
  const double patch_count = std::max(benchmark.patch_count, 1.0);
  context.platform.process.log(
      LogLevel::kDebug, fmt::format("placement benchmark of {} patches: mean task time {:.3g} s, deviation {:.3g} s, "
                                    "{:.0f} halo bytes at {:.3g} s. "
                                    "The placement is {}",
                                    benchmark.patch_count, benchmark.task_seconds / patch_count,
                                    benchmark.deviation_seconds / patch_count, benchmark.halo_bytes / patch_count,
                                    benchmark.seconds_per_byte / patch_count, describe_layout(map)));
  return map;
}

std::vector<NodeId> list_owners(const View& view) {
  const bool has_active_member = std::ranges::any_of(view.get_members(), &Member::is_active);
  std::vector<NodeId> owners;
  for (const Member& member : view.get_members()) {
    if (!has_active_member || member.is_active()) owners.push_back(member.id);
  }
  return owners;
}

std::vector<NodeId> list_owner_shares(const View& view) { return list_owner_shares(view, list_owners(view)); }

std::vector<NodeId> list_owner_shares(const View& view, const std::vector<NodeId>& owners) {
  constexpr double kMaxRelativeError = 1.0 / 16;
  constexpr double kMaxMeanShareCount = 16;
  std::vector<double> worker_counts;
  worker_counts.reserve(owners.size());
  for (const NodeId owner : owners) worker_counts.push_back(count_workers(view, owner));
  const double min_share_workers =
      std::reduce(worker_counts.begin(), worker_counts.end()) / static_cast<double>(owners.size()) / kMaxMeanShareCount;
  // The largest share that divides all worker counts, nearly. Each further share of an owner adds halo peers.
  const double min_worker_count = std::ranges::min(worker_counts);
  double share_workers = min_worker_count;
  const auto is_inexact = [&](double count) {
    return std::abs(std::remainder(count, share_workers)) > kMaxRelativeError * count;
  };
  for (int divisor = 2; std::ranges::any_of(worker_counts, is_inexact); ++divisor)
    share_workers = min_worker_count / divisor;
  share_workers = std::max(share_workers, min_share_workers);
  std::vector<NodeId> shares;
  for (std::size_t index = 0; index < owners.size(); ++index)
    shares.insert(shares.end(), std::max(std::lround(worker_counts[index] / share_workers), 1L), owners[index]);
  return shares;
}

}  // namespace nudge
