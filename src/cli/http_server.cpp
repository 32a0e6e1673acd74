#include "cli/http_server.h"

#include <poll.h>

#include <chrono>

#include "base/check.h"

namespace nudge {
namespace {

/// A browser sends the cookies of all servers on the host.
constexpr std::size_t kMaxHeaderBytes = 64 << 10;
/// For the whole request, and for each write of the response.
constexpr std::chrono::seconds kTransferTimeout{10};

/// Returns false if `deadline` passes before `descriptor` has one of the `events` of poll.
bool wait_for_socket(socket_t descriptor, short events, std::chrono::steady_clock::time_point deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
  pollfd entry{descriptor, events, 0};
  return timeout.count() > 0 && poll(&entry, 1, static_cast<int>(timeout.count())) > 0;
}

/// Returns the request up to its empty line, or an empty string.
std::string receive_header(socket_t descriptor) {
  constexpr std::string_view kHeaderEnd = "\r\n\r\n";
  const auto deadline = std::chrono::steady_clock::now() + kTransferTimeout;
  std::string bytes(kMaxHeaderBytes, '\0');
  for (std::size_t size = 0; size < bytes.size() && wait_for_socket(descriptor, POLLIN, deadline);) {
    const ssize_t count = recv(descriptor, &bytes[size], bytes.size() - size, MSG_DONTWAIT);
    if (count <= 0) break;
    size += count;
    const std::size_t end = std::string_view(bytes.data(), size).find(kHeaderEnd);
    if (end != std::string::npos) return bytes.substr(0, end + kHeaderEnd.size());
  }
  return {};
}

void send_response(socket_t descriptor, std::string_view bytes) {
  while (!bytes.empty() && wait_for_socket(descriptor, POLLOUT, std::chrono::steady_clock::now() + kTransferTimeout)) {
    const ssize_t count = send(descriptor, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count <= 0) return;
    bytes.remove_prefix(count);
  }
}

/// The library passes ranges to a content provider without checking them against the content's size, and repeats the
/// content for each.
httplib::Server::HandlerResponse refuse_range_request(const httplib::Request& request, httplib::Response& response) {
  if (request.ranges.empty()) return httplib::Server::HandlerResponse::Unhandled;
  response.status = 416;
  return httplib::Server::HandlerResponse::Handled;
}

}  // namespace

template <typename Self>
void HttpServer::process_buffered_request(Self& self, httplib::Stream& stream) {
  bool is_closed = false;
  if constexpr (requires { self.process_request(stream, true, is_closed, nullptr); }) {
    self.process_request(stream, true, is_closed, nullptr);
  } else {
    self.process_request(stream, "", 0, "", 0, true, is_closed, nullptr);
  }
}

bool HttpServer::process_and_close_socket(socket_t descriptor) {
  const std::string header = receive_header(descriptor);
  if (!header.empty()) {
    httplib::detail::BufferStream stream;
    stream.write(header.data(), header.size());
    process_buffered_request(*this, stream);
    send_response(descriptor, std::string_view(stream.get_buffer()).substr(header.size()));
  }
  close(descriptor);
  return !header.empty();
}

void serve_http(HttpServer& server, const std::string& host, int port, const std::string& path) {
  // The library's default, SO_REUSEPORT, would share a used port instead of failing.
  server.set_socket_options([](socket_t descriptor) {
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  server.set_payload_max_length(0);
  server.set_pre_routing_handler(refuse_range_request);
  const int bound_port = port == 0 ? server.bind_to_any_port(host) : port;
  if (bound_port < 0 || (port != 0 && !server.bind_to_port(host, port))) {
    throw_error("cannot listen on {}:{}: the port is in use, or the address is not local", host, port);
  }
  print_to_stderr("serving http://{}:{}{}\n", host, bound_port, path);
  server.listen_after_bind();
}

}  // namespace nudge
