#include "stealing/broker_tree.h"

#include <algorithm>

namespace nudge {
namespace {

std::uint64_t get_max_group_size(std::uint32_t level) {
  return level == 0 ? 1 : kMaxBrokerFanOut * get_max_group_size(level - 1);
}

}  // namespace

std::vector<BrokerGroup> BrokerGroup::list_children() const {
  const std::uint64_t size = end - begin;
  const std::uint64_t child_count = (size - 1) / get_max_group_size(level - 1) + 1;
  std::vector<BrokerGroup> children;
  for (std::uint64_t index = 0; index < child_count; ++index) {
    children.push_back({.level = level - 1,
                        .begin = static_cast<Rank>(begin + index * size / child_count),
                        .end = static_cast<Rank>(begin + (index + 1) * size / child_count)});
  }
  return children;
}

std::vector<BrokerGroup> list_enclosing_groups(Rank node_count, Rank rank) {
  BrokerGroup root{.level = 1, .end = node_count};
  while (get_max_group_size(root.level) < node_count) ++root.level;
  std::vector<BrokerGroup> groups{root};
  while (groups.back().level > 0) {
    const std::vector<BrokerGroup> children = groups.back().list_children();
    groups.push_back(*std::ranges::find_if(children, [&](const BrokerGroup& child) { return rank < child.end; }));
  }
  std::ranges::reverse(groups);
  return groups;
}

}  // namespace nudge
