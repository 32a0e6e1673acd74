#include "invocation/addresses.h"

#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <memory>
#include <system_error>

#include "base/check.h"
#include "transport/listener.h"

namespace nudge {

namespace {

std::unique_ptr<addrinfo, void (*)(addrinfo*)> resolve_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  return {getaddrinfo(host.c_str(), "0", &hints, &results) == 0 ? results : nullptr, freeaddrinfo};
}

/// Only an address of one of this machine's interfaces can be bound.
bool is_local_host(const std::string& host) {
  const auto results = resolve_host(host);
  bool is_local = false;
  for (const addrinfo* result = results.get(); result != nullptr && !is_local; result = result->ai_next) {
    const int descriptor = socket(result->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    is_local = bind(descriptor, result->ai_addr, result->ai_addrlen) == 0;
    close(descriptor);
  }
  return is_local;
}

bool is_wildcard_host(const std::string& host) { return host == "0.0.0.0" || host == "::"; }

}  // namespace

bool can_resolve_host(const std::string& host) { return resolve_host(host) != nullptr; }

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

Address get_reachable_address(const Address& listen_address) {
  const auto [host, port] = split_address(listen_address);
  return is_wildcard_host(host) ? get_host_name() + ":" + port : listen_address;
}

bool is_own_address(const Address& address, const Address& listen_address) {
  const auto [host, port] = split_address(address);
  return address == listen_address || (port == split_address(listen_address).port && is_local_host(host));
}

bool is_direct_address(const Address& advertised_address, const Address& listen_address) {
  const auto [host, port] = split_address(listen_address);
  return advertised_address == listen_address ||
         (is_wildcard_host(host) && split_address(advertised_address).port == port);
}

PortReservation::PortReservation() : descriptor_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  const int is_enabled = 1;
  if (bind(descriptor_, generic_address, size) != 0 || getsockname(descriptor_, generic_address, &size) != 0 ||
      setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0) {
    throw_error("cannot reserve a loopback port: {}", std::generic_category().message(errno));
  }
  address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
}

PortReservation::~PortReservation() { close(descriptor_); }

}  // namespace nudge
