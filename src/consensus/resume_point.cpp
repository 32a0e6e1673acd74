#include "consensus/resume_point.h"

#include <fmt/format.h>

#include <sstream>

namespace nudge {
namespace {

std::string format_resume_point(const ResumePoint& point) {
  return fmt::format("{} {}", point.generation.value, point.committed_step.value);
}

ResumePoint parse_resume_point(const std::string& text) {
  ResumePoint point;
  std::istringstream(text) >> point.generation.value >> point.committed_step.value;
  return point;
}

constexpr Variable<ResumePoint> kResumePointVariable{"resume_point", {format_resume_point, parse_resume_point}};

}  // namespace

void record_resume_point(const ResumePoint& point, Variables& variables) {
  kResumePointVariable.set_value(variables, point);
}

std::optional<ResumePoint> find_resume_point(const Variables& variables) {
  return kResumePointVariable.find_value(variables);
}

}  // namespace nudge
