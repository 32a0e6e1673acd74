// What the simulator charges for messages, bytes, writes and jobs.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "base/ids.h"

namespace nudge {

/// The time to open a tunnel, in one direction, is a Pareto variable. Its median is the sum of the first three values,
/// the second and third times the tunnels opened in about the last half second.
struct TunnelProfile {
  Duration open_time = std::chrono::milliseconds(18);
  Duration machine_load_time = std::chrono::microseconds(1000);  ///< Per tunnel from or to either machine.
  Duration cluster_load_time = std::chrono::microseconds(5);     ///< Per tunnel in the cluster.
  double tail_exponent = 4;
  Duration max_open_time = std::chrono::seconds(8);
  Duration idle_timeout = std::chrono::seconds(30);
};

/// The hypervisor stops a whole machine at random times. A stall's duration is a bounded Pareto variable.
struct StallProfile {
  double count_per_second = 0;
  Duration min_duration = std::chrono::microseconds(1100);
  Duration max_duration = std::chrono::milliseconds(24);
  double tail_exponent = 1.2;
};

/// An overcommitted host stalls each core of a machine at random times. The machine's *ratio* is a core's stalled time
/// over its remaining time. It is a log-normal variable that changes slowly, and so are the durations. See
/// journal/simulated-stalls.md.
struct HostStallProfile {
  double median_ratio = 0.04;
  double ratio_sigma = 1.1;
  double max_ratio = 1.2;
  /// The ratio's logarithm is the sum of two autoregressive processes of equal variance.
  std::array<Duration, 2> correlation_times{std::chrono::seconds(50), std::chrono::seconds(600)};
  Duration median_duration = std::chrono::milliseconds(12);  ///< At a ratio of 1.
  double duration_exponent = 0.4;                            ///< The median duration is proportional to ratio^this.
  double duration_sigma = 1;
  Duration max_duration = std::chrono::milliseconds(500);
};

/// The defaults are the `fast` profile: processes on one host. CPU times are those of a machine of speed 1, and include
/// what is not charged separately: wake-ups, cold caches, hashing and the handlers. See
/// journal/simulator-calibration.md.
struct HardwareProfile {
  Duration link_latency = std::chrono::microseconds(25);  ///< One way.
  double link_bytes_per_second = 1.6e9;                   ///< Per machine and direction, shared by its links.
  /// A packet is one write to a socket: the messages queued for one peer, or a part of a large one.
  std::uint64_t max_packet_bytes = 256 * 1024;
  Duration packet_cpu_time = std::chrono::microseconds(35);  ///< Per end.
  Duration message_cpu_time = Duration(500);                 ///< Per end, for each message of a packet.
  double link_cpu_seconds_per_byte = 0.7e-9;                 ///< Per end.
  double measurable_link_cpu_fraction = 0.4;  ///< The share of these CPU times that is inside the write call.
  /// That the first large transfer in one direction of a link is lost, and stalls it for a retransmission timeout.
  double cold_link_loss_probability = 0;
  Duration connect_time = std::chrono::microseconds(200);  ///< In addition to a round trip.
  std::optional<TunnelProfile> tunnels;                    ///< Without it, all paths are always open.
  double late_packet_probability = 0;                      ///< That a packet is delayed by up to max_packet_delay.
  Duration max_packet_delay{};
  Duration link_timeout = std::chrono::seconds(7);        ///< A link without progress fails after this.
  Duration handshake_timeout = std::chrono::seconds(20);  ///< The same for a link that is not open yet.

  Duration sync_latency = std::chrono::milliseconds(1);
  Duration read_latency = std::chrono::microseconds(100);
  double disk_bytes_per_second = 1.6e9;
  Duration sync_cpu_time = std::chrono::microseconds(50);
  double disk_cpu_seconds_per_byte = 0.4e-9;

  /// Every reading of the clock is later than the one before, as on real hardware, also within one callback.
  bool is_clock_strictly_increasing = false;
  /// While the event loop is busy, workers that have another job find the node lock held.
  bool has_lock_contention = false;
  double background_cpu_fraction = 0;  ///< Of each core, taken by other programs.
  StallProfile stalls;
  std::optional<HostStallProfile> host_stalls;
  double task_slowdown = 1;    ///< A task's CPU time over the time that it charges, which excludes its real arithmetic.
  double speed_ratio = 1;      ///< The default of `simulate --speed-ratio`.
  double speed_variation = 0;  ///< Twice a second, a machine's CPU times change by a random share of up to this much.
  Duration callback_cpu_time = Duration(500);
  Duration job_cpu_time = std::chrono::microseconds(2);         ///< The runtime's overhead per job.
  Duration default_task_time = std::chrono::microseconds(100);  ///< Of a measured job that charges no time.
  Duration task_overhead{};                                     ///< See KernelCosts.
  /// A worker runs consecutive unmeasured jobs in one event for up to this long. Zero gives more interleavings.
  Duration job_batch_time = std::chrono::microseconds(12);

  /// The share of a core that the background load and the stalls leave.
  [[nodiscard]] double compute_available_fraction() const;
};

/// `name` is a value of `simulate --network`. Throws Error otherwise.
[[nodiscard]] HardwareProfile get_hardware_profile(const std::string& name, std::size_t machine_count = 0);

[[nodiscard]] constexpr Duration scale_duration(Duration duration, double factor) {
  return Duration(static_cast<std::int64_t>(static_cast<double>(duration.count()) * factor));
}

}  // namespace nudge
