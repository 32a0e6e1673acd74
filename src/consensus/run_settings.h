// What identifies a run, and what an invocation may change.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/codec.h"
#include "base/ids.h"
#include "consensus/variable.h"

namespace nudge {

/// Random and nonzero, drawn when a run is founded.
using RunId = Identifier<struct RunIdTag>;

/// Build id, numerical fingerprint and application configuration, by name.
using RunIdentity = std::map<std::string, std::string>;

/// Precedes a parameter's name in the key of a control variable that holds the hash of the file that it named at the
/// run's founding. The prefix alone is the key of a variable which shows that the files were recorded.
inline constexpr VariableFamily<std::string> kInputFileVariables{"input_file/"};
inline constexpr Variable<VariableFlag> kInputFilesRecordedVariable{kInputFileVariables.prefix};

/// Settings of an invocation. A resumed run takes the new values.
struct RunSettings {
  Step final_step;
  std::uint64_t commit_interval = 1;
  std::uint64_t keep_last = 0;   ///< With keep_every also zero, every step is kept.
  std::uint64_t keep_every = 0;  ///< Zero is off.
  friend bool operator==(const RunSettings&, const RunSettings&) = default;
  NUDGE_FIELDS(final_step, commit_interval, keep_last, keep_every)
};

/// Names each key whose value in `local` differs from that in `run`, with both values. Empty if they are equal.
[[nodiscard]] std::string describe_identity_difference(const RunIdentity& run, const RunIdentity& local);

}  // namespace nudge
