// Measures how long one node waits for its CPU, its disk and the messages of each peer.
#pragma once

#include <map>
#include <vector>

#include "base/counters.h"
#include "health/speed_meter.h"
#include "health/stall_histogram.h"

namespace nudge {

struct Wait {
  /// For the CPU, lost seconds per second of computation. For a disk or a link, seconds per unit of TransferMeter.
  float delay = 0;
  float time_fraction = 0;  ///< Of the sample's duration.
  NUDGE_FIELDS(delay, time_fraction)
};

struct PeerWait {
  NodeId peer;
  Wait wait;
  float bytes_per_second = 0;
  NUDGE_FIELDS(peer, wait, bytes_per_second)
};

/// What one node has waited for since its previous sample. The fractions are of its workers' elapsed time.
struct WaitSample {
  NodeId node;
  float idle_fraction = 0;
  float storage_idle_fraction = 0;
  float task_fraction = 0;
  Wait cpu;
  Wait disk;
  float received_units_per_second = 0;
  float median_link_delay = 0;
  std::vector<PeerWait> slowest_links;  ///< Incoming.
  float received_bytes_per_second = 0;
  float peak_link_bytes_per_second = 0;  ///< A lower bound of this node's bandwidth, from its recent samples.
  StallHistogram stalls;                 ///< Of several samples.
  float recovery_idle_fraction = 0;
  NUDGE_FIELDS(node, idle_fraction, storage_idle_fraction, task_fraction, cpu, disk, received_units_per_second,
               median_link_delay, slowest_links, received_bytes_per_second, peak_link_bytes_per_second, stalls,
               recovery_idle_fraction)
};

/// The lower median, or 0 if `values` is empty.
[[nodiscard]] double compute_median(std::vector<double> values);

/// Sums the time in which any transfer is under way. Each burst of overlapping transfers counts as one unit, and so do
/// each 256 KiB, so that the delay of a unit is about the same for small and large transfers.
class TransferMeter {
 public:
  void add_transfer(TimePoint start_time, TimePoint now, std::uint64_t size_bytes);
  [[nodiscard]] double get_unit_count() const { return unit_count_; }
  /// Of the transfers since the previous call, which was `seconds` ago.
  Wait take_wait(double seconds);

 private:
  TimePoint end_time_;
  Duration busy_time_{};
  double unit_count_ = 0;
};

struct DiskLoad {
  double write_count = 0;
  double size_bytes = 0;
};

class WaitMeter final : public MessageObserver {
 public:
  WaitMeter(const Platform& platform, Messenger& messenger, const HealthTimeouts& timeouts)
      : platform_(platform), timeouts_(timeouts), speed_meter_(platform.clock, messenger, timeouts) {}

  void on_view(const ViewPointer& view);

  [[nodiscard]] MessageTimes create_message_times(NodeId destination) override;
  void on_message(NodeId source, const MessageTimes& times, std::uint64_t size_bytes) override;
  /// For a write that has just been synced.
  void add_disk_write(TimePoint start_time, std::uint64_t size_bytes);
  [[nodiscard]] SpeedMeter& get_speed_meter() { return speed_meter_; }

  /// Returns the sample since the previous call. The idle times of `counters` are up to date. A node without tasks
  /// passes the time for which its probes were preempted, per second that they ran.
  WaitSample take_sample(const NodeCounters& counters, std::optional<double> probed_stall_ratio = {});
  /// In the last sample: the time in which a worker had a job but no core, per second that it ran.
  [[nodiscard]] double get_stall_ratio() const { return stall_ratio_; }
  /// Of one of the busiest recent samples in which this node was not degraded.
  [[nodiscard]] DiskLoad get_peak_disk_load() const { return peak_disk_load_; }
  /// True if the last sample repeats an earlier wait for the disk, since no write has finished.
  [[nodiscard]] bool is_disk_wait_stale() const { return is_disk_wait_stale_; }

 private:
  struct Reading {
    TimePoint time;
    Duration idle_time{};
    Duration storage_idle_time{};
    Duration recovery_idle_time{};
    Duration process_cpu_time{};
    Duration task_cpu_time{};
    std::uint64_t peak_rss_bytes = 0;
  };
  struct Peer {
    /// See MessageTimes.
    std::optional<Duration> min_clock_difference;
    float fastest_message_bytes = 0;
    TimePoint expiry_time;
    TransferMeter messages;
    double timed_bytes = 0;  ///< Of `messages`.
    double received_bytes = 0;
  };

  /// Returns the share of `round_duration` in which the host did not run this process.
  double record_stalls(Duration round_duration);
  Wait take_disk_wait(double seconds, bool is_degraded);
  void add_link_waits(double seconds, WaitSample& sample);

  const Platform& platform_;
  HealthTimeouts timeouts_;
  SpeedMeter speed_meter_;
  ViewPointer view_;
  Reading start_;
  std::map<NodeId, Peer> peers_;
  double stall_ratio_ = 0;
  StallHistory stall_history_;
  double peak_link_bytes_per_second_ = 0;
  TransferMeter disk_writes_;
  DiskLoad disk_load_;
  DiskLoad peak_disk_load_;
  Wait disk_wait_;
  bool is_disk_wait_stale_ = false;
};

}  // namespace nudge
