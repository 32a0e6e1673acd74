#include "simulator/checkers/archive_checker.h"

#include "archive/archive_format.h"
#include "archive/offline_reader.h"
#include "base/step_mark.h"
#include "simulator/volume_reader.h"

namespace nudge {
namespace {

void check_steps_are_visible(Disk& archive, const ExpectedRun& expected) {
  const std::vector<Step> steps = list_archived_steps(archive);
  const RetentionState retention = parse_retention_state(read_archived_variables(archive, steps));
  for (const Step step : steps) {
    if (!retention.is_pruned(step)) continue;
    try {
      check_stored_step({&archive}, expected, step);
    } catch (const Error&) {
      continue;
    }
    throw_error("a prune rule of the nodes hides the intact archived step {}", step);
  }
}

}  // namespace

bool ArchiveChecker::is_kept(Step step) const {
  const ClusterOptions& options = cluster_.get_options();
  const RunSettings& former = options.former_settings;
  const std::uint64_t period = (step <= former.final_step ? former : options.node.control.settings).keep_every;
  const bool is_marked = find_step_mark(expected_.steps.at(step).commit) != StepMark::kNone;
  return (is_marked || end_steps_.contains(step) || (period != 0 && step.value % period == 0)) &&
         !options.prune_rule.deletes_step(step, is_marked);
}

void ArchiveChecker::check_state() {
  // Which steps --archive-interval and a resume keep depends on the timing, so the log names them.
  const std::vector<Machine*> machines = cluster_.list_running_machines();
  Node* node = machines.empty() ? nullptr : SimulatedCluster::find_node(*machines.front());
  if (node == nullptr) return;
  for (const std::uint64_t step : kRetentionVariable.get_value(node->get_control().get_variables()).end_steps)
    end_steps_.insert(Step{step});
}

void ArchiveChecker::check_final_state() {
  const Step last_step = cluster_.get_acknowledged_step();
  end_steps_.insert(last_step);
  VolumeReader archive(cluster_.get_simulator().get_archive());
  try {
    for (const auto& [step, expected] : expected_.steps) {
      // DurabilityChecker requires a corrupted step to be intact on the nodes or in the archive.
      if (step <= last_step && is_kept(step) && !injector_.has_corrupted_part(step))
        check_stored_step({&archive}, expected_, step);
    }
    check_archived_history(archive, expected_, last_step);
    check_steps_are_visible(archive, expected_);
  } catch (const Error& error) {
    report_violation("{}", error.what());
  }
}

void check_stored_step(const std::vector<Disk*>& disks, const ExpectedRun& expected, Step step) {
  const ExpectedStep& expected_step = expected.steps.at(step);
  Hash128 export_hash;
  OfflineReader(disks).read_step(
      expected_step.commit, [&](const PatchRecord& record) { export_hash = extend_export_hash(export_hash, record); });
  if (export_hash != expected_step.export_hash) throw_error("step {} differs from the reference's", step);
}

void check_archived_history(Disk& archive, const ExpectedRun& expected, Step last_step) {
  const std::vector<Step> steps = list_archived_steps(archive);
  for (Step step; step < last_step;) {
    for (const CommitRecord& commit : read_archived_commits(archive, steps, step + 1)) {
      if (commit.previous_step != std::exchange(step, commit.step) ||
          commit.digest != expected.steps.at(step).commit.digest) {
        throw_error("the commit of step {} differs from the reference's", step);
      }
    }
  }
}

}  // namespace nudge
