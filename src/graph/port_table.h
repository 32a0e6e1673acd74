// The messages that a stage sends, or those that it receives, with a hash index by peer and tag.
#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <span>

#include "base/hash.h"
#include "base/small_vector.h"
#include "nudge/core.h"

namespace nudge {

using TaskIndex = std::uint32_t;

/// The indices from `begin` up to but excluding `end`.
struct IndexRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

/// It is rebuilt for every stage, so the index is two reused arrays and not a hash map.
class PortTable {
 public:
  /// A message to or from `peer`.
  struct Port {
    TaskIndex task;
    bool is_to_merge_target;
    PatchId peer;
    MessageTag tag;
  };

  void clear() { erase_all(ports_); }
  void add_port(const Port& port) { ports_.push_back(port); }
  /// Call it between the last add_port and the first lookup.
  void build_index() {
    first_indices_.assign(std::bit_ceil(2 * ports_.size()), kEndOfChain);
    next_indices_.resize(ports_.size());
    for (auto index = static_cast<std::uint32_t>(ports_.size()); index-- > 0;) {
      next_indices_[index] = std::exchange(first_indices_[get_bucket(ports_[index].peer, ports_[index].tag)], index);
    }
  }

  [[nodiscard]] std::span<const Port> get_ports() const { return ports_; }
  /// Calls `visit(index)` for each port of the message, in ascending order.
  template <typename Visitor>
  void visit_ports(PatchId peer, MessageTag tag, Visitor visit) const {
    for (auto index = first_indices_[get_bucket(peer, tag)]; index != kEndOfChain; index = next_indices_[index]) {
      if (ports_[index].peer == peer && ports_[index].tag == tag) visit(index);
    }
  }
  /// The index of the message's first port within `range`.
  [[nodiscard]] std::optional<std::uint32_t> find_port(PatchId peer, MessageTag tag, IndexRange range) const {
    std::optional<std::uint32_t> found;
    visit_ports(peer, tag, [&](std::uint32_t index) {
      if (!found && range.begin <= index && index < range.end) found = index;
    });
    return found;
  }

 private:
  static constexpr std::uint32_t kEndOfChain = ~0U;

  [[nodiscard]] std::size_t get_bucket(PatchId peer, MessageTag tag) const {
    return mix_bits(mix_bits(tag) + peer.value) & (first_indices_.size() - 1);
  }

  SmallVector<Port, 6> ports_;
  SmallVector<std::uint32_t, 16> first_indices_;  ///< By bucket.
  SmallVector<std::uint32_t, 6> next_indices_;    ///< By port.
};

}  // namespace nudge
