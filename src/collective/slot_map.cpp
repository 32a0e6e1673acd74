#include "collective/slot_map.h"

#include <algorithm>

namespace nudge {

SlotMap::SlotMap(Slot slot_count, std::vector<Slot> vacant_slots)
    : slot_count_(slot_count), vacant_slots_(std::move(vacant_slots)) {}

Slot SlotMap::get_slot(Rank rank) const {
  Slot slot = rank;
  for (const Slot vacant_slot : vacant_slots_) slot += vacant_slot <= slot ? 1 : 0;
  return slot;
}

std::optional<Rank> SlotMap::find_rank(Slot slot) const {
  if (slot >= slot_count_ || std::ranges::binary_search(vacant_slots_, slot)) return std::nullopt;
  return count_ranks_below(slot);
}

Rank SlotMap::count_ranks_below(Slot slot) const {
  const auto vacant_count = std::ranges::lower_bound(vacant_slots_, slot) - vacant_slots_.begin();
  return std::min(slot, slot_count_) - static_cast<Rank>(vacant_count);
}

}  // namespace nudge
