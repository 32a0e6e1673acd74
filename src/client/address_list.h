// The nodes that a client can turn to.
#pragma once

#include <set>
#include <vector>

#include "collective/view.h"

namespace nudge {

/// The addresses of `members`, alternating between failure domains, so that neighbors rarely fail together.
[[nodiscard]] std::vector<Address> interleave_failure_domains(const std::vector<Member>& members);

/// Distinct addresses in the order in which to try them. The first is the node in use.
class AddressList {
 public:
  /// Former members may return, so this many addresses are kept beyond those of the members.
  static constexpr std::size_t kMaxFormerMemberCount = 4096;

  [[nodiscard]] const std::vector<Address>& get_addresses() const { return addresses_; }
  /// At most `max_count` addresses from `first_index` on.
  [[nodiscard]] std::vector<Address> select_range(std::size_t first_index, std::size_t max_count) const;
  [[nodiscard]] const Address& front() const { return addresses_.front(); }
  [[nodiscard]] std::size_t size() const { return addresses_.size(); }
  [[nodiscard]] bool empty() const { return addresses_.empty(); }

  void add_address(const Address& address);
  /// Appends the new ones, in the order of interleave_failure_domains.
  void add_members(const std::vector<Member>& members);
  void move_to_front(const Address& address);
  /// Moves the first `count` addresses to the end.
  void rotate_addresses(std::size_t count);

 private:
  std::vector<Address> addresses_;
  std::set<Address> known_addresses_;
};

}  // namespace nudge
