#include "recovery/recomputation_request.h"

namespace nudge {
namespace {

constexpr Variable<std::string> kRecomputationRequestVariable{"recomputation/request"};

}  // namespace

std::string format_recomputation_request(Step step, const CommitRecord& last_commit) {
  return fmt::format("step {} of the source whose step {} has the digest {}", step, last_commit.step,
                     format_hex(last_commit.digest));
}

void check_recomputation_request(const std::string& request, const Variables& variables, const std::string& location) {
  const std::string stored = kRecomputationRequestVariable.get_value(variables);
  if (stored == request) return;
  throw_error("{} holds a run that {}. Give a new --data-dir and --archive to compute {}", location,
              stored.empty() ? "was started or resumed without --recompute" : "computes " + stored, request);
}

void record_recomputation_request(const std::string& request, bool is_new_run, Variables& variables) {
  if (request.empty()) {
    // This invocation compares no commit with the source.
    variables.erase(kRecomputationRequestVariable.key);
  } else if (is_new_run) {
    kRecomputationRequestVariable.set_value(variables, request);
  } else {
    check_recomputation_request(request, variables, "a data directory or the archive");
  }
}

}  // namespace nudge
