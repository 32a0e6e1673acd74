#include "lending/loan_scheduler.h"

#include <algorithm>

#include "base/hash.h"

namespace nudge {
namespace {

/// Other victims may serve the same thief, and more thieves usually follow. So a loan is at most the thief's own work,
/// which it can lend in turn, or this share of what would equalize the two nodes.
constexpr double kMinServedShare = 1.0 / 3;
/// A smaller difference of two busy times can wait for later requests, which have better estimates.
constexpr double kMinRelativeGap = 0.2;
/// A loan of this many message costs is large enough that dividing it further, or delaying it, gains nothing.
constexpr double kEfficientLoanInMessages = 30;
/// What a search for lendable tasks costs, and the share of the time that searches without a result may take.
constexpr Duration kSearchTimePerActivation = std::chrono::nanoseconds(50);
constexpr int kSearchIntervalFactor = 200;

}  // namespace

LendingMode get_lending_mode(std::string_view policy_name) {
  if (policy_name == "none" || policy_name == "barrier") return LendingMode::kOff;
  return policy_name == "shuffle" ? LendingMode::kAlways : LendingMode::kCostBased;
}

LoanScheduler::LoanScheduler(const EngineContext& context, Engine& engine, LendingMode mode, double audit_fraction,
                             LoanTable::LossHandler on_lost_loans)
    : context_(context),
      engine_(engine),
      core_(engine.get_core()),
      mode_(mode),
      worker_count_(static_cast<double>(context.platform.executor.get_worker_count())),
      meter_(core_, context.platform.executor.get_worker_count()),
      loans_(context, engine, costs_, std::move(on_lost_loans)),
      borrower_(context, engine, costs_,
                [this](TaskResult& result) {
                  loans_.add_results({}, {&result, 1});
                }),
      audits_(context, costs_, core_, loans_, borrower_, audit_fraction),
      planner_(context.platform, context.messenger, costs_, mode == LendingMode::kCostBased,
               {.predict_load = [this] { return meter_.predict_load(costs_); },
                .on_plan = std::bind_front(&LoanScheduler::apply_plan, this)}),
      requests_(costs_, worker_count_),
      request_timer_(context.platform.clock, [this] { request_tasks(context_.platform.clock.get_time()); }),
      backup_timer_(context.platform.clock, [this] { context_.platform.executor.wake_worker(); }) {
  engine.set_lender(*this);
  if (audit_fraction > 0) core_.disable_inline_tasks();
  publish_demand();
  context.messenger.subscribe<StealRequest>(std::bind_front(&LoanScheduler::receive_request, this));
  context.messenger.subscribe<LoanMessage>(std::bind_front(&LoanScheduler::receive_loan, this));
  context.messenger.subscribe<ReturnMessage>([this](NodeId thief, ReturnMessage message) {
    borrower_.relay_results(thief, message.results);
    loans_.add_results(thief, message.results);
  });
  context.messenger.add_link_failure_handler([this](NodeId peer, const Address&, LinkFailure, const std::string&) {
    if (!view_ || !view_->find_rank(peer) || !failed_peers_.insert(peer).second) return;
    loans_.on_thief_failure(peer);
    borrower_.on_thief_failure(peer);
  });
}

void LoanScheduler::on_view(const ViewPointer& view) {
  loans_.on_view(view, failed_peers_);
  borrower_.on_view(*view, failed_peers_);
  failed_peers_.clear();
  planner_.on_view(view);
  view_ = view;
  update_costs();
  rank_ = view->find_rank(context_.messenger.get_self()).value();
  is_active_ = view->get_members()[rank_].is_active();
  blocked_stage_.reset();
  partners_.clear();
  std::vector<NodeId> ids;
  for (const Rank rank : planner_.get_graph().list_partners(rank_)) {
    const Member& member = view->get_members()[rank];
    partners_.push_back({member.id, static_cast<double>(member.worker_count)});
    ids.push_back(member.id);
  }
  // Audits alone need only one link.
  if (mode_ == LendingMode::kOff && !ids.empty()) ids.resize(1);
  if (mode_ != LendingMode::kOff) context_.messenger.set_persistent_peers(Protocol::kStealing, ids);
  audits_.set_partners(std::move(ids));
  publish_demand();
}

void LoanScheduler::update_costs() {
  // Whatever slows this node more than the others, its own loans included, slows its transfers too.
  costs_ = {context_.platform.network.get_link_estimate(), context_.platform.executor.get_worker_count(),
            std::min(meter_.get_slowdown(), median_slowdown_)};
  core_.set_loan_costs(costs_.get_threshold(), static_cast<float>(costs_.get_cheap_seconds_per_byte()));
}

void LoanScheduler::publish_demand() {
  Demand demand = mode_ == LendingMode::kAlways || audits_.awaits_task() ? Demand::kEveryTask : Demand::kNone;
  // A sampled audit waits for an idle worker, or for a later step.
  const std::optional<TaskPriority> priority = borrower_.find_next_priority();
  if (priority && (*priority & kMaxStageKey) < make_stage_key(context_.counters.computed_step + 2, 0))
    demand = Demand::kEveryJob;
  if (demand != get_demand()) demand_.store(demand, std::memory_order_relaxed);
}

void LoanScheduler::begin_step(Step step) {
  if (step <= newest_step_) return;
  newest_step_ = step;
  requests_.begin_step();
  update_costs();
  planner_.on_step(step);
}

void LoanScheduler::on_computed_step() {
  audits_.select_activation(core_.get_table());
  publish_demand();
}

void LoanScheduler::on_tasks(const QueuedTaskTotals& totals) {
  meter_.add_tasks(totals.cpu_time, totals.elapsed_time);
  audits_.add_task_time(totals.cpu_time + totals.inline_cpu_time);
  if (totals.newest_ready_step == Step{}) return;
  begin_step(totals.newest_ready_step);
  blocked_stage_.reset();
  released_seconds_ += totals.lendable_seconds;
  has_seen_lendable_work_ |= totals.lendable_seconds > 0;
}

void LoanScheduler::on_dispatch() {
  publish_demand();
  if (mode_ == LendingMode::kCostBased) request_tasks(context_.platform.clock.get_time());
}

void LoanScheduler::offer_ready_tasks() {
  audits_.sample_task(core_.get_table());
  if (mode_ == LendingMode::kOff || partners_.empty()) return;
  if (mode_ == LendingMode::kAlways) return lend_random_tasks();
  lend_planned_tasks();
  serve_standing_requests(context_.platform.clock.get_time());
}

void LoanScheduler::complete_job(std::size_t worker_index) {
  borrower_.complete_job(worker_index);
  publish_demand();
}

Job* LoanScheduler::acquire_job(WorkerState& worker) {
  // Once the worker has started a task, the others of its patch cannot be lent.
  if (estimate_queued_seconds() > 0) offer_ready_tasks();
  const std::optional<TaskPriority> own_priority = find_own_priority();
  const std::optional<TaskPriority> borrowed_priority = borrower_.find_next_priority();
  const bool has_loan = borrower_.get_queued_seconds() > 0;
  // A cost that jumps must be known while there is time to lend other work.
  const auto next_task = borrowed_priority ? core_.get_queues().find_next_task() : std::nullopt;
  const bool is_probe_next =
      next_task && next_task->rank.order < CostModel::get_probe_order(borrower_.get_next_patch_seconds());
  bool is_copy_next = borrowed_priority && (!own_priority || borrowed_priority < own_priority ||
                                            (borrowed_priority == own_priority && !is_probe_next));
  if (auto backup = loans_.take_backup_task(is_copy_next && has_loan ? borrowed_priority : own_priority)) {
    borrower_.add_own_tasks(std::move(*backup));
    is_copy_next = true;
  }
  if (!is_copy_next) {
    if (const std::optional<TimePoint> time = own_priority ? std::nullopt : loans_.find_backup_time()) {
      backup_timer_.start(*time - context_.platform.clock.get_time());
    }
    publish_demand();
    return nullptr;
  }
  const auto [job, estimated_seconds] = borrower_.start_job(worker.index);
  if (worker_count_ > 1) context_.platform.executor.wake_worker();
  worker.start_tasks(context_.platform.clock.get_time(), estimated_seconds);
  on_dispatch();
  return job;
}

std::optional<TaskPriority> LoanScheduler::find_next_priority() const {
  const std::optional<WorkerQueues::NextTask> next = core_.get_queues().find_next_task();
  return next ? std::optional(next->rank.priority) : std::nullopt;
}

std::optional<TaskPriority> LoanScheduler::find_own_priority() const {
  const std::optional<TaskPriority> priority = find_next_priority();
  if (priority || core_.get_queues().count_visits() == 0) return priority;
  return kInteriorPriority | (make_stage_key(context_.counters.computed_step + 2, 0) - 1);
}

void LoanScheduler::apply_plan(const MemberPlan& plan) {
  if (plan.partners.size() != partners_.size()) return;
  median_slowdown_ = plan.median_slowdown.get_value();
  const double lendable_seconds = plan.lendable_seconds.get_value();
  const double stage_count =
      std::max(1.0, meter_.get_slowdown() * plan.message_seconds.get_value() / (2 * costs_.get_message_seconds()));
  for (std::size_t index = 0; index < partners_.size(); ++index) {
    Partner& partner = partners_[index];
    const double planned_seconds = plan.partners[index].lent_seconds.get_value();
    partner.slowdown = plan.partners[index].slowdown.get_value();
    partner.has_lendable_tasks = plan.partners[index].has_lendable_tasks;
    has_seen_lendable_work_ |= partner.has_lendable_tasks;
    partner.planned_share = planned_seconds > 0 ? planned_seconds / lendable_seconds : 0;
    partner.owed_seconds = 0;
    partner.min_planned_seconds = std::max(costs_.get_min_loan_seconds(), planned_seconds / stage_count / 3);
  }
  request_timer_.start_unless_pending(from_seconds(costs_.get_reply_seconds()));
}

void LoanScheduler::receive_request(NodeId thief, const StealRequest& request) {
  const auto partner = std::ranges::find(partners_, thief, &Partner::id);
  if (partner == partners_.end()) return;
  context_.counters.steal_cpu_time += from_seconds(costs_.get_message_seconds());
  const TimePoint now = context_.platform.clock.get_time();
  const double busy_seconds = request.busy_seconds.get_value();
  partner->slowdown = std::max(1.0, request.slowdown.get_value());
  partner->received_request = busy_seconds == 0 ? request.end_stage : 0;
  partner->request_time = now;
  serve_request(*partner, request.end_stage, busy_seconds, now);

  // A much busier thief becomes the victim.
  const double own_seconds = std::max(estimate_busy_seconds(now), 2 * requests_.get_resolution_seconds());
  if (busy_seconds < (1 + 2 * kMinRelativeGap) * own_seconds + 2 * costs_.get_min_loan_seconds()) return;
  if (may_request() && is_busy_time_known() && partner->has_lendable_tasks && partner->sent_request < blocked_stage_) {
    send_request(*partner, own_seconds);
  }
}

void LoanScheduler::receive_loan(NodeId owner, LoanMessage message) {
  if (!view_ || !view_->find_rank(owner)) return;
  const double queued_seconds = estimate_queued_seconds();
  for (LentPatch& patch : message.patches) borrower_.add_tasks(owner, std::move(patch));
  publish_demand();
  context_.platform.executor.wake_worker();
  const auto partner = std::ranges::find(partners_, owner, &Partner::id);
  // An audit adds no awaited work.
  const double loan_seconds = estimate_queued_seconds() - queued_seconds;
  if (partner == partners_.end() || loan_seconds <= 0) return;
  partner->sent_request = partner->received_request = 0;
  partner->has_lendable_tasks = true;
  requests_.count_loan(loan_seconds);
  // The owner probably has more than this node could take.
  if (loan_seconds > queued_seconds) victim_index_ = static_cast<std::size_t>(partner - partners_.begin());
}

void LoanScheduler::lend_planned_tasks() {
  const double released_seconds = std::exchange(released_seconds_, 0);
  const double ready_seconds = core_.get_queues().sum_ready_seconds();
  for (Partner& partner : partners_) {
    if (partner.planned_share == 0) continue;
    // Work that has run here in the meantime is no longer owed.
    partner.owed_seconds = std::min(partner.owed_seconds + partner.planned_share * released_seconds,
                                    std::max(partner.planned_share * ready_seconds, partner.min_planned_seconds));
    partner.has_new_tasks |= released_seconds > 0;
    // The owner keeps enough to stay busy until the first results can return.
    const double seconds =
        std::min(partner.owed_seconds, estimate_queued_seconds() - worker_count_ * costs_.get_reply_seconds());
    if (!partner.has_new_tasks || seconds < partner.min_planned_seconds || loans_.count_free_bytes(partner.id) == 0)
      continue;
    partner.has_new_tasks = false;
    partner.owed_seconds -= lend_tasks(partner, {.seconds = seconds});
  }
}

void LoanScheduler::lend_random_tasks() {
  const double seconds = core_.get_queues().sum_ready_seconds();
  Partner& thief = partners_[context_.platform.process.generate_random() % partners_.size()];
  if (lend_tasks(thief, {.seconds = seconds / 2, .first_task_seconds = 2 * seconds, .requires_profit = false}) == 0)
    return;
  // Only together with a loan, or each forwarded task would be forwarded again until it found an idle worker.
  borrower_.forward_tasks(thief.id, {.seconds = borrower_.get_queued_seconds() / 2,
                                     .size_bytes = loans_.count_free_bytes(thief.id),
                                     .requires_profit = false});
}

void LoanScheduler::serve_standing_requests(TimePoint now) {
  while (now >= next_serve_time_) {
    std::optional<TaskPriority> priority = find_next_priority();
    if (!priority) priority = borrower_.find_next_priority();
    if (!priority) return;
    Partner* thief = nullptr;
    for (Partner& partner : partners_) {
      if (partner.received_request <= (*priority & kMaxStageKey) || loans_.count_free_bytes(partner.id) == 0) continue;
      // The newest request is the least likely to have been served by another victim.
      if (thief == nullptr || partner.request_time > thief->request_time) thief = &partner;
    }
    if (thief == nullptr || !serve_request(*thief, thief->received_request, 0, now)) return;
  }
}

bool LoanScheduler::serve_request(Partner& thief, StageKey end_stage, double thief_busy_seconds, TimePoint now) {
  const double gap_seconds = estimate_busy_seconds(now) - std::max(thief_busy_seconds, 2 * costs_.get_reply_seconds());
  if (gap_seconds < std::max(kMinRelativeGap * thief_busy_seconds, requests_.get_resolution_seconds())) return false;
  const double thief_rate = thief.slowdown / thief.worker_count;
  const double equalizing_seconds = gap_seconds / (meter_.get_slowdown() / worker_count_ + thief_rate);
  if (equalizing_seconds < costs_.get_min_loan_seconds()) return false;
  const double seconds =
      std::clamp(std::max(thief_busy_seconds / thief_rate, kEfficientLoanInMessages * costs_.get_message_seconds()),
                 kMinServedShare * equalizing_seconds, equalizing_seconds);
  // A single longer task still shortens the longer of the two busy times.
  LoanLimits limits{seconds, gap_seconds / thief.slowdown, loans_.count_free_bytes(thief.id), end_stage};
  // Forwarding costs the results another hop, so it is for a node that has little work of its own.
  if (borrower_.get_queued_seconds() > core_.get_queues().sum_ready_seconds()) {
    limits.seconds -= borrower_.forward_tasks(thief.id, limits);
  }
  const bool has_forwarded = limits.seconds < seconds;
  if (has_forwarded) {
    limits.first_task_seconds = 0;
    thief.sent_request = thief.received_request = 0;
  }
  if (lend_tasks(thief, limits, thief_busy_seconds) > 0 || has_forwarded) return true;
  next_serve_time_ = now + kSearchIntervalFactor * kSearchTimePerActivation * std::ssize(core_.get_table().get_live());
  return false;
}

double LoanScheduler::lend_tasks(Partner& thief, LoanLimits limits, double thief_busy_seconds) {
  limits.size_bytes = loans_.count_free_bytes(thief.id);
  if (limits.size_bytes == 0) return 0;
  if (limits.requires_profit) limits.waiting_task_count = count_waiting_tasks();
  limits.includes_reruns = loans_.may_lend_reruns();
  limits.owner_slowdown = meter_.get_slowdown();
  limits.thief_slowdown = thief.slowdown;
  limits.thief_busy_seconds = thief_busy_seconds;
  const Duration search_time = kSearchTimePerActivation * std::ssize(core_.get_table().get_live());
  charge_simulated_time(search_time);
  context_.counters.steal_cpu_time += search_time;
  const SafePoint safe_point = core_.enter_safe_point();
  const std::vector<TaskGroup> groups = select_tasks(safe_point, core_.get_table(), costs_, limits);
  double seconds = 0;
  for (const TaskGroup& group : groups) seconds += group.seconds;
  if (groups.empty() || (limits.requires_profit && seconds < costs_.get_min_loan_seconds())) return 0;
  loans_.lend_tasks(safe_point, thief.id, groups, thief.slowdown / thief.worker_count, thief_busy_seconds);
  thief.sent_request = thief.received_request = 0;
  return seconds;
}

void LoanScheduler::request_tasks(TimePoint now) {
  if (!may_request() || std::ranges::none_of(partners_, &Partner::has_lendable_tasks)) return;
  // Until the first loads arrive, the partners' tasks are taken to be like this node's.
  if (!has_seen_lendable_work_ && !core_.get_table().get_live().empty()) return;

  const double busy_seconds = estimate_busy_seconds(now);
  requests_.set_busy_seconds(busy_seconds);
  const Duration tolerance = from_seconds(requests_.get_resolution_seconds() / 2);
  if (requests_.find_request_time(now) <= now + tolerance) {
    if (!is_busy_time_known()) return;
    Partner* victim = find_next_victim();
    if (victim == nullptr) return;
    send_request(*victim, requests_.is_nearly_idle() ? 0 : busy_seconds);
    requests_.count_request(now);
  }
  // The next dispatch calls this function too, so most tasks need no timer.
  const Duration delay = requests_.find_request_time(now) - now;
  if (busy_seconds == 0 ||
      delay + tolerance < from_seconds(meter_.get_slowdown() * meter_.estimate_running_seconds(now))) {
    request_timer_.start(delay);
  }
}

bool LoanScheduler::may_request() const {
  return is_active_ && !planner_.is_late() && !engine_.is_recovering() && core_.get_queues().count_visits() == 0;
}

bool LoanScheduler::is_busy_time_known() {
  if (!blocked_stage_) blocked_stage_ = meter_.find_blocked_stage();
  return requests_.is_nearly_idle() || *blocked_stage_ > (find_next_priority().value_or(0) & kMaxStageKey);
}

void LoanScheduler::send_request(Partner& victim, double busy_seconds) {
  victim.sent_request = busy_seconds == 0 ? blocked_stage_.value() : 0;
  context_.messenger.send(
      victim.id, StealRequest{blocked_stage_.value(), CompactFloat(busy_seconds), CompactFloat(meter_.get_slowdown())});
  context_.counters.steal_cpu_time += from_seconds(costs_.get_message_seconds());
}

LoanScheduler::Partner* LoanScheduler::find_next_victim() {
  // All nodes start at the same offset, so that each gets one request of every round.
  if (requested_stage_ != *blocked_stage_) {
    requested_stage_ = *blocked_stage_;
    victim_index_ = mix_bits(requested_stage_) % partners_.size();
  }
  for (std::size_t count = 0; count < partners_.size(); ++count) {
    Partner& partner = partners_[victim_index_++ % partners_.size()];
    // A partner whose own request stands has nothing to lend in those stages.
    if (partner.has_lendable_tasks && std::max(partner.sent_request, partner.received_request) < requested_stage_) {
      return &partner;
    }
  }
  return nullptr;
}

double LoanScheduler::estimate_busy_seconds(TimePoint now) const {
  return meter_.get_slowdown() * (estimate_queued_seconds() + meter_.estimate_running_seconds(now)) / worker_count_;
}

std::size_t LoanScheduler::count_waiting_tasks() const {
  const std::size_t ready_count =
      core_.get_queues().count_tasks() + core_.get_queues().count_compute_visits() + borrower_.get_queued_task_count();
  return ready_count - std::min(ready_count, meter_.count_idle_workers());
}

double LoanScheduler::estimate_queued_seconds() const {
  return core_.get_queues().sum_ready_seconds() + borrower_.get_queued_seconds();
}

}  // namespace nudge
