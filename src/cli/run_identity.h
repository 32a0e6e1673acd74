// Everything that can change a run's output bytes. All nodes of a run, and every resume, must agree on it.
#pragma once

#include <cstdint>
#include <optional>

#include "consensus/run_settings.h"
#include "nudge/core.h"

namespace nudge {

/// The executable's build id, the numerical fingerprint, the scale and the application's configuration.
[[nodiscard]] RunIdentity build_run_identity(const Application& application, std::uint64_t scale);
/// The application's configuration within `identity`.
[[nodiscard]] std::map<std::string, std::string> extract_configuration(const RunIdentity& identity);
[[nodiscard]] std::optional<std::uint64_t> find_scale(const RunIdentity& identity);

}  // namespace nudge
