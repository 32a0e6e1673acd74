#include "simulator/machine.h"

#include <utility>

#include "base/check.h"
#include "simulator/archive_mount.h"
#include "simulator/simulated_cpu.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_network.h"
#include "simulator/simulator.h"
#include "transport/rerouting_network.h"

namespace nudge {
namespace {

constexpr Duration kProcessStartDelay = std::chrono::milliseconds(10);
/// Clocks of different incarnations are unrelated, so that comparing them is a visible bug.
constexpr Duration kMaxClockOffset = std::chrono::hours(1000);

}  // namespace

class Machine::Incarnation final : public Process {
 public:
  explicit Incarnation(Machine& owner)
      : machine(owner),
        id{owner.random_.draw_bits() | 1U},
        random(owner.random_.draw_bits()),
        cpu(owner.timeline_, owner.simulator_.get_profile(), owner.options_.worker_count, owner.options_.speed,
            owner.task_slowdown_, random.draw_duration(kMaxClockOffset), owner.host_seed_),
        network(owner.simulator_.get_fabric(), owner.index_, owner.simulator_.get_profile(), cpu, id),
        rerouting_network(std::in_place, cpu, *this, network),
        disk(owner.timeline_, owner.simulator_.get_profile(), cpu, owner.volume_, cpu.get_worker_count()),
        archive(owner.timeline_, owner.simulator_.get_profile(), cpu, owner.mount_state_,
                owner.simulator_.get_archive(), owner.simulator_.get_archive_mount_point()),
        platform{cpu, *rerouting_network, disk, cpu, *this, owner.options_.has_archive ? &archive : nullptr} {}

  [[nodiscard]] NodeId get_node_id() const override { return id; }
  [[nodiscard]] std::uint64_t generate_random() override { return random.draw_bits(); }
  [[nodiscard]] Duration get_cpu_time() const override { return cpu.get_cpu_time(); }
  [[nodiscard]] std::uint64_t get_peak_rss_bytes() const override { return cpu.get_heap_account().get_peak_bytes(); }
  [[nodiscard]] std::vector<Duration> take_stalls() override { return cpu.take_stalls(); }
  void log(LogLevel level, const std::string& message) override {
    machine.simulator_.log(level, machine.timeline_.get_time(), machine.name_, message);
  }

  void restart() override {
    if (cpu.is_halted()) return;
    machine.terminate_process(Termination::kExit);
    machine.timeline_.schedule_at(machine.timeline_.get_time() + kProcessStartDelay, [this] {
      if (machine.incarnations_.back().get() == this && is_restart_pending) machine.restart();
    });
    is_restart_pending = true;
  }

  void exit(ExitCode code, const std::string& reason) override {
    if (cpu.is_halted()) return;
    log(code == ExitCode::kFailed ? LogLevel::kError : LogLevel::kInfo, "exited: " + reason);
    machine.exit_status_ = ExitStatus{code, reason};
    machine.terminate_process(Termination::kExit);
  }

  Machine& machine;
  NodeId id;
  SeededRandom random;
  SimulatedCpu cpu;
  SimulatedNetwork network;
  std::optional<ReroutingNetwork> rerouting_network;
  SimulatedDisk disk;
  SimulatedArchiveMount archive;
  Platform platform;
  bool is_restart_pending = false;
};

Machine::Machine(Simulator& simulator, const Timeline& timeline, std::string name, const MachineOptions& options,
                 std::uint64_t seed)
    : simulator_(simulator),
      timeline_(timeline),
      name_(std::move(name)),
      options_(options),
      index_(simulator.get_fabric().add_port(get_address(), timeline_)),
      host_seed_(~seed),
      random_(seed) {
  volume_.is_in_memory = options.is_diskless;
}

Machine::~Machine() {
  if (current_ != nullptr) current_->cpu.stop_execution();
  destroy_program();
}

void Machine::destroy_program() {
  if (!incarnations_.empty()) incarnations_.back()->cpu.abort_blocked_jobs();
  program_.reset();
}

void Machine::start(ProgramFactory factory) {
  NUDGE_CHECK(!is_running());
  factory_ = std::move(factory);
  restart();
}

void Machine::restart() {
  NUDGE_CHECK(incarnations_.empty() || !incarnations_.back()->cpu.is_executing());
  kill();
  destroy_program();
  exit_status_.reset();
  Incarnation& incarnation = *incarnations_.emplace_back(std::make_unique<Incarnation>(*this));
  current_ = &incarnation;
  Fabric::Port& port = simulator_.get_fabric().get_port(index_);
  port.network = &incarnation.network;
  port.has_power = true;
  try {
    const HeapAccount::Scope heap_scope(&incarnation.cpu.get_heap_account());
    program_ = factory_(incarnation.platform);
  } catch (const Error& error) {
    incarnation.exit(ExitCode::kFailed, error.what());
  }
}

void Machine::kill() { terminate_process(Termination::kKill); }

void Machine::cut_power() {
  simulator_.get_fabric().get_port(index_).has_power = false;
  terminate_process(Termination::kPowerLoss);
}

void Machine::terminate_process(Termination termination) {
  if (!incarnations_.empty()) incarnations_.back()->is_restart_pending = false;
  Incarnation* incarnation = std::exchange(current_, nullptr);
  if (incarnation == nullptr) return;
  simulator_.get_fabric().get_port(index_).network = nullptr;
  if (termination == Termination::kExit) incarnation->rerouting_network->close_data_links();
  incarnation->network.close_links(termination == Termination::kExit);
  incarnation->cpu.stop_execution();
  incarnation->disk.abort_operations(random_, termination == Termination::kPowerLoss);
  incarnation->archive.abort_operations(random_, termination == Termination::kPowerLoss);
  // The program may be on the call stack.
  timeline_.schedule_at(timeline_.get_time(), [this, incarnation] {
    if (!is_running()) destroy_program();
    incarnation->rerouting_network.reset();
  });
}

void Machine::pause() {
  if (is_running()) current_->cpu.pause();
}

void Machine::resume() {
  if (is_running()) current_->cpu.resume();
}

bool Machine::is_paused() const { return is_running() && current_->cpu.is_paused(); }

void Machine::jump_clock(Duration distance) {
  if (is_running()) current_->cpu.jump_clock(distance);
}

void Machine::reset_links(const Machine& peer) {
  if (is_running()) current_->network.reset_links(peer.index_);
}

const Platform& Machine::get_platform() const {
  NUDGE_CHECK(is_running());
  return current_->platform;
}

const MachineTraffic& Machine::get_traffic() const {
  NUDGE_CHECK(is_running());
  return current_->network.get_traffic();
}

Duration Machine::get_runtime_cpu_time() const { return current_->cpu.get_runtime_cpu_time(); }

Duration Machine::get_longest_callback_time() const { return current_->cpu.get_longest_callback_time(); }
Duration Machine::take_longest_recent_callback_time() { return current_->cpu.take_longest_recent_callback_time(); }

void Machine::reset_traffic() {
  if (is_running()) current_->network.reset_traffic();
}

LinkConditions& Machine::get_link_conditions() { return simulator_.get_fabric().get_port(index_).conditions; }

}  // namespace nudge
