// The default policy. docs/stealing.md explains it.
#include <algorithm>
#include <cmath>

#include "balancing/layout_selector.h"
#include "balancing/planner.h"
#include "collective/tree.h"

namespace nudge {
namespace {

/// A load within this share of the mean counts as balanced.
constexpr double kLoadTolerance = 0.03;
/// Surveys that lead to no move take this share of the root's time.
constexpr double kSurveyTimeShare = 0.005;
/// The largest tile, as a share of a node's load. New ranges can be cut finely, since that adds no halo peers.
constexpr double kMaxLatticeTileShare = 1.0 / 4;
constexpr double kMaxCompactTileShare = 1.0 / 128;
/// The gain of moves is averaged over this many steps.
constexpr double kGainMemoryStepCount = 8;

class TilePlanner final : public Planner {
 public:
  explicit TilePlanner(const PlannerContext& context)
      : context_(context), layout_selector_(context.application, list_owners(*context.view)) {
    for (const NodeId owner : list_owners(*context.view)) nodes_.push_back({.id = owner, .imbalanced_step_count = 0});
  }

  Plan create_first_plan(const TileMap& map) override {
    cost_ = CostFunction(context_.platform.network.get_link_estimate(), context_.view->get_members()[0].worker_count);
    return {.request = {.cost = cost_, .lattices = layout_selector_.get_lattices()},
            .overlap_step_count = map.is_compact() ? 0U : 1U};
  }

  Plan create_plan(Step step, Survey survey, const TileMap& map) override {
    std::optional<TileMap> new_map;
    if (step != surveyed_step_) {
      observe_loads(step, survey);
      new_map = layout_selector_.add_observation(
          {survey, nodes_, step_count_, estimate_finished_step_seconds(survey), unlendable_share_}, map);
      price_seconds_ = 0;
    }
    if (new_map) {
      for (MoveProblem::Node& node : nodes_) node.lost_seconds = node.imbalanced_step_count = 0;
    } else if (should_try_moves()) {
      if (survey.tiles.empty()) return {.request = {cost_, get_max_tile_seconds(map)}, .step_count = 0};
      new_map = plan_moves(std::move(survey), map);
    }
    return schedule_survey(std::move(new_map), map);
  }

 private:
  void observe_loads(Step step, const Survey& survey) {
    step_count_ = surveyed_step_ == Step{} ? 1 : static_cast<double>(step.value - surveyed_step_.value);
    surveyed_step_ = step;
    observed_step_count_ += step_count_;
    recent_gain_seconds_ *= std::exp(-step_count_ / kGainMemoryStepCount);
    unlendable_share_ = survey.task_seconds > 0 ? survey.unlendable_seconds / survey.task_seconds : 1;

    double total_seconds = 0;
    std::size_t loaded_node_count = 0;
    std::vector<CostFunction> costs;
    for (const auto& [id, load] : survey.nodes) {
      total_seconds += load.seconds;
      loaded_node_count += load.seconds > 0 || load.size_bytes > 0 ? 1 : 0;
      costs.push_back(load.cost);
    }
    const auto median = costs.begin() + std::ssize(costs) / 2;
    std::ranges::nth_element(costs, median, {}, [](const CostFunction& cost) {
      return cost.estimate_seconds({.message_count = 1}) * cost.estimate_seconds({.transferred_bytes = 1});
    });
    next_cost_ = *median;

    double total_speed = 0;
    for (MoveProblem::Node& node : nodes_) {
      const NodeLoad& load = survey.nodes.at(node.id);
      node = {node.id,
              load.seconds,
              load.time_factor,
              load.size_bytes,
              load.memory_budget_bytes,
              node.lost_seconds,
              node.imbalanced_step_count};
      total_speed += 1 / node.time_factor;
      loaded_node_count -= load.seconds > 0 || load.size_bytes > 0 ? 1 : 0;
    }
    has_draining_load_ = loaded_node_count > 0;
    mean_seconds_ = total_seconds / total_speed;
    max_seconds_ = 0;
    for (MoveProblem::Node& node : nodes_) {
      max_seconds_ = std::max(max_seconds_, node.seconds * node.time_factor);
      const double excess_seconds =
          std::abs(node.seconds * node.time_factor - mean_seconds_) - kLoadTolerance * mean_seconds_;
      node.lost_seconds = excess_seconds > 0 ? node.lost_seconds + step_count_ * unlendable_share_ * excess_seconds : 0;
      node.imbalanced_step_count = excess_seconds > 0 ? node.imbalanced_step_count + step_count_ : 0;
    }
  }

  /// What the surveyed step's imbalance and the moves before it would cost on the next step's mesh.
  [[nodiscard]] double estimate_finished_step_seconds(const Survey& survey) const {
    double total_seconds = 0;
    double total_speed = 0;
    double max_seconds = 0;
    for (const MoveProblem::Node& node : nodes_) {
      const double seconds = survey.nodes.at(node.id).finished_seconds;
      total_seconds += seconds;
      total_speed += 1 / node.time_factor;
      max_seconds = std::max(max_seconds, seconds * node.time_factor);
    }
    // No move could have prevented the imbalance of an epoch's first survey.
    const double imbalance =
        observed_step_count_ > 1 && total_seconds > 0 ? max_seconds * total_speed / total_seconds : 1;
    return estimate_step_seconds(mean_seconds_, imbalance * mean_seconds_, unlendable_share_) +
           price_seconds_ / step_count_;
  }

  [[nodiscard]] double get_max_lost_seconds() const {
    return std::ranges::max(nodes_, {}, &MoveProblem::Node::lost_seconds).lost_seconds;
  }

  [[nodiscard]] bool should_try_moves() const {
    return has_draining_load_ || get_max_lost_seconds() > std::max(estimate_survey_seconds(), retry_lost_seconds_);
  }

  [[nodiscard]] std::optional<TileMap> plan_moves(Survey survey, const TileMap& map) {
    // A tile has two neighbors per dimension, whose owners may be peers already.
    const auto node_count = static_cast<double>(nodes_.size());
    const double new_peer_count = 2 * count_dimensions(context_.application.get_tile_grid()) *
                                  std::max(1 - (survey.peer_count / node_count + 1) / node_count, 0.0);
    MoveProblem problem{nodes_, std::move(survey.tiles), cost_.estimate_seconds({.new_link_count = new_peer_count}),
                        new_peer_count * survey.message_seconds / std::max(survey.peer_count, 1.0)};
    MovePlan moves = map.is_compact() ? cut_ranges(std::move(problem)) : move_tiles(std::move(problem), map);
    const double gain_seconds = max_seconds_ - moves.max_seconds;
    const bool is_profitable = !map.is_compact() || (gain_seconds > kLoadTolerance * mean_seconds_ / 2 &&
                                                     moves.price_seconds <= get_max_lost_seconds());
    if (!has_draining_load_ && (moves.involved_nodes.empty() || !is_profitable)) {
      retry_lost_seconds_ = std::min(2 * get_max_lost_seconds(), mean_seconds_ / 2);
      return std::nullopt;
    }
    retry_lost_seconds_ = 0;
    price_seconds_ = moves.price_seconds;
    recent_gain_seconds_ += unlendable_share_ * std::max(gain_seconds, 0.0) / kGainMemoryStepCount;
    std::ranges::sort(moves.involved_nodes);
    for (MoveProblem::Node& node : nodes_) {
      if (std::ranges::binary_search(moves.involved_nodes, node.id)) node.lost_seconds = node.imbalanced_step_count = 0;
    }
    return std::move(moves.map);
  }

  /// The more the recent moves have gained, the sooner the next survey comes, and the sooner its moves take effect.
  [[nodiscard]] Plan schedule_survey(std::optional<TileMap> new_map, const TileMap& map) {
    cost_ = next_cost_;
    Plan plan{std::move(new_map), {.cost = cost_, .lattices = layout_selector_.get_lattices()}};
    const double survey_seconds = estimate_survey_seconds();
    if (recent_gain_seconds_ > survey_seconds) {
      plan.request.max_tile_seconds = get_max_tile_seconds(plan.map ? *plan.map : map);
      return plan;
    }
    const double seconds_per_step = kSurveyTimeShare * mean_seconds_ + recent_gain_seconds_ / 2;
    const auto interval = static_cast<std::uint64_t>(survey_seconds < observed_step_count_ * seconds_per_step
                                                         ? survey_seconds / seconds_per_step
                                                         : observed_step_count_);
    plan.overlap_step_count = std::max<std::uint64_t>(interval / 8, 1);
    plan.step_count = std::max(interval, plan.overlap_step_count + 1) - plan.overlap_step_count;
    return plan;
  }

  /// On the root, which exchanges two messages with each child.
  [[nodiscard]] double estimate_survey_seconds() const {
    const View& view = *context_.view;
    const auto child_count = static_cast<double>(find_tree_position(view, view.get_id(0)).children.size());
    return cost_.estimate_seconds({.message_count = 2 * child_count}) +
           to_seconds(context_.platform.network.get_link_estimate().round_trip);
  }

  [[nodiscard]] double get_max_tile_seconds(const TileMap& map) const {
    return mean_seconds_ * (map.is_compact() ? kMaxCompactTileShare : kMaxLatticeTileShare);
  }

  PlannerContext context_;
  LayoutSelector layout_selector_;
  std::vector<MoveProblem::Node> nodes_;
  CostFunction cost_;       ///< Of the current survey.
  CostFunction next_cost_;  ///< The median of the nodes' own.
  Step surveyed_step_;
  double step_count_ = 0;  ///< Between the last two surveyed steps.
  double observed_step_count_ = 0;
  double mean_seconds_ = 0;
  double max_seconds_ = 0;
  double unlendable_share_ = 1;
  bool has_draining_load_ = false;
  double price_seconds_ = 0;        ///< Of the moves after the last survey.
  double recent_gain_seconds_ = 0;  ///< Per step, from moving tiles one step sooner.
  double retry_lost_seconds_ = 0;   ///< After no move was found, the loss at which to search again.
};

}  // namespace

std::unique_ptr<Planner> create_tile_planner(const PlannerContext& context) {
  return std::make_unique<TilePlanner>(context);
}

}  // namespace nudge
