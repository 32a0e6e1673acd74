#include "simulator/checkers/paused_stop_checker.h"

#include <fmt/ranges.h>

#include "archive/archive_format.h"
#include "archive/consumer_positions.h"
#include "base/step_mark.h"
#include "simulator/checkers/archive_checker.h"
#include "simulator/checkers/disk_inspector.h"

namespace nudge {
namespace {

bool holds_step(const DiskSet& disks, const ExpectedRun& expected, Step step) {
  try {
    check_stored_step(disks.get_disks(), expected, step);
    return true;
  } catch (const Error&) {
    return false;
  }
}

void check_archived_consumers(Disk& archive, const RunIdentity& identity,
                              const std::map<std::string, Step>& consumers) {
  Variables expected;
  for (const auto& [name, step] : consumers) kConsumerVariables[name].set_value(expected, step);
  Variables archived = read_consumer_positions(archive, identity, {std::numeric_limits<std::uint64_t>::max()});
  std::erase_if(archived, [](const auto& entry) { return !kConsumerVariables.contains_key(entry.first); });
  if (archived != expected) throw_error("the archive has the consumers {}, and the log has {}", archived, expected);
}

}  // namespace

void check_paused_stop(SimulatedCluster& cluster, const ExpectedRun& expected, const std::vector<ArchivedNode>& nodes,
                       const std::map<std::string, Step>& consumers) try {
  VolumeReader archive(cluster.get_simulator().get_archive());
  const std::vector<Step> archived_steps = list_archived_steps(archive);
  for (const Step step : archived_steps) check_stored_step({&archive}, expected, step);
  if (!archived_steps.empty()) check_archived_history(archive, expected, archived_steps.back());
  if (nodes.empty()) return;

  DiskSet disks;
  Step logged_step;
  Step acknowledged_step;
  for (const ArchivedNode& node : nodes) {
    disks.add_volume(node.machine->get_index(), node.machine->get_volume());
    logged_step = std::max(logged_step, node.head.committed_step);
    acknowledged_step = std::max(acknowledged_step, node.head.acknowledged_step);
  }
  const ControlOptions& options = cluster.get_options().node.control;
  const std::uint64_t period = options.settings.keep_every;
  for (const auto& [step, expected_step] : expected.steps) {
    const bool is_kept = step == logged_step || step == acknowledged_step ||
                         (period != 0 && step.value % period == 0) ||
                         find_step_mark(expected_step.commit) != StepMark::kNone;
    if (step > logged_step || !is_kept || std::ranges::binary_search(archived_steps, step)) continue;
    if (holds_step(disks, expected, step))
      throw_error("the archive lacks the kept step {}, which the stopped nodes hold", step);
  }
  check_archived_consumers(archive, options.run_identity, consumers);
} catch (const Error& error) {
  throw_error("paused stop: {}", error.what());
}

void check_stop_step_is_archived(SimulatedCluster& cluster, const ExpectedRun& expected, Step step) try {
  VolumeReader archive(cluster.get_simulator().get_archive());
  check_stored_step({&archive}, expected, step);
} catch (const Error& error) {
  throw_error("paused stop: the resume has not archived step {}: {}", step, error.what());
}

}  // namespace nudge
