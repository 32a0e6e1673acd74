// Running estimates of what this node's links cost.
#pragma once

#include <array>
#include <cstddef>
#include <mutex>
#include <optional>

#include "platform/network.h"
#include "platform/worker_monitor.h"

namespace nudge {

/// Most of a message's cost is outside its system call: interrupts, tunnels, the hypervisor and wake-ups. So this class
/// regresses the time that busy workers lose, in short windows, on the messages and bytes of each window. The timed
/// system calls give only the prior and the bounds. Thread-safe. See journal/link-costs.md.
class LinkEstimator {
 public:
  /// One link's progress since its queue was last empty.
  struct Backlog {
    TimePoint start_time;
    std::uint64_t start_node_bytes = 0;
    std::uint64_t written_bytes = 0;
  };

  /// Without `workers`, the costs stay at their prior.
  explicit LinkEstimator(const WorkerMonitor* workers = nullptr, std::size_t link_thread_count = 0)
      : workers_(workers), link_thread_count_(link_thread_count) {}

  /// Messages left for one peer, or arrived from it, together.
  void record_message();
  void record_read(std::size_t size_bytes);
  /// Authenticating and writing `size_bytes` with one system call took `elapsed`.
  void record_write(std::size_t size_bytes, Duration elapsed);
  /// After record_write, on a link that only the network limits. `has_output` tells whether more is queued.
  void update_backlog(Backlog& backlog, std::size_t size_bytes, bool has_output, TimePoint now);
  void record_round_trip(Duration round_trip);
  /// Call before a turn's writes. Returns true if a window has ended, which changes the estimate.
  bool advance_window(TimePoint now);

  [[nodiscard]] LinkEstimate get_estimate() const;

 private:
  /// The regressors, and then the lost time.
  enum Variable : std::uint8_t { kMessages, kBytes, kAwakeSeconds, kLostSeconds, kVariableCount };
  using Vector = std::array<double, kVariableCount>;

  void add_traffic(Variable variable, double amount);
  /// Returns the lost seconds per unit of each regressor.
  [[nodiscard]] Vector fit_costs(double max_background_fraction, double max_cost_ratio) const;

  const WorkerMonitor* workers_;
  std::size_t link_thread_count_;
  mutable std::mutex mutex_;  ///< The link threads record their traffic too.
  std::optional<TimePoint> window_start_time_;
  WorkerTimes window_start_worker_times_;
  Vector window_{};
  std::array<Vector, kVariableCount> moments_{};  ///< Decaying sums of the products of the windows' rates.
  double window_count_ = 0;                       ///< Decays likewise.

  double round_trip_seconds_ = 200e-6;
  double write_seconds_ = 20e-6;
  double write_seconds_per_byte_ = 0.2e-9;
  std::uint64_t written_bytes_ = 0;
  std::array<double, 16> recent_throughputs_{};
  std::size_t throughput_count_ = 0;
};

}  // namespace nudge
