// Conversions between the types of nudge/nudge.h and those of nudge/core.h.
#pragma once

#include <cstring>

#include "base/check.h"
#include "nudge/core.h"
#include "nudge/nudge.h"

namespace nudge::c_api {

static_assert(static_cast<Lifetime>(NUDGE_LIFETIME_STEP) == Lifetime::kStep);
static_assert(static_cast<ReductionOperator>(NUDGE_MIN) == ReductionOperator::kMin);
static_assert(static_cast<ReductionOperator>(NUDGE_MAX) == ReductionOperator::kMax);
static_assert(static_cast<TaskKind>(NUDGE_COMMUNICATION) == TaskKind::kCommunication);
static_assert(NUDGE_WHOLE_BLOCK == ByteRange{}.size);

/// C and Fortran can pass any integer, which C++ must not load as an enumeration. Throws Error unless it is valid.
template <typename Target, typename Source>
Target convert_checked_enum(const Source& source, int max_value, const char* type_name) {
  int value = 0;
  static_assert(sizeof(source) == sizeof(value));
  std::memcpy(&value, &source, sizeof(value));
  if (value < 0 || value > max_value)
    throw_error("{} is not a {}, whose values are 0 to {}", value, type_name, max_value);
  return static_cast<Target>(value);
}
inline Lifetime convert_enum(const nudge_lifetime& lifetime) {
  return convert_checked_enum<Lifetime>(lifetime, NUDGE_LIFETIME_STEP, "nudge_lifetime");
}
inline ReductionOperator convert_enum(const nudge_operator& op) {
  return convert_checked_enum<ReductionOperator>(op, NUDGE_MAX, "nudge_operator");
}
inline TaskKind convert_enum(const nudge_task_kind& kind) {
  return convert_checked_enum<TaskKind>(kind, NUDGE_COMMUNICATION, "nudge_task_kind");
}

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
