#include "client/address_list.h"

#include <algorithm>
#include <map>
#include <span>

namespace nudge {

std::vector<Address> interleave_failure_domains(const std::vector<Member>& members) {
  std::map<std::string_view, std::size_t> counts_by_domain;
  std::multimap<std::size_t, const Member*> members_by_index_in_domain;
  for (const Member& member : members)
    members_by_index_in_domain.emplace(counts_by_domain[member.failure_domain]++, &member);
  std::vector<Address> addresses;
  addresses.reserve(members.size());
  for (const auto& [index, member] : members_by_index_in_domain) addresses.push_back(member->address);
  return addresses;
}

std::vector<Address> AddressList::select_range(std::size_t first_index, std::size_t max_count) const {
  const std::span range = std::span(addresses_).subspan(first_index, std::min(max_count, size() - first_index));
  return {range.begin(), range.end()};
}

void AddressList::add_address(const Address& address) {
  if (known_addresses_.insert(address).second) addresses_.push_back(address);
}

void AddressList::add_members(const std::vector<Member>& members) {
  if (size() > members.size() + kMaxFormerMemberCount) {
    addresses_.resize(1);
    known_addresses_ = {front()};
  }
  for (const Address& address : interleave_failure_domains(members)) add_address(address);
}

void AddressList::move_to_front(const Address& address) {
  add_address(address);
  std::iter_swap(addresses_.begin(), std::ranges::find(addresses_, address));
}

void AddressList::rotate_addresses(std::size_t count) {
  std::ranges::rotate(addresses_, addresses_.begin() + static_cast<std::ptrdiff_t>(std::min(count, size())));
}

}  // namespace nudge
