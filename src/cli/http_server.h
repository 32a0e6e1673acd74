// The HTTP listener of `metrics` and `dashboard`.
#pragma once

#include <httplib.h>

#include <string>

namespace nudge {

/// Answers one request per connection, and reads only its header, up to a size and a time limit. The library's own
/// reader would buffer lines, headers and chunked bodies of any size.
class HttpServer final : public httplib::Server {
 private:
  bool process_and_close_socket(socket_t descriptor) override;
  /// A template, because the parameters of process_request depend on the library's version.
  template <typename Self>
  static void process_buffered_request(Self& self, httplib::Stream& stream);
};

/// Prints the URL of `path` on stderr, and serves until the process ends. Port 0 selects a free port.
/// Throws Error if the address is unusable.
void serve_http(HttpServer& server, const std::string& host, int port, const std::string& path);

}  // namespace nudge
