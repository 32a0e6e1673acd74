#include "health/wait_meter.h"

#include <algorithm>
#include <numeric>

#include "base/median.h"

namespace nudge {
namespace {

constexpr double kBytesPerUnit = 256 << 10;
constexpr std::size_t kReportedLinkCount = 2;
/// A hypervisor may stall a machine while it maps new memory. That would follow the work to any other node.
constexpr double kSecondsPerNewByte = 10e-9;
constexpr double kPeakDecay = 0.97;

}  // namespace

double compute_median(std::vector<double> values) { return values.empty() ? 0 : find_median(std::move(values)); }

void TransferMeter::add_transfer(TimePoint start_time, TimePoint now, std::uint64_t size_bytes) {
  unit_count_ += (start_time > end_time_ ? 1 : 0) + static_cast<double>(size_bytes) / kBytesPerUnit;
  busy_time_ += now - std::max(start_time, end_time_);
  end_time_ = now;
}

Wait TransferMeter::take_wait(double seconds) {
  const double busy_seconds = to_seconds(std::exchange(busy_time_, {}));
  return {static_cast<float>(busy_seconds / std::max(std::exchange(unit_count_, 0), 1.0)),
          static_cast<float>(std::min(busy_seconds / seconds, 1.0))};
}

void WaitMeter::on_view(const ViewPointer& view) {
  view_ = view;
  speed_meter_.on_view(view);
  std::erase_if(peers_, [&](const auto& entry) { return !view->find_rank(entry.first); });
}

MessageTimes WaitMeter::create_message_times(NodeId destination) {
  const Duration now = platform_.clock.get_time().time_since_epoch();
  const auto peer = peers_.find(destination);
  if (peer == peers_.end()) return {now};
  return {now, peer->second.min_clock_difference, peer->second.fastest_message_bytes};
}

void WaitMeter::on_message(NodeId source, const MessageTimes& times, std::uint64_t size_bytes) {
  if (!view_ || !view_->find_rank(source)) return;
  Peer& peer = peers_[source];
  peer.received_bytes += static_cast<double>(size_bytes);
  if (times.send_time == Duration::zero()) return;
  const TimePoint now = platform_.clock.get_time();
  const Duration clock_difference = now.time_since_epoch() - times.send_time;
  // The first message may have waited for its link or for the start of the cluster. If no other followed, it would
  // lengthen every round trip until it expires.
  if (peer.expiry_time == TimePoint{}) {
    peer.expiry_time = now;
  } else if (clock_difference < peer.min_clock_difference.value_or(Duration::max())) {
    peer.min_clock_difference = clock_difference;
    peer.fastest_message_bytes = static_cast<float>(size_bytes);
    peer.expiry_time = now + timeouts_.clock_difference_lifetime;
  }
  if (!times.min_clock_difference) return;
  const double round_trip_seconds = std::max(to_seconds(clock_difference + *times.min_clock_difference), 0.0);
  // If all messages in the opposite direction are large, most of the round trip is theirs.
  const double own_bytes = kBytesPerUnit + static_cast<double>(size_bytes);
  const double own_share = own_bytes / (own_bytes + times.fastest_message_bytes);
  peer.messages.add_transfer(now - from_seconds(own_share * round_trip_seconds), now, size_bytes);
  peer.timed_bytes += static_cast<double>(size_bytes);
}

void WaitMeter::add_disk_write(TimePoint start_time, std::uint64_t size_bytes) {
  disk_load_ = {disk_load_.write_count + 1, disk_load_.size_bytes + static_cast<double>(size_bytes)};
  disk_writes_.add_transfer(start_time, platform_.clock.get_time(), size_bytes);
}

WaitSample WaitMeter::take_sample(const NodeCounters& counters, std::optional<double> probed_stall_ratio) {
  const IdleTimes& idle = counters.idle_times;
  const Reading end{platform_.clock.get_time(),
                    idle.halo_wait + idle.reduction_wait + idle.no_work + idle.storage + idle.recovery,
                    idle.storage,
                    idle.recovery,
                    platform_.process.get_cpu_time(),
                    counters.task_cpu_time,
                    platform_.process.get_peak_rss_bytes()};
  const Reading start = std::exchange(start_, end);
  const double seconds = to_seconds(std::max(end.time - start.time, Duration(1)));
  const auto compute_fraction = [&](Duration Reading::*time) {
    const auto worker_count = static_cast<double>(platform_.executor.get_worker_count());
    return static_cast<float>(std::clamp(to_seconds(end.*time - start.*time) / seconds / worker_count, 0.0, 1.0));
  };
  const double task_slowdown = speed_meter_.estimate_slowdown();
  WaitSample sample{platform_.process.get_node_id(), compute_fraction(&Reading::idle_time),
                    compute_fraction(&Reading::storage_idle_time),
                    static_cast<float>(compute_fraction(&Reading::task_cpu_time) / task_slowdown)};
  sample.recovery_idle_fraction = compute_fraction(&Reading::recovery_idle_time);

  // The ratio of a node that hardly runs is noise.
  constexpr double kMinRunningFraction = 0.15;
  const double busy_fraction = probed_stall_ratio ? 1 : 1 - sample.idle_fraction;
  const double running_fraction = compute_fraction(&Reading::process_cpu_time);
  const double grown_bytes = static_cast<double>(end.peak_rss_bytes) - static_cast<double>(start.peak_rss_bytes);
  const double page_fault_fraction = kSecondsPerNewByte * grown_bytes / seconds;
  stall_ratio_ = probed_stall_ratio.value_or(std::max(busy_fraction - running_fraction - page_fault_fraction, 0.0) /
                                             std::max(running_fraction, kMinRunningFraction));
  const double stalled_fraction = record_stalls(start.time == TimePoint{} ? Duration{} : end.time - start.time);
  const double slowdown = std::max(1 + stall_ratio_, 1 / (1 - stalled_fraction)) * task_slowdown;
  sample.cpu = {static_cast<float>(slowdown - 1),
                static_cast<float>(std::max(busy_fraction * (1 - 1 / slowdown), stalled_fraction))};
  sample.stalls = stall_history_.build_histogram();

  sample.disk = take_disk_wait(seconds, probed_stall_ratio.has_value());
  add_link_waits(seconds, sample);
  return sample;
}

double WaitMeter::record_stalls(Duration round_duration) {
  constexpr double kMaxStalledFraction = 0.95;
  const std::vector<Duration> stalls = platform_.process.take_stalls();
  if (round_duration <= Duration::zero()) return 0;
  stall_history_.add_round(round_duration, stalls);
  return std::min(to_seconds(std::reduce(stalls.begin(), stalls.end())) / to_seconds(round_duration),
                  kMaxStalledFraction);
}

Wait WaitMeter::take_disk_wait(double seconds, bool is_degraded) {
  const DiskLoad load = std::exchange(disk_load_, {});
  is_disk_wait_stale_ = load.write_count == 0;
  if (is_disk_wait_stale_) return disk_wait_;
  if (!is_degraded) {
    peak_disk_load_.size_bytes *= kPeakDecay;
    if (load.size_bytes > peak_disk_load_.size_bytes) peak_disk_load_ = load;
  }
  return disk_wait_ = disk_writes_.take_wait(seconds);
}

void WaitMeter::add_link_waits(double seconds, WaitSample& sample) {
  std::vector<PeerWait>& links = sample.slowest_links;
  std::vector<double> delays;
  // The whole network may become slower, which must show before a node is excluded.
  constexpr double kPeakDecayFactor = 0.25;
  peak_link_bytes_per_second_ *= kPeakDecayFactor;
  for (auto& [id, peer] : peers_) {
    // The last messages of a silent peer may have been delayed by an outage, and no later one corrects their minimum.
    if (start_.time > peer.expiry_time || peer.received_bytes == 0) peer.min_clock_difference.reset();
    const auto bytes_per_second = static_cast<float>(std::exchange(peer.received_bytes, 0) / seconds);
    sample.received_bytes_per_second += bytes_per_second;
    if (peer.messages.get_unit_count() == 0) continue;
    sample.received_units_per_second += static_cast<float>(peer.messages.get_unit_count() / seconds);
    const Wait wait = peer.messages.take_wait(seconds);
    links.push_back({id, wait, bytes_per_second});
    delays.push_back(wait.delay);
    const double timed_bytes = std::exchange(peer.timed_bytes, 0);
    if (wait.time_fraction > 0)
      peak_link_bytes_per_second_ = std::max(peak_link_bytes_per_second_, timed_bytes / (wait.time_fraction * seconds));
  }
  sample.peak_link_bytes_per_second = static_cast<float>(peak_link_bytes_per_second_);
  sample.median_link_delay = static_cast<float>(compute_median(std::move(delays)));
  std::ranges::stable_sort(links, std::greater{},
                           [](const PeerWait& link) { return link.wait.delay * link.wait.time_fraction; });
  links.resize(std::min(links.size(), kReportedLinkCount));
}

}  // namespace nudge
