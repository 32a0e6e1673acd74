// Everything that can change a run's output bytes. All nodes of a run, and every resume, must agree on it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "nudge/core.h"

namespace nudge {

using RunIdentity = std::map<std::string, std::string>;

/// The executable's build id, the numerical fingerprint, the scale and the application's configuration.
[[nodiscard]] RunIdentity build_run_identity(const Application& application, std::uint64_t scale);
[[nodiscard]] std::optional<std::uint64_t> find_scale(const RunIdentity& identity);

}  // namespace nudge
