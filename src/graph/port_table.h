// The messages that a stage sends, or those that it receives, with a hash index by peer and tag.
#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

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

/// It is rebuilt for every stage, so the index is two reused arrays and not a hash map. A few ports need none.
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
    if (ports_.size() <= kMaxUnindexedCount) return;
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
    const std::span<const Port> ports = ports_;
    const auto visit_match = [&](std::uint32_t index) {
      if (ports[index].tag == tag && ports[index].peer == peer) visit(index);
    };
    if (ports.size() <= kMaxUnindexedCount) {
      for (std::uint32_t index = 0; index < ports.size(); ++index) visit_match(index);
      return;
    }
    for (auto index = first_indices_[get_bucket(peer, tag)]; index != kEndOfChain; index = next_indices_[index]) {
      visit_match(index);
    }
  }
  /// The index of a port of the message within `range`. Tries `likely_index` first, which is not below the range.
  [[nodiscard]] std::optional<std::uint32_t> find_port(PatchId peer, MessageTag tag, IndexRange range,
                                                       std::uint32_t likely_index) const {
    if (likely_index < range.end && ports_[likely_index].tag == tag && ports_[likely_index].peer == peer) {
      return likely_index;
    }
    std::optional<std::uint32_t> found;
    visit_ports(peer, tag, [&](std::uint32_t index) {
      if (range.begin <= index && index < range.end) found = index;
    });
    return found;
  }
  /// A port of `range` whose message an earlier one of it has too, or null.
  [[nodiscard]] const Port* find_repeated_port(IndexRange range) const {
    const std::span<const Port> ports = ports_;
    std::uint64_t tag_bits = 0;
    for (std::uint32_t index = range.begin; index < range.end; ++index) {
      const Port& port = ports[index];
      const std::uint64_t tag_bit = std::uint64_t{1} << (port.tag % 64);
      if ((tag_bits & tag_bit) != 0 && find_port(port.peer, port.tag, {range.begin, index}, index)) return &port;
      tag_bits |= tag_bit;
    }
    return nullptr;
  }

 private:
  static constexpr std::uint32_t kEndOfChain = ~0U;
  static constexpr std::size_t kMaxUnindexedCount = 8;

  [[nodiscard]] std::size_t get_bucket(PatchId peer, MessageTag tag) const {
    return mix_bits(tag * 0x9e3779b97f4a7c15U + peer.value) & (first_indices_.size() - 1);
  }

  SmallVector<Port, 6> ports_;
  std::vector<std::uint32_t> first_indices_;  ///< By bucket.
  std::vector<std::uint32_t> next_indices_;   ///< By port.
};

}  // namespace nudge
