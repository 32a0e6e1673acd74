// Derives from samples of a socket's TcpStatus whether the peer's kernel has stopped answering.
#pragma once

#include <algorithm>
#include <optional>

#include "transport/link_limits.h"
#include "transport/tcp_options.h"

namespace nudge {

class SilenceDetector {
 public:
  void record_status(const TcpStatus& status, TimePoint now) {
    const TimePoint answer_time = now - status.time_since_acknowledgement;
    const auto update_time = [&](std::optional<TimePoint>& time, bool is_active) {
      time = is_active ? std::optional(std::max(time.value_or(now), answer_time)) : std::nullopt;
    };
    update_time(start_time_, status.is_retrying);
    update_time(second_retry_time_, status.is_unanswered);
  }

  /// When the first unanswered retransmission or probe was seen.
  [[nodiscard]] std::optional<TimePoint> get_start_time() const { return start_time_; }

  /// The kernel counts a retry when it sends it, and its backoff alone can exceed `timeout`. So the second retry gets
  /// `round_trip` and kMinLinkStall for its answer.
  [[nodiscard]] bool has_timed_out(TimePoint now, Duration timeout, Duration round_trip) const {
    return now - start_time_.value_or(now) >= timeout &&
           now - second_retry_time_.value_or(now) >= round_trip + kMinLinkStall;
  }

 private:
  std::optional<TimePoint> start_time_;
  std::optional<TimePoint> second_retry_time_;
};

}  // namespace nudge
