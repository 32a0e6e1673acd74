#include "stealing/broker_tree.h"

#include <algorithm>
#include <set>

namespace nudge {
namespace {

std::uint64_t get_max_group_size(std::uint32_t level) {
  return level == 0 ? 1 : kMaxBrokerFanOut * get_max_group_size(level - 1);
}

BrokerGroup create_group(const SlotMap& slots, std::uint32_t level, Slot begin_slot, Slot end_slot) {
  return {level, slots.count_ranks_below(begin_slot), slots.count_ranks_below(end_slot), begin_slot, end_slot, slots};
}

}  // namespace

Rank BrokerGroup::get_broker(std::uint64_t round_index) const {
  const Rank level_offset = level < 2 ? 0 : (level - 2) * kBrokerRotationCount + kBrokerRotationCount / 2;
  const auto offset = static_cast<Slot>((level_offset + round_index % kBrokerRotationCount) % (end_slot - begin_slot));
  if (const std::optional<Rank> rank = slots.find_rank(begin_slot + offset)) return *rank;
  return begin + offset % (end - begin);
}

std::vector<BrokerGroup> BrokerGroup::list_children() const {
  const std::uint64_t size = end_slot - begin_slot;
  const std::uint64_t child_count = (size - 1) / get_max_group_size(level - 1) + 1;
  const auto get_border = [&](std::uint64_t index) {
    return static_cast<Slot>(begin_slot + index * size / child_count);
  };
  std::vector<BrokerGroup> children;
  for (std::uint64_t index = 0; index < child_count; ++index) {
    BrokerGroup child = create_group(slots, level - 1, get_border(index), get_border(index + 1));
    if (child.begin < child.end) children.push_back(std::move(child));
  }
  return children;
}

std::vector<BrokerGroup> list_enclosing_groups(const SlotMap& slots, Rank rank) {
  BrokerGroup root = create_group(slots, 1, 0, slots.get_slot_count());
  while (get_max_group_size(root.level) < root.end_slot) ++root.level;
  std::vector<BrokerGroup> groups{root};
  while (groups.back().level > 0) {
    const std::vector<BrokerGroup> children = groups.back().list_children();
    groups.push_back(*std::ranges::find_if(children, [&](const BrokerGroup& child) { return rank < child.end; }));
  }
  std::ranges::reverse(groups);
  return groups;
}

std::vector<Rank> list_fixed_peers(const std::vector<BrokerGroup>& groups, Rank rank) {
  std::set<Rank> peers;
  for (Rank member = rank + 1; member < groups[1].end; ++member) peers.insert(member);
  for (std::size_t level = 1; level + 1 < groups.size(); ++level) {
    for (Rank round_index = 0; round_index < kBrokerRotationCount; ++round_index) {
      if (groups[level].get_broker(round_index) == rank) peers.insert(groups[level + 1].get_broker(round_index));
    }
  }
  peers.erase(rank);
  return {peers.begin(), peers.end()};
}

}  // namespace nudge
