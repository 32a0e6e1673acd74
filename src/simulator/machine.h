// One simulated machine: a disk, an address, and at most one process at a time.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/platform.h"
#include "simulator/fabric.h"
#include "simulator/random.h"
#include "simulator/traffic.h"
#include "simulator/volume.h"

namespace nudge {

struct MachineOptions {
  std::size_t worker_count = 1;
  double speed = 1;  ///< Divides all CPU times.
  bool has_archive = false;
  bool is_diskless = false;  ///< See Volume::is_in_memory.
};

/// Of the archive on one machine.
enum class MountState : std::uint8_t { kMounted, kReadOnly, kUnmounted };

/// Creates the object that one incarnation runs. If it throws Error, the process exits with ExitCode::kFailed.
using ProgramFactory = std::function<std::shared_ptr<void>(const Platform&)>;

struct ExitStatus {
  ExitCode code;
  std::string reason;
};

class Simulator;

/// The faults may be injected from anywhere, also from inside the machine's own callbacks. Once a process has ended,
/// none of its callbacks runs and its program is destroyed.
class Machine {
 public:
  Machine(Simulator& simulator, const Timeline& timeline, std::string name, const MachineOptions& options,
          std::uint64_t seed);
  ~Machine();

  /// Starts a process, inside this call. None may be running. Process::restart uses `factory` again.
  void start(ProgramFactory factory);
  /// Kills any running process, restores power, and starts a new incarnation. Not from inside its own callbacks.
  void restart();
  /// As SIGKILL: peers see resets.
  void kill();
  /// Peers see silence, and unfinished writes are lost or torn.
  void cut_power();
  void pause();
  void resume();
  void set_mount_state(MountState state) { mount_state_ = state; }
  /// Multiplies the CPU time of tasks, also in later incarnations.
  void set_task_slowdown(double slowdown) { task_slowdown_ = slowdown; }
  void jump_clock(Duration distance);
  /// Resets the connections with `peer`, which loses the messages that are queued or in flight.
  void reset_links(const Machine& peer);

  [[nodiscard]] bool is_paused() const;
  [[nodiscard]] bool is_running() const { return current_ != nullptr; }
  /// The running program, which the factory created as a `Program`, or null.
  template <typename Program>
  [[nodiscard]] Program* get_program() const {
    return is_running() ? static_cast<Program*>(program_.get()) : nullptr;
  }
  /// Of the running process.
  [[nodiscard]] const Platform& get_platform() const;
  [[nodiscard]] const MachineTraffic& get_traffic() const;
  void reset_traffic();
  /// See SimulatedCpu.
  [[nodiscard]] Duration get_runtime_cpu_time() const;
  [[nodiscard]] Duration get_longest_callback_time() const;
  [[nodiscard]] Duration take_longest_recent_callback_time();
  /// Set if the last process ended itself.
  [[nodiscard]] const std::optional<ExitStatus>& get_exit_status() const { return exit_status_; }
  [[nodiscard]] std::size_t get_incarnation_count() const { return incarnations_.size(); }

  /// Virtual time. Unlike Simulator::get_time, it is exact inside this machine's callbacks on any thread.
  [[nodiscard]] Duration get_time() const { return timeline_.get_time(); }
  [[nodiscard]] MachineIndex get_index() const { return index_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] Address get_address() const { return name_ + ":7000"; }
  [[nodiscard]] const MachineOptions& get_options() const { return options_; }
  [[nodiscard]] Volume& get_volume() { return volume_; }
  [[nodiscard]] LinkConditions& get_link_conditions();

 private:
  class Incarnation;
  enum class Termination : std::uint8_t { kExit, kKill, kPowerLoss };

  void terminate_process(Termination termination);
  void destroy_program();

  Simulator& simulator_;
  Timeline timeline_;
  std::string name_;
  MachineOptions options_;
  MachineIndex index_;
  std::uint64_t host_seed_;
  SeededRandom random_;
  Volume volume_;
  MountState mount_state_ = MountState::kMounted;
  double task_slowdown_ = 1;
  ProgramFactory factory_;
  /// Ended incarnations stay, emptied, because pending events refer to them.
  std::vector<std::unique_ptr<Incarnation>> incarnations_;
  Incarnation* current_ = nullptr;
  std::shared_ptr<void> program_;
  std::optional<ExitStatus> exit_status_;
};

}  // namespace nudge
