#include "simulator/fault_injector.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "consensus/stored_run.h"
#include "simulator/degradation.h"
#include "simulator/volume_reader.h"
#include "simulator/voter_disks.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr std::array kFaultNames{
    "kill",         "power-loss",        "cluster-power-loss", "node-shortage", "pause",
    "partition",    "one-way-partition", "partial-partition",  "silence",       "freeze",
    "no-new-links", "dead-link",         "dead-paths",         "link-reset",    "bad-link",
    "clock-jump",   "degraded-node",     "slow-disk",          "full-disk",     "empty-disk",
    "stale-disk",   "corrupt-disk",      "replaced-machine",   "drained-node",  "added-node"};
static_assert(kFaultNames.size() == static_cast<std::size_t>(FaultKind::kAddedNode) + 1);

constexpr Duration kMaxFaultDuration = 15s;
constexpr Duration kMaxOutageDuration = 60s;
constexpr Duration kShortageDuration = 25s;
/// A trigger that has not fired by then fires anyway.
constexpr Duration kTriggerTimeout = 20s;
constexpr std::size_t kMaxFinalFaultCount = 3;

const char* get_fault_name(FaultKind kind) { return kFaultNames.at(static_cast<std::size_t>(kind)); }

bool has_pause_reason(const Machine& machine, std::string_view text) {
  return SimulatedCluster::find_node(machine)->get_control().get_status().reason.find(text) != std::string::npos;
}

bool is_outage(FaultKind kind) { return kind >= FaultKind::kSilence && kind <= FaultKind::kDeadPaths; }

}  // namespace

std::vector<std::string> list_fault_names() { return {kFaultNames.begin(), kFaultNames.end()}; }

FaultKind parse_fault_name(const std::string& name) {
  const auto* entry = std::find(kFaultNames.begin(), kFaultNames.end(), name);
  if (entry == kFaultNames.end())
    throw_error("unknown fault '{}': the valid names are {}", name, fmt::join(kFaultNames, ", "));
  return static_cast<FaultKind>(entry - kFaultNames.begin());
}

FaultInjector::FaultInjector(SimulatedCluster& cluster, FaultOptions options, std::uint64_t seed)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      options_(std::move(options)),
      random_(seed),
      remaining_count_(options_.fault_count) {
  for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) {
    machines_.push_back(&simulator_.get_machine(index));
  }
  erasable_machines_ = choose_machines(2);
}

void FaultInjector::start() { choose_next_trigger(); }

void FaultInjector::restart_cluster() {
  reclaim_undrained_machines();
  const Undo start_nodes = stop_machines(machines_, true);
  if (random_.draw_boolean(0.5)) damage_disk(random_.draw_boolean(0.5) ? FaultKind::kEmptyDisk : FaultKind::kStaleDisk);
  start_nodes();
}

bool FaultInjector::are_voters_lost() const { return lacks_voter_quorum(cluster_.list_running_machines()); }

bool FaultInjector::lower_node_count_if_requested() {
  const auto requests_node_count = [](const Machine* machine) {
    return has_pause_reason(*machine, "these with --nodes");
  };
  const std::vector<Machine*> machines = cluster_.list_running_machines();
  std::size_t& node_count = cluster_.get_options().node_count;
  if (machines_.size() >= node_count || machines.empty() || !std::ranges::all_of(machines, requests_node_count))
    return false;
  node_count = machines_.size();
  log_fault(fmt::format("the operator starts the nodes with --nodes {}", node_count));
  for (Machine* machine : machines) machine->restart();
  return true;
}

bool FaultInjector::recover_if_voters_are_lost() {
  if (lower_node_count_if_requested()) return true;
  const auto requests_recovery = [](const Machine* machine) { return has_pause_reason(*machine, "`nudge recover`"); };
  std::vector<Machine*> machines = cluster_.list_running_machines();
  if (!std::ranges::all_of(machines, requests_recovery) || !are_voters_lost()) return false;
  std::erase_if(machines, [](Machine* machine) {
    VolumeReader disk(machine->get_volume());
    return !read_stored_run(disk);
  });
  const auto read_generation = [](Machine* machine) {
    VolumeReader disk(machine->get_volume());
    return read_stored_run(disk).value().position.generation;
  };
  const auto recover_node = [this](Machine* machine) {
    log_fault("the operator runs `recover` on " + machine->get_name());
    run_recover_command(simulator_, *machine);
    cluster_.start_node(*machine);
  };
  Machine* machine = random_.draw_element(machines);
  // The nodes ignore a mark if a later generation has committed a step. The operator then takes a node of that one.
  const auto later_machine = std::ranges::find_if(machines, [&](Machine* other) {
    VolumeReader disk(other->get_volume());
    const StoredRun run = read_stored_run(disk).value();
    return run.lineage.find_origin(run.committed_step).generation > read_generation(machine);
  });
  recover_node(machine);
  if (later_machine == machines.end()) return true;
  // Longer than the wait for absent voters.
  simulator_.run_for(35s);
  if (!std::ranges::all_of(machines, requests_recovery))
    throw_error("pause: a lapsed mark of `recover` had an effect{}", cluster_.describe_nodes());
  recover_node(std::ranges::max(machines, {}, read_generation));
  return true;
}

void FaultInjector::choose_next_trigger() {
  if (remaining_count_ == 0) return;
  const bool is_first = remaining_count_ == options_.fault_count;
  const double choice = random_.draw_fraction();
  if (is_finished() || choice < (is_first ? 0.05 : 0.3)) return trigger_after(random_.draw_log_uniform(10us, 3s));
  if (choice < (is_first ? 0.1 : 0.5)) {
    triggers_on_view_ = true;
  } else {
    const Step step = cluster_.get_acknowledged_step();
    const std::uint64_t step_count = cluster_.get_final_step().value - step.value;
    trigger_step_ = step + random_.draw_index(1 + step_count / (remaining_count_ + 1));
  }
  simulator_.schedule(kTriggerTimeout, [this, count = trigger_count_] {
    if (count == trigger_count_) trigger_after({});
  });
}

bool FaultInjector::is_finished() const { return cluster_.get_acknowledged_step() == cluster_.get_final_step(); }

void FaultInjector::trigger_after(Duration max_delay) {
  ++trigger_count_;
  trigger_step_.reset();
  triggers_on_view_ = false;
  simulator_.schedule(random_.draw_duration(max_delay), [this] { inject_next_fault(); });
}

void FaultInjector::on_view(Machine& machine, const ViewPointer& view) {
  if (view->get_epoch() <= newest_epoch_) return;
  newest_epoch_ = view->get_epoch();
  last_commit_time_ = machine.get_time();
  if (triggers_on_view_) trigger_after(random_.draw_log_uniform(10us, 30ms));
}

void FaultInjector::on_acknowledgement(Machine& machine, const CommitRecord& commit) {
  const Duration commit_gap = machine.get_time() - std::exchange(last_commit_time_, machine.get_time());
  if (is_finished()) {
    remaining_count_ = random_.draw_boolean(0.3) ? random_.draw_integer(1, kMaxFinalFaultCount) : 0;
    choose_next_trigger();
    const Volume& archive = simulator_.get_archive();
    has_failed_archive_at_end_ = archive.is_failing || archive.capacity_bytes != Volume().capacity_bytes;
  }
  if (trigger_step_ && commit.step >= *trigger_step_) trigger_after(random_.draw_boolean(0.2) ? 100us : commit_gap);
  for (Machine* erasable : erasable_machines_) {
    if (random_.draw_boolean(0.2)) stale_volumes_[erasable->get_index()] = erasable->get_volume();
  }
}

Duration FaultInjector::draw_fault_duration(FaultKind kind) {
  if (kind == FaultKind::kNodeShortage) return kShortageDuration;
  if (kind == FaultKind::kDegradedNode) return random_.draw_log_uniform(5s, kMaxOutageDuration);
  return random_.draw_log_uniform(random_.draw_boolean(0.5) ? 1ms : 1000ms,
                                  is_outage(kind) ? kMaxOutageDuration : kMaxFaultDuration);
}

void FaultInjector::inject_next_fault() {
  if (remaining_count_ == 0) return;
  const FaultKind kind = options_.kinds.empty() ? static_cast<FaultKind>(random_.draw_index(kFaultNames.size()))
                                                : random_.draw_element(options_.kinds);
  const Duration duration = draw_fault_duration(kind);
  const char* name = get_fault_name(kind);
  log_fault(fmt::format("{} for {:.3f} s", name, to_seconds(duration)));
  ++active_count_;
  simulator_.schedule(duration, [this, name, undo = inject_fault(kind)] {
    log_fault(fmt::format("{} ends", name));
    if (undo) undo();
    count_ended_fault();
  });
  --remaining_count_;
  choose_next_trigger();
}

void FaultInjector::count_ended_fault() {
  --active_count_;
  last_end_time_ = simulator_.get_time();
}

FaultInjector::Undo FaultInjector::inject_fault(FaultKind kind) {
  const auto choose_side = [this] { return choose_machines(random_.draw_integer(1, (machines_.size() + 1) / 2)); };
  if (is_outage(kind)) return inject_outage(kind);
  switch (kind) {
    case FaultKind::kKill:
    case FaultKind::kPowerLoss:
      return stop_machines(choose_machines(random_.draw_integer(1, 2)), kind == FaultKind::kPowerLoss);
    case FaultKind::kClusterPowerLoss:
      return stop_machines(machines_, true);
    case FaultKind::kNodeShortage:
      return stop_machines(choose_machines(machines_.size() - random_.draw_integer(1, 2)), random_.draw_boolean(0.5));
    case FaultKind::kPause: {
      Machine* machine = choose_machines(1).front();
      machine->pause();
      return [machine] { machine->resume(); };
    }
    case FaultKind::kPartition:
      return block_directions(choose_side(), true, true);
    case FaultKind::kOneWayPartition: {
      const bool blocks_inbound = random_.draw_boolean(0.5);
      return block_directions(choose_side(), blocks_inbound, !blocks_inbound);
    }
    case FaultKind::kPartialPartition: {
      const std::vector<Machine*> pair = choose_machines(2);
      simulator_.get_fabric().block_direction(pair[0]->get_index(), pair[1]->get_index());
      simulator_.get_fabric().block_direction(pair[1]->get_index(), pair[0]->get_index());
      return [this] { simulator_.get_fabric().heal_partition(); };
    }
    case FaultKind::kLinkReset: {
      const auto is_active = std::make_shared<bool>(true);
      const std::vector<Machine*> machines = choose_machines(random_.draw_integer(2, 3));
      reset_links(machines, random_.draw_log_uniform(3ms, 10s), is_active);
      return [is_active] { *is_active = false; };
    }
    case FaultKind::kBadLink: {
      const std::vector<Machine*> machines = choose_side();
      const LinkConditions conditions{random_.draw_log_uniform(10us, 300ms), random_.draw_log_uniform(10us, 100ms),
                                      0.3 * std::pow(random_.draw_fraction(), 3), 0.3 * random_.draw_fraction()};
      for (Machine* machine : machines) machine->get_link_conditions() = conditions;
      return [this, machines] {
        for (Machine* machine : machines) machine->get_link_conditions() = {cluster_.get_options().link_delay};
      };
    }
    case FaultKind::kClockJump:
      choose_machines(1).front()->jump_clock(random_.draw_log_uniform(10ms, 10h));
      return {};
    case FaultKind::kDegradedNode:
      return degrade_machine(simulator_, *choose_machines(1).front(), draw_degradation(random_));
    case FaultKind::kSlowDisk:
    case FaultKind::kFullDisk:
      return degrade_disk(kind);
    case FaultKind::kDrainedNode:
      drain_node();
      return {};
    case FaultKind::kAddedNode:
      add_node();
      return {};
    default:
      return damage_disk(kind);
  }
}

FaultInjector::Undo FaultInjector::stop_machines(const std::vector<Machine*>& machines, bool cuts_power) {
  for (Machine* machine : machines) cuts_power ? machine->cut_power() : machine->kill();
  return [this, machines] {
    const Duration max_delay = random_.draw_log_uniform(100us, 2s);
    for (Machine* machine : machines) {
      ++active_count_;
      simulator_.schedule(random_.draw_duration(max_delay), [this, machine] {
        if (!machine->is_running() && std::count(machines_.begin(), machines_.end(), machine) > 0)
          cluster_.start_node(*machine);
        count_ended_fault();
      });
    }
  };
}

FaultInjector::Undo FaultInjector::block_directions(const std::vector<Machine*>& side, bool blocks_inbound,
                                                    bool blocks_outbound) {
  for (const Machine* other : machines_) {
    if (std::count(side.begin(), side.end(), other) > 0) continue;
    for (const Machine* machine : side) {
      if (blocks_inbound) simulator_.get_fabric().block_direction(other->get_index(), machine->get_index());
      if (blocks_outbound) simulator_.get_fabric().block_direction(machine->get_index(), other->get_index());
    }
  }
  return [this] { simulator_.get_fabric().heal_partition(); };
}

FaultInjector::Undo FaultInjector::inject_outage(FaultKind kind) {
  const std::size_t max_count = random_.draw_boolean(0.7) ? 2 : machines_.size();
  std::vector<MachineIndex> indexes;
  for (const Machine* machine : choose_machines(random_.draw_integer(1, max_count)))
    indexes.push_back(machine->get_index());
  return begin_outage(simulator_, parse_outage_name(get_fault_name(kind)), indexes, random_, random_.draw_fraction());
}

void FaultInjector::reset_links(const std::vector<Machine*>& machines, Duration interval,
                                const std::shared_ptr<bool>& is_active) {
  if (!*is_active) return;
  for (std::size_t index = 1; index < machines.size(); ++index) machines[0]->reset_links(*machines[index]);
  simulator_.schedule(random_.draw_duration(2 * interval), [=, this] { reset_links(machines, interval, is_active); });
}

FaultInjector::Undo FaultInjector::degrade_disk(FaultKind kind) {
  const std::vector<Machine*> machines =
      choose_machines(random_.draw_boolean(0.2) ? machines_.size() : random_.draw_integer(1, 2));
  std::vector<Volume*> volumes;
  volumes.reserve(machines.size() + 1);
  for (Machine* machine : machines) volumes.push_back(&machine->get_volume());
  if (random_.draw_boolean(0.5)) {
    volumes.push_back(&simulator_.get_archive());
    has_failed_archive_at_end_ |= kind == FaultKind::kFullDisk && is_finished();
  }
  for (Volume* volume : volumes) {
    if (kind == FaultKind::kSlowDisk) {
      volume->slowdown = std::pow(1000, random_.draw_fraction());
    } else if (random_.draw_boolean(0.3)) {
      volume->is_failing = true;
    } else {
      volume->capacity_bytes = volume->get_used_bytes() + random_.draw_index(20'000);
    }
  }
  return [volumes] {
    for (Volume* volume : volumes) *volume = {.files = std::move(volume->files)};
  };
}

FaultInjector::Undo FaultInjector::damage_disk(FaultKind kind) {
  std::vector<Machine*> machines = erasable_machines_;
  if (machines.size() == 2 && random_.draw_boolean(0.6)) machines.erase(machines.begin() + random_.draw_index(2));
  const bool keeps_running = kind == FaultKind::kCorruptDisk && random_.draw_boolean(0.5);
  Undo undo = keeps_running ? Undo() : stop_machines(machines, random_.draw_boolean(0.5));
  for (Machine* machine : machines) {
    log_fault("the disk of " + machine->get_name());
    if (data_loss_handler_) data_loss_handler_(*machine);
    Volume& volume = machine->get_volume();
    if (kind == FaultKind::kCorruptDisk) {
      corrupt_files(volume);
    } else {
      volume.files = kind == FaultKind::kStaleDisk ? stale_volumes_[machine->get_index()].files : Volume().files;
    }
  }
  // A run is not founded while a --join address may hold another one, so the machines come back until then.
  if (kind != FaultKind::kReplacedMachine || cluster_.get_acknowledged_step() == Step{}) return undo;
  for (Machine* machine : machines) {
    std::erase(machines_, machine);
    std::erase(erasable_machines_, machine);
    add_node();
  }
  return {};
}

void FaultInjector::add_node() {
  std::vector<Address>& seeds = cluster_.get_options().node.control.join_addresses;
  const auto is_seed = [&](const Machine* machine) { return std::ranges::count(seeds, machine->get_address()) > 0; };
  if (std::ranges::none_of(machines_, is_seed)) seeds.push_back(machines_.front()->get_address());
  machines_.push_back(&cluster_.add_node());
}

void FaultInjector::drain_node() {
  Machine* machine = choose_machines(1).front();
  // A drained node's disk stays outside the cluster, so it must not be needed to found or restart the run.
  if (machines_.size() <= 3 || !machine->is_running() || machine->is_paused() ||
      cluster_.get_acknowledged_step() == Step{})
    return;
  std::erase(machines_, machine);
  std::erase(erasable_machines_, machine);
  drained_machines_.push_back(machine);
  ControlPlane& control = SimulatedCluster::find_node(*machine)->get_control();
  control.request_drain(control.get_disk_id());
}

void FaultInjector::reclaim_undrained_machines() {
  for (Machine* machine : std::exchange(drained_machines_, {})) {
    if (!machine->get_exit_status()) machines_.push_back(machine);
  }
}

void FaultInjector::corrupt_files(Volume& volume) {
  for (auto& [name, file] : volume.files) {
    if (file.get_size_bytes() == 0 || random_.draw_boolean(0.5)) continue;
    for (std::uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
      const std::uint64_t offset = random_.draw_index(file.get_size_bytes());
      log_fault(fmt::format("byte {} of {} in {}", offset, file.get_size_bytes(), name));
      file.corrupt_byte(offset);
    }
  }
}

std::vector<Machine*> FaultInjector::choose_machines(std::size_t count) {
  std::vector<Machine*> candidates = machines_;
  std::vector<Machine*> chosen;
  std::string names;
  while (chosen.size() < count && !candidates.empty()) {
    // The first machines are favored, as they are likely to be the coordinator, the tree root and the voters.
    const std::size_t limit =
        random_.draw_boolean(0.3) ? std::min<std::size_t>(2, candidates.size()) : candidates.size();
    const auto candidate = candidates.begin() + random_.draw_index(limit);
    chosen.push_back(*candidate);
    candidates.erase(candidate);
    names += " " + chosen.back()->get_name();
  }
  if (active_count_ > 0) log_fault("machines" + names);
  return chosen;
}

void FaultInjector::log_fault(const std::string& message) {
  simulator_.log(LogLevel::kWarning, simulator_.get_time(), "fault", message);
}

}  // namespace nudge
