// Withholds a commit until its steps are known to satisfy the rules that span patches, such as unique ids.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/step_summary.h"
#include "storage/context.h"

namespace nudge {

/// The root finds most violations in the merged StepSummaries. References to ids are checked by the owners of the ids'
/// tiles, in a lookup that travels down the tree and returns only the lowest violation. A node forwards the ids and
/// references of other owners to them, and a second lookup follows if any node did. Steps without references cost no
/// message. See journal/id-lookup.md.
class StepValidator {
 public:
  /// `on_progress` is called on the root when is_valid may have changed.
  StepValidator(StorageContext& context, OwnerFinder find_owner, std::function<void()> on_progress);

  void on_view();
  void on_commit();

  /// Of activations that finished on this node.
  void add_local_summaries(Step commit_step, StepSummaries summaries);
  /// Moves those of the steps up to `new_commit_step` to it. Returns false if there are none.
  [[nodiscard]] bool move_local_summaries(Step commit_step, Step new_commit_step);
  [[nodiscard]] StepSummaries create_local_report(Step commit_step);
  /// The child's subtree has reported activations of the commit.
  void add_reporting_child(Step commit_step, NodeId child);

  /// On the root. `is_complete` is true if `total` includes every activation of the commit.
  void validate_total(Step commit_step, const StepSummaries& total, bool is_complete);
  [[nodiscard]] bool is_valid(Step commit_step) const;
  /// Returns a violation once.
  [[nodiscard]] std::optional<std::string> take_violation(Step commit_step);

 private:
  struct LookupRequest;
  struct LookupReply;
  struct ForwardedIds;

  enum class Status : std::uint8_t { kIncomplete, kLookingUp, kValid, kInvalid };
  /// Lasts for one epoch.
  struct Validation {
    Status status = Status::kIncomplete;
    std::optional<std::string> violation;
    std::set<NodeId> reporting_children;
    std::map<Step, StepIds> received_ids;
    std::vector<Step> steps;  ///< Those with references on any node.
    bool is_second_lookup = false;
    std::size_t checked_step_count = 0;
    /// The replies of children and owners that are due, and one for the check on this node.
    std::size_t missing_reply_count = 0;
    std::optional<PatchReference> violated_reference;
    bool has_forwarded_ids = false;  ///< In this subtree. `violated_reference` then means nothing.
  };

  void start_lookup(const LookupRequest& request);
  /// Checks a bounded number of ids of the first of `queued_commits_`.
  void check_next_slice();
  /// Adds the ids of other owners to `forwarded`, and returns the number of ids that it has handled.
  std::size_t check_step(Step commit_step, Step step, std::map<NodeId, ForwardedIds>& forwarded);
  void receive_ids(NodeId sender, const ForwardedIds& message);
  void receive_reply(const LookupReply& reply);
  void finish_lookup(Step commit_step, Validation& validation);

  StorageContext& context_;
  OwnerFinder find_owner_;
  std::function<void()> on_progress_;
  std::map<Step, StepSummaries> local_summaries_;
  std::map<Step, Validation> validations_;
  std::deque<Step> queued_commits_;  ///< Those whose lookup has steps left to check on this node.
  Timer slice_timer_{context_.platform.clock, [this] { check_next_slice(); }};
};

}  // namespace nudge
