#include "storage/repair_plan.h"

#include <algorithm>

namespace nudge {
namespace {

using Copies = std::map<Rank, SegmentCopy>;

/// The holder with the most needed bytes that `order.target` lacks. Ties rotate, to spread the reads.
Rank choose_source(const Copies& copies, const CopySegment& order) {
  const auto rate_source = [&](const auto& entry) {
    const std::vector<Extent> extents = merge_extents(entry.second.intact_extents, order.end_offset);
    return std::pair(count_common_bytes(extents, extents) - count_common_bytes(extents, order.target_extents),
                     mix_bits(entry.first ^ order.segment.sequence << 32U));
  };
  return std::ranges::max_element(copies, {}, rate_source)->first;
}

}  // namespace

RepairPlan plan_repair(const View& view, const PlacementRing& ring, const Copies& copies,
                       const std::vector<NodeId>& unwritable) {
  CopySegment order{.segment = copies.begin()->second.segment};
  std::vector<Extent> needed;
  for (const auto& [rank, copy] : copies) {
    order.end_offset = std::max(order.end_offset, copy.needed_end);
    order.last_step = std::max(order.last_step, copy.last_step);
    needed.insert(needed.end(), copy.intact_extents.begin(), copy.intact_extents.end());
  }
  needed = merge_extents(std::move(needed), order.end_offset);
  if (needed.empty()) return {};

  std::uint32_t complete_count = 0;
  std::vector<Rank> holders;
  for (const auto& [rank, copy] : copies) {
    if (count_common_bytes(needed, copy.intact_extents) != count_common_bytes(needed, needed)) continue;
    ++complete_count;
    if (!view.get_members()[rank].is_draining) holders.push_back(rank);
  }
  RepairPlan plan{std::clamp<std::uint32_t>(complete_count, 1, kReplicaCount), holders.size() < kReplicaCount};
  if (!plan.needs_repair) return plan;

  const auto is_eligible = [&](const Member& member) {
    return !member.is_draining && std::ranges::count(unwritable, member.id) == 0;
  };
  const std::size_t first_target_index = holders.size();
  for (const auto& [rank, copy] : copies) {
    if (holders.size() < kReplicaCount && std::ranges::count(holders, rank) == 0 &&
        is_eligible(view.get_members()[rank])) {
      holders.push_back(rank);
    }
  }
  ring.complete_triple(copies.begin()->first, is_eligible, holders);
  for (const Rank target : std::span(holders).subspan(first_target_index)) {
    order.target = view.get_id(target);
    order.target_extents = copies.contains(target) ? copies.at(target).intact_extents : std::vector<Extent>();
    plan.orders.emplace_back(choose_source(copies, order), order);
  }
  return plan;
}

}  // namespace nudge
