// Running estimates of what this node's links cost.
#pragma once

#include <cstddef>

#include "platform/network.h"

namespace nudge {

/// Starts from the figures of a 10 Gbit/s cluster network.
class LinkEstimator {
 public:
  /// Authenticating and writing `size_bytes` with one system call took `elapsed`.
  void add_write_sample(std::size_t size_bytes, Duration elapsed);
  /// A connection sent `size_bytes` in `elapsed`, and had a backlog throughout.
  void add_throughput_sample(std::size_t size_bytes, Duration elapsed);
  void add_round_trip_sample(Duration round_trip);

  [[nodiscard]] LinkEstimate get_estimate() const;

 private:
  double round_trip_seconds_ = 200e-6;
  double message_cpu_seconds_ = 20e-6;
  double cpu_seconds_per_byte_ = 0.5e-9;
  double seconds_per_byte_ = 1e-9;
};

}  // namespace nudge
