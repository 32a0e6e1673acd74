// Decides when this node lends tasks to its partners, and when it asks them for tasks. See docs/internals/loans.md.
#pragma once

#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "engine/task_lender.h"
#include "lending/audit_sampler.h"
#include "lending/borrower.h"
#include "lending/load_meter.h"
#include "lending/load_planner.h"
#include "lending/loan_table.h"
#include "lending/request_schedule.h"

namespace nudge {

enum class LendingMode : std::uint8_t {
  kOff,        ///< Only audits.
  kCostBased,  ///< By the plan and on request.
  kAlways,     ///< At every opportunity and at any cost, for tests.
};

[[nodiscard]] LendingMode get_lending_mode(std::string_view policy_name);

class LoanScheduler final : public TaskLender {
 public:
  LoanScheduler(const EngineContext& context, Engine& engine, LendingMode mode, double audit_fraction,
                LoanTable::LossHandler on_lost_loans);

  /// Before the engine gets the view.
  void on_view(const ViewPointer& view);
  void set_late_nodes(const std::set<NodeId>& late_nodes) { planner_.set_late_nodes(late_nodes); }
  void on_commit(Step step) {
    loans_.on_commit(step);
    begin_step(step + 1);
  }

  [[nodiscard]] Demand get_demand() const override { return demand_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool must_see_every_task() const override { return audits_.samples_every_start(); }
  void on_computed_step() override;
  void on_tasks(const QueuedTaskTotals& totals) override;
  void on_task_start(Activation& activation, TaskIndex task) override { audits_.on_task_start(activation, task); }
  void on_dispatch() override;
  [[nodiscard]] Job* acquire_job(WorkerState& worker) override;
  void complete_job(std::size_t worker_index) override;
  [[nodiscard]] LoadExchange& get_load_exchange() override { return planner_; }

 private:
  struct Partner {
    NodeId id;
    double worker_count = 1;
    double slowdown = 1;
    bool has_lendable_tasks = true;
    /// The ends of the standing requests to and from the partner, or zero.
    StageKey sent_request = 0;
    StageKey received_request = 0;
    TimePoint request_time;  ///< Of received_request.
    /// The plan gives the partner this share of the lendable work, as it becomes ready.
    double planned_share = 0;
    double owed_seconds = 0;
    double min_planned_seconds = 0;  ///< Less owed work waits for more, to save messages.
    bool has_new_tasks = false;      ///< Have become ready since the last planned loan.
  };

  void update_costs();
  void publish_demand();
  void begin_step(Step step);
  void apply_plan(const MemberPlan& plan);
  void receive_request(NodeId thief, const StealRequest& request);
  void receive_loan(NodeId owner, LoanMessage message);
  /// Of the work that an idle worker would take from the engine, if there is any.
  [[nodiscard]] std::optional<TaskPriority> find_own_priority() const;
  /// Of the ready queue.
  [[nodiscard]] std::optional<TaskPriority> find_next_priority() const;
  void offer_ready_tasks();
  void lend_planned_tasks();
  void lend_random_tasks();
  void serve_standing_requests(TimePoint now);
  /// Lends tasks so that this node and `thief` run out of work at more nearly the same time. False if it lends none.
  bool serve_request(Partner& thief, StageKey end_stage, double thief_busy_seconds, TimePoint now);
  /// Returns the estimated seconds of the lent tasks.
  double lend_tasks(Partner& thief, LoanLimits limits, double thief_busy_seconds = 0);
  /// Sends the next request if it is due, or else sets the timer.
  void request_tasks(TimePoint now);
  [[nodiscard]] bool may_request() const;
  /// False while tasks of the current stage await their inputs, and the node has other work. Sets blocked_stage_.
  [[nodiscard]] bool is_busy_time_known();
  void send_request(Partner& victim, double busy_seconds);
  /// Null if no partner can have tasks for this node.
  [[nodiscard]] Partner* find_next_victim();
  /// The elapsed time until this node runs out of ready work.
  [[nodiscard]] double estimate_busy_seconds(TimePoint now) const;
  [[nodiscard]] double estimate_queued_seconds() const;
  /// See LoanLimits::waiting_task_count.
  [[nodiscard]] std::size_t count_waiting_tasks() const;

  const EngineContext& context_;
  Engine& engine_;
  EngineCore& core_;
  LendingMode mode_;
  double worker_count_;
  LoanCosts costs_;
  double median_slowdown_ = 1;
  LoadMeter meter_;
  LoanTable loans_;
  Borrower borrower_;
  AuditSampler audits_;
  LoadPlanner planner_;
  RequestSchedule requests_;
  ViewPointer view_;
  /// The members whose links have failed in this epoch, perhaps with loans or results in transit.
  std::set<NodeId> failed_peers_;
  Rank rank_ = 0;
  bool is_active_ = true;
  bool has_seen_lendable_work_ = false;
  std::vector<Partner> partners_;
  Step newest_step_;
  double released_seconds_ = 0;            ///< Lendable work that has become ready, and is not yet owed to anybody.
  std::optional<StageKey> blocked_stage_;  ///< Cached until a task becomes ready.
  StageKey requested_stage_ = 0;           ///< The end_stage of the last request.
  std::size_t victim_index_ = 0;           ///< Of the partner that is asked next, modulo their count.
  TimePoint next_serve_time_;
  Timer request_timer_;
  Timer backup_timer_;
  alignas(kCacheLineBytes) std::atomic<Demand> demand_ = Demand::kNone;
};

}  // namespace nudge
