#include "storage/step_validator.h"

#include <algorithm>

#include "nudge/core.h"
#include "storage/messages.h"
#include "transport/encoded_message.h"

namespace nudge {
namespace {

/// About 2 ms of the event loop. A step is not divided.
constexpr std::size_t kIdsPerSlice = 16384;
constexpr std::size_t kMaxIdsPerReport = 4 * kIdsPerSlice;
constexpr Duration kLookupTimePerId = std::chrono::nanoseconds(120);
/// Lets the event loop serve its links between two slices.
constexpr Duration kLookupSliceGap = std::chrono::microseconds(50);
/// In a new epoch, a lookup may arrive before the owners are known.
constexpr Duration kOwnerPollInterval = std::chrono::milliseconds(2);

void keep_lowest_reference(std::optional<PatchReference>& lowest, const std::optional<PatchReference>& other) {
  if (other && (!lowest || *other < *lowest)) lowest = other;
}

}  // namespace

struct StepValidator::LookupRequest {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kLookupRequest);
  Step commit_step;
  std::vector<Step> steps;
  bool is_second = false;  ///< All forwarded ids have arrived at their owners.
  NUDGE_FIELDS(commit_step, steps, is_second)
};

/// Answers a LookupRequest for a subtree, or acknowledges ForwardedIds.
struct StepValidator::LookupReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kLookupReply);
  Step commit_step;
  std::optional<PatchReference> violated_reference;
  bool has_forwarded_ids = false;
  NUDGE_FIELDS(commit_step, violated_reference, has_forwarded_ids)
};

struct StepValidator::ForwardedIds {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kForwardedIds);
  Step commit_step;
  std::map<Step, StepIds> ids;
  NUDGE_FIELDS(commit_step, ids)
};

StepValidator::StepValidator(StorageContext& context, OwnerFinder find_owner, std::function<void()> on_progress)
    : context_(context), find_owner_(std::move(find_owner)), on_progress_(std::move(on_progress)) {
  context.messenger.subscribe<LookupRequest>([this](NodeId, const LookupRequest& request) {
    if (request.commit_step > context_.durable_step && !request.steps.empty()) start_lookup(request);
  });
  context.messenger.subscribe<LookupReply>([this](NodeId, const LookupReply& reply) { receive_reply(reply); });
  context.messenger.subscribe<ForwardedIds>(std::bind_front(&StepValidator::receive_ids, this));
}

void StepValidator::on_view() {
  validations_.clear();
  queued_commits_.clear();
}

void StepValidator::on_commit() {
  local_summaries_.erase(local_summaries_.begin(), local_summaries_.upper_bound(context_.durable_step));
  validations_.erase(validations_.begin(), validations_.upper_bound(context_.durable_step));
  std::erase_if(queued_commits_, [this](Step step) { return step <= context_.durable_step; });
}

void StepValidator::add_local_summaries(Step commit_step, StepSummaries summaries) {
  StepSummaries& total = local_summaries_[commit_step];
  // Moves the steps that are new, which are usually all.
  total.merge(summaries);
  merge_summaries(total, summaries);
}

bool StepValidator::move_local_summaries(Step commit_step, Step new_commit_step) {
  StepSummaries moved = take_summaries_through(local_summaries_[commit_step], new_commit_step);
  if (moved.empty()) return false;
  add_local_summaries(new_commit_step, std::move(moved));
  return true;
}

StepSummaries StepValidator::create_local_report(Step commit_step) {
  StepSummaries& summaries = local_summaries_[commit_step];
  std::size_t id_count = 0;
  for (const auto& [step, summary] : summaries) id_count += summary.get_ids().get_entry_count();
  StepSummaries report;
  for (auto& [step, summary] : summaries) {
    // That may save the lookup. More ids are left to it, since it works in slices.
    if (id_count <= kMaxIdsPerReport) summary.remove_matched_destinations();
    report[step] = summary.create_report_without_references();
  }
  return report;
}

void StepValidator::add_reporting_child(Step commit_step, NodeId child) {
  validations_[commit_step].reporting_children.insert(child);
}

void StepValidator::validate_total(Step commit_step, const StepSummaries& total, bool is_complete) {
  Validation& validation = validations_[commit_step];
  if (validation.status != Status::kIncomplete) return;
  LookupRequest request{commit_step};
  for (const auto& [step, summary] : total) {
    validation.violation = summary.find_violation();
    if (validation.violation) {
      validation.status = Status::kInvalid;
      return;
    }
    if (summary.has_references()) request.steps.push_back(step);
  }
  if (!is_complete) return;
  validation.status = request.steps.empty() ? Status::kValid : Status::kLookingUp;
  if (!request.steps.empty()) start_lookup(request);
}

bool StepValidator::is_valid(Step commit_step) const {
  const auto found = validations_.find(commit_step);
  return found != validations_.end() && found->second.status == Status::kValid;
}

std::optional<std::string> StepValidator::take_violation(Step commit_step) {
  const auto found = validations_.find(commit_step);
  return found == validations_.end() ? std::nullopt : std::exchange(found->second.violation, std::nullopt);
}

void StepValidator::start_lookup(const LookupRequest& request) {
  Validation& validation = validations_[request.commit_step];
  std::vector<NodeId> children = context_.tree.children;
  // A subtree without activations matters only if ids were forwarded to it.
  if (!request.is_second)
    std::erase_if(children, [&](NodeId child) { return !validation.reporting_children.contains(child); });
  context_.messenger.send_to_all(children, request);
  validation.steps = request.steps;
  validation.is_second_lookup = request.is_second;
  validation.checked_step_count = 0;
  validation.missing_reply_count = children.size() + 1;
  validation.violated_reference.reset();
  validation.has_forwarded_ids = false;
  queued_commits_.push_back(request.commit_step);
  slice_timer_.start_unless_pending({});
}

void StepValidator::check_next_slice() {
  if (queued_commits_.empty()) return;
  const Step commit_step = queued_commits_.front();
  Validation& validation = validations_.at(commit_step);
  if (!find_owner_({PatchId{}, validation.steps.back()})) return slice_timer_.start(kOwnerPollInterval);
  std::map<NodeId, ForwardedIds> forwarded;
  for (std::size_t id_count = 0; id_count < kIdsPerSlice && validation.checked_step_count < validation.steps.size();)
    id_count += check_step(commit_step, validation.steps[validation.checked_step_count++], forwarded);
  for (auto& [owner, message] : forwarded) {
    message.commit_step = commit_step;
    const EncodedMessage encoded(message);
    context_.messenger.send(owner, encoded, encoded.select_lane());
    ++validation.missing_reply_count;
    validation.has_forwarded_ids = true;
  }
  const bool is_finished = validation.checked_step_count == validation.steps.size();
  if (is_finished) queued_commits_.pop_front();
  if (!queued_commits_.empty()) slice_timer_.start(kLookupSliceGap);
  if (is_finished) receive_reply({commit_step});
}

std::size_t StepValidator::check_step(Step commit_step, Step step, std::map<NodeId, ForwardedIds>& forwarded) {
  Validation& validation = validations_.at(commit_step);
  const StepIds& local_ids = local_summaries_[commit_step][step].get_ids();
  const StepIds& received_ids = validation.received_ids[step];
  // Successors go by the owners of `step` too, so that a patch that continues stays on the node that ran it.
  auto parts = local_ids.split_by_owner([&](PatchId patch) { return find_owner_({patch, step}).value(); });
  const NodeId self = context_.messenger.get_self();
  parts[self].append_ids(received_ids);
  keep_lowest_reference(validation.violated_reference, parts[self].find_violated_reference());
  for (auto& [owner, ids] : parts) {
    if (owner != self && !validation.is_second_lookup) forwarded[owner].ids[step] = std::move(ids);
  }
  const std::size_t id_count = local_ids.get_entry_count() + received_ids.get_entry_count();
  charge_simulated_time(kLookupTimePerId * id_count);
  return id_count;
}

void StepValidator::receive_ids(NodeId sender, const ForwardedIds& message) {
  if (message.commit_step <= context_.durable_step) return;
  Validation& validation = validations_[message.commit_step];
  for (const auto& [step, ids] : message.ids) validation.received_ids[step].append_ids(ids);
  context_.messenger.send(sender, LookupReply{message.commit_step});
}

void StepValidator::receive_reply(const LookupReply& reply) {
  const auto found = validations_.find(reply.commit_step);
  if (found == validations_.end() || found->second.missing_reply_count == 0) return;
  Validation& validation = found->second;
  keep_lowest_reference(validation.violated_reference, reply.violated_reference);
  validation.has_forwarded_ids |= reply.has_forwarded_ids;
  if (--validation.missing_reply_count == 0) finish_lookup(reply.commit_step, validation);
}

void StepValidator::finish_lookup(Step commit_step, Validation& validation) {
  if (context_.tree.parent) {
    return context_.messenger.send(
        *context_.tree.parent, LookupReply{commit_step, validation.violated_reference, validation.has_forwarded_ids});
  }
  if (validation.has_forwarded_ids) return start_lookup({commit_step, validation.steps, true});
  if (validation.violated_reference) validation.violation = describe_violated_reference(*validation.violated_reference);
  validation.status = validation.violation ? Status::kInvalid : Status::kValid;
  on_progress_();
}

}  // namespace nudge
