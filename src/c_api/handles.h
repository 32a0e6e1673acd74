// Conversions between the types of nudge/nudge.h and those of nudge/core.h.
#pragma once

#include "nudge/core.h"
#include "nudge/nudge.h"

namespace nudge::c_api {

static_assert(static_cast<Lifetime>(NUDGE_LIFETIME_STEP) == Lifetime::kStep);
static_assert(static_cast<ReductionOperator>(NUDGE_MIN) == ReductionOperator::kMin);
static_assert(static_cast<ReductionOperator>(NUDGE_MAX) == ReductionOperator::kMax);
static_assert(static_cast<TaskKind>(NUDGE_COMMUNICATION) == TaskKind::kCommunication);
static_assert(NUDGE_WHOLE_BLOCK == ByteRange{}.size);

inline nudge_builder* to_handle(StageBuilder& builder) { return reinterpret_cast<nudge_builder*>(&builder); }
inline nudge_task* to_handle(TaskContext& task) { return reinterpret_cast<nudge_task*>(&task); }
inline nudge_patch* to_handle(PatchEditor& patch) { return reinterpret_cast<nudge_patch*>(&patch); }
inline nudge_outcome* to_handle(StageOutcome& outcome) { return reinterpret_cast<nudge_outcome*>(&outcome); }

inline StageBuilder& from_handle(nudge_builder* builder) { return *reinterpret_cast<StageBuilder*>(builder); }
inline TaskContext& from_handle(nudge_task* task) { return *reinterpret_cast<TaskContext*>(task); }
inline const TaskContext& from_handle(const nudge_task* task) { return *reinterpret_cast<const TaskContext*>(task); }
inline PatchEditor& from_handle(nudge_patch* patch) { return *reinterpret_cast<PatchEditor*>(patch); }
inline const PatchEditor& from_handle(const nudge_patch* patch) { return *reinterpret_cast<const PatchEditor*>(patch); }
inline StageOutcome& from_handle(nudge_outcome* outcome) { return *reinterpret_cast<StageOutcome*>(outcome); }
inline const StageOutcome& from_handle(const nudge_outcome* outcome) {
  return *reinterpret_cast<const StageOutcome*>(outcome);
}

inline nudge_input to_input(ConstBytes bytes) { return {bytes.data(), bytes.size()}; }
inline nudge_output to_output(MutableBytes bytes) { return {bytes.data(), bytes.size()}; }

}  // namespace nudge::c_api
