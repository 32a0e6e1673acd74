#include "simulator/simulator.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace nudge {

Simulator::Simulator(const SimulatorOptions& options)
    : options_(options), random_(options.seed), fabric_(options_.profile, options.seed) {
  if (options.thread_count > 1) shards_ = std::make_unique<ShardPool>(options.thread_count);
  if (TunnelTable* tunnels = fabric_.find_tunnels()) update_tunnel_loads(*tunnels);
}

Machine& Simulator::add_machine(const MachineOptions& options) {
  NUDGE_CHECK(!options.has_archive || !shards_);
  const MachineIndex index = machines_.size();
  const Timeline timeline(shards_ ? shards_->get_queue(index) : events_, index + 1);
  return machines_.emplace_back(*this, timeline, fmt::format("n{:02}", index), options, random_.draw_bits());
}

std::uint64_t Simulator::get_event_count() const {
  return events_.get_event_count() + (shards_ ? shards_->get_event_count() : 0);
}

void Simulator::schedule(Duration delay, std::function<void()> callback) {
  timeline_.schedule_at(get_time() + delay, std::move(callback));
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = get_time() + timeout;
  while (!condition()) {
    if (!(shards_ ? run_next_window(deadline) : events_.run_next_event(deadline))) return condition();
  }
  return true;
}

bool Simulator::run_next_window(Duration deadline) {
  const Duration start_time = shards_->get_next_time();
  const Duration global_time = events_.get_next_time();
  if (global_time <= start_time || start_time > deadline) {
    shards_->advance_time(std::min(global_time, deadline));
    return events_.run_next_event(deadline);
  }
  const Duration end_time =
      std::min(std::min(start_time + options_.profile.link_latency, global_time) - Duration(1), deadline);
  shards_->run_window(end_time);
  shards_->advance_time(end_time);
  events_.advance_time(end_time);
  return true;
}

void Simulator::update_tunnel_loads(TunnelTable& tunnels) {
  tunnels.update_loads();
  schedule(TunnelTable::kLoadUpdateInterval, [this, &tunnels] { update_tunnel_loads(tunnels); });
}

void Simulator::log(LogLevel level, Duration time, const std::string& source, const std::string& message) const {
  if (!options_.log_level || level < *options_.log_level) return;
  print_to_stderr("{:11.6f} {}: {}\n", to_seconds(time), source, message);
}

}  // namespace nudge
