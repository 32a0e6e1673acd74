#include "lending/partner_graph.h"

#include <algorithm>

#include "base/hash.h"

namespace nudge {
namespace {

/// Requests to these partners even out the groups. See journal/group-plans.md.
constexpr std::size_t kOuterPartnerCount = 4;

}  // namespace

PartnerGraph::PartnerGraph(ViewPointer view) : view_(std::move(view)) {
  const Slot slot_count = view_->get_slots().get_slot_count();
  const Slot group_count = std::max<Slot>(1, (slot_count + kGroupSlotCount / 2) / kGroupSlotCount);
  const std::size_t outer_count = group_count > 1 ? kOuterPartnerCount : 0;
  const Slot last_begin_slot = (group_count - 1) * kGroupSlotCount;
  first_group_ = create_ring(0, kGroupSlotCount, kMaxPartnerCount - outer_count);
  last_group_ = create_ring(last_begin_slot, slot_count - last_begin_slot, kMaxPartnerCount - outer_count);
  cluster_ = create_ring(0, slot_count, outer_count);
}

PartnerGraph::Ring PartnerGraph::create_ring(Slot begin_slot, Slot slot_count, std::size_t offset_count) {
  std::vector<Slot> offsets;
  for (std::uint64_t seed = 1; offsets.size() + 1 < std::min<std::size_t>(offset_count, slot_count); ++seed) {
    const auto offset = static_cast<Slot>(1 + mix_bits(seed) % (slot_count - 1));
    if (std::ranges::count(offsets, offset) > 0) continue;
    offsets.push_back(offset);
    if (2 * offset != slot_count) offsets.push_back(slot_count - offset);
  }
  // Work that follows consecutive offsets must not return to where it came from.
  std::ranges::stable_partition(offsets, [&](Slot offset) { return 2 * offset < slot_count; });
  return {begin_slot, slot_count, std::move(offsets)};
}

PartnerGraph::Partners PartnerGraph::list_partners(Rank rank) const {
  const SlotMap& slots = view_->get_slots();
  const Slot own_slot = slots.get_slot(rank);
  Partners partners;
  const auto add_partners = [&](const Ring& ring, Slot begin_slot) {
    for (const Slot offset : ring.offsets) {
      const std::optional<Rank> partner =
          slots.find_rank(begin_slot + (own_slot - begin_slot + offset) % ring.slot_count);
      if (partner && std::ranges::count(partners, *partner) == 0) partners.push_back(*partner);
    }
  };
  if (own_slot >= last_group_.begin_slot) {
    add_partners(last_group_, last_group_.begin_slot);
  } else {
    add_partners(first_group_, own_slot - own_slot % kGroupSlotCount);
  }
  add_partners(cluster_, 0);
  return partners;
}

RankRange PartnerGraph::find_group(Rank rank) const {
  const SlotMap& slots = view_->get_slots();
  const Slot slot = slots.get_slot(rank);
  if (slot >= last_group_.begin_slot) return {slots.count_ranks_below(last_group_.begin_slot), view_->get_size()};
  const Slot begin_slot = slot - slot % kGroupSlotCount;
  return {slots.count_ranks_below(begin_slot), slots.count_ranks_below(begin_slot + kGroupSlotCount)};
}

}  // namespace nudge
