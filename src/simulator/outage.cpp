#include "simulator/outage.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>
#include <utility>

#include "base/check.h"
#include "simulator/simulated_network.h"

namespace nudge {
namespace {

constexpr std::array kOutageNames{"silence",    "partition", "freeze",     "no-new-links",     "dead-link",
                                  "dead-paths", "few-paths", "power-loss", "coordinator-loss", "rack-loss"};
static_assert(kOutageNames.size() == static_cast<std::size_t>(OutageKind::kRackLoss) + 1);

constexpr Duration kMinRandomDuration = std::chrono::seconds(2);
constexpr Duration kMaxRandomDuration = std::chrono::seconds(60);

PathFilter create_dead_link_filter(Fabric& fabric, const std::vector<MachineIndex>& machines, SeededRandom& random) {
  std::set<std::pair<MachineIndex, MachineIndex>> directions;
  for (const MachineIndex machine : machines) {
    const SimulatedNetwork* network = fabric.get_port(machine).network;
    const std::vector<MachineIndex> peers = network == nullptr ? std::vector<MachineIndex>{} : network->list_peers();
    if (peers.empty()) continue;
    const MachineIndex peer = random.draw_element(peers);
    const std::uint64_t choice = random.draw_index(4);
    if (choice != 0) directions.emplace(machine, peer);
    if (choice != 1) directions.emplace(peer, machine);
  }
  return [directions](const Path& path) { return directions.contains({path.source, path.destination}); };
}

PathFilter create_filter(Fabric& fabric, OutageKind kind, const std::vector<MachineIndex>& machines,
                         SeededRandom& random, double path_fraction) {
  if (kind == OutageKind::kDeadLink) return create_dead_link_filter(fabric, machines, random);
  std::vector<bool> is_affected(std::ranges::max(machines) + 1);
  for (const MachineIndex machine : machines) is_affected[machine] = true;
  return [kind, is_affected, path_fraction, salt = random.draw_bits()](const Path& path) {
    const bool has_source = path.source < is_affected.size() && is_affected[path.source];
    const bool has_destination = path.destination < is_affected.size() && is_affected[path.destination];
    if ((!has_source && !has_destination) || path.source == path.destination) return false;
    if (kind == OutageKind::kPartition) return has_source != has_destination;
    if (kind == OutageKind::kNoNewLinks) return path.is_connecting;
    if (kind != OutageKind::kDeadPaths && kind != OutageKind::kFewPaths) return true;
    const auto [low, high] = std::minmax(path.source, path.destination);
    return SeededRandom(salt + (low << 32U) + high).draw_boolean(path_fraction) == (kind == OutageKind::kDeadPaths);
  };
}

}  // namespace

std::vector<std::string> list_outage_names() { return {kOutageNames.begin(), kOutageNames.end()}; }

OutageKind parse_outage_name(const std::string& name) {
  const auto* entry = std::ranges::find(kOutageNames, name);
  if (entry == kOutageNames.end())
    throw_error("unknown outage '{}': the valid names are {}", name, fmt::join(kOutageNames, ", "));
  return static_cast<OutageKind>(entry - kOutageNames.begin());
}

std::function<void()> begin_outage(Simulator& simulator, OutageKind kind, const std::vector<MachineIndex>& machines,
                                   SeededRandom& random, double path_fraction) {
  if (kind >= OutageKind::kPowerLoss) {
    for (const MachineIndex index : machines) simulator.get_machine(index).cut_power();
    return [&simulator, machines] {
      for (const MachineIndex index : machines) {
        Machine& machine = simulator.get_machine(index);
        if (!machine.is_running() && machine.get_incarnation_count() > 0) machine.restart();
      }
    };
  }
  const std::vector<MachineIndex> paused_machines = kind == OutageKind::kFreeze ? machines : decltype(machines){};
  for (const MachineIndex index : paused_machines) simulator.get_machine(index).pause();
  Fabric& fabric = simulator.get_fabric();
  const std::uint64_t filter_id = fabric.add_filter(create_filter(fabric, kind, machines, random, path_fraction));
  return [&simulator, paused_machines, filter_id] {
    simulator.get_fabric().remove_filter(filter_id);
    for (const MachineIndex index : paused_machines) simulator.get_machine(index).resume();
  };
}

OutageScheduler::OutageScheduler(Simulator& simulator, std::uint64_t seed, CoordinatorFinder find_coordinator,
                                 std::size_t nodes_per_rack)
    : simulator_(simulator),
      random_(seed),
      find_coordinator_(std::move(find_coordinator)),
      nodes_per_rack_(nodes_per_rack) {}

void OutageScheduler::schedule_outage(const Outage& outage) {
  simulator_.schedule(outage.delay, [this, outage] { start_outage(outage); });
}

void OutageScheduler::schedule_random_outages(const OutageRate& rate) {
  const Duration delay = from_seconds(-std::log(1 - random_.draw_fraction()) * 60 / rate.count_per_minute);
  simulator_.schedule(delay, [this, rate] {
    if (has_ended_) return;
    start_outage({rate.kind, rate.machine_count, {}, random_.draw_log_uniform(kMinRandomDuration, kMaxRandomDuration)});
    schedule_random_outages(rate);
  });
}

void OutageScheduler::end_outages() {
  has_ended_ = true;
  for (std::function<void()>& end_function : end_functions_) {
    if (end_function) std::exchange(end_function, {})();
  }
}

std::optional<Duration> OutageScheduler::find_end_time(MachineIndex machine) const {
  const auto entry = end_times_.find(machine);
  return entry == end_times_.end() ? std::nullopt : std::optional(entry->second);
}

void OutageScheduler::start_outage(const Outage& outage) {
  if (has_ended_) return;
  const std::vector<MachineIndex> machines = choose_machines(outage);
  std::string names;
  for (const MachineIndex machine : machines) {
    end_times_[machine] = std::max(end_times_[machine], simulator_.get_time() + outage.duration);
    names += " " + simulator_.get_machine(machine).get_name();
  }
  simulator_.log(LogLevel::kWarning, simulator_.get_time(), "outage",
                 fmt::format("{} for {:.1f} s:{}", kOutageNames.at(static_cast<std::size_t>(outage.kind)),
                             to_seconds(outage.duration), names));
  simulator_.schedule(outage.duration, [this, index = end_functions_.size()] {
    if (end_functions_[index]) std::exchange(end_functions_[index], {})();
  });
  end_functions_.push_back(begin_outage(simulator_, outage.kind, machines, random_));
}

std::vector<MachineIndex> OutageScheduler::choose_machines(const Outage& outage) {
  const std::size_t machine_count = simulator_.get_machine_count();
  NUDGE_CHECK(outage.machine_count > 0 && outage.machine_count <= machine_count);
  std::set<MachineIndex> machines;
  if (outage.kind == OutageKind::kRackLoss) {
    NUDGE_CHECK(nodes_per_rack_ > 0 && (outage.machine_count - 1) * nodes_per_rack_ < machine_count);
    std::set<std::size_t> racks;
    while (racks.size() < outage.machine_count) racks.insert(random_.draw_index(machine_count) / nodes_per_rack_);
    for (MachineIndex index = 0; index < machine_count; ++index) {
      if (racks.contains(index / nodes_per_rack_)) machines.insert(index);
    }
    return {machines.begin(), machines.end()};
  }
  if (outage.kind == OutageKind::kCoordinatorLoss && find_coordinator_) {
    if (const std::optional<MachineIndex> coordinator = find_coordinator_()) machines.insert(*coordinator);
  }
  while (machines.size() < outage.machine_count) machines.insert(random_.draw_index(machine_count));
  return {machines.begin(), machines.end()};
}

}  // namespace nudge
