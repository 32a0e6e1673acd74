// Many machines in one process, in virtual time. A seed replays a run exactly.
//
//   Simulator simulator({.seed = 7});
//   Machine& machine = simulator.add_machine();
//   machine.start([](const Platform& platform) { return std::make_shared<Server>(platform); });
//   simulator.run_until([&] { return machine.get_program<Server>()->is_ready(); }, std::chrono::seconds(10));
//   machine.cut_power();
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "simulator/event_queue.h"
#include "simulator/fabric.h"
#include "simulator/hardware_profile.h"
#include "simulator/machine.h"
#include "simulator/shard_pool.h"

namespace nudge {

struct SimulatorOptions {
  std::uint64_t seed = 0;
  HardwareProfile profile;
  std::optional<LogLevel> log_level;  ///< Messages of at least this level go to stderr, with their virtual time.
  /// Does not change the result. Above 1, callbacks of different machines run concurrently: they must not share state,
  /// inject faults or call the Simulator, and no machine may have the archive.
  std::size_t thread_count = 1;
};

class Simulator {
 public:
  explicit Simulator(const SimulatorOptions& options = {});

  /// Machine i is named n00, n01 and so on. The reference stays valid.
  Machine& add_machine(const MachineOptions& options = {});
  [[nodiscard]] Machine& get_machine(MachineIndex index) { return machines_.at(index); }
  [[nodiscard]] std::size_t get_machine_count() const { return machines_.size(); }

  [[nodiscard]] Duration get_time() const { return events_.get_time(); }
  [[nodiscard]] std::uint64_t get_event_count() const;
  /// Runs `callback` after `delay`, outside any machine.
  void schedule(Duration delay, std::function<void()> callback);
  void run_for(Duration duration);
  /// Tests `condition` after every event, or every window with several threads. Returns
  /// false if it is still false after `timeout` of virtual time.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  [[nodiscard]] const HardwareProfile& get_profile() const { return options_.profile; }
  [[nodiscard]] Fabric& get_fabric() { return fabric_; }
  /// Shared by the machines with MachineOptions::has_archive.
  [[nodiscard]] Volume& get_archive() { return archive_; }
  /// The directory under the archive. All machines share it, as the nodes of one host do, which is the worst case.
  [[nodiscard]] Volume& get_archive_mount_point() { return archive_mount_point_; }
  [[nodiscard]] SeededRandom& get_random() { return random_; }
  void log(LogLevel level, Duration time, const std::string& source, const std::string& message) const;

 private:
  /// Returns false, at `deadline`, if no event is due by then.
  bool run_next_window(Duration deadline);
  void update_tunnel_loads(TunnelTable& tunnels);

  SimulatorOptions options_;
  SeededRandom random_;
  Fabric fabric_;
  Volume archive_;
  Volume archive_mount_point_;
  EventQueue events_;  ///< With one thread also those of the machines.
  Timeline timeline_{events_, 0};
  std::unique_ptr<ShardPool> shards_;
  std::deque<Machine> machines_;
};

}  // namespace nudge
