#include "simulator/degradation.h"

#include <cmath>
#include <memory>

#include "base/check.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

void freeze_periodically(Simulator& simulator, Machine& machine, const Degradation& degradation,
                         const std::shared_ptr<bool>& is_active) {
  simulator.schedule(degradation.run_time, [=, &simulator, &machine] {
    if (!*is_active) return;
    machine.pause();
    simulator.schedule(degradation.freeze_time, [=, &simulator, &machine] {
      machine.resume();
      freeze_periodically(simulator, machine, degradation, is_active);
    });
  });
}

}  // namespace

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
  if (kind == "freezes") {
    const Duration freeze_time = scale_duration(1ms, check_severity(0, 990));
    return {.run_time = 1s - freeze_time, .freeze_time = freeze_time};
  }
  throw_error(
      "unknown degradation '{}': the valid names are slow-tasks, slow-disk, slow-link, delay, packet-loss, busy-core "
      "and freezes",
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

}  // namespace nudge
