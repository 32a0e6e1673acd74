// Decides when a node asks a partner for tasks.
#pragma once

#include "base/ids.h"
#include "lending/loan_costs.h"

namespace nudge {

/// A request is due whenever the node's busy time, the elapsed time until it runs out of ready work, has halved. Once
/// it has run out, the intervals double. If the message budget is short, the requests nearest to that moment remain.
class RequestSchedule {
 public:
  RequestSchedule(const LoanCosts& costs, double worker_count) : costs_(costs), worker_count_(worker_count) {}

  void begin_step() { peak_busy_seconds_ /= 2; }
  void set_busy_seconds(double busy_seconds);
  /// Assumes that no more work arrives. The result may be before `now`.
  [[nodiscard]] TimePoint find_request_time(TimePoint now) const;
  void count_request(TimePoint now);
  /// A loan ends the backoff, and a share of its work adds to the budget.
  void count_loan(double task_seconds);

  /// Busy times that differ by less count as equal.
  [[nodiscard]] double get_resolution_seconds() const;
  /// True if a request now is the last one that can be served before the work runs out, or is later than that.
  [[nodiscard]] bool is_nearly_idle() const { return busy_seconds_ < 2 * get_resolution_seconds(); }

 private:
  void reset_backoff();
  [[nodiscard]] double get_budget_seconds_per_request() const;

  const LoanCosts& costs_;
  double worker_count_;
  double busy_seconds_ = 0;
  double peak_busy_seconds_ = 0;
  double due_busy_seconds_ = 0;  ///< The busy time at which the next request is due.
  double backoff_factor_ = 1;
  TimePoint backoff_end_time_;
  TimePoint budget_time_;  ///< When the budget has paid for the requests so far.
};

}  // namespace nudge
