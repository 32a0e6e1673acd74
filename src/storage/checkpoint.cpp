#include "storage/checkpoint.h"

#include <absl/strings/escaping.h>

namespace nudge {
namespace {

BufferChain decode_base64(absl::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) throw_error("the control variable {} is malformed", kCheckpointVariable);
  return {Buffer::copy_from(std::as_bytes(std::span(bytes)))};
}

}  // namespace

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
  return decode<CommitRecord>(decode_base64(found->second));
}

std::pair<Step, Step> parse_checkpoint_steps(const std::map<std::string, std::string>& variables) {
  // These encode 18 bytes, of which the first two fields of a CommitRecord take 16.
  constexpr std::size_t kPrefixCharacterCount = 24;
  std::pair<Step, Step> steps;
  const auto found = variables.find(kCheckpointVariable);
  if (found == variables.end()) return steps;
  const BufferChain prefix = decode_base64(found->second.substr(0, kPrefixCharacterCount));
  Decoder decoder(prefix);
  decoder(steps);
  return steps;
}

CommitRecord add_awaited_reductions(CommitRecord checkpoint, std::span<const ReductionResult> pending_reductions) {
  const auto find_end = [&](std::uint64_t lag) {
    return std::ranges::partition_point(
        pending_reductions, [&](const ReductionResult& result) { return result.key.step + lag <= checkpoint.step; });
  };
  checkpoint.reductions.assign(find_end(kMaxReductionLag), find_end(0));
  return checkpoint;
}

}  // namespace nudge
