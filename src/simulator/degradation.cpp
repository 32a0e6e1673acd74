#include "simulator/degradation.h"

#include <cmath>
#include <memory>

namespace nudge {
namespace {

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

Degradation draw_degradation(SeededRandom& random) {
  using namespace std::chrono_literals;
  const double severity = random.draw_fraction();
  const Duration freeze_time = random.draw_log_uniform(10ms, 1s);
  const std::vector<Degradation> choices{
      {.disk_slowdown = 30 * std::pow(50, severity)},
      {.wire_slowdown = 100 * std::pow(100, severity)},
      {.link_delay = scale_duration(400ms, severity)},
      {.run_time = scale_duration(freeze_time, std::pow(0.01, severity)), .freeze_time = freeze_time}};
  return random.draw_element(choices);
}

std::function<void()> degrade_machine(Simulator& simulator, Machine& machine, const Degradation& degradation) {
  const auto is_active = std::make_shared<bool>(true);
  if (degradation.freeze_time > Duration::zero()) freeze_periodically(simulator, machine, degradation, is_active);
  machine.get_volume().slowdown = degradation.disk_slowdown;
  machine.get_link_conditions() = {.delay = degradation.link_delay,
                                   .loss_probability = degradation.loss_probability,
                                   .wire_slowdown = degradation.wire_slowdown};
  return [is_active, &machine] {
    *is_active = false;
    machine.get_volume().slowdown = 1;
    machine.get_link_conditions() = {};
  };
}

}  // namespace nudge
