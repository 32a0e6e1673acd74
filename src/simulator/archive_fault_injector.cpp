#include "simulator/archive_fault_injector.h"

#include "archive/archive_format.h"

namespace nudge {

bool ArchiveFaultInjector::is_finished() const { return cluster_.get_acknowledged_step() >= cluster_.get_final_step(); }

void ArchiveFaultInjector::on_acknowledgement(Machine& machine, const CommitRecord& commit) {
  const Duration commit_gap = machine.get_time() - std::exchange(last_commit_time_, machine.get_time());
  const ControlPlane& control = SimulatedCluster::find_node(machine)->get_control();
  horizon_ = std::max(horizon_, compute_horizon(control.get_settings(), control.get_variables(), commit.step));
  has_fault_at_end_ = is_finished() && active_count_ > 0;
  if (remaining_count_ > 0) simulator_.schedule(random_.draw_duration(commit_gap), [this] { inject_fault(); });
}

void ArchiveFaultInjector::inject_fault() {
  const auto knows_claim = [](const Machine* machine) {
    return parse_archive_state(SimulatedCluster::find_node(*machine)->get_control().get_variables()).is_claimed;
  };
  is_claimed_ =
      is_claimed_ || (remaining_count_ > 0 && std::ranges::any_of(cluster_.list_running_machines(), knows_claim));
  if (remaining_count_ == 0 || !is_claimed_ || is_finished()) return;
  --remaining_count_;
  if (random_.draw_boolean(0.5)) return break_mounts();
  damage_unreleased_steps();
}

void ArchiveFaultInjector::break_mounts() {
  using namespace std::chrono_literals;
  const MountState state = random_.draw_boolean(0.5) ? MountState::kUnmounted : MountState::kReadOnly;
  const std::size_t machine_count = simulator_.get_machine_count();
  const std::size_t first_index = random_.draw_index(machine_count);
  const Duration duration = random_.draw_log_uniform(1ms, 60s);
  for (std::size_t count = random_.draw_boolean(0.5) ? machine_count : random_.draw_integer(1, 2); count > 0; --count) {
    Machine& machine = simulator_.get_machine((first_index + count) % machine_count);
    simulator_.log(
        LogLevel::kWarning, simulator_.get_time(), "fault",
        fmt::format("the archive is {} on {} for {:.3f} s", state == MountState::kReadOnly ? "read-only" : "unmounted",
                    machine.get_name(), to_seconds(duration)));
    machine.set_mount_state(state);
    ++active_count_;
    simulator_.schedule(duration, [this, &machine] {
      machine.set_mount_state(MountState::kMounted);
      --active_count_;
    });
  }
}

void ArchiveFaultInjector::damage_unreleased_steps() {
  auto& files = simulator_.get_archive().files;
  for (auto entry = files.lower_bound(format_step_directory_name(horizon_ + 1)); entry != files.end();) {
    const auto current = entry++;
    auto& [name, file] = *current;
    const std::optional<Step> step = parse_step_directory_name(name.substr(0, name.find_first_of("./")));
    if (!step || file.get_size_bytes() == 0 || random_.draw_boolean(0.5)) continue;
    const bool is_deleted = random_.draw_boolean(0.7);
    simulator_.log(LogLevel::kWarning, simulator_.get_time(), "fault",
                   fmt::format("the archive's {} is {}", name, is_deleted ? "deleted" : "corrupted"));
    if (is_deleted) {
      files.erase(current);
      continue;
    }
    file.corrupt_byte(random_.draw_index(file.get_size_bytes()));
    if (is_segment_name(name)) corrupted_steps_.insert(*step);
  }
}

}  // namespace nudge
