#include "simulator/checkers/archive_checker.h"

#include "archive/archive_format.h"
#include "archive/offline_reader.h"
#include "simulator/volume_reader.h"

namespace nudge {

bool ArchiveChecker::is_kept(Step step) const {
  const ClusterOptions& options = cluster_.get_options();
  const RunSettings& former = options.former_settings;
  const std::uint64_t period = (step <= former.final_step ? former : options.node.control.settings).keep_every;
  return (end_steps_.contains(step) || (period != 0 && step.value % period == 0)) &&
         !options.prune_rule.deletes_step(step);
}

void ArchiveChecker::check_final_state() {
  const Step last_step = cluster_.get_acknowledged_step();
  end_steps_.insert(last_step);
  VolumeReader archive(cluster_.get_simulator().get_archive());
  try {
    for (const auto& [step, expected] : expected_.steps) {
      // DurabilityChecker requires a corrupted step to be intact on the nodes or in the archive.
      if (step <= last_step && is_kept(step) && !injector_.has_corrupted_part(step)) check_step(archive, step);
    }
    check_history(archive);
  } catch (const Error& error) {
    report_violation("{}", error.what());
  }
}

void ArchiveChecker::check_step(Disk& archive, Step step) {
  const ExpectedStep& expected = expected_.steps.at(step);
  Hash128 export_hash;
  OfflineReader({&archive}).read_step(expected.commit, [&](const PatchRecord& record) {
    export_hash = extend_export_hash(export_hash, record);
  });
  if (export_hash != expected.export_hash) report_violation("step {} differs from the reference's", step);
}

void ArchiveChecker::check_history(Disk& archive) {
  const std::vector<Step> steps = list_archived_steps(archive);
  for (Step step; step < cluster_.get_acknowledged_step();) {
    for (const CommitRecord& commit : read_archived_commits(archive, steps, step + 1)) {
      if (commit.previous_step != std::exchange(step, commit.step) ||
          commit.digest != expected_.steps.at(step).commit.digest) {
        return report_violation("the commit of step {} differs from the reference's", step);
      }
    }
  }
}

}  // namespace nudge
