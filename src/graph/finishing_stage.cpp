#include "graph/finishing_stage.h"

#include <array>
#include <set>

#include "base/step_summary.h"

namespace nudge {
namespace {

/// Far above any solver's need. It turns a finish_stage that never ends the step into an error.
constexpr std::uint32_t kMaxStageCount = 1'000'000;

/// Siblings with one id would get one token, so the runtime would take the second for a repetition of the first.
std::optional<PatchId> find_repeated_id(std::span<const PatchState> siblings) {
  std::set<PatchId> ids;
  for (const PatchState& sibling : siblings) {
    if (!ids.insert(sibling.get_id()).second) return sibling.get_id();
  }
  return std::nullopt;
}

}  // namespace

std::span<const double> FinishingStage::get_reduction(ReductionKey key) const {
  return execution_.find_reduction(key, {0, static_cast<std::uint32_t>(execution_.reductions_.size())});
}

std::optional<StepEnd> FinishingStage::take_step_end() {
  if (decision_ == Decision::kNextStage) {
    if (!spawned_.empty()) throw_error("spawn was called without end_step or retire");
    if (stage_.stage_index + 1 >= kMaxStageCount) throw_error("end_step was not called in {} stages", kMaxStageCount);
    return std::nullopt;
  }
  StepEnd step_end{decision_ == Decision::kEndStep,
                   {std::make_move_iterator(spawned_.begin()), std::make_move_iterator(spawned_.end())},
                   execution_.mark_};
  if (step_end.mark != StepMark::kNone) execution_.declarations_.add_mark(step_end.mark, stage_.step);
  const bool has_successor = step_end.continues || !step_end.spawned.empty();
  if (has_successor && execution_.has_merge_target_)
    throw_error("after sends_to_merge_target, a patch must retire and spawn nothing");
  if (!has_successor && !execution_.has_merge_target_)
    throw_error("retire needs a spawned patch or a sends_to_merge_target message");
  if (!has_successor) return step_end;
  if (const std::optional<PatchId> id = find_repeated_id(step_end.spawned))
    throw Error(describe_duplicate_id({*id, stage_.step + 1}));

  // Spawned patches get pseudorandom tokens, and the first successor gets the remainder.
  Token remainder = execution_.output_token_;
  PatchState& first = step_end.continues ? execution_.state_ : step_end.spawned.front();
  for (PatchState& child : step_end.spawned) {
    if (&child == &first) continue;
    const std::array words{child.get_id().value, stage_.patch.value, stage_.step.value};
    child.set_token(hash_bytes(as_bytes(std::span(words))));
    child.discard_step_blocks();
    remainder -= child.get_token();
  }
  first.set_token(remainder);
  first.discard_step_blocks();
  return step_end;
}

}  // namespace nudge
