// Withholds a commit until its steps are known to satisfy the rules that span patches, such as unique ids.
#pragma once

#include <map>

#include "base/step_summary.h"
#include "storage/context.h"

namespace nudge {

/// The root finds most violations in the merged StepSummaries. If those refer to ids, it also has them looked up, in
/// the subtrees whose reported id ranges include them. Steps without such references cost no message.
class StepValidator {
 public:
  /// `on_progress` is called on the root when is_valid may have changed.
  StepValidator(StorageContext& context, std::function<void()> on_progress);

  void on_view();
  void on_commit();

  /// Of activations that finished on this node.
  void add_local_summaries(Step commit_step, const StepSummaries& summaries);
  [[nodiscard]] StepSummaries create_local_report(Step commit_step);
  /// Replaces the previous report of the child's subtree.
  void set_child_report(Step commit_step, NodeId child, const StepSummaries& report);

  /// On the root. `is_complete` is true if `total` includes every activation of the commit.
  void validate_total(Step commit_step, const StepSummaries& total, bool is_complete);
  [[nodiscard]] bool is_valid(Step commit_step) const;
  /// Returns a violation once.
  [[nodiscard]] std::optional<std::string> take_violation(Step commit_step);

 private:
  struct LookupRequest;
  struct LookupReply;

  enum class Status : std::uint8_t { kIncomplete, kLookingUp, kValid, kInvalid };
  /// Lasts for one epoch.
  struct Validation {
    Status status = Status::kIncomplete;
    std::optional<std::string> violation;
    std::map<NodeId, StepSummaries> child_reports;
    std::vector<PatchReference> references;
    std::vector<PatchReference> matches;
    std::size_t missing_reply_count = 0;
  };

  void start_lookup(Step commit_step, std::vector<PatchReference> references);
  void receive_reply(const LookupReply& reply);
  void finish_lookup(Step commit_step, Validation& validation);

  StorageContext& context_;
  std::function<void()> on_progress_;
  std::map<Step, StepSummaries> local_summaries_;
  std::map<Step, Validation> validations_;
};

}  // namespace nudge
