#include "recovery/finished_step_check.h"

#include <algorithm>

namespace nudge {

void FinishedStepCheck::Result::merge_result(const Result& other) {
  merge_summaries(reports, other.reports);
  std::ranges::copy(other.matches, std::back_inserter(matches));
}

FinishedStepCheck::FinishedStepCheck(Messenger& messenger, const TreePosition& tree, const StepWindow& window)
    : window_(window), wave_(messenger, tree, [this](const Request& request, const auto& callback) {
        callback(answer_request(request));
      }) {}

void FinishedStepCheck::check_steps_before(Step end_step, Callback callback) {
  wave_.send_request({end_step}, [this, end_step, callback = std::move(callback)](const Result& total) {
    std::optional<std::string> violation;
    std::vector<PatchReference> references;
    for (const auto& [step, summary] : total.reports) {
      violation = summary.find_violation();
      // An absent patch proves nothing in an incomplete step.
      if (violation || !summary.is_complete()) break;
      std::ranges::copy(summary.get_references(), std::back_inserter(references));
    }
    if (references.empty()) return callback(violation);
    wave_.send_request({end_step, references}, [callback, violation, references](Result lookup) {
      const auto earlier_violation = find_reference_violation(references, std::move(lookup.matches));
      callback(earlier_violation ? earlier_violation : violation);
    });
  });
}

FinishedStepCheck::Result FinishedStepCheck::answer_request(const Request& request) const {
  StepSummaries summaries = window_.copy_unstored_summaries(request.end_step);
  Result result;
  for (const PatchReference& reference : request.references)
    summaries[reference.step].append_matches(reference, result.matches);
  if (!request.references.empty()) return result;
  for (auto& [step, summary] : summaries) result.reports[step] = summary.create_report();
  return result;
}

}  // namespace nudge
