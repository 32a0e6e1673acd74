// The HTTP listener of `metrics` and `dashboard`.
#pragma once

#include <httplib.h>

#include <string>

namespace nudge {

/// Prints the URL of `path` on stderr, and serves until the process ends. Port 0 selects a free port.
/// Throws Error if the address is unusable.
void serve_http(httplib::Server& server, const std::string& host, int port, const std::string& path);

}  // namespace nudge
