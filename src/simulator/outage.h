// Outages of machines and network paths, scripted or at random times.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulator/simulator.h"

namespace nudge {

enum class OutageKind : std::uint8_t {
  kSilence,          ///< The machines exchange no packets, also with each other. Their processes keep running.
  kPartition,        ///< The machines reach only each other.
  kFreeze,           ///< As kSilence, and their processes are paused.
  kNoNewLinks,       ///< No link to or from the machines can be opened. Open links and open tunnels work.
  kDeadLink,         ///< The path of one open link of each machine is dead, in one direction or both.
  kDeadPaths,        ///< The paths between each machine and a fraction of all others are dead.
  kFewPaths,         ///< Only that fraction of their paths works.
  kPowerLoss,        ///< The machines start again at the end.
  kCoordinatorLoss,  ///< A power loss that includes the coordinator.
  kRackLoss,         ///< A power loss of a whole rack.
};

[[nodiscard]] std::vector<std::string> list_outage_names();
/// Throws Error, with the valid names, if `name` is unknown.
[[nodiscard]] OutageKind parse_outage_name(const std::string& name);

/// Begins an outage of `machines` now, and returns the function that ends it. Not from inside a machine's callback.
/// `path_fraction` applies to kDeadPaths and kFewPaths.
[[nodiscard]] std::function<void()> begin_outage(Simulator& simulator, OutageKind kind,
                                                 const std::vector<MachineIndex>& machines, SeededRandom& random,
                                                 double path_fraction = 0.1);

struct Outage {
  OutageKind kind = OutageKind::kSilence;
  std::size_t machine_count = 1;  ///< Chosen at random. For kRackLoss it counts racks.
  Duration delay{};               ///< Until it begins.
  Duration duration{};
};

/// Outages that begin as a Poisson process and last 2 to 60 s, log-uniformly.
struct OutageRate {
  OutageKind kind = OutageKind::kSilence;
  std::size_t machine_count = 1;  ///< Of each outage.
  double count_per_minute = 0;
};

/// Works with any number of simulator threads. Must outlive the simulator's events.
class OutageScheduler {
 public:
  using CoordinatorFinder = std::function<std::optional<MachineIndex>()>;

  OutageScheduler(Simulator& simulator, std::uint64_t seed, CoordinatorFinder find_coordinator = {},
                  std::size_t nodes_per_rack = 0);

  void schedule_outage(const Outage& outage);
  void schedule_random_outages(const OutageRate& rate);
  /// Cancels the outages that have not begun, and ends the others.
  void end_outages();
  /// The end of the last outage that has begun on `machine`, which may be in the future.
  [[nodiscard]] std::optional<Duration> find_end_time(MachineIndex machine) const;

 private:
  void start_outage(const Outage& outage);
  [[nodiscard]] std::vector<MachineIndex> choose_machines(const Outage& outage);

  Simulator& simulator_;
  SeededRandom random_;
  CoordinatorFinder find_coordinator_;
  std::size_t nodes_per_rack_;
  std::map<MachineIndex, Duration> end_times_;
  std::vector<std::function<void()>> end_functions_;  ///< Empty once called.
  bool has_ended_ = false;
};

}  // namespace nudge
