#include "health/node_prober.h"

#include <algorithm>
#include <cmath>

#include "nudge/core.h"

namespace nudge {
namespace {

constexpr const char* kHealthProbeFileName = "health-probe";
/// Many small probes find packet loss, and a large one in each cycle finds a low bandwidth.
constexpr std::size_t kProbesPerCycle = 20;
constexpr double kMinLargeProbeBytes = 16 << 10;
constexpr double kMaxLargeProbeBytes = 1 << 20;
constexpr double kMaxWriteBytes = 4 << 20;
constexpr double kMaxWritesPerSecond = 20;
constexpr std::size_t kProbedPeerCount = 3;
/// A longer gap between two readings of the clock is a preemption.
constexpr Duration kMinPreemptionTime = std::chrono::milliseconds(1);
constexpr double kPreemptionWeight = 0.25;

/// Returns the preempted time per running time of a busy thread, up to 3.
double measure_preemption(const Clock& clock, Duration spin_time) {
  if (charge_simulated_time(Duration::zero())) return 0;
  const TimePoint start_time = clock.get_time();
  TimePoint time = start_time;
  Duration preempted_time{};
  while (time - start_time < spin_time) {
    const TimePoint previous_time = std::exchange(time, clock.get_time());
    if (time - previous_time > kMinPreemptionTime) preempted_time += time - previous_time;
  }
  return to_seconds(preempted_time) / to_seconds(std::max(time - start_time - preempted_time, preempted_time / 3));
}

Buffer create_probe(double size_bytes) {
  return Buffer::copy_from(std::vector<std::byte>(static_cast<std::size_t>(size_bytes)));
}

}  // namespace

struct NodeProber::Echo {
  static constexpr MessageTraits kTraits{Protocol::kHealth, 1, Lane::kBulk};
  bool is_reply = false;
  Buffer payload;
  NUDGE_FIELDS(is_reply, payload)
};

NodeProber::NodeProber(const Platform& platform, Messenger& messenger, WaitMeter& meter, const HealthTimeouts& timeouts)
    : platform_(platform),
      messenger_(messenger),
      meter_(meter),
      timeouts_(timeouts),
      large_probe_bytes_(kMinLargeProbeBytes),
      probe_timer_(platform.clock, [this] { send_probe(); }),
      disk_timer_(platform.clock, [this] { probe_disk(); }) {
  messenger.subscribe<Echo>([this](NodeId source, const Echo& echo) {
    if (!echo.is_reply) return messenger_.send(source, Echo{true, echo.payload});
    probe_timer_.start(timeouts_.echo_interval);
    if (echo.payload.empty()) return;
    const double factor = platform_.clock.get_time() - large_probe_time_ < timeouts_.max_echo_time ? 4 : 0.5;
    large_probe_bytes_ = std::clamp(factor * large_probe_bytes_, kMinLargeProbeBytes, kMaxLargeProbeBytes);
  });
}

void NodeProber::on_view(const ViewPointer& view) {
  view_ = view;
  probe_timer_.cancel();
  disk_timer_.cancel();
  peers_.clear();
  is_degraded_ = view->get_members()[view->find_rank(messenger_.get_self()).value()].is_degraded();
  if (!is_degraded_) return;
  probe_timer_.start(timeouts_.echo_interval);
  disk_timer_.start(timeouts_.echo_interval);
}

void NodeProber::select_peers(const std::set<NodeId>& late_nodes) {
  if (!is_degraded_) return;
  peers_.clear();
  const Rank rank = view_->find_rank(messenger_.get_self()).value();
  for (Rank distance = 1; distance < view_->get_size() && peers_.size() < kProbedPeerCount; ++distance) {
    const Member& member = view_->get_members()[(rank + distance) % view_->get_size()];
    if (member.is_active() && !late_nodes.contains(member.id)) peers_.push_back(member.id);
  }
}

void NodeProber::send_probe() {
  if (peers_.empty()) return probe_timer_.start(timeouts_.sample_interval);
  // The large probes have a link of their own, where the small ones do not lower their mean delay.
  if (++probe_count_ % kProbesPerCycle != 0)
    return messenger_.send(peers_[(1 + probe_count_ % 2) % peers_.size()], Echo{});
  preemption_ratio_ =
      std::lerp(preemption_ratio_, measure_preemption(platform_.clock, timeouts_.spin_time), kPreemptionWeight);
  large_probe_time_ = platform_.clock.get_time();
  messenger_.send(peers_.front(), Echo{.payload = create_probe(large_probe_bytes_)});
}

void NodeProber::probe_disk() {
  // A throttled disk passes small bursts, so a degraded node repeats its former load.
  const DiskLoad load = meter_.get_peak_disk_load();
  const double sample_seconds = to_seconds(timeouts_.sample_interval);
  const double writes_per_second = std::clamp(load.write_count / sample_seconds, 1.0, kMaxWritesPerSecond);
  if (is_degraded_) disk_timer_.start(from_seconds(1 / writes_per_second));
  if (std::exchange(is_writing_, true)) return;
  const Buffer probe =
      create_probe(std::clamp(load.size_bytes / sample_seconds / writes_per_second, 1.0, kMaxWriteBytes));
  const TimePoint start_time = platform_.clock.get_time();
  // A disk that fails at once delays nobody, and storage avoids it.
  platform_.disk.write(kHealthProbeFileName, 0, {probe}, [=, this](std::error_code /*error*/) {
    meter_.add_disk_write(start_time, probe.size());
    platform_.disk.remove(kHealthProbeFileName, [this](std::error_code /*error*/) { is_writing_ = false; });
  });
}

std::optional<double> NodeProber::get_preemption_ratio() const {
  return is_degraded_ ? std::optional(preemption_ratio_) : std::nullopt;
}

}  // namespace nudge
