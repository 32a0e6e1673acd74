// HOST:PORT addresses of this machine.
#pragma once

#include <string>

#include "platform/network.h"

namespace nudge {

[[nodiscard]] std::string get_host_name();
[[nodiscard]] bool can_resolve_host(const std::string& host);
/// Replaces a wildcard host by the host name.
[[nodiscard]] Address get_reachable_address(const Address& listen_address);
/// True if connecting to `address` reaches a listener on `listen_address`.
[[nodiscard]] bool is_own_address(const Address& address, const Address& listen_address);
/// False if a proxy or a port mapping may be between `advertised_address` and the listener on `listen_address`.
[[nodiscard]] bool is_direct_address(const Address& advertised_address, const Address& listen_address);

/// A free loopback port that no other socket gets, but on which a node can listen, also again after its death.
class PortReservation {
 public:
  PortReservation();
  PortReservation(const PortReservation&) = delete;
  PortReservation& operator=(const PortReservation&) = delete;
  ~PortReservation();

  [[nodiscard]] const Address& get_address() const { return address_; }

 private:
  int descriptor_;
  Address address_;
};

}  // namespace nudge
