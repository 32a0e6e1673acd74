#include "cli/http_server.h"

#include "base/check.h"

namespace nudge {

void serve_http(httplib::Server& server, const std::string& host, int port, const std::string& path) {
  // The library's default, SO_REUSEPORT, would share a used port instead of failing.
  server.set_socket_options([](socket_t descriptor) {
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  server.set_payload_max_length(0);
  const int bound_port = port == 0 ? server.bind_to_any_port(host) : port;
  if (bound_port < 0 || (port != 0 && !server.bind_to_port(host, port))) {
    throw_error("cannot listen on {}:{}: the port is in use, or the address is not local", host, port);
  }
  fmt::print(stderr, "serving http://{}:{}{}\n", host, bound_port, path);
  server.listen_after_bind();
}

}  // namespace nudge
