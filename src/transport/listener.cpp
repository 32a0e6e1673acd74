#include "transport/listener.h"

#include <charconv>
#include <limits>

#include "base/check.h"

namespace nudge {

using asio::ip::tcp;

HostAndPort split_address(const Address& address) {
  const std::size_t colon_index = address.rfind(':');
  if (colon_index != std::string::npos && colon_index > 0) {
    std::string host = address.substr(0, colon_index);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    std::uint16_t port = 0;
    const char* end = address.data() + address.size();
    const auto result = std::from_chars(address.data() + colon_index + 1, end, port);
    if (result.ec == std::errc{} && result.ptr == end) return {host, std::to_string(port)};
  }
  throw_error("invalid address '{}': expected HOST:PORT with a port from 0 to 65535", address);
}

Address normalize_address(const Address& address) {
  try {
    const auto [host, port] = split_address(address);
    std::error_code error;
    const asio::ip::address_v6 ip_address = asio::ip::make_address_v6(host, error);
    return error ? address : fmt::format("[{}]:{}", ip_address.to_string(), port);
  } catch (const Error&) {
    return address;
  }
}

BoundAcceptor open_tcp_acceptor(asio::io_context& io_context, const Address& address) {
  const auto [host, port] = split_address(address);
  try {
    tcp::acceptor acceptor(io_context, tcp::resolver(io_context).resolve(host, port).begin()->endpoint());
    const std::uint16_t bound_port = acceptor.local_endpoint().port();
    return {std::move(acceptor), fmt::format("{}:{}", address.substr(0, address.rfind(':')), bound_port)};
  } catch (const std::system_error& error) {
    throw_error("cannot listen on {}: {}", address, error.code().message());
  }
}

Listener::Listener(StreamAcceptor acceptor, Callbacks callbacks)
    : acceptor_(std::move(acceptor)), retry_timer_(acceptor_.get_executor()), callbacks_(std::move(callbacks)) {
  // The kernel limits the backlog to net.core.somaxconn. Asio's default is SOMAXCONN, which is 128 before glibc 2.31.
  acceptor_.listen(std::numeric_limits<int>::max());
  acceptor_.non_blocking(true);
  wait_for_connection();
}

void Listener::close() {
  acceptor_.close();
  retry_timer_.cancel();
}

void Listener::wait_for_connection() {
  acceptor_.async_wait(tcp::acceptor::wait_read, [this](std::error_code error) {
    if (!error) accept_connection();
  });
}

void Listener::accept_connection() {
  if (callbacks_.reserve_capacity()) {
    std::error_code error;
    StreamSocket socket = acceptor_.accept(error);
    if (!error) {
      callbacks_.on_accept(std::move(socket));
      return wait_for_connection();
    }
  }
  // The process may be out of descriptors, so an immediate retry would spin.
  retry_timer_.expires_after(std::chrono::milliseconds(10));
  retry_timer_.async_wait([this](std::error_code error) {
    if (!error) wait_for_connection();
  });
}

}  // namespace nudge
