#include "storage/step_validator.h"

#include <algorithm>

#include "storage/messages.h"

namespace nudge {

struct StepValidator::LookupRequest {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kLookupRequest);
  Step commit_step;
  std::vector<PatchReference> references;
  NUDGE_FIELDS(commit_step, references)
};

struct StepValidator::LookupReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kLookupReply);
  Step commit_step;
  std::vector<PatchReference> matches;
  NUDGE_FIELDS(commit_step, matches)
};

StepValidator::StepValidator(StorageContext& context, std::function<void()> on_progress)
    : context_(context), on_progress_(std::move(on_progress)) {
  context.messenger.subscribe<LookupRequest>([this](NodeId, LookupRequest request) {
    if (request.commit_step > context_.durable_step) start_lookup(request.commit_step, std::move(request.references));
  });
  context.messenger.subscribe<LookupReply>([this](NodeId, const LookupReply& reply) { receive_reply(reply); });
}

void StepValidator::on_view() { validations_.clear(); }

void StepValidator::on_commit() {
  local_summaries_.erase(local_summaries_.begin(), local_summaries_.upper_bound(context_.durable_step));
  validations_.erase(validations_.begin(), validations_.upper_bound(context_.durable_step));
}

void StepValidator::add_local_summaries(Step commit_step, const StepSummaries& summaries) {
  merge_summaries(local_summaries_[commit_step], summaries);
}

StepSummaries StepValidator::create_local_report(Step commit_step) {
  StepSummaries report;
  for (auto& [step, summary] : local_summaries_[commit_step]) report[step] = summary.create_report();
  return report;
}

void StepValidator::set_child_report(Step commit_step, NodeId child, const StepSummaries& report) {
  validations_[commit_step].child_reports[child] = report;
}

void StepValidator::validate_total(Step commit_step, const StepSummaries& total, bool is_complete) {
  Validation& validation = validations_[commit_step];
  if (validation.status != Status::kIncomplete) return;
  std::vector<PatchReference> references;
  for (const auto& [step, summary] : total) {
    validation.violation = summary.find_violation();
    if (validation.violation) {
      validation.status = Status::kInvalid;
      return;
    }
    if (is_complete) std::ranges::copy(summary.get_references(), std::back_inserter(references));
  }
  if (is_complete) start_lookup(commit_step, std::move(references));
}

bool StepValidator::is_valid(Step commit_step) const {
  const auto found = validations_.find(commit_step);
  return found != validations_.end() && found->second.status == Status::kValid;
}

std::optional<std::string> StepValidator::take_violation(Step commit_step) {
  const auto found = validations_.find(commit_step);
  return found == validations_.end() ? std::nullopt : std::exchange(found->second.violation, std::nullopt);
}

void StepValidator::start_lookup(Step commit_step, std::vector<PatchReference> references) {
  Validation& validation = validations_[commit_step];
  validation.status = Status::kLookingUp;
  for (auto& [child, report] : validation.child_reports) {
    LookupRequest request{commit_step};
    for (const PatchReference& reference : references) {
      if (report[reference.step].may_contain(reference.patch)) request.references.push_back(reference);
    }
    if (request.references.empty()) continue;
    context_.messenger.send(child, request);
    ++validation.missing_reply_count;
  }
  StepSummaries& local = local_summaries_[commit_step];
  for (const PatchReference& reference : references)
    local[reference.step].append_matches(reference, validation.matches);
  validation.references = std::move(references);
  if (validation.missing_reply_count == 0) finish_lookup(commit_step, validation);
}

void StepValidator::receive_reply(const LookupReply& reply) {
  const auto found = validations_.find(reply.commit_step);
  if (found == validations_.end() || found->second.missing_reply_count == 0) return;
  Validation& validation = found->second;
  std::ranges::copy(reply.matches, std::back_inserter(validation.matches));
  if (--validation.missing_reply_count > 0) return;
  finish_lookup(reply.commit_step, validation);
  if (context_.is_root()) on_progress_();
}

void StepValidator::finish_lookup(Step commit_step, Validation& validation) {
  if (context_.tree.parent) {
    return context_.messenger.send(*context_.tree.parent, LookupReply{commit_step, std::move(validation.matches)});
  }
  validation.violation = find_reference_violation(std::move(validation.references), std::move(validation.matches));
  validation.status = validation.violation ? Status::kInvalid : Status::kValid;
}

}  // namespace nudge
