// The --join addresses, or seeds, as a tree that spreads the first contacts of a starting cluster.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "membership/control_plane.h"

namespace nudge {

/// The seed index of a node that is not in the list.
inline constexpr std::uint32_t kUnlistedIndex = std::numeric_limits<std::uint32_t>::max();

class JoinList {
 public:
  static constexpr std::uint32_t kFanOut = 16;
  /// Only the first seeds count toward a founding, because the list may name every node of a large cluster.
  static constexpr std::size_t kMaxFoundingSeedCount = 16;

  /// The length of a list that gives no seed more than about kFanOut first contacts, and with which a run is founded
  /// although 2 seeds are missing.
  [[nodiscard]] static constexpr std::size_t get_recommended_length(std::size_t node_count) {
    return std::max<std::size_t>(7, 1 + node_count / kFanOut);
  }

  /// This many of `other_seed_count` seeds must refuse the handshake to show that this node has the wrong secret. Fewer
  /// may be other processes on the addresses of dead seeds.
  [[nodiscard]] static constexpr std::size_t get_conclusive_refusal_count(std::size_t other_seed_count) {
    return std::min<std::size_t>(3, other_seed_count / 2 + 1);
  }

  /// `options` must stay valid.
  JoinList(const ControlOptions& options, NodeId self);

  /// A message to `address` has reached this node, which may advertise another name for it.
  void claim_address(const Address& address);

  [[nodiscard]] std::uint32_t get_own_index() const { return own_index_; }
  /// The seed to ask first. For a seed it is the parent in a tree over the list, and the first seed has none.
  [[nodiscard]] std::optional<Address> find_entry_seed() const;
  /// Another seed for each `attempt`, for the case that the entry seed is down.
  [[nodiscard]] std::optional<Address> find_fallback_seed(std::uint64_t attempt) const;

 private:
  const ControlOptions& options_;
  std::uint64_t hash_;
  std::uint32_t own_index_;
};

}  // namespace nudge
