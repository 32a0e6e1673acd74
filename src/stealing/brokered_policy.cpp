// Brokered predictive pull: nodes report their remaining work up the broker tree, tickets come down, thieves pull.
#include <algorithm>
#include <map>
#include <optional>

#include "stealing/broker.h"
#include "stealing/defragmentation.h"
#include "stealing/dormancy.h"
#include "stealing/patch_selection.h"
#include "stealing/policies.h"
#include "stealing/policy_base.h"
#include "stealing/pull_table.h"
#include "stealing/tail_overhead.h"

namespace nudge {
namespace {

/// A node whose steps take this much longer than the mean is overloaded.
constexpr float kOverloadFactor = 1.1F;
/// The first steps of an epoch, in which re-runs may block the other nodes.
constexpr std::uint64_t kRecoveryStepCount = 3;
/// Between two checks of the load while the rounds are dormant.
constexpr Duration kMinCheckInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxCheckInterval = std::chrono::seconds(1);
/// With a shorter round trip, a link opens too quickly to delay a round.
constexpr Duration kMinSlowRoundTrip = std::chrono::microseconds(300);

/// Asks for memory for fragments that exceed RoundDecision::max_push_bytes.
struct FragmentOffer {
  static constexpr MessageTraits kTraits = make_traits(StealingMessage::kFragmentOffer);
  std::vector<PatchId> patches;
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(patches, size_bytes)
};

/// Its sender has reserved the memory until a migration with `ticket_id` arrives.
struct FragmentGrant {
  static constexpr MessageTraits kTraits = make_traits(StealingMessage::kFragmentGrant);
  std::uint64_t ticket_id = 0;
  FragmentOffer offer;
  NUDGE_FIELDS(ticket_id, offer)
};

class BrokeredPolicy final : public PolicyBase {
 public:
  BrokeredPolicy(const PolicyContext& context, const StealingRules& rules)
      : PolicyBase(context),
        rules_(rules),
        report_timer_(context.platform.clock,
                      [this] {
                        const CpuTimeScope scope(*this);
                        decision_.is_dormant ? check_load() : send_report();
                      }),
        deadline_timer_(context.platform.clock, [this] { check_deadline(); }) {
    subscribe<LoadReport>([this](NodeId, const LoadReport& report) { handle_report(report); });
    subscribe<Plan>([this](NodeId, const Plan& plan) { handle_plan(plan); });
    subscribe<Pull>([this](NodeId thief, const Pull& pull) { handle_pull(thief, pull); });
    subscribe<RoundRequest>(
        [this](NodeId source, const RoundRequest& request) { handle_round_request(source, request); });
    subscribe<FragmentOffer>([this](NodeId sender, const FragmentOffer& offer) { handle_offer(sender, offer); });
    subscribe<FragmentGrant>([this](NodeId receiver, const FragmentGrant& grant) { handle_grant(receiver, grant); });
  }

  void on_step_released(Step step) override {
    horizon_.step = std::max(horizon_.step, step);
    if (step <= released_step_) return;
    released_step_ = step;
    deadline_timer_.cancel();
    step_start_change_count_ = get_host().get_cost_model().get_large_change_count();
    const CpuTimeScope scope(*this);
    charge_overload();
    if (decision_.is_dormant) {
      // A first check that is still pending stays, since steps may have become shorter than its delay.
      if (check_interval_ != get_first_round_delay(decision_)) start_load_checks();
      return;
    }
    if (decision_.is_last_of_step && step == decision_.horizon.step + 1 && report_timer_.is_pending()) {
      report_timer_.start(get_first_round_delay(decision_));
    }
    if (rules_.defragments) defragment_patches();
  }
  void on_task_finished() override { has_run_task_ = true; }

 private:
  void begin_view() override {
    groups_ = list_enclosing_groups(get_view().get_slots(), get_rank());
    brokers_.clear();
    for (const BrokerGroup& group : std::span(groups_).subspan(1)) brokers_.emplace(group.level, Broker(group));
    pulls_.clear();
    pacer_ = {};
    decision_ = {};
    requested_round_index_ = 0;
    released_step_ = get_view().get_base_step() + 1;
    horizon_ = {.step = released_step_};
    has_run_task_ = false;
    if (get_view().get_size() > 1) report_timer_.start(Duration::zero());
    // A request for round 0 is ignored. It opens the link, for which one of the first 8 rounds would otherwise wait.
    if (groups_.size() <= 2 || get_link().round_trip < kMinSlowRoundTrip) return;
    for (const Rank rank : list_fixed_peers(groups_, get_rank())) send(get_view().get_id(rank), RoundRequest{});
  }
  void end_view() override {
    report_timer_.cancel();
    deadline_timer_.cancel();
  }
  void handle_finished_step(Step /*step*/) override { tail_overhead_.finish_step(get_overhead_time()); }
  void handle_arrival(NodeId /*victim*/, std::uint64_t ticket, std::size_t patch_count) override {
    pulls_.finish_pull(ticket, patch_count, get_time());
  }

  [[nodiscard]] LoadSurvey survey_load(Horizon horizon) {
    LoadSurvey result = survey_patches(get_host(), horizon, get_time(), get_link(), rules_.prices_moves);
    charge_patch_visits(result.patches.size());
    return result;
  }

  /// Skips the steps in which no patch has shown a large change.
  void infer_changes() {
    const CostModel& model = get_host().get_cost_model();
    if (!rules_.infers_cost_changes || model.get_large_change_count() == step_start_change_count_) return;
    infer_cost_changes(get_host().list_patches(), model, get_time());
  }

  /// While the rounds are dormant. The interval doubles until the next step.
  void check_load() {
    infer_changes();
    const LoadSurvey local = survey_load({released_step_});
    update_surplus(local.step_work);
    if (load_monitor_.is_round_needed(local, released_step_, decision_.step_seconds * load_.capacity)) {
      return request_round();
    }
    check_interval_ = std::clamp(2 * check_interval_, kMinCheckInterval, kMaxCheckInterval);
    report_timer_.start(check_interval_);
  }

  void start_load_checks() {
    check_interval_ = get_first_round_delay(decision_);
    report_timer_.start(check_interval_);
  }

  /// After the last round of a step. A node that is late has found costs that no estimate showed.
  void check_deadline() {
    const CpuTimeScope scope(*this);
    const LoadSurvey local = survey_load(decision_.horizon);
    if (std::ranges::any_of(local.patches, &SurveyedPatch::is_worth_moving)) request_round();
  }

  void request_round() { handle_round_request(get_self(), {pacer_.get_round_count()}); }

  /// A request can overtake the plan of the round before it.
  void handle_round_request(NodeId source, const RoundRequest& request) {
    if (request.round_index <= requested_round_index_) return;
    requested_round_index_ = request.round_index;
    for (const Rank rank : list_round_neighbors(groups_, get_rank(), request.round_index)) {
      if (get_view().get_id(rank) != source) send(get_view().get_id(rank), request);
    }
    report_if_requested();
  }

  void report_if_requested() {
    const bool has_reported = !decision_.is_dormant && !report_timer_.is_pending();
    if (requested_round_index_ != pacer_.get_round_count() || decision_.is_next_local || has_reported) return;
    decision_.is_dormant = decision_.is_last_of_step = false;
    report_timer_.start(Duration::zero());
  }

  void send_report() {
    LoadReport report{
        .first_rank = get_rank(),
        .load = {.horizon = horizon_},
        .is_local = decision_.is_next_local,
        .round_index = pacer_.get_round_count() + (decision_.is_next_local ? decision_.local_round_count : 0)};
    if (get_member().is_draining) {
      drain_patches();
      report.load.has_movable_patches = report.load.has_pulled_patches = true;  // Only rounds drain a node.
    } else {
      report.load = measure_load();
    }
    if (!report.is_local) pulls_.reset_statistics();
    forward_report(report);
  }

  /// After a failure, work that has been blocked for a whole round must not keep the node from taking the re-runs.
  [[nodiscard]] bool is_blocked_by_recovery() const {
    return horizon_.step <= get_view().get_base_step() + kRecoveryStepCount && !has_run_task_ &&
           get_host().get_idle_worker_count() == get_member().worker_count;
  }

  /// On a node with one worker: the time since any fixed moment that was neither a task nor idle.
  [[nodiscard]] Duration get_overhead_time() const {
    const NodeCounters& counters = get_context().counters;
    const IdleTimes& idle = counters.idle_times;
    return get_time().time_since_epoch() - counters.task_cpu_time - idle.halo_wait - idle.reduction_wait -
           idle.no_work - idle.storage - idle.recovery;
  }

  /// With several workers the overhead is shared, and delays none of them much.
  [[nodiscard]] float estimate_tail_overhead() {
    if (get_member().worker_count > 1 || horizon_ != Horizon{released_step_}) return 0;
    // The current idle period is not in the counters yet.
    if (get_host().get_idle_worker_count() > 0) return tail_overhead_seconds_;
    return tail_overhead_.estimate_overhead_seconds(released_step_, load_.work, decision_.step_seconds,
                                                    get_overhead_time());
  }

  [[nodiscard]] GroupLoad measure_load() {
    infer_changes();
    const LoadSurvey local = survey_load(horizon_);
    load_monitor_.set_baseline(local, released_step_);
    load_ = summarize_survey(local);
    load_.node = get_self();
    load_.capacity = static_cast<float>(get_member().worker_count);
    if (is_blocked_by_recovery()) load_.work = load_.coarse_work = load_.fine_work = 0;
    if (!get_host().get_cost_model().has_measurements()) load_.coarse_work = load_.fine_work = 0;
    has_run_task_ = false;
    load_.work += pulls_.get_inbound_work(horizon_);
    tail_overhead_seconds_ = estimate_tail_overhead();
    load_.work += tail_overhead_seconds_;

    pulls_.update_free_bytes(get_context().memory_budget_bytes, local.size_bytes + get_host().count_staged_bytes());
    const PullStatistics& statistics = pulls_.get_statistics();
    return {.horizon = horizon_,
            .node_count = 1,
            .capacity = load_.capacity,
            .work = load_.work,
            .step_work = load_.step_work,
            .patch_count = static_cast<std::uint32_t>(local.patches.size()),
            .has_movable_patches = local.movable_step_work > 0 || !get_host().get_cost_model().has_measurements(),
            .has_pulled_patches = statistics.has_pulled_patches,
            .stage_count = local.stage_count,
            .reduction_count = local.reduction_count,
            .max_pull_seconds = static_cast<float>(to_seconds(statistics.max_time)),
            .max_local_pull_seconds = static_cast<float>(to_seconds(statistics.max_local_time)),
            .min_free_bytes = pulls_.get_free_bytes(),
            .busiest_nodes = {load_}};
  }

  void forward_report(const LoadReport& report) {
    if (report.level + 1 == groups_.size()) {
      const RoundDecision decision = pacer_.decide_round(report.load, get_link());
      return handle_plan({.level = report.level, .decision = decision, .pacer = pacer_});
    }
    if (report.is_local && report.level == 1) {
      const Duration elapsed = get_time() - decision_time_;
      return handle_plan(
          {.level = 1, .decision = decide_local_round(report.load, get_link(), decision_, elapsed), .pacer = pacer_});
    }
    send(get_view().get_id(groups_[report.level + 1].get_broker(report.round_index)), report);
  }

  void handle_report(const LoadReport& report) {
    const auto broker = brokers_.find(report.level + 1);
    if (broker == brokers_.end()) return;
    if (const std::optional<LoadReport> total = broker->second.add_report(report)) forward_report(*total);
  }

  void handle_plan(const Plan& plan) {
    if (plan.level == 0) return apply_plan(plan);
    const auto broker = brokers_.find(plan.level);
    if (broker == brokers_.end()) return;
    for (const auto& [rank, child_plan] : broker->second.split_plan(plan)) send(get_view().get_id(rank), child_plan);
  }

  void apply_plan(const Plan& plan) {
    decision_ = plan.decision;
    pacer_ = plan.pacer;
    update_surplus(load_.step_work);
    horizon_ = {std::max(horizon_.step, decision_.horizon.step), decision_.counts_whole_step_next};
    decision_time_ = get_time();
    const bool has_next_step_begun = decision_.is_last_of_step && released_step_ > decision_.horizon.step;
    if (decision_.is_dormant) {
      start_load_checks();
    } else {
      report_timer_.start(has_next_step_begun ? get_first_round_delay(decision_) : decision_.report_delay);
    }
    deadline_timer_.cancel();
    if (decision_.is_last_of_step && !has_next_step_begun)
      deadline_timer_.start(get_step_deadline(decision_, get_link()));
    report_if_requested();
    if (decision_.local_round_count == 0) pushed_bytes_.clear();
    send_pulls(plan.transfers.imports);
  }

  void send_pulls(const std::vector<Ticket>& tickets) {
    const std::uint64_t available_bytes = pulls_.get_free_bytes(decision_.push_reserve_bytes);
    if (available_bytes == 0) return;
    for (const Ticket& ticket : tickets) {
      if (ticket.victim == get_self() || !get_view().find_rank(ticket.victim)) continue;
      send(ticket.victim, pulls_.add_pull({.horizon = decision_.horizon,
                                           .ticket = ticket,
                                           .thief = load_,
                                           .max_size_bytes = available_bytes / (tickets.size() + 1),
                                           .min_victim_seconds = decision_.target.min_victim_seconds,
                                           .send_time = get_time(),
                                           .is_local = decision_.local_round_count > 0,
                                           .is_late = decision_.target.finish_seconds < decision_.step_seconds / 2}));
    }
  }

  void handle_pull(NodeId thief, const Pull& pull) {
    const LoadSurvey local = survey_load(pull.horizon);
    const auto capacity = static_cast<float>(get_member().worker_count);
    // The ticket may be stale. The victim does not fall below the thief by more than a patch.
    const float lead_work = local.work + local.first_run_risk + tail_overhead_seconds_ +
                            pulls_.get_inbound_work(pull.horizon) - pull.thief.work * capacity / pull.thief.capacity;
    // It keeps what it can run before the patches may have arrived.
    const float spare_work = local.work - pull.min_victim_seconds * capacity;
    const SelectionRequest request{
        .victim = get_self(),
        .thief = thief,
        .work = std::min({pull.ticket.work, lead_work, spare_work}),
        .min_patch_work = pull.ticket.grain / 4,
        .max_expensive_step_work = (local.step_work * pull.thief.capacity - pull.thief.step_work * capacity) /
                                   (capacity + pull.thief.capacity),
        .max_size_bytes = pull.max_size_bytes,
        .weighs_halo_cut = rules_.weighs_halo_cut};
    migrate_patches(select_patches(local, get_host(), request), thief, pull.ticket_id);
  }

  void update_surplus(float step_work) {
    surplus_step_work_ = step_work - kOverloadFactor * decision_.step_seconds * load_.capacity;
  }

  /// Once per step: if the node ended the step overloaded, charges the loss to the patches that were too expensive to
  /// move.
  void charge_overload() {
    if (surplus_step_work_ <= 0 && !std::exchange(was_overloaded_, false)) return;
    was_overloaded_ = surplus_step_work_ > 0;
    for (const SurveyedPatch& entry : survey_load(horizon_).patches) {
      float& overload_seconds = entry.patch.cost->overload_seconds;
      overload_seconds = was_overloaded_ ? overload_seconds + std::min(entry.step_work, surplus_step_work_) : 0;
    }
  }

  void defragment_patches() {
    for (auto& [node, patches] :
         select_fragments(survey_load({released_step_}), get_host(), get_self(), released_step_.value)) {
      if (!can_receive(node)) continue;
      FragmentOffer offer;
      for (const LocalPatch& patch : patches) {
        offer.patches.push_back(patch.id);
        offer.size_bytes += patch.size_bytes;
      }
      if (pushed_bytes_[node] + offer.size_bytes <= decision_.max_push_bytes) {
        pushed_bytes_[node] += offer.size_bytes;
        migrate_patches(patches, node, kNoTicket);
      } else if (decision_.step_seconds > 0) {  // Before the first round, no node knows its free memory.
        send(node, offer);
      }
    }
  }

  void handle_offer(NodeId sender, const FragmentOffer& offer) {
    if (offer.size_bytes > pulls_.get_free_bytes(decision_.push_reserve_bytes)) return;
    const Pull& pull = pulls_.add_pull({.max_size_bytes = offer.size_bytes});
    send(sender, FragmentGrant{pull.ticket_id, offer});
  }

  void handle_grant(NodeId receiver, const FragmentGrant& grant) {
    std::vector<LocalPatch> patches = get_host().list_patches();
    std::erase_if(patches, [&](const LocalPatch& patch) {
      return !patch.is_movable || std::ranges::count(grant.offer.patches, patch.id) == 0;
    });
    limit_total_size(patches, grant.offer.size_bytes);
    migrate_patches(patches, receiver, grant.ticket_id);
  }

  /// Deals the patches to the next members in rank order, in runs of close ids. The rounds then even out the load.
  void drain_patches() {
    std::vector<LocalPatch> patches = get_host().list_patches();
    std::erase_if(patches, [](const LocalPatch& patch) { return !patch.is_movable; });
    std::ranges::sort(patches, {}, &LocalPatch::id);
    std::vector<NodeId> receivers;
    const std::size_t max_receiver_count = std::min<std::size_t>(patches.size(), kMaxBrokerFanOut);
    for (Rank offset = 1; offset < get_view().get_size() && receivers.size() < max_receiver_count; ++offset) {
      const NodeId node = get_view().get_id((get_rank() + offset) % get_view().get_size());
      if (can_receive(node)) receivers.push_back(node);
    }
    const auto get_boundary = [&](std::size_t index) {
      return patches.begin() + static_cast<std::ptrdiff_t>(index * patches.size() / receivers.size());
    };
    for (std::size_t index = 0; index < receivers.size(); ++index) {
      migrate_patches({get_boundary(index), get_boundary(index + 1)}, receivers[index], kNoTicket);
    }
  }

  [[nodiscard]] bool can_receive(NodeId node) const {
    const std::optional<Rank> rank = get_view().find_rank(node);
    return rank && !get_view().get_members()[*rank].is_draining;
  }

  StealingRules rules_;
  std::vector<BrokerGroup> groups_;          ///< By level.
  std::map<std::uint32_t, Broker> brokers_;  ///< By level.
  RoundPacer pacer_;
  TailOverheadEstimator tail_overhead_;
  LoadMonitor load_monitor_;
  Timer report_timer_;
  Timer deadline_timer_;
  Duration check_interval_{};
  std::uint64_t requested_round_index_ = 0;

  Horizon horizon_;  ///< Its step is the newest that is known to be released on any node.
  Step released_step_;
  std::uint64_t step_start_change_count_ = 0;

  bool has_run_task_ = false;        ///< Since the last report.
  NodeLoad load_;                    ///< As last reported.
  float tail_overhead_seconds_ = 0;  ///< Part of load_.work.
  RoundDecision decision_;
  TimePoint decision_time_;
  std::map<NodeId, std::uint64_t> pushed_bytes_;  ///< By defragmentation, since the last global round.
  float surplus_step_work_ = 0;
  bool was_overloaded_ = false;
  PullTable pulls_;
};

}  // namespace

std::unique_ptr<StealingPolicy> create_brokered_policy(const PolicyContext& context, const StealingRules& rules) {
  return std::make_unique<BrokeredPolicy>(context, rules);
}

}  // namespace nudge
