// Passes what a client has learned to later processes, which the Python client starts for each of its methods.
#pragma once

#include <vector>

#include "consensus/run_key.h"
#include "platform/network.h"

namespace nudge {

struct ClientCache {
  RunTag run;
  std::vector<Address> addresses;
};

/// From the file that NUDGE_CLIENT_CACHE names. Empty without that variable, or if the file is missing or malformed.
[[nodiscard]] ClientCache read_client_cache();
/// Replaces that file atomically. Does nothing without the variable, and ignores I/O errors.
void write_client_cache(const ClientCache& cache);

}  // namespace nudge
