#include "consensus/resume_point.h"

#include <fmt/format.h>

#include <sstream>

namespace nudge {
namespace {

constexpr const char* kResumePointVariable = "resume_point";

}  // namespace

void record_resume_point(const ResumePoint& point, Variables& variables) {
  variables[kResumePointVariable] = fmt::format("{} {}", point.generation.value, point.committed_step.value);
}

std::optional<ResumePoint> find_resume_point(const Variables& variables) {
  const auto entry = variables.find(kResumePointVariable);
  if (entry == variables.end()) return std::nullopt;
  ResumePoint point;
  std::istringstream(entry->second) >> point.generation.value >> point.committed_step.value;
  return point;
}

}  // namespace nudge
