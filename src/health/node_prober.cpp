#include "health/node_prober.h"

#include <algorithm>

#include "nudge/core.h"

namespace nudge {
namespace {

constexpr const char* kHealthProbeFileName = "health-probe";
constexpr double kMaxProbeBytes = 4 << 20;
constexpr Duration kLatenessTick = std::chrono::milliseconds(5);
/// Several time slices, because the kernel prefers a thread that has slept.
constexpr Duration kSpinTime = std::chrono::milliseconds(30);
/// A longer gap between two readings of the clock is a preemption.
constexpr Duration kMinPreemptionTime = std::chrono::milliseconds(1);

/// Returns the preempted time per running time of a busy thread.
double measure_preemption(const Clock& clock) {
  if (charge_simulated_time(Duration::zero())) return 0;
  const TimePoint start_time = clock.get_time();
  TimePoint time = start_time;
  Duration preempted_time{};
  while (time - start_time < kSpinTime) {
    const TimePoint previous_time = std::exchange(time, clock.get_time());
    if (time - previous_time > kMinPreemptionTime) preempted_time += time - previous_time;
  }
  return to_seconds(preempted_time) / to_seconds(std::max(time - start_time - preempted_time, kMinPreemptionTime));
}

}  // namespace

struct NodeProber::Request {
  static constexpr MessageTraits kTraits{Protocol::kHealth, 1, Lane::kBulk};
  Buffer payload;
  NUDGE_FIELDS(payload)
};

struct NodeProber::Reply {
  static constexpr MessageTraits kTraits{Protocol::kHealth, 2, Lane::kBulk};
  double cpu_delay = 0;
  Duration disk_delay{};
  Duration handling_time{};
  Buffer payload;
  NUDGE_FIELDS(cpu_delay, disk_delay, handling_time, payload)
};

NodeProber::NodeProber(const Platform& platform, Messenger& messenger, ResultHandler on_result)
    : platform_(platform),
      messenger_(messenger),
      on_result_(std::move(on_result)),
      lateness_timer_(platform.clock, [this] { record_timer_lateness(); }) {
  messenger.subscribe<Request>([this](NodeId source, const Request& request) { answer_probe(source, request); });
  messenger.subscribe<Reply>([this](NodeId source, const Reply& reply) {
    const auto probe = send_times_.extract(source);
    if (!probe) return;
    const Duration link_delay = platform_.clock.get_time() - probe.mapped() - reply.handling_time;
    on_result_(source, {{Resource::kCpu, reply.cpu_delay},
                        {Resource::kDisk, to_seconds(reply.disk_delay)},
                        {Resource::kLink, to_seconds(link_delay)}});
  });
}

void NodeProber::on_view(bool is_degraded) {
  send_times_.clear();
  tick_time_ = platform_.clock.get_time();
  running_time_ = frozen_time_ = {};
  is_degraded ? lateness_timer_.start(kLatenessTick) : lateness_timer_.cancel();
}

void NodeProber::send_probe(NodeId node, double size_bytes) {
  if (!send_times_.emplace(node, platform_.clock.get_time()).second) return;
  const std::vector<std::byte> payload(static_cast<std::size_t>(std::clamp(size_bytes, 1.0, kMaxProbeBytes)));
  messenger_.send(node, Request{Buffer::copy_from(payload)});
}

void NodeProber::answer_probe(NodeId source, const Request& request) {
  if (!lateness_timer_.is_pending()) return;
  const TimePoint start_time = platform_.clock.get_time();
  const Epoch epoch = messenger_.get_epoch();
  // A disk that fails at once delays nobody, and storage avoids it.
  platform_.disk.write(kHealthProbeFileName, 0, {request.payload}, [=, this](std::error_code /*error*/) {
    const Duration disk_delay = platform_.clock.get_time() - start_time;
    if (epoch == messenger_.get_epoch()) {
      const double cpu_delay = measure_cpu_delay();
      messenger_.send(source, Reply{cpu_delay, disk_delay, platform_.clock.get_time() - start_time, request.payload});
    }
    platform_.disk.remove(kHealthProbeFileName, [](std::error_code /*error*/) {});
  });
}

void NodeProber::record_timer_lateness() {
  const TimePoint now = platform_.clock.get_time();
  const Duration interval = now - std::exchange(tick_time_, now);
  (interval > 2 * kLatenessTick ? frozen_time_ : running_time_) += interval;
  lateness_timer_.start(kLatenessTick);
}

double NodeProber::measure_cpu_delay() {
  record_timer_lateness();
  const double freeze_delay = to_seconds(frozen_time_) / to_seconds(std::max(running_time_, kLatenessTick));
  const double preemption_delay = measure_preemption(platform_.clock);
  tick_time_ = platform_.clock.get_time();
  running_time_ = frozen_time_ = {};
  return std::max(freeze_delay, preemption_delay);
}

}  // namespace nudge
