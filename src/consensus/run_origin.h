// Where a run that was started with --from took its first state.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "consensus/run_settings.h"

namespace nudge {

/// Follows the refusal of a resume with another identity.
inline constexpr const char* kContinuationAdvice =
    "To continue it with this build and input, pass it as --from, with a new --data-dir and a new --archive";

struct RunOrigin {
  std::vector<std::filesystem::path> directories;  ///< Absolute.
  Step step;
  std::string digest;  ///< Of `step` in the source, in hexadecimal.
  /// The source's own archive, if it was read beside `directories`. Otherwise empty.
  std::filesystem::path archive_directory;
  /// The entries in which the two identities differ, as a JSON object. See format_identity_differences.
  std::string differences = "{}";

  [[nodiscard]] bool has_same_state(const RunOrigin& other) const {
    return step == other.step && digest == other.digest;
  }
};

[[nodiscard]] std::string format_identity_differences(const RunIdentity& source_identity, const RunIdentity& identity);
/// As JSON. docs/reference/control-files.md gives the format.
[[nodiscard]] std::string format_run_origin(const RunOrigin& origin);
[[nodiscard]] RunOrigin parse_run_origin(const std::string& text);
/// Set when the run is founded, and never changed.
inline constexpr Variable<RunOrigin> kOriginVariable{"origin", {format_run_origin, parse_run_origin}};
/// Returns nothing for a run that started at step 0. Throws Error if the variable is malformed.
[[nodiscard]] std::optional<RunOrigin> find_run_origin(const std::map<std::string, std::string>& variables);
/// For example "step 400 of /project/run", or "step 0".
[[nodiscard]] std::string describe_run_origin(const std::optional<RunOrigin>& origin);

}  // namespace nudge
