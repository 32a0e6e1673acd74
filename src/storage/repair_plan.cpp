#include "storage/repair_plan.h"

#include <algorithm>

#include "storage/redundancy_warnings.h"

namespace nudge {
namespace {

using Copies = std::map<Rank, SegmentCopy>;

std::uint64_t hash_segment_id(const SegmentId& id) { return mix_bits(id.writer.value ^ mix_bits(id.sequence)); }

/// The holder with the most needed bytes that `order.target` lacks. Among those, copies from repair come first, because
/// they are scattered over the cluster.
Rank choose_source(const Copies& copies, const CopySegment& order) {
  const auto rate_source = [&](const auto& entry) {
    const std::vector<Extent> extents = merge_extents(entry.second.intact_extents, order.end_offset);
    const std::uint64_t size_bytes =
        count_common_bytes(extents, extents) - count_common_bytes(extents, order.target_extents);
    return std::tuple(size_bytes > 0 && entry.second.is_available, size_bytes, entry.second.is_from_repair,
                      mix_bits(entry.first ^ hash_segment_id(order.segment)));
  };
  return std::ranges::max_element(copies, {}, rate_source)->first;
}

RepairPriority get_repair_priority(std::size_t copy_count, bool is_replica) {
  if (!is_replica) return RepairPriority::kSurplusCopy;
  if (copy_count >= kReplicaCount) return RepairPriority::kFailureDomain;
  return copy_count <= 1 ? RepairPriority::kSecondCopy : RepairPriority::kThirdCopy;
}

/// Takes the batches of all `copies` as needed.
RepairPlan plan_complete_copies(const View& view, const PlacementRing& ring, const Copies& copies,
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

  const auto count_missing_bytes = [&](const std::vector<Extent>& extents) {
    return count_common_bytes(needed, needed) - count_common_bytes(needed, extents);
  };
  std::vector<Rank> complete;
  std::vector<Rank> incomplete;
  std::vector<Extent> available;
  for (const auto& [rank, copy] : copies) {
    if (!copy.is_available) continue;
    available.insert(available.end(), copy.intact_extents.begin(), copy.intact_extents.end());
    (count_missing_bytes(copy.intact_extents) == 0 ? complete : incomplete).push_back(rank);
  }
  const auto is_complete = [&](Rank rank) { return std::ranges::binary_search(complete, rank); };
  PlacementRequest request{complete, hash_segment_id(order.segment), [&](Rank rank) {
                             const Member& member = view.get_members()[rank];
                             const bool is_usable = is_complete(rank) || std::ranges::count(unwritable, member.id) == 0;
                             if (!is_usable) return Suitability::kUnwritable;
                             if (member.is_draining) return Suitability::kDraining;
                             return member.is_degraded() && !is_complete(rank) ? Suitability::kSlow
                                                                               : Suitability::kPreferred;
                           }};
  std::ranges::copy(incomplete, std::back_inserter(request.first_choices));
  const std::vector<Rank> replicas = ring.choose_replicas(request);
  const auto is_replica = [&](Rank rank) { return std::ranges::count(replicas, rank) != 0; };
  const auto is_draining = [&](Rank rank) { return view.get_members()[rank].is_draining; };

  std::vector<Rank> targets;
  std::ranges::remove_copy_if(replicas, std::back_inserter(targets), is_complete);
  std::ranges::copy_if(incomplete, std::back_inserter(targets), [&](Rank rank) {
    return !is_replica(rank) && request.get_suitability(rank) == Suitability::kPreferred;
  });
  const std::uint32_t min_count =
      count_missing_bytes(merge_extents(std::move(available), order.end_offset)) == 0 ? 1 : 0;
  RepairPlan plan{.copy_count = std::clamp<std::uint32_t>(complete.size(), min_count, kReplicaCount),
                  .domain_count = std::max(count_failure_domains(view, complete), min_count),
                  .needs_repair = !targets.empty() || replicas.size() < kReplicaCount ||
                                  std::ranges::any_of(replicas, is_draining)};
  for (const Rank target : targets) {
    order.target = view.get_id(target);
    order.target_extents = copies.contains(target) ? copies.at(target).intact_extents : std::vector<Extent>();
    order.priority = get_repair_priority(complete.size() + plan.orders.size(), is_replica(target));
    plan.missing_bytes += count_missing_bytes(order.target_extents);
    plan.orders.emplace_back(choose_source(copies, order), order);
  }
  return plan;
}

/// Keeps the orders of `plan`.
void replace_counts(RepairPlan& plan, const RepairPlan& counted_plan) {
  plan.copy_count = counted_plan.copy_count;
  plan.domain_count = counted_plan.domain_count;
  plan.needs_repair = counted_plan.needs_repair;
}

/// Null unless a working disk has all records of the output of `compaction`, and keeps that segment.
const SegmentCopy* find_whole_output(const Copies& output_copies, const BlockedCompaction& compaction) {
  for (const auto& [rank, copy] : output_copies) {
    if (copy.is_available && !copy.blocked_compaction && copy.record_count == compaction.record_count) return &copy;
  }
  return nullptr;
}

}  // namespace

RepairPlan plan_repair(const View& view, const PlacementRing& ring, const Copies& copies,
                       const std::vector<NodeId>& unwritable) {
  RepairPlan plan = plan_complete_copies(view, ring, copies, unwritable);
  // No audit counts the records of a checkpoint, so all its batches are needed.
  if (plan.copy_count > 0 || copies.begin()->second.segment.is_checkpoint()) return plan;
  Copies available_copies;
  for (const auto& [rank, copy] : copies) {
    if (copy.is_available) available_copies.emplace(rank, copy);
    plan.last_unavailable_step = std::max(plan.last_unavailable_step, copy.last_step);
  }
  replace_counts(
      plan, available_copies.empty() ? RepairPlan{} : plan_complete_copies(view, ring, available_copies, unwritable));
  return plan;
}

CopiesBySegment extract_uncompacted_copies(CopiesBySegment& copies_by_segment) {
  CopiesBySegment extracted;
  for (auto& [segment, copies] : copies_by_segment) {
    std::erase_if(copies, [&](const auto& entry) {
      const std::optional<BlockedCompaction>& compaction = entry.second.blocked_compaction;
      if (!compaction) return false;
      const auto output = copies_by_segment.find(compaction->output);
      return output != copies_by_segment.end() && find_whole_output(output->second, *compaction) != nullptr &&
             extracted[compaction->output].insert(entry).second;
    });
  }
  std::erase_if(copies_by_segment, [](const auto& entry) { return entry.second.empty(); });
  return extracted;
}

RepairPlan plan_compacted_repair(const View& view, const PlacementRing& ring, Copies copies,
                                 const Copies& uncompacted_copies, const std::vector<NodeId>& unwritable) {
  // Their holders may have room for a batch, but not for the output.
  std::vector<NodeId> excluded_ids = unwritable;
  for (const auto& [rank, copy] : uncompacted_copies) excluded_ids.push_back(view.get_id(rank));
  RepairPlan plan = plan_repair(view, ring, copies, excluded_ids);
  const bool is_sufficient = !plan.needs_repair && plan.domain_count >= count_available_domains(view);
  for (const auto& [rank, copy] : uncompacted_copies) {
    const BlockedCompaction compaction = copy.blocked_compaction.value_or(BlockedCompaction{});
    if (is_sufficient) {
      plan.deletions.emplace_back(rank, DeleteCompactedSegment{copy.segment, compaction.output});
    } else if (copy.is_available && copy.record_count == compaction.record_count) {
      copies.insert_or_assign(rank, *find_whole_output(copies, compaction));
    }
  }
  const bool has_orders = !plan.orders.empty();
  replace_counts(plan, plan_repair(view, ring, copies, excluded_ids));
  plan.needs_repair |= has_orders;
  return plan;
}

}  // namespace nudge
