#include "transport/link_pool.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

namespace nudge {
namespace {

constexpr Duration kCapacityUpdateInterval = std::chrono::seconds(1);
constexpr std::size_t kMinLinkCapacity = 2;

}  // namespace

LinkPool::LinkPool(Clock& clock, Network& network, std::function<std::size_t(std::size_t)> compute_capacity)
    : clock_(clock), network_(network), compute_capacity_(std::move(compute_capacity)) {}

LinkPool::Lease LinkPool::acquire_link(const Address& address) {
  if (const auto position = positions_.find(address); position != positions_.end()) {
    links_.splice(links_.end(), links_, position->second);
    return links_.back();
  }
  if (clock_.get_time() >= next_update_time_) {
    capacity_ = compute_capacity_(links_.size());
    next_update_time_ = clock_.get_time() + kCapacityUpdateInterval;
  }
  while (links_.size() >= capacity_) {
    const auto idle_link = std::ranges::find_if(links_, [](const Lease& link) { return link.use_count() == 1; });
    if (idle_link == links_.end()) return nullptr;
    network_.disconnect_address(**idle_link);
    positions_.erase(**idle_link);
    links_.erase(idle_link);
  }
  positions_[address] = links_.insert(links_.end(), std::make_shared<const Address>(address));
  return links_.back();
}

std::size_t compute_link_capacity(std::size_t link_count) {
  const auto descriptor_limit = static_cast<std::size_t>(sysconf(_SC_OPEN_MAX));
  std::error_code error;
  const std::filesystem::directory_iterator descriptors("/proc/self/fd", error);
  if (error == std::errc::too_many_files_open) return std::max(link_count / 2, kMinLinkCapacity);
  const auto open_count = static_cast<std::size_t>(std::distance(descriptors, {}));
  const std::size_t other_count = std::min(open_count - std::min(open_count, link_count), descriptor_limit);
  return std::max((descriptor_limit - other_count) / 2, kMinLinkCapacity);
}

}  // namespace nudge
