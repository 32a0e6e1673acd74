// The methods of Archiver that check whether the archive still has its steps.
#include <algorithm>

#include "archive/archiver.h"
#include "storage/join.h"

namespace nudge {
namespace {

/// After an audit, probes start no other one for this multiple of its duration, so that a slow archive has time for
/// writes.
constexpr int kAuditPauseFactor = 3;

}  // namespace

void Archiver::audit_steps() {
  const TimePoint start_time = context_.platform.clock.get_time();
  const auto is_present_by_step = std::make_shared<std::map<Step, bool>>();
  const std::uint64_t step_count = std::min(progress_.audit_step_count, kAuditedStepsPerProbe);
  Step cursor = progress_.audited_step;
  for (std::uint64_t index = 0; index < step_count && !state_.kept_steps.is_empty(); ++index) {
    if (cursor != Step{}) cursor = state_.kept_steps.find_floor(cursor - 1);
    if (cursor == Step{}) cursor = state_.kept_steps.get_last_step();
    if (!progress_.unchecked_steps.contains(cursor) && !progress_.incomplete_steps.contains(cursor)) {
      is_present_by_step->emplace(cursor, false);
    }
  }
  // A restored backup lacks the newest steps.
  if (const Step step = find_newest_released_step(); step != Step{}) {
    is_present_by_step->emplace(step, false);
  }
  const auto join = create_join(is_present_by_step->size(), [=, this] {
    // During an outage every step seems absent.
    validate_directory([=, this] {
      const TimePoint now = context_.platform.clock.get_time();
      progress_.next_audit_time = now + kAuditPauseFactor * (now - start_time);
      progress_.audited_step = cursor;
      progress_.audit_step_count -= step_count;
      apply_audit(*is_present_by_step);
      finish_job();
    });
  });
  for (auto& [step, is_present] : *is_present_by_step) {
    audit_step(step, [result = &is_present, join](bool value) {
      *result = value;
      join();
    });
  }
}

void Archiver::audit_step(Step step, const std::function<void(bool)>& callback) {
  const InspectionDepth depth = progress_.is_final_audit ? InspectionDepth::kMetadata : InspectionDepth::kSample;
  writer_.inspect_step(step, depth, [=, this](const std::string& defect) {
    if (!defect.empty() || !progress_.lost_steps.contains(step)) return callback(defect.empty());
    // The sample may have skipped the missing part.
    writer_.inspect_step(step, InspectionDepth::kSizes,
                         [callback](const std::string& size_defect) { callback(size_defect.empty()); });
  });
}

void Archiver::apply_audit(const std::map<Step, bool>& is_present_by_step) {
  bool has_changed = false;
  for (const auto& [step, is_present] : is_present_by_step) {
    // A former --keep-last may hold a step beyond its release.
    const RetentionState& retention = context_.retention.get_target_state();
    const bool is_on_nodes = !is_released(step) || (step <= retention.archived && !retention.is_dropped(step) &&
                                                    !retention.unreleased_steps.contains(step.value));
    if (is_present || retention.is_pruned(step)) {
      has_changed |= progress_.lost_steps.erase(step) > 0;
    } else {
      has_changed |= (is_on_nodes ? progress_.unchecked_steps : progress_.lost_steps).insert(step).second;
    }
  }
  if (!has_changed) return;
  state_.lost_steps = StepSet(progress_.lost_steps);
  // Whatever has changed these steps has probably changed others.
  progress_.audit_step_count = state_.kept_steps.count_steps();
}

void Archiver::start_final_audit() {
  progress_.is_final_audit = true;
  if (!progress_.final_audit_start_time) progress_.final_audit_start_time = context_.platform.clock.get_time();
  progress_.audit_step_count = state_.kept_steps.count_steps();
  audit_steps();
}

bool Archiver::has_final_audit_timed_out() const {
  return progress_.final_audit_start_time && progress_.audit_step_count > 0 && progress_.unchecked_steps.empty() &&
         progress_.incomplete_steps.empty() &&
         context_.platform.clock.get_time() >=
             std::max(time_limit_, *progress_.final_audit_start_time + timeouts_.min_final_audit);
}

void Archiver::verify_final_step(const std::function<void()>& callback) {
  const Step step = context_.committed_step;
  if (!is_released(step) || !is_kept(step)) return callback();
  inspect_step(step, InspectionDepth::kContents, [=, this](const std::string& defect) {
    defect.empty() ? void(progress_.lost_steps.erase(step)) : void(progress_.lost_steps.insert(step));
    state_.lost_steps = StepSet(progress_.lost_steps);
    callback();
  });
}

}  // namespace nudge
