// What a loan costs, by the cost function.
#pragma once

#include "scheduler/cost_function.h"

namespace nudge {

/// Times are in seconds of one worker, at one end of the loan.
class LoanCosts {
 public:
  LoanCosts() = default;
  /// `slowdown` is the elapsed time per CPU time of tasks. Link costs are elapsed times already.
  LoanCosts(const LinkEstimate& link, std::size_t worker_count, double slowdown) : slowdown_(slowdown) {
    const CostFunction function(link, worker_count);
    const double task_second = function.estimate_seconds({.task_seconds = 1});
    message_seconds_ = kHandlingSeconds + function.estimate_seconds({.message_count = 1}) / task_second;
    byte_seconds_ = kCopySecondsPerByte + function.estimate_seconds({.transferred_bytes = 1}) / task_second;
    reply_seconds_ = to_seconds(link.round_trip) + 4 * message_seconds_;
  }

  [[nodiscard]] double get_message_seconds() const { return message_seconds_; }
  /// The elapsed time from sending a message to having handled its reply.
  [[nodiscard]] double get_reply_seconds() const { return reply_seconds_; }
  /// A smaller loan is not worth its two messages.
  [[nodiscard]] double get_min_loan_seconds() const { return kMinGainFactor * 2 * message_seconds_ / slowdown_; }
  /// For the inputs and outputs of tasks of one patch.
  [[nodiscard]] double estimate_transfer_seconds(double size_bytes) const {
    return kHandlingSeconds + byte_seconds_ * size_bytes;
  }
  [[nodiscard]] bool is_profitable(double task_seconds, double size_bytes) const {
    return slowdown_ * task_seconds > kMinGainFactor * estimate_transfer_seconds(size_bytes);
  }

  /// The same condition for the workers.
  [[nodiscard]] LoanThreshold get_threshold() const {
    return {kMinGainFactor * kHandlingSeconds / slowdown_, kMinGainFactor * byte_seconds_ / slowdown_};
  }

  /// Below this, a loan loses over a tenth of its work at each end.
  [[nodiscard]] double get_cheap_seconds_per_byte() const { return 10 * byte_seconds_; }

  /// The work that a loan takes off its owner exceeds what it costs the owner by this factor.
  static constexpr double kMinGainFactor = 2;

 private:
  /// Encoding and decoding, and copying and comparing the blocks, which the link estimate does not include.
  static constexpr double kHandlingSeconds = 5e-6;
  static constexpr double kCopySecondsPerByte = 0.5e-9;

  double slowdown_ = 1;
  double message_seconds_ = 0;
  double byte_seconds_ = 0;
  double reply_seconds_ = 0;
};

}  // namespace nudge
