// Everything that can change a run's output bytes.
#pragma once

#include <cstdint>
#include <optional>

#include "consensus/run_settings.h"
#include "nudge/core.h"

namespace nudge {

struct NodeIdentity {
  /// The executable's build id, the application's own libraries, the numerical fingerprint, the scale and the
  /// application's configuration. All nodes, and every resume, must agree on it.
  RunIdentity run;
  /// The application's system libraries, and the files that its configuration names. Only the nodes must agree on it.
  RunIdentity invocation;
};

/// Reads and hashes those files.
[[nodiscard]] NodeIdentity build_node_identity(const Application& application, std::uint64_t scale);
/// Only NodeIdentity::run.
[[nodiscard]] RunIdentity build_run_identity(const Application& application, std::uint64_t scale);
/// The application's configuration within `identity`.
[[nodiscard]] std::map<std::string, std::string> extract_configuration(const RunIdentity& identity);
[[nodiscard]] std::optional<std::uint64_t> find_scale(const RunIdentity& identity);

}  // namespace nudge
