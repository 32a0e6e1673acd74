// Checks the rules that span patches in the finished steps that no commit will reach.
#pragma once

#include "collective/tree_request.h"
#include "engine/step_window.h"

namespace nudge {

/// Storage validates the steps of a commit once its last one is complete. A violation in an earlier one can prevent
/// that, and is then the cause of the deadlock or the failure that follows it.
class FinishedStepCheck {
 public:
  using Callback = std::function<void(const std::optional<std::string>& violation)>;

  /// `tree` and `window` must stay valid.
  FinishedStepCheck(Messenger& messenger, const TreePosition& tree, const StepWindow& window);

  /// On the root. All nodes have finished the steps before `end_step`. A new epoch ends the check without `callback`.
  void check_steps_before(Step end_step, Callback callback);

 private:
  struct Request {
    Step end_step;
    std::vector<PatchReference> references;  ///< To look up. Without any, the summaries are reported.
    NUDGE_FIELDS(end_step, references)
  };
  struct Result {
    StepSummaries reports;
    std::vector<PatchReference> matches;

    void merge_result(const Result& other);
    NUDGE_FIELDS(reports, matches)
  };

  [[nodiscard]] Result answer_request(const Request& request) const;

  const StepWindow& window_;
  TreeRequest<Request, Result, MessageTraits{Protocol::kDeadlock, 3}> wave_;
};

}  // namespace nudge
