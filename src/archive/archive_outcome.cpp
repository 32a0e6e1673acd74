#include "archive/archive_outcome.h"

#include <absl/strings/numbers.h>

#include "base/hash.h"
#include "consensus/stored_settings.h"

namespace nudge {
namespace {

constexpr std::uint32_t kOutcomeFileVersion = 1;

template <typename Part>
Hash128 hash_part(const RunIdentity& identity, const Part& part) {
  const Buffer content = flatten_chain(encode(kOutcomeFileVersion, identity, part));
  return hash_bytes(content.get_bytes());
}

/// Nothing unless `decoder` continues with an intact part.
template <typename Part>
std::optional<Part> decode_part(const RunIdentity& identity, Decoder& decoder) {
  Part part;
  Hash128 checksum;
  try {
    decoder(part, checksum);
  } catch (const Error&) {
    return std::nullopt;
  }
  return checksum == hash_part(identity, part) ? std::optional(part) : std::nullopt;
}

}  // namespace

BufferChain encode_outcome_file(const RunIdentity& identity, const OutcomeFile& file) {
  return encode(kOutcomeFileVersion, file.outcome, hash_part(identity, file.outcome), file.origin,
                hash_part(identity, file.origin));
}

std::optional<OutcomeFile> decode_outcome_file(const RunIdentity& identity, const Buffer& bytes) {
  if (bytes.size() < sizeof(kOutcomeFileVersion)) return std::nullopt;
  const BufferChain chain{bytes};
  Decoder decoder(chain);
  std::uint32_t version = 0;
  decoder(version);
  const std::optional<ArchiveOutcome> outcome = decode_part<ArchiveOutcome>(identity, decoder);
  if (!outcome) return std::nullopt;
  return OutcomeFile{*outcome, decode_part<OutcomeOrigin>(identity, decoder).value_or(OutcomeOrigin{})};
}

std::optional<OutcomeFile> read_outcome_file(Disk& archive, const RunIdentity& identity) {
  return decode_outcome_file(identity,
                             archive.read_if_present(kArchiveOutcomeName, 0, kMaxOutcomeFileBytes).value_or(Buffer{}));
}

std::optional<Step> find_archived_final_step(const Variables& variables) {
  if (kFinalStepVariable.is_set(variables)) return kFinalStepVariable.get_value(variables);
  Step step;
  const bool is_stored = absl::SimpleAtoi(kSettingVariables[kStepsSetting].get_value(variables), &step.value);
  return is_stored ? std::optional(step) : std::nullopt;
}

}  // namespace nudge
