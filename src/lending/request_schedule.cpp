#include "lending/request_schedule.h"

#include <algorithm>
#include <cmath>

namespace nudge {
namespace {

/// Sending requests takes at most the first share of a node's time plus the second share of the work that it borrows.
constexpr double kTimeBudgetShare = 0.005;
constexpr double kLoanBudgetShare = 0.05;
/// No message is spent on an imbalance below this share of a stage.
constexpr double kNegligibleShare = 0.001;
/// A node that has saved its budget may send this many requests at once.
constexpr double kMaxRequestBurst = 12;
constexpr double kMaxBackoffFactor = 64;

}  // namespace

void RequestSchedule::set_busy_seconds(double busy_seconds) {
  busy_seconds_ = busy_seconds;
  peak_busy_seconds_ = std::max(peak_busy_seconds_, busy_seconds);
  due_busy_seconds_ = std::max(due_busy_seconds_, busy_seconds / 2);
  if (!is_nearly_idle()) reset_backoff();
}

TimePoint RequestSchedule::find_request_time(TimePoint now) const {
  const double request_seconds = get_budget_seconds_per_request();
  const double affordable_count = kMaxRequestBurst - std::max(0.0, to_seconds(budget_time_ - now)) / request_seconds;
  const double resolution_seconds = get_resolution_seconds();
  const double due_busy_seconds =
      std::max(resolution_seconds, std::min(due_busy_seconds_, resolution_seconds * std::exp2(affordable_count)));
  return std::max({now + from_seconds(busy_seconds_ - due_busy_seconds), backoff_end_time_,
                   now - from_seconds(affordable_count * request_seconds)});
}

void RequestSchedule::count_request(TimePoint now) {
  budget_time_ = std::max(budget_time_, now) + from_seconds(get_budget_seconds_per_request());
  due_busy_seconds_ = busy_seconds_ / 2;
  if (!is_nearly_idle()) return;
  backoff_factor_ = std::min(2 * backoff_factor_, kMaxBackoffFactor);
  backoff_end_time_ = now + from_seconds(backoff_factor_ * get_resolution_seconds());
}

void RequestSchedule::count_loan(double task_seconds) {
  reset_backoff();
  const double request_count = kLoanBudgetShare * task_seconds / costs_.get_message_seconds();
  budget_time_ -= from_seconds(request_count * get_budget_seconds_per_request());
}

void RequestSchedule::reset_backoff() {
  backoff_factor_ = 1;
  backoff_end_time_ = {};
}

double RequestSchedule::get_resolution_seconds() const {
  return std::max(costs_.get_reply_seconds(), kNegligibleShare * peak_busy_seconds_);
}

double RequestSchedule::get_budget_seconds_per_request() const {
  return costs_.get_message_seconds() / (kTimeBudgetShare * worker_count_);
}

}  // namespace nudge
