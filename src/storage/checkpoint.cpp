#include "storage/checkpoint.h"

#include <absl/strings/escaping.h>

namespace nudge {

StoredSteps::StoredSteps(const RunSettings& settings, std::uint64_t max_interval)
    : final_step_(settings.final_step), commit_interval_(settings.commit_interval) {
  const std::uint64_t part_count = (commit_interval_ - 1) / max_interval + 1;
  interval_ = (commit_interval_ - 1) / part_count + 1;
}

Step StoredSteps::find_next(Step step) const {
  const std::uint64_t offset = step.value % commit_interval_;
  return std::min(step + std::min(interval_ - offset % interval_, commit_interval_ - offset), final_step_);
}

Step StoredSteps::find_previous(Step step) const { return step - 1 - (step.value - 1) % commit_interval_ % interval_; }

std::string format_checkpoint(const CommitRecord& checkpoint) {
  const Buffer bytes = flatten_chain(encode(checkpoint));
  return absl::Base64Escape({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::optional<CommitRecord> parse_checkpoint(const std::map<std::string, std::string>& variables) {
  const auto found = variables.find(kCheckpointVariable);
  if (found == variables.end()) return std::nullopt;
  std::string bytes;
  if (!absl::Base64Unescape(found->second, &bytes)) throw_error("the control variable {} is malformed", found->first);
  return decode<CommitRecord>({Buffer::copy_from(std::as_bytes(std::span(bytes)))});
}

}  // namespace nudge
