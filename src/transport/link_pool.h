// Limits the number of a client's links, each of which takes a file descriptor.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "platform/clock.h"
#include "platform/network.h"

namespace nudge {

/// At its capacity, the least recently used link without a lease is closed for a new one. Use it under the node lock.
class LinkPool {
 public:
  /// Keeps the link open while a copy exists.
  using Lease = std::shared_ptr<const Address>;

  /// `compute_capacity` gets the number of links, and is called about once a second while links are added.
  LinkPool(Clock& clock, Network& network, std::function<std::size_t(std::size_t link_count)> compute_capacity);

  /// Precedes Network::send_to_address. Returns null if the pool is at its capacity and all links have leases.
  [[nodiscard]] Lease acquire_link(const Address& address);

 private:
  Clock& clock_;
  Network& network_;
  std::function<std::size_t(std::size_t)> compute_capacity_;
  std::size_t capacity_ = 0;
  TimePoint next_update_time_ = TimePoint::min();
  std::list<Lease> links_;  ///< The least recently used first.
  std::map<Address, std::list<Lease>::iterator> positions_;
};

/// Half of the descriptors that the rest of this process leaves unused, and at least 2: a session's link and another.
[[nodiscard]] std::size_t compute_link_capacity(std::size_t link_count);

}  // namespace nudge
