#include "stealing/matching.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace nudge {
namespace {

/// A child below this share of the mean finish time could run dry before the next correction.
constexpr float kStarvationFraction = 0.6F;
/// A ticket between groups makes new peers, so it must be this many times larger than one within a group.
constexpr float kGroupTicketFactor = 4;
/// A victim's surplus is split into about this many pulls at most, however many nodes are idle. A thief that gets more
/// than its deficit passes work on.
constexpr float kMaxTicketPartCount = 14;

float get_finish_seconds(const auto& load) { return load.work / load.capacity; }

bool finishes_later(const NodeLoad& left, const NodeLoad& right) {
  return get_finish_seconds(left) > get_finish_seconds(right);
}

/// The state of one match_loads call.
class Matcher {
 public:
  Matcher(std::span<const GroupLoad> children, const Transfers& transfers, const BalanceTarget& target)
      : children_(children.begin(), children.end()),
        result_(children.size()),
        tolerance_seconds_(target.tolerance_seconds),
        group_tolerance_seconds_(target.group_tolerance_seconds),
        min_victim_seconds_(target.min_victim_seconds) {
    for (const GroupLoad& child : children) {
      for (const NodeLoad& node : child.busiest_nodes) reported_work_.emplace(node.node, node.work);
    }
    for (const Ticket& ticket : transfers.exports) forward_export(ticket);
    float work = 0;
    float capacity = 0;
    for (const Ticket& ticket : transfers.imports) work += ticket.work;
    for (const GroupLoad& child : children_) {
      work += child.work;
      capacity += child.capacity;
    }
    mean_seconds_ = capacity > 0 ? work / capacity : 0;
    limit_seconds_ = std::max(mean_seconds_, target.finish_seconds - tolerance_seconds_ / 2);
    const bool has_groups = std::ranges::any_of(children_, [](const GroupLoad& child) { return child.node_count > 1; });
    min_ticket_work_ = target.min_ticket_work * (has_groups ? kGroupTicketFactor : 1);
  }

  std::vector<Transfers> match_loads(std::vector<Ticket> imports) && {
    std::ranges::stable_sort(imports, std::greater{}, &Ticket::grain);
    for (const Ticket& ticket : imports) assign_import(ticket);
    // A thief of the coarse pass may end above the mean, and then sheds small patches in the fine pass.
    for (const auto& [child_index, victim] : list_victims()) export_coarse_work(child_index, *victim);
    for (const auto& [child_index, victim] : list_victims()) export_fine_work(child_index, *victim);
    return std::move(result_);
  }

 private:
  void forward_export(const Ticket& ticket) {
    for (std::size_t index = 0; index < children_.size(); ++index) {
      for (NodeLoad& node : children_[index].busiest_nodes) {
        if (node.node == ticket.victim) return add_export(index, node, ticket);
      }
    }
  }

  void add_export(std::size_t child_index, NodeLoad& victim, const Ticket& ticket) {
    children_[child_index].work -= ticket.work;
    victim.work -= ticket.work;
    (ticket.grain > 0 ? victim.coarse_work : victim.fine_work) -= ticket.work;
    result_[child_index].exports.push_back(ticket);
  }

  void add_import(std::size_t child_index, const Ticket& ticket) {
    GroupLoad& child = children_[child_index];
    child.work += ticket.work;
    if (child.node_count == 1 && !child.busiest_nodes.empty()) child.busiest_nodes.front().work += ticket.work;
    std::vector<Ticket>& imports = result_[child_index].imports;
    if (!imports.empty() && imports.back().victim == ticket.victim && imports.back().grain == ticket.grain) {
      imports.back().work += ticket.work;
    } else {
      imports.push_back(ticket);
    }
  }

  /// The child that would finish first after it received `work`, or children_.size() if none has capacity.
  [[nodiscard]] std::size_t find_thief(float work) const {
    std::size_t best_index = children_.size();
    float best_seconds = INFINITY;
    for (std::size_t index = 0; index < children_.size(); ++index) {
      const GroupLoad& child = children_[index];
      if (child.capacity > 0 && (child.work + work) / child.capacity < best_seconds) {
        best_seconds = (child.work + work) / child.capacity;
        best_index = index;
      }
    }
    return best_index;
  }

  [[nodiscard]] float get_deficit(std::size_t child_index) const {
    return mean_seconds_ * children_[child_index].capacity - children_[child_index].work;
  }

  /// What `victim` can give before it or its group falls to the mean.
  [[nodiscard]] float get_surplus(std::size_t child_index, const NodeLoad& victim) const {
    return std::min(-get_deficit(child_index), victim.work - mean_seconds_ * victim.capacity);
  }

  [[nodiscard]] bool is_starving(std::size_t child_index) const {
    return get_finish_seconds(children_[child_index]) < kStarvationFraction * mean_seconds_;
  }

  /// The nodes of the children that must give work away, latest finish time first.
  [[nodiscard]] std::vector<std::pair<std::size_t, NodeLoad*>> list_victims() {
    std::vector<std::pair<std::size_t, NodeLoad*>> victims;
    const std::size_t thief_index = find_thief(0);
    if (thief_index == children_.size()) return victims;
    const bool has_starving_child = is_starving(thief_index);
    for (std::size_t index = 0; index < children_.size(); ++index) {
      GroupLoad& child = children_[index];
      const float tolerance_seconds = child.node_count == 1 ? tolerance_seconds_ : group_tolerance_seconds_;
      const float limit_seconds = has_starving_child ? mean_seconds_ : limit_seconds_ + tolerance_seconds;
      if (child.work <= std::max(limit_seconds, min_victim_seconds_) * child.capacity) continue;
      for (NodeLoad& node : child.busiest_nodes) victims.emplace_back(index, &node);
    }
    std::ranges::stable_sort(victims,
                             [](auto left, auto right) { return finishes_later(*left.second, *right.second); });
    return victims;
  }

  void assign_import(Ticket ticket) {
    const float min_work = std::max({ticket.grain, ticket.min_work, min_ticket_work_, tolerance_seconds_ / 2});
    while (ticket.work > 0) {
      const std::size_t thief_index = find_thief(ticket.grain);
      if (thief_index == children_.size()) return;
      float work = std::max(get_deficit(thief_index), min_work);
      if (ticket.grain > 0)
        work = std::max(std::floor(work / ticket.grain), std::round(ticket.min_work / ticket.grain)) * ticket.grain;
      if (ticket.work - work < min_work / 2) work = ticket.work;
      add_import(thief_index, {ticket.victim, work, ticket.grain, ticket.min_work});
      ticket.work -= work;
    }
  }

  /// Moves whole large patches while the small ones cannot cover the surplus.
  void export_coarse_work(std::size_t child_index, NodeLoad& victim) {
    const float grain = victim.grain;
    while (grain > 0 && victim.coarse_work > grain / 2) {
      const float surplus = get_surplus(child_index, victim);
      const std::size_t thief_index = find_thief(grain);
      if (surplus < min_ticket_work_ || thief_index == child_index) return;
      const float fitting_work = std::min({surplus, get_deficit(thief_index), victim.coarse_work + grain / 2});
      float work = std::floor(fitting_work / grain) * grain;
      if (work < grain) {
        if (surplus <= victim.fine_work || !lowers_maximum(victim, children_[thief_index])) return;
        work = grain;
      } else if (surplus <= victim.fine_work && victim.fine_work > grain) {
        // The victim fills any amount closely, and starts with its large patches.
        victim.fine_work += std::exchange(victim.coarse_work, 0.0F);
        return;
      }
      if (work < min_ticket_work_) return;
      add_transfer(child_index, victim, thief_index, {victim.node, work, grain});
    }
  }

  /// Whether one grain from `victim` helps, given that `thief` can pass its small patches on.
  [[nodiscard]] bool lowers_maximum(const NodeLoad& victim, const GroupLoad& thief) const {
    const bool is_node = thief.node_count == 1 && !thief.busiest_nodes.empty();
    const float thief_work = thief.work + victim.grain - (is_node ? thief.busiest_nodes.front().fine_work : 0);
    return thief_work / thief.capacity + min_ticket_work_ < (victim.work - victim.fine_work) / victim.capacity;
  }

  void export_fine_work(std::size_t child_index, NodeLoad& victim) {
    while (true) {
      const std::size_t thief_index = find_thief(0);
      const float min_work = std::max(min_ticket_work_, is_starving(thief_index) ? 0 : tolerance_seconds_ / 3);
      const float work = std::min({get_surplus(child_index, victim), get_deficit(thief_index), victim.fine_work});
      if (!(work > min_work)) return;
      add_transfer(child_index, victim, thief_index, {victim.node, work, 0});
    }
  }

  void add_transfer(std::size_t child_index, NodeLoad& victim, std::size_t thief_index, Ticket ticket) {
    ticket.min_work = (reported_work_.at(victim.node) - mean_seconds_ * victim.capacity) / kMaxTicketPartCount;
    add_export(child_index, victim, ticket);
    add_import(thief_index, ticket);
  }

  std::vector<GroupLoad> children_;
  std::vector<Transfers> result_;
  std::map<NodeId, float> reported_work_;
  float tolerance_seconds_;
  float group_tolerance_seconds_;
  float min_victim_seconds_;
  float mean_seconds_ = 0;   ///< This group's finish time after its imports and exports.
  float limit_seconds_ = 0;  ///< A group that is ahead of the cluster tolerates more imbalance.
  float min_ticket_work_ = 0;
};

}  // namespace

void extend_horizon(GroupLoad& load, Step step) {
  if (step <= load.horizon.step) return;
  const auto step_count = static_cast<float>(step.value - std::exchange(load.horizon.step, step).value);
  if (load.horizon.counts_whole_step) return;
  load.work += step_count * load.step_work;
  for (NodeLoad& node : load.busiest_nodes) {
    node.work += step_count * node.step_work;
    node.fine_work += step_count * node.step_work;
  }
}

GroupLoad merge_loads(std::span<const GroupLoad> children) {
  GroupLoad total;
  for (const GroupLoad& child : children) {
    if (child.horizon.step >= total.horizon.step) total.horizon = child.horizon;
  }
  for (GroupLoad child : children) {
    extend_horizon(child, total.horizon.step);
    total.node_count += child.node_count;
    total.capacity += child.capacity;
    total.work += child.work;
    total.step_work += child.step_work;
    total.stage_count += child.stage_count;
    total.reduction_count += child.reduction_count;
    total.patch_count += child.patch_count;
    total.has_movable_patches |= child.has_movable_patches;
    total.has_pulled_patches |= child.has_pulled_patches;
    total.max_pull_seconds = std::max(total.max_pull_seconds, child.max_pull_seconds);
    total.max_local_pull_seconds = std::max(total.max_local_pull_seconds, child.max_local_pull_seconds);
    total.min_free_bytes = std::min(total.min_free_bytes, child.min_free_bytes);
    total.busiest_nodes.insert(total.busiest_nodes.end(), child.busiest_nodes.begin(), child.busiest_nodes.end());
  }
  for (GroupLoad child : children) {
    if (child.capacity == 0) continue;
    extend_horizon(child, total.horizon.step);
    const float deviation = get_finish_seconds(child) - get_finish_seconds(total);
    total.finish_variance += (child.finish_variance + deviation * deviation) * child.capacity / total.capacity;
  }

  std::ranges::stable_sort(total.busiest_nodes, finishes_later);
  total.busiest_nodes.resize(std::min(total.busiest_nodes.size(), kMaxReportedNodeCount));
  return total;
}

std::vector<Transfers> match_loads(std::span<const GroupLoad> children, const Transfers& transfers,
                                   const BalanceTarget& target) {
  return Matcher(children, transfers, target).match_loads(transfers.imports);
}

}  // namespace nudge
