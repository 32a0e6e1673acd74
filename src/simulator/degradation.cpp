#include "simulator/degradation.h"

#include <algorithm>
#include <cmath>
#include <memory>

#include "base/check.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

void freeze_periodically(Simulator& simulator, Machine& machine, const Degradation& degradation,
                         const std::shared_ptr<bool>& is_active) {
  Duration run_time = degradation.run_time;
  Duration freeze_time = degradation.freeze_time;
  if (degradation.min_freeze_time > Duration::zero()) {
    SeededRandom& random = simulator.get_random();
    freeze_time = random.draw_log_uniform(degradation.min_freeze_time, degradation.freeze_time);
    const double scale = to_seconds(freeze_time) / to_seconds(degradation.freeze_time);
    run_time = scale_duration(run_time, scale * random.draw_exponential());
  }
  simulator.schedule(run_time, [=, &simulator, &machine] {
    if (!*is_active) return;
    machine.pause();
    simulator.schedule(freeze_time, [=, &simulator, &machine] {
      machine.resume();
      freeze_periodically(simulator, machine, degradation, is_active);
    });
  });
}

/// Degrades the first machines of `order` for one period, and then moves them to its end.
void rotate_stalls(Simulator& simulator, const StallRotation& rotation, std::vector<MachineIndex> order) {
  for (std::size_t index = 0; index < rotation.node_count; ++index)
    simulator.schedule(rotation.period,
                       degrade_machine(simulator, simulator.get_machine(order[index]), rotation.degradation));
  std::ranges::rotate(order, order.begin() + static_cast<std::ptrdiff_t>(rotation.node_count));
  simulator.schedule(rotation.period, [&simulator, rotation, order] { rotate_stalls(simulator, rotation, order); });
}

}  // namespace

Degradation build_random_freezes(double stalled_fraction, Duration min_freeze_time, Duration max_freeze_time) {
  return {.run_time = scale_duration(max_freeze_time, (1 - stalled_fraction) / stalled_fraction),
          .freeze_time = max_freeze_time,
          .min_freeze_time = min_freeze_time};
}

Degradation parse_degradation(const std::string& kind, double severity) {
  const auto check_severity = [&](double minimum, double maximum) {
    const bool is_valid = severity >= minimum && severity <= maximum;
    if (!is_valid) throw_error("{} has SEVERITY {}, but it must be {} to {}", kind, severity, minimum, maximum);
    return severity;
  };
  if (kind == "slow-tasks") return {.task_slowdown = check_severity(1, 1e3)};
  if (kind == "slow-disk") return {.disk_slowdown = check_severity(1, 1e5)};
  if (kind == "slow-link") return {.wire_slowdown = check_severity(1, 1e5)};
  if (kind == "delay") return {.link_delay = scale_duration(1ms, check_severity(0, 1e4))};
  if (kind == "packet-loss") return {.loss_probability = check_severity(0, 100) / 100};
  if (kind == "busy-core") return {.run_time = 3ms, .freeze_time = scale_duration(3ms, check_severity(0, 100))};
  if (kind == "stalls") return build_random_freezes(check_severity(1, 99) / 100, 10ms, 200ms);
  if (kind == "freezes") {
    const Duration freeze_time = scale_duration(1ms, check_severity(0, 990));
    return {.run_time = 1s - freeze_time, .freeze_time = freeze_time};
  }
  throw_error(
      "unknown degradation '{}': the valid names are slow-tasks, slow-disk, slow-link, delay, packet-loss, busy-core, "
      "stalls and freezes",
      kind);
}

Degradation draw_degradation(SeededRandom& random) {
  const double severity = random.draw_fraction();
  const Duration freeze_time = random.draw_log_uniform(10ms, 1s);
  const std::vector<Degradation> choices{
      {.task_slowdown = 2 * std::pow(20, severity)},
      {.disk_slowdown = 30 * std::pow(50, severity)},
      {.wire_slowdown = 100 * std::pow(100, severity)},
      {.link_delay = scale_duration(400ms, severity)},
      {.run_time = scale_duration(freeze_time, std::pow(0.01, severity)), .freeze_time = freeze_time}};
  return random.draw_element(choices);
}

std::function<void()> degrade_machine(Simulator& simulator, Machine& machine, const Degradation& degradation) {
  const auto is_active = std::make_shared<bool>(true);
  if (degradation.freeze_time > Duration::zero()) freeze_periodically(simulator, machine, degradation, is_active);
  machine.set_task_slowdown(degradation.task_slowdown);
  machine.get_volume().slowdown = degradation.disk_slowdown;
  machine.get_link_conditions() = {.delay = degradation.link_delay,
                                   .loss_probability = degradation.loss_probability,
                                   .wire_slowdown = degradation.wire_slowdown};
  return [is_active, &machine] {
    *is_active = false;
    machine.set_task_slowdown(1);
    machine.get_volume().slowdown = 1;
    machine.get_link_conditions() = {};
  };
}

void schedule_degradation(Simulator& simulator, const ScheduledDegradation& scheduled) {
  simulator.schedule(scheduled.delay, [&simulator, scheduled] {
    Machine& machine = simulator.get_machine(scheduled.machine);
    simulator.schedule(scheduled.duration, degrade_machine(simulator, machine, scheduled.degradation));
  });
}

void start_stall_rotation(Simulator& simulator, const StallRotation& rotation) {
  std::vector<MachineIndex> order(simulator.get_machine_count());
  for (std::size_t index = 0; index < order.size(); ++index) {
    order[index] = index;
    std::swap(order[index], order[simulator.get_random().draw_index(index + 1)]);
  }
  rotate_stalls(simulator, rotation, std::move(order));
}

}  // namespace nudge
