// The default policy. docs/internals/load-balancing.md explains it.
#include <algorithm>
#include <cmath>

#include "balancing/layout_selector.h"
#include "balancing/overhead_calibrator.h"
#include "balancing/owner_selection.h"
#include "balancing/planner.h"
#include "balancing/survey_schedule.h"
#include "collective/tree.h"

#include "base/median.h"

namespace nudge {
namespace {

/// A load counts as balanced within this multiple of the median error of the predicted loads, about three standard
/// deviations. The bounds are shares of the mean load.
constexpr double kToleratedErrorCount = 4;
constexpr double kMinLoadTolerance = 0.03;
constexpr double kMaxLoadTolerance = 0.5;
/// Until it is measured in an epoch that continues a run, whose patches have averaged times.
constexpr double kInitialPredictionError = 0.05;
/// Of the tolerance. Noise alone keeps the busiest node this far above the mean.
constexpr double kNoiseFloorShare = 0.8;
/// Bounds the effect of a node's measured overhead on its share of the work.
constexpr double kMaxExcessFactor = 2;
/// For sampling a patch, which ends its visit.
constexpr double kSurveySecondsPerPatch = 5e-6;
/// In a survey that lists them.
constexpr std::size_t kTypicalTilesPerNode = 16;
/// The largest tile, as a share of a node's load. New ranges can be cut finely, since that adds no halo peers.
constexpr double kMaxLatticeTileShare = 1.0 / 4;
constexpr double kMaxCompactTileShare = 1.0 / 128;
/// A change of the late nodes waits for the next survey. So surveys are at most this far apart, unless they would take
/// more than the given share of the root's elapsed time.
struct SurveyLimit {
  double interval_seconds;
  double time_share;
};
constexpr SurveyLimit kLimitWithoutLateNodes{2, 0.005};
constexpr SurveyLimit kLimitWithLateNodes{1, 0.02};

class TilePlanner final : public Planner {
 public:
  explicit TilePlanner(const PlannerContext& context)
      : context_(context), layout_selector_(context.application, list_owner_shares(*context.view)) {
    if (context.view->get_base_step() != Step{}) prediction_error_ = kInitialPredictionError;
  }

  void set_late_nodes(const std::set<NodeId>& late_nodes) override {
    late_nodes_ = late_nodes;
    has_had_late_nodes_ |= !late_nodes.empty();
  }

  Plan create_first_plan(const TileMap& map) override {
    candidate_map_.reset();
    cost_ = CostFunction(context_.platform.network.get_link_estimate(), context_.view->get_members()[0].worker_count);
    return {.request = create_request(map, false),
            .overlap_step_count = map.is_compact() && (late_nodes_.empty() || !getenv("X_GATE")) ? 0U : 1U};
  }

  Plan create_plan(Step step, Survey survey, const TileTable& table) override {
    const bool is_new_step = std::exchange(surveyed_step_, step) != step;
    if (is_new_step) update_owners(survey, table.get_last_map());
    const TileMap map = apply_substitutes(survey, table.get_last_map());
    Plan plan;
    if (is_new_step) {
      schedule_.add_survey(step, survey.spawn_steps);
      measure_step_time();
      context_.platform.process.log(LogLevel::kDebug, "survey top");
      observe_loads(survey, map);
      candidate_map_ = select_layout(survey, map);
      is_candidate_new_layout_ = candidate_map_.has_value();
      if (!candidate_map_) candidate_map_ = restore_residues(map);
      if (candidate_map_ && may_exceed_memory_budget(survey)) {
        has_requested_tiles_ = false;
        return {.request = {.cost = cost_, .overhead_factor = overhead_factor_, .candidate_map = candidate_map_},
                .step_count = 0};
      }
    }
    std::optional<TileMap> candidate_map = std::exchange(candidate_map_, std::nullopt);
    if (candidate_map && fits_memory_budgets(survey)) plan.map = adopt_layout(std::move(*candidate_map));
    if (!plan.map &&
        (is_move_required_ ||
         (get_max_lost_seconds() > std::max(estimate_survey_seconds(true), retry_lost_seconds_) && may_moves_pay()))) {
      if (!std::exchange(has_requested_tiles_, true)) {
        // A new cut needs all tiles of a compact map.
        return {.request = {cost_, overhead_factor_, get_max_tile_seconds(map),
                            map.is_compact() ? std::nullopt : std::optional(mean_seconds_)},
                .step_count = 0};
      }
      plan.map = plan_moves(survey, map);
    }
    if (!plan.map && !substitutes_.empty()) plan.map = map;
    retry_lost_seconds_ = std::min(retry_lost_seconds_, get_max_lost_seconds() + mean_seconds_ / 2);
    if (survey.task_seconds > 0 && max_seconds_ > 0)
      schedule_.add_gain(unlendable_share_ * std::max(max_seconds_ - get_max_seconds(), 0.0));
    context_.platform.process.log(
        LogLevel::kDebug,
        fmt::format("survey of step {}: mean load {:.3g} s, maximum {:.3g} s, after moves {:.3g} s, tolerance {:.2f}",
                    step, mean_seconds_, max_seconds_, get_max_seconds(), get_tolerance()));

    cost_ = find_median(std::move(survey.costs), [](const CostFunction& cost) {
      return cost.estimate_seconds({.message_count = 1}) * cost.estimate_seconds({.transferred_bytes = 1});
    });
    overhead_factor_ = calibrator_.get_overhead_factor();
    if (!is_refining_initial_mesh()) {
      const auto next = schedule_.choose_next_survey(table.last_step, mean_seconds_, estimate_survey_seconds(),
                                                     unlendable_share_, compute_max_survey_interval());
      plan.step_count = next.step_count;
      plan.overlap_step_count = next.overlap_step_count;
    }
    const TileMap& next_map = plan.map ? *plan.map : map;
    plan.request = create_request(next_map, plan.overlap_step_count == 0 && next_map.is_compact());
    return plan;
  }

 private:
  [[nodiscard]] SurveyRequest create_request(const TileMap& map, bool lists_tiles) {
    SurveyRequest request{
        .cost = cost_, .overhead_factor = overhead_factor_, .lattices = layout_selector_.get_lattices()};
    has_requested_tiles_ = lists_tiles;
    if (lists_tiles) request.max_tile_seconds = get_max_tile_seconds(map);
    return request;
  }

  /// An owner that stays one keeps the history of its imbalance.
  void update_owners(const Survey& survey, const TileMap& map) {
    // Only new ranges take the tiles of an active node without adding halo peers.
    OwnerSelection selection = select_owners(*context_.view, late_nodes_, survey.nodes, map.is_compact());
    substitutes_ = std::move(selection.substitutes);
    idle_ranks_ = std::move(selection.idle_ranks);
    const std::vector<MoveProblem::Node> former_nodes = std::exchange(nodes_, {});
    for (const Rank rank : selection.owner_ranks) {
      const auto former = std::ranges::lower_bound(former_nodes, rank, {}, &MoveProblem::Node::rank);
      nodes_.push_back(
          former != former_nodes.end() && former->rank == rank
              ? *former
              : MoveProblem::Node{.id = context_.view->get_id(rank), .imbalanced_step_count = 0, .rank = rank});
    }
  }

  /// Changes `survey` as if the substitutes had their tiles already, and returns `map` with that change.
  [[nodiscard]] TileMap apply_substitutes(Survey& survey, TileMap map) const {
    if (substitutes_.empty()) return map;
    std::map<NodeId, NodeId> ids;
    for (const auto& [rank, substitute] : substitutes_) {
      survey.nodes[substitute].seconds += std::exchange(survey.nodes[rank].seconds, 0);
      survey.nodes[substitute].size_bytes += std::exchange(survey.nodes[rank].size_bytes, 0);
      ids.emplace(context_.view->get_id(rank), context_.view->get_id(substitute));
    }
    const auto get_substitute = [&](NodeId owner) { return ids.contains(owner) ? ids.at(owner) : owner; };
    for (TileLoad& tile : survey.tiles) tile.owner = get_substitute(tile.owner);
    map.replace_owners(get_substitute);
    return map;
  }

  /// Gives the residues of former late nodes to idle members, whole, which removes the halo peers of their division.
  [[nodiscard]] std::optional<TileMap> restore_residues(TileMap map) const {
    if (!has_had_late_nodes_ || is_move_required_ || idle_ranks_.empty() || getenv("X_NORESTORE")) return std::nullopt;
    const std::vector<std::uint64_t> residues = map.list_divided_residues(context_.application);
    if (residues.empty()) return std::nullopt;
    for (std::size_t index = 0; index < std::min(residues.size(), idle_ranks_.size()); ++index)
      map.assign_residue(context_.application, residues[index], context_.view->get_id(idle_ranks_[index]));
    return map;
  }

  void measure_step_time() {
    const TimePoint now = context_.platform.clock.get_time();
    if (survey_time_) elapsed_step_seconds_ = to_seconds(now - *survey_time_) / schedule_.get_step_count();
    survey_time_ = now;
  }

  /// In steps.
  [[nodiscard]] std::uint64_t compute_max_survey_interval() const {
    if (elapsed_step_seconds_ <= 0) return kNoIntervalLimit;
    const SurveyLimit limit = late_nodes_.empty() ? kLimitWithoutLateNodes : kLimitWithLateNodes;
    const double seconds = std::max(limit.interval_seconds, estimate_survey_seconds() / limit.time_share);
    return static_cast<std::uint64_t>(std::ceil(seconds / elapsed_step_seconds_));
  }

  /// The mesh grows before any task has run, so the cost of an imbalance is unknown.
  [[nodiscard]] bool is_refining_initial_mesh() const {
    return !has_measured_tasks_ && schedule_.predict_mesh_lifetime() > 0;
  }

  void observe_loads(const Survey& survey, const TileMap& map) {
    unlendable_share_ = estimate_unlendable_share(survey, map);
    patches_per_node_ = survey.patch_count / static_cast<double>(nodes_.size());
    // The first step with tasks has the overhead of a cold start.
    if (has_measured_tasks_) calibrator_.add_survey(survey, schedule_.get_step_count());
    update_prediction_error(survey);
    double total_seconds = 0;
    std::size_t loaded_node_count = 0;
    for (const NodeLoad& load : survey.nodes) {
      total_seconds += load.seconds;
      loaded_node_count += load.seconds > 0 ? 1 : 0;
    }
    double total_speed = 0;
    for (MoveProblem::Node& node : nodes_) {
      const NodeLoad& load = survey.nodes[node.rank];
      node.seconds = load.seconds;
      node.time_factor = estimate_time_factor(survey, node.rank);
      node.size_bytes = load.size_bytes;
      node.memory_budget_bytes = load.memory_budget_bytes;
      total_speed += 1 / node.time_factor;
      loaded_node_count -= load.seconds > 0 ? 1 : 0;
    }
    has_measured_tasks_ |= survey.task_seconds > 0;
    is_move_required_ = loaded_node_count > 0 || is_refining_initial_mesh();  // The loaded nodes are no owners.
    mean_seconds_ = total_seconds / total_speed;
    max_seconds_ = get_max_seconds();
    const double compact_seconds = survey.message_seconds + survey.layouts.at(0).seconds;
    fragmentation_seconds_ = std::max(total_seconds - compact_seconds, 0.0) / total_speed;

    const double step_count = std::max(schedule_.get_step_count(), schedule_.predict_mesh_lifetime());
    for (MoveProblem::Node& node : nodes_) {
      const double deviation_seconds = std::abs(node.seconds * node.time_factor - mean_seconds_);
      if (deviation_seconds > get_tolerance() * mean_seconds_) {
        node.lost_seconds += step_count * unlendable_share_ * deviation_seconds;
        node.imbalanced_step_count += step_count;
      } else if (deviation_seconds <= get_tolerance() * mean_seconds_ / 2) {
        // In between, noise must not erase the history of a small, lasting imbalance.
        node.lost_seconds = node.imbalanced_step_count = 0;
      }
    }
  }

  [[nodiscard]] double estimate_time_factor(const Survey& survey, Rank rank) const {
    const double excess_share = mean_seconds_ > 0 ? calibrator_.estimate_excess_seconds(rank) / mean_seconds_ : 0;
    return survey.nodes[rank].time_factor * std::clamp(1 + excess_share, 1 / kMaxExcessFactor, kMaxExcessFactor);
  }

  /// Compares the loads of the surveyed step with those that the previous survey and its moves let expect.
  void update_prediction_error(const Survey& survey) {
    std::vector<double> ratios;
    for (const MoveProblem::Node& node : nodes_) {
      const double seconds = survey.nodes[node.rank].finished_seconds;
      if (node.seconds > 0 && seconds > 0)
        ratios.push_back(seconds * estimate_time_factor(survey, node.rank) / (node.seconds * node.time_factor));
    }
    unpredicted_seconds_ = 0;
    if (ratios.empty() || !has_measured_tasks_) return;
    const double median_ratio = find_median(ratios);
    for (const MoveProblem::Node& node : nodes_) {
      const double seconds = survey.nodes[node.rank].finished_seconds - median_ratio * node.seconds;
      unpredicted_seconds_ = std::max(unpredicted_seconds_, seconds * node.time_factor);
    }
    for (double& ratio : ratios) ratio = std::abs(ratio / median_ratio - 1);
    const double error = find_median(std::move(ratios));
    prediction_error_ = std::lerp(prediction_error_.value_or(error), error, 0.5);
  }

  [[nodiscard]] std::optional<TileMap> select_layout(const Survey& survey, const TileMap& map) {
    // New ranges remove any imbalance that they can foresee, at a cost.
    const double min_imbalance = 1 + get_tolerance();
    const double max_seconds =
        std::max(map.is_compact() ? mean_seconds_ + unpredicted_seconds_ : max_seconds_, min_imbalance * mean_seconds_);
    const double step_seconds = estimate_step_seconds(mean_seconds_, max_seconds, unlendable_share_) +
                                std::exchange(migration_seconds_, 0) / schedule_.get_step_count();
    std::vector<NodeId> owners(nodes_.size());
    std::ranges::transform(nodes_, owners.begin(), &MoveProblem::Node::id);
    return layout_selector_.add_observation({survey, nodes_, schedule_.get_step_count(), step_seconds, min_imbalance,
                                             list_owner_shares(*context_.view, owners)},
                                            map);
  }

  /// False if every node could hold all patches.
  [[nodiscard]] bool may_exceed_memory_budget(const Survey& survey) const {
    double total_bytes = 0;
    for (const NodeLoad& load : survey.nodes) total_bytes += load.size_bytes;
    return total_bytes > std::ranges::min(nodes_, {}, &MoveProblem::Node::memory_budget_bytes).memory_budget_bytes;
  }

  [[nodiscard]] bool fits_memory_budgets(const Survey& survey) const {
    return std::ranges::all_of(survey.candidate_bytes, [&](const auto& entry) {
      return entry.second <= survey.nodes[context_.view->find_rank(entry.first).value()].memory_budget_bytes;
    });
  }

  [[nodiscard]] TileMap adopt_layout(TileMap new_map) {
    for (MoveProblem::Node& node : nodes_) node.seconds = node.lost_seconds = node.imbalanced_step_count = 0;
    max_seconds_ = 0;
    if (!is_candidate_new_layout_) return new_map;
    schedule_.forget_gains();
    context_.platform.process.log(LogLevel::kInfo, fmt::format("after step {}, the placement changes to {}",
                                                               surveyed_step_, describe_layout(new_map)));
    return new_map;
  }

  [[nodiscard]] std::optional<TileMap> plan_moves(Survey& survey, const TileMap& map) {
    // A tile has two neighbors per dimension, whose owners may be peers already.
    const auto node_count = static_cast<double>(nodes_.size());
    const int dimension_count = std::max(count_dimensions(context_.application.get_tile_grid()), 1);
    const double new_peer_count =
        2 * dimension_count * std::max(1 - (survey.peer_count / node_count + 1) / node_count, 0.0);
    MoveProblem problem{
        nodes_,
        std::move(survey.tiles),
        cost_.estimate_seconds({.new_link_count = new_peer_count}),
        new_peer_count * survey.message_seconds / std::max(survey.peer_count, 1.0),
        dimension_count,
        mean_seconds_ + std::max(kNoiseFloorShare * get_tolerance() * mean_seconds_, unpredicted_seconds_ / 2)};
    if (is_move_required_ && !has_measured_tasks_) {
      for (MoveProblem::Node& node : problem.nodes) node.lost_seconds = node.imbalanced_step_count = kUnlimited;
    }
    if (!map.is_compact() && !getenv("X_NOHEIR")) {
      problem.list_heirs = [&](const TileLoad& tile) {
        return map.list_adjacent_owners(context_.application, tile.patches.first);
      };
    }
    MovePlan moves = move_tiles(problem, map);
    double profit_seconds = estimate_profit_seconds(moves, 0);
    if (!is_move_required_ && moves.gain_seconds > 0) planned_migration_seconds_ = moves.migration_seconds;
    if (map.is_compact()) {
      // New ranges may shift most patches to the next node, but they also remove the halos that earlier moves have
      // added.
      MovePlan new_ranges = cut_nearest_ranges(std::move(problem));
      const double seconds = estimate_profit_seconds(new_ranges, fragmentation_seconds_);
      context_.platform.process.log(
          LogLevel::kDebug,
          fmt::format("survey plans: moves gain {:.3g} cost {:.3g} profit {:.3g}; cut gain {:.3g} cost {:.3g} profit "
                      "{:.3g}; required {}",
                      moves.gain_seconds, moves.migration_seconds, profit_seconds, new_ranges.gain_seconds,
                      new_ranges.migration_seconds, seconds, is_move_required_));
      if (!new_ranges.exceeds_memory_budget) {
        if (is_move_required_ || seconds > profit_seconds) moves = std::move(new_ranges);
        profit_seconds = std::max(profit_seconds, seconds);
      }
    }
    if (!is_move_required_ && profit_seconds <= 0) {
      retry_lost_seconds_ = 2 * get_max_lost_seconds();
      return std::nullopt;
    }
    retry_lost_seconds_ = 0;
    migration_seconds_ = is_move_required_ ? 0 : moves.migration_seconds;
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      MoveProblem::Node& node = nodes_[index];
      if (std::exchange(node.seconds, moves.node_seconds[index]) == moves.node_seconds[index]) continue;
      node.lost_seconds = node.imbalanced_step_count = 0;
    }
    return std::move(moves.map);
  }

  /// False if even a perfect balance would not repay moves that cost as much as the last ones that were planned.
  [[nodiscard]] bool may_moves_pay() const {
    if (!getenv("X_PRE") || std::ranges::count(nodes_, 0, &MoveProblem::Node::seconds) > 0) return true;
    const MovePlan best{.gain_seconds = max_seconds_ - mean_seconds_ * (1 + kNoiseFloorShare * get_tolerance()),
                        .migration_seconds = planned_migration_seconds_};
    return estimate_profit_seconds(best, fragmentation_seconds_) > estimate_survey_seconds(true);
  }

  /// What `moves` would have saved since the imbalance began, or can save in the rest of the run, less their cost.
  [[nodiscard]] double estimate_profit_seconds(const MovePlan& moves, double saved_halo_seconds) const {
    const double step_count =
        std::min(std::ranges::max(nodes_, {}, &MoveProblem::Node::lost_seconds).imbalanced_step_count,
                 static_cast<double>(context_.final_step.value - surveyed_step_.value));
    return step_count * (unlendable_share_ * moves.gain_seconds + saved_halo_seconds) - moves.migration_seconds;
  }

  [[nodiscard]] double get_tolerance() const {
    return std::clamp(kToleratedErrorCount * prediction_error_.value_or(1), kMinLoadTolerance, kMaxLoadTolerance);
  }

  [[nodiscard]] double get_max_seconds() const {
    double seconds = 0;
    for (const MoveProblem::Node& node : nodes_) seconds = std::max(seconds, node.seconds * node.time_factor);
    return seconds;
  }

  [[nodiscard]] double get_max_lost_seconds() const {
    return std::ranges::max(nodes_, {}, &MoveProblem::Node::lost_seconds).lost_seconds;
  }

  /// On the root, which exchanges two messages with each child, and evaluates the load of each member.
  [[nodiscard]] double estimate_survey_seconds(bool lists_tiles = false) const {
    const View& view = *context_.view;
    const auto child_count = static_cast<double>(find_tree_position(view, view.get_id(0)).children.size());
    return cost_.estimate_seconds({.message_count = 2 * child_count}) + kSurveySecondsPerPatch * patches_per_node_ +
           to_seconds(context_.platform.network.get_link_estimate().round_trip +
                      estimate_survey_time(nodes_.size(), lists_tiles ? kTypicalTilesPerNode * nodes_.size() : 0));
  }

  [[nodiscard]] double get_max_tile_seconds(const TileMap& map) const {
    return mean_seconds_ * (map.is_compact() ? kMaxCompactTileShare : kMaxLatticeTileShare);
  }

  PlannerContext context_;
  LayoutSelector layout_selector_;
  SurveySchedule schedule_;
  OverheadCalibrator calibrator_;
  std::vector<MoveProblem::Node> nodes_;  ///< After the moves that followed the last survey.
  CostFunction cost_;                     ///< Of the current survey.
  double overhead_factor_ = 1;            ///< Likewise.
  std::set<NodeId> late_nodes_;
  std::map<Rank, Rank> substitutes_;  ///< For the surveyed step. See OwnerSelection.
  std::vector<Rank> idle_ranks_;      ///< Likewise.
  bool has_had_late_nodes_ = false;
  bool is_candidate_new_layout_ = false;  ///< Otherwise `candidate_map_` is from restore_residues.
  Step surveyed_step_;
  std::optional<TimePoint> survey_time_;
  double elapsed_step_seconds_ = 0;       ///< Between the last two surveys.
  std::optional<TileMap> candidate_map_;  ///< A new layout, while a repeated survey measures its sizes.
  double patches_per_node_ = 0;
  double mean_seconds_ = 0;
  double max_seconds_ = 0;            ///< Before the moves.
  double fragmentation_seconds_ = 0;  ///< The part of the mean that one range per node would save.
  double unlendable_share_ = 1;
  double planned_migration_seconds_ = 0;
  std::optional<double> prediction_error_;
  double unpredicted_seconds_ = 0;  ///< By how much a node's load exceeded its prediction, at most.
  bool has_measured_tasks_ = false;
  bool is_move_required_ = false;
  bool has_requested_tiles_ = false;  ///< For the surveyed step.
  double migration_seconds_ = 0;      ///< Of the moves after the last survey.
  double retry_lost_seconds_ = 0;     ///< After no move was found, the loss at which to search again.
};

}  // namespace

std::unique_ptr<Planner> create_tile_planner(const PlannerContext& context) {
  return std::make_unique<TilePlanner>(context);
}

}  // namespace nudge
