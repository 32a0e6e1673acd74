#include "consensus/recovery_point.h"

#include <absl/strings/escaping.h>

namespace nudge {
namespace {

std::string format_verified_commit(const CommitRecord& commit) {
  const Buffer bytes = flatten_chain(encode(commit));
  return absl::Base64Escape({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

CommitRecord parse_verified_commit(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) throw Error("it is not Base64");
  return decode<CommitRecord>({Buffer::copy_from(as_bytes(std::span(bytes)))});
}

constexpr Variable<CommitRecord> kVerifiedCommitVariable{"recomputation/verified_commit",
                                                         {format_verified_commit, parse_verified_commit}};

}  // namespace

Step Recomputation::find_verified_step(Step step) const {
  const auto range = std::ranges::upper_bound(commits, step, {}, &EquidistantCommits::last_step);
  const Step origin_step = range == commits.begin() ? source_step : std::prev(range)->last_step;
  if (range == commits.end() || step <= origin_step) return origin_step;
  return step - (step.value - origin_step.value) % range->interval;
}

void RecoveryPoint::advance_checkpoint(CommitRecord next, Variables& variables) {
  if (!recomputation || recomputation->find_verified_step(next.step) == next.step) {
    variables.erase(kVerifiedCommitVariable.key);
  } else if (recomputation->find_verified_step(checkpoint.step) == checkpoint.step) {
    kVerifiedCommitVariable.set_value(variables, checkpoint);
  }
  checkpoint = std::move(next);
}

void RecoveryPoint::discard_unverified_checkpoint(Variables& variables) {
  std::optional<CommitRecord> verified = kVerifiedCommitVariable.find_value(variables);
  variables.erase(kVerifiedCommitVariable.key);
  if (recomputation && verified && verified->step == recomputation->find_verified_step(checkpoint.step))
    checkpoint = std::move(*verified);
}

}  // namespace nudge
