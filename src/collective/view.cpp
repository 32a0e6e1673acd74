#include "collective/view.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <tuple>

#include "base/check.h"
#include "collective/reduction_routes.h"

namespace nudge {
namespace {

/// A growing view adds this fraction of vacant slots, so that the links which follow from the slot count rarely change.
constexpr Slot kSlotsPerSpareSlot = 64;

std::vector<Member> sort_by_name(std::vector<Member> members) {
  std::ranges::sort(members, [](const Member& left, const Member& right) {
    return std::forward_as_tuple(left.name.size(), left.name, left.id) <
           std::forward_as_tuple(right.name.size(), right.name, right.id);
  });
  return members;
}

SlotMap create_slot_map(const Roster& roster) {
  const auto slot_count = static_cast<Slot>(roster.members.size() + roster.vacancies.size());
  if (!roster.vacancies.empty() && roster.vacancies.rbegin()->first >= slot_count) {
    throw_error("vacant slot {} is not below the slot count {}", roster.vacancies.rbegin()->first, slot_count);
  }
  const auto vacant_slots = std::views::keys(roster.vacancies);
  return SlotMap(slot_count, {vacant_slots.begin(), vacant_slots.end()});
}

RackLayout classify_racks(const std::vector<Member>& members) {
  constexpr std::size_t kCopyCount = 3;
  // Of the copies that a node stores and receives, over the mean.
  constexpr std::size_t kMaxLoadFactor = 4;
  std::map<std::string_view, std::size_t> counts_by_rack;
  std::size_t member_count = 0;
  bool has_racks = false;
  for (const Member& member : members) {
    if (member.is_draining) continue;
    ++counts_by_rack[member.get_rack()];
    ++member_count;
    has_racks |= member.get_rack() != member.failure_domain;
  }
  if (!has_racks || counts_by_rack.size() < kCopyCount) return RackLayout::kTooFew;
  const auto counts = std::views::values(counts_by_rack);
  std::vector<std::size_t> largest_counts(counts.begin(), counts.end());
  std::ranges::sort(largest_counts, std::greater());
  // The nodes outside the largest rack hold 2 copies of everything, and those outside the largest two hold one.
  const std::size_t capacity = kCopyCount * kMaxLoadFactor;
  const bool is_balanced = 2 * member_count <= capacity * (member_count - largest_counts[0]) &&
                           member_count <= capacity * (member_count - largest_counts[0] - largest_counts[1]);
  return is_balanced ? RackLayout::kUsable : RackLayout::kUnequal;
}

/// Moves each of `joiners` into the vacancy that has its name, and returns the others.
std::vector<Member> restore_former_slots(std::vector<Member> joiners, std::map<Slot, Member>& occupants,
                                         std::map<Slot, std::string>& vacancies) {
  std::multimap<std::string, Slot> slots_by_name;
  for (const auto& [slot, name] : vacancies) slots_by_name.emplace(name, slot);
  std::vector<Member> remaining;
  for (Member& joiner : joiners) {
    if (const auto former = slots_by_name.extract(joiner.name)) {
      vacancies.erase(former.mapped());
      occupants.emplace(former.mapped(), std::move(joiner));
    } else {
      remaining.push_back(std::move(joiner));
    }
  }
  return remaining;
}

}  // namespace

void Member::save(Encoder& encoder) const {
  const auto flags = static_cast<std::uint8_t>(static_cast<unsigned>(slow_resource) << 1U | (is_draining ? 1U : 0U));
  encoder(id, disk, name, address, failure_domain, worker_count, admission_epoch, flags);
}

void Member::load(Decoder& decoder) {
  std::uint8_t flags = 0;
  decoder(id, disk, name, address, failure_domain, worker_count, admission_epoch, flags);
  is_draining = (flags & 1U) != 0;
  slow_resource = static_cast<Resource>((flags & 6U) >> 1U);
}

View::View(Epoch epoch, Step base_step, std::vector<Member> members)
    : View(epoch, base_step, Roster{sort_by_name(std::move(members)), {}}) {}

View::View(Epoch epoch, Step base_step, Roster roster)
    : epoch_(epoch),
      base_step_(base_step),
      roster_(std::move(roster)),
      slots_(create_slot_map(roster_)),
      ranks_by_id_(roster_.members.size()),
      rack_layout_(classify_racks(roster_.members)) {
  std::iota(ranks_by_id_.begin(), ranks_by_id_.end(), 0);
  std::ranges::sort(ranks_by_id_, {}, [this](Rank rank) { return get_id(rank); });
}

View View::create_successor(Epoch epoch, Step base_step, std::vector<Member> members) const {
  View view = assign_slots(epoch, base_step, std::move(members));
  if (std::ranges::none_of(view.get_members(), &Member::is_degraded)) return view;
  Roster roster = view.get_roster();
  const auto is_leaf = [&](Rank rank) {
    return find_tree_position(view, view.get_id(rank), choose_reduction_radix(view)).children.empty();
  };
  for (Rank rank = 0; rank < view.get_size(); ++rank) {
    if (!roster.members[rank].is_degraded() || is_leaf(rank)) continue;
    Rank leaf = rank + 1;
    while (leaf < view.get_size() && !(roster.members[leaf].is_active() && is_leaf(leaf))) ++leaf;
    if (leaf < view.get_size()) std::swap(roster.members[rank], roster.members[leaf]);
  }
  return {epoch, base_step, std::move(roster)};
}

View View::assign_slots(Epoch epoch, Step base_step, std::vector<Member> members) const {
  std::map<Slot, Member> occupants;
  std::vector<Member> joiners;
  for (const Member& member : members) {
    if (const std::optional<Rank> rank = find_rank(member.id)) {
      occupants.emplace(slots_.get_slot(*rank), member);
    } else {
      joiners.push_back(member);
    }
  }
  Slot slot_count = slots_.get_slot_count();
  if (2 * occupants.size() <= std::max<std::size_t>(slot_count, members.size())) {
    return {epoch, base_step, std::move(members)};
  }

  std::map<Slot, std::string> vacancies = roster_.vacancies;
  for (Rank rank = 0; rank < get_size(); ++rank) {
    const Slot slot = slots_.get_slot(rank);
    if (!occupants.contains(slot)) vacancies.emplace(slot, roster_.members[rank].name);
  }
  for (Member& joiner : restore_former_slots(sort_by_name(std::move(joiners)), occupants, vacancies)) {
    if (vacancies.empty()) {
      for (const Slot end = slot_count + 1 + slot_count / kSlotsPerSpareSlot; slot_count < end; ++slot_count) {
        vacancies.emplace(slot_count, "");
      }
    }
    occupants.emplace(vacancies.extract(vacancies.begin()).key(), std::move(joiner));
  }
  const auto ranked_members = std::views::values(occupants);
  return {epoch, base_step, Roster{{ranked_members.begin(), ranked_members.end()}, std::move(vacancies)}};
}

std::optional<Rank> View::find_rank(NodeId id) const {
  if (ranks_by_id_.empty()) return std::nullopt;
  const Rank rank = find_ring_successor(id);
  return roster_.members[rank].id == id ? std::optional(rank) : std::nullopt;
}

Rank View::find_ring_successor(NodeId id) const {
  const auto found =
      std::ranges::lower_bound(ranks_by_id_, id, {}, [&](Rank rank) { return roster_.members[rank].id; });
  return found == ranks_by_id_.end() ? ranks_by_id_.front() : *found;
}

}  // namespace nudge
