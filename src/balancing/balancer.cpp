#include "balancing/balancer.h"

#include "base/check.h"

namespace nudge {
namespace {

/// If the application breaks a rule, the tokens of a survey may never be complete. The steps must then go on to the
/// commit that names the error.
constexpr Duration kMissingTokenTimeout = std::chrono::seconds(2);
/// Under `simulate`, where the clock stands still during a callback: per patch and map.
constexpr Duration kSimulatedSampleCpuTime{500};

Survey merge_surveys(std::uint64_t /*round*/, const std::map<NodeId, Survey>& surveys) {
  Survey total;
  for (const auto& [source, survey] : surveys) total.merge_survey(survey);
  return total;
}

}  // namespace

struct Balancer::Decision {
  static constexpr MessageTraits kTraits{Protocol::kMigration, 1};
  std::uint64_t round = 0;
  std::optional<TileMap> map;  ///< For the steps after the previous `last_step`.
  Step last_step;
  Step survey_step;
  std::optional<SurveyRequest> request;
  std::set<NodeId> late_nodes;
  NUDGE_FIELDS(round, map, last_step, survey_step, request, late_nodes)
};

Balancer::Balancer(BalancerContext context)
    : context_(std::move(context)),
      surveys_(context_.messenger, tree_,
               {.on_root_update = [this](std::uint64_t) { evaluate_survey(); },
                .accept_report = std::bind_front(&Balancer::accept_survey, this),
                .merge_reports = merge_surveys}),
      skip_timer_(context_.platform.clock, [this] { skip_survey(); }) {
  validate_policy_name(context_.policy_name);
  context_.sampler.set_handler([this] { survey_own_patches(); });
  context_.messenger.subscribe<Decision>([this](NodeId, const Decision& decision) { apply_decision(decision); });
}

void Balancer::on_view(const ViewPointer& view, const RunSettings& settings) {
  view_ = view;
  settings_ = settings;
  tree_ = find_tree_position(*view, context_.messenger.get_self());
  planner_.reset();
  if (tree_.parent) requested_late_nodes_.reset();
  std::erase_if(late_nodes_, [&](NodeId node) { return !view->find_rank(node); });
  adopted_late_nodes_ = late_nodes_;
  is_survey_repeated_ = false;
  measured_step_ = {};
  round_ = 0;
  skipped_round_.reset();
  request_.reset();
  layouts_.reset();
  surveys_.on_view();
  skip_timer_.cancel();
  context_.sampler.begin_sampling({});
}

void Balancer::on_first_table(TileTable table) {
  context_.sampler.begin_sampling(table.last_step);
  context_.set_table(std::move(table));
}

void Balancer::on_recovery_complete(const std::map<NodeId, NodeId>& substitutes) {
  if (tree_.parent) return;
  planner_ =
      create_planner(context_.policy_name, {context_.platform, context_.application, view_, settings_.final_step});
  if (!planner_) return send_decision({}, settings_.final_step);
  adopt_late_nodes();
  TileMap map = context_.table.get_last_map();
  if (!substitutes.empty())
    map.replace_owners([&](NodeId owner) { return substitutes.contains(owner) ? substitutes.at(owner) : owner; });
  Plan plan = planner_->create_first_plan(map);
  if (map == context_.table.get_last_map()) return send_decision(std::move(plan), context_.table.last_step);
  plan.map = std::move(map);
  send_decision(std::move(plan), context_.table.last_step + 1);
}

void Balancer::send_decision(Plan plan, Step survey_step) {
  const TileTable& table = context_.table;
  if (plan.map == table.get_last_map()) plan.map.reset();
  NUDGE_CHECK(!plan.map || (plan.map->is_valid() && survey_step > table.last_step));
  Decision decision{round_ + 1, std::move(plan.map), std::max(survey_step + plan.overlap_step_count, table.last_step)};
  if (decision.last_step < settings_.final_step) {
    decision.survey_step = survey_step;
    decision.request = std::move(plan.request);
    decision.request->commit_interval = settings_.commit_interval;
  }
  decision.late_nodes = adopted_late_nodes_;
  request_.reset();
  skip_timer_.cancel();
  context_.messenger.send(context_.messenger.get_self(), decision);
}

void Balancer::apply_decision(const Decision& decision) {
  TileTable table = context_.table;
  NUDGE_CHECK(decision.round == round_ + 1 && table.epoch == view_->get_epoch());
  context_.messenger.send_to_all(tree_.children, decision);
  count_messages(tree_.children.size() + 1);
  round_ = decision.round;
  request_ = decision.request;
  surveyed_sample_count_.reset();
  surveys_.close_round(round_ - 1);
  survey_ = {};
  apply_late_nodes(decision.late_nodes);
  if (getenv("X_LINK")) open_links(decision.map);
  if (decision.survey_step != context_.sampler.get_step()) context_.sampler.begin_sampling(decision.survey_step);
  if (decision.map) table.maps.emplace(table.last_step + 1, *decision.map);
  table.last_step = decision.last_step;
  context_.set_table(std::move(table));
}

void Balancer::open_links(const std::optional<TileMap>& map) {
  std::set<NodeId> peers;
  for (const PatchSample& sample : map ? context_.sampler.get_samples() : std::span<const PatchSample>()) {
    const NodeId owner = map->find_owner(context_.application, sample.id);
    peers.insert(owner);
    if (owner != context_.messenger.get_self()) continue;
    for (const PatchId neighbor : sample.neighbors) peers.insert(map->find_owner(context_.application, neighbor));
  }
  context_.messenger.set_persistent_peers(Protocol::kMigration, {peers.begin(), peers.end()});
}

void Balancer::apply_late_nodes(std::set<NodeId> late_nodes) {
  if (late_nodes == late_nodes_) return;
  late_nodes_ = std::move(late_nodes);
  for (const NodeId child : tree_.children) {
    if (!is_excluded_leaf(child)) surveys_.mark_awaited(child);
  }
  context_.on_late_nodes(late_nodes_);
}

void Balancer::adopt_late_nodes() {
  if (requested_late_nodes_) adopted_late_nodes_ = *std::exchange(requested_late_nodes_, std::nullopt);
  std::erase_if(adopted_late_nodes_, [&](NodeId node) { return !view_->find_rank(node); });
  planner_->set_late_nodes(adopted_late_nodes_);
}

void Balancer::survey_own_patches() {
  const LoadSampler& sampler = context_.sampler;
  if (!request_ || surveyed_sample_count_ == sampler.get_samples().size()) return;
  const TimePoint start_time = context_.platform.clock.get_time();
  const auto samples = sampler.get_samples().subspan(surveyed_sample_count_.value_or(0));
  surveyed_sample_count_ = sampler.get_samples().size();
  if (!layouts_) layouts_.emplace(context_.application, list_owner_shares(*view_), request_->lattices);

  Network& network = context_.platform.network;
  const NodeId self = context_.messenger.get_self();
  const std::vector<Member>& members = view_->get_members();
  const double worker_ratio = static_cast<double>(members[0].worker_count) / members[tree_.rank].worker_count;
  const double new_share =
      samples.empty() ? 0 : static_cast<double>(samples.size()) / static_cast<double>(*surveyed_sample_count_);
  const bool is_active = members[tree_.rank].is_active() && !late_nodes_.contains(self);
  Survey survey = survey_patches(
      {context_.application, *request_, context_.table.get_last_map(), *layouts_, self, view_->get_size(),
       slowness_ * worker_ratio, is_active, [&](NodeId peer) { return network.is_connected(peer); }},
      samples, new_share * sampler.get_finished_task_seconds());
  survey.spawn_steps = sampler.get_spawn_steps();
  if (layouts_->sample_indices.contains(self))
    survey.costs.emplace_back(network.get_link_estimate(), members[0].worker_count);
  NodeLoad& load = survey.nodes.front();
  load.rank = tree_.rank;
  if (const double seconds = samples.empty() ? 0 : measure_overhead_seconds() / worker_ratio; seconds > 0) {
    load.measured_overhead_seconds =
        static_cast<float>((seconds + load.finished_task_seconds) / slowness_ - load.finished_task_seconds);
  }
  load.memory_budget_bytes = static_cast<float>(context_.memory_budget_bytes);
  if (load.size_bytes > load.memory_budget_bytes && !std::exchange(has_logged_memory_warning_, true)) {
    context_.platform.process.log(
        LogLevel::kWarning,
        fmt::format(
            "this node's patches take {:.0f} MiB, more than --memory-budget-mib {}. Add nodes or raise the budget.",
            load.size_bytes / (1 << 20), context_.memory_budget_bytes >> 20U));
  }
  survey_.merge_survey(survey);

  const Duration simulated_time = kSimulatedSampleCpuTime * samples.size() * (request_->lattices.size() + 2);
  context_.counters.steal_cpu_time +=
      charge_simulated_time(simulated_time) ? simulated_time : context_.platform.clock.get_time() - start_time;
  count_messages(tree_.parent ? 1 : 0);
  surveys_.set_own_report(round_, survey_);
  surveys_.forward_reports();
}

double Balancer::measure_overhead_seconds() {
  const Step step = context_.sampler.get_step();
  if (step == measured_step_) return 0;
  const IdleTimes& idle = context_.counters.idle_times;
  const Duration accounted_time = context_.counters.task_cpu_time + idle.halo_wait + idle.reduction_wait +
                                  idle.no_work + idle.storage + idle.recovery;
  const Duration overhead = context_.platform.clock.get_time().time_since_epoch() -
                            accounted_time / static_cast<std::int64_t>(context_.platform.executor.get_worker_count());
  const double seconds = to_seconds(overhead - std::exchange(measured_overhead_, overhead));
  const Step previous_step = std::exchange(measured_step_, step);
  return previous_step == Step{} ? 0 : seconds / static_cast<double>(step.value - previous_step.value);
}

bool Balancer::is_excluded_leaf(NodeId node) const {
  const std::optional<Rank> rank = view_->find_rank(node);
  return rank && (view_->get_members()[*rank].is_degraded() || late_nodes_.contains(node)) &&
         find_tree_position(*view_, node).children.empty();
}

bool Balancer::accept_survey(std::uint64_t round, NodeId child, const Survey& survey) {
  count_messages(1);
  if (round != round_ || !request_) return false;
  // A degraded or late leaf that has given its patches away must not delay later rounds.
  if (survey.token_sum == Token{} && is_excluded_leaf(child)) surveys_.mark_silent(child);
  return true;
}

void Balancer::evaluate_survey() {
  Survey survey = surveys_.merge_reports(round_);
  if (survey.token_sum != kTotalToken) return skip_timer_.start(kMissingTokenTimeout);
  survey.index_nodes_by_rank(view_->get_size());
  charge_simulated_time(estimate_survey_time(survey.nodes.size(), survey.tiles.size()));
  const Step step = context_.sampler.get_step();
  if (!is_survey_repeated_) adopt_late_nodes();
  Plan plan = planner_->create_plan(step, std::move(survey), context_.table);
  is_survey_repeated_ = plan.step_count == 0;
  const Step survey_step = plan.step_count == 0 ? step : context_.table.last_step + plan.step_count;
  send_decision(std::move(plan), survey_step);
}

void Balancer::skip_survey() {
  // The DeadlockDetector takes every step for progress, so the steps must soon reach the end of the engine's window.
  const Step last_step = context_.table.last_step;
  is_survey_repeated_ = false;
  const bool is_repeated = std::exchange(skipped_round_, round_ + 1) == round_;
  send_decision(planner_->create_first_plan(context_.table.get_last_map()),
                last_step + (is_repeated ? settings_.commit_interval : 1));
}

void Balancer::count_messages(std::size_t message_count) {
  const CostFunction cost(context_.platform.network.get_link_estimate(), 1);
  context_.counters.steal_cpu_time +=
      from_seconds(cost.estimate_seconds({.message_count = static_cast<double>(message_count)}));
}

}  // namespace nudge
