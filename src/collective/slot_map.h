// Member positions that survive a change of members.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace nudge {

/// A member's index in its view. It changes whenever a member before it leaves or joins.
using Rank = std::uint32_t;
/// A member keeps its slot when others leave or join, so links that follow from slots stay the same.
using Slot = std::uint32_t;

struct RankRange {
  Rank begin = 0;
  Rank end = 0;

  [[nodiscard]] bool contains(Rank rank) const { return begin <= rank && rank < end; }
  [[nodiscard]] Rank get_size() const { return end - begin; }
};

/// Ranks number the occupied slots in ascending order.
class SlotMap {
 public:
  SlotMap() = default;
  /// `vacant_slots` are ascending and below `slot_count`.
  explicit SlotMap(Slot slot_count, std::vector<Slot> vacant_slots = {});

  [[nodiscard]] Slot get_slot_count() const { return slot_count_; }
  [[nodiscard]] Slot get_slot(Rank rank) const;
  /// Returns nothing if `slot` is vacant or past the end.
  [[nodiscard]] std::optional<Rank> find_rank(Slot slot) const;
  /// Equals the rank of the first occupied slot from `slot` on, or the member count if there is none.
  [[nodiscard]] Rank count_ranks_below(Slot slot) const;

 private:
  Slot slot_count_ = 0;
  std::vector<Slot> vacant_slots_;
};

}  // namespace nudge
