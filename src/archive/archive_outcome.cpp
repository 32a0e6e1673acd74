#include "archive/archive_outcome.h"

#include <absl/strings/numbers.h>

#include "base/hash.h"
#include "consensus/stored_settings.h"

namespace nudge {
namespace {

constexpr std::uint32_t kOutcomeFileVersion = 1;
constexpr std::uint64_t kMaxOutcomeFileBytes = 16 << 20;

Hash128 hash_outcome(const RunIdentity& identity, const ArchiveOutcome& outcome) {
  const Buffer content = flatten_chain(encode(kOutcomeFileVersion, identity, outcome));
  return hash_bytes(content.get_bytes());
}

}  // namespace

BufferChain encode_archive_outcome(const RunIdentity& identity, const ArchiveOutcome& outcome) {
  return encode(kOutcomeFileVersion, outcome, hash_outcome(identity, outcome));
}

std::optional<ArchiveOutcome> read_archive_outcome(Disk& archive, const RunIdentity& identity, Step archived_step) {
  const BufferChain file{archive.read_if_present(kArchiveOutcomeName, 0, kMaxOutcomeFileBytes).value_or(Buffer{})};
  std::uint32_t version = 0;
  ArchiveOutcome outcome;
  Hash128 checksum;
  try {
    Decoder decoder(file);
    decoder(version, outcome, checksum);
  } catch (const Error&) {
    return std::nullopt;
  }
  if (checksum != hash_outcome(identity, outcome) || outcome.committed_step != archived_step) return std::nullopt;
  return outcome;
}

std::optional<Step> find_archived_final_step(const Variables& variables) {
  if (kFinalStepVariable.is_set(variables)) return kFinalStepVariable.get_value(variables);
  Step step;
  const bool is_stored = absl::SimpleAtoi(kSettingVariables[kStepsSetting].get_value(variables), &step.value);
  return is_stored ? std::optional(step) : std::nullopt;
}

}  // namespace nudge
