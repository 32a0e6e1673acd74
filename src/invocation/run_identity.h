// Everything that can change a run's output bytes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "consensus/run_settings.h"
#include "nudge/core.h"

namespace nudge {

/// An entry of the identity, which older versions did not store.
inline constexpr const char* kInitialPatchCountKey = "initial patch count";

struct NodeIdentity {
  /// The executable's build id, the application's libraries, the numerical fingerprint, the scale and the
  /// application's configuration. All nodes, and every resume, must agree on it.
  RunIdentity run;
  /// The system's I/O libraries, and the files that the configuration names. The nodes must agree on it.
  RunIdentity invocation;
  /// The hashes of those files, which a run stores at its founding. See kInputFileVariables.
  std::map<std::string, std::string> input_file_variables;
};

/// Reads and hashes those files.
[[nodiscard]] NodeIdentity build_node_identity(const Application& application, std::uint64_t scale);
/// Only NodeIdentity::run.
[[nodiscard]] RunIdentity build_run_identity(const Application& application, std::uint64_t scale);
/// Hashes the files that existed at the founding of the run with `identity` and `variables`. Empty if none has changed.
[[nodiscard]] std::string describe_input_file_difference(const RunIdentity& identity,
                                                         const std::map<std::string, std::string>& variables);
/// Throws Error if the data directory or archive `directory` holds a run of which such a file has changed.
void check_input_files(const std::filesystem::path& directory);
/// The application's configuration within `identity`.
[[nodiscard]] std::map<std::string, std::string> extract_configuration(const RunIdentity& identity);
[[nodiscard]] std::optional<std::uint64_t> find_scale(const RunIdentity& identity);

}  // namespace nudge
