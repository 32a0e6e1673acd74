#include "membership/epoch_planner.h"

#include <algorithm>

#include "consensus/disk_label.h"

namespace nudge {
namespace {

/// A single joiner waits for this many scale margins.
constexpr int kSingleJoinerMarginCount = 6;
/// Each eviction after the first delays a rejoin by this many scale margins.
constexpr unsigned kRejoinMarginCount = 8;

}  // namespace

EpochPlanner::EpochPlanner(const Platform& platform, Messenger& messenger, const Timeouts& timeouts,
                           const ReplicatedState& head, JoinerTable& joiners)
    : platform_(platform),
      messenger_(messenger),
      timeouts_(timeouts),
      head_(head),
      joiners_(joiners),
      suspicions_(messenger.get_self(), timeouts) {
  for (const JoinRequest* request : joiners.get_joiners()) {
    if (!is_admissible(*request)) joiners.remove_joiner(request->member.id);
  }
}

bool EpochPlanner::is_disk_in_use(const Member& joiner) const {
  return head_.has_epoch_in_generation() &&
         std::ranges::any_of(head_.members->get_view().get_members(), [&](const Member& member) {
           return member.disk == joiner.disk && member.address != joiner.address;
         });
}

bool EpochPlanner::is_admissible(const JoinRequest& request) const {
  if (is_disk_in_use(request.member)) return false;
  if (request.run_id != RunId{} && request.run_id != head_.run_id) return false;
  if (head_.find_member(request.member.id) != nullptr) return false;
  // A node's soft state is valid only if no epoch has run without the node.
  if (request.member_epoch != Epoch{}) {
    return !head_.has_epoch_in_generation() && request.member_epoch == head_.inherited_epoch;
  }
  const auto found = evictions_.find(request.member.disk);
  if (found == evictions_.end()) return true;
  const Eviction& eviction = found->second;
  const bool is_needed = head_.member_count < kMinNodeCount;
  if (eviction.id == request.member.id && request.known_epoch < eviction.epoch && !is_needed) return false;
  return needs_joiners() || platform_.clock.get_time() >= eviction.rejoin_time;
}

/// True if the run, the archive or repair may be waiting for a joiner or its disk.
bool EpochPlanner::needs_joiners() const {
  return head_.member_count < kMinNodeCount || !head_.pause_reasons.empty() || head_.outcome != Outcome::kNone;
}

void EpochPlanner::add_joiner(JoinRequest request) {
  if (is_disk_in_use(request.member) && warned_joiner_ids_.insert(request.member.id).second)
    platform_.process.log(LogLevel::kWarning, describe_copied_directory(request.member.name));
  if (!is_admissible(request)) return;
  const TimePoint now = platform_.clock.get_time();
  if (joiners_.get_size() == 0) first_join_time_ = now;
  joiners_.add_joiner(std::move(request), now);
}

void EpochPlanner::add_suspicion(NodeId observer, const Suspicion& suspicion) {
  if (head_.find_member(observer) == nullptr || head_.find_member(suspicion.suspect) == nullptr) return;
  if (suspicions_.add_report(observer, suspicion, head_, platform_.clock.get_time())) {
    messenger_.send(suspicion.suspect, Probe{});
  }
}

void EpochPlanner::add_drain(DiskId disk) {
  // One drain at a time, so that each is checked against the nodes that the previous one leaves.
  if (!draining_.empty()) return;
  for (const Member& member : head_.members->get_view().get_members()) {
    if (member.disk == disk) draining_.insert(member.id);
  }
}

std::optional<TimePoint> EpochPlanner::get_admission_time() const {
  const std::size_t count = joiners_.get_size();
  if (count == 0) return std::nullopt;
  const TimePoint growth_time = joiners_.get_growth_time();
  if (head_.has_epoch_in_generation()) {
    const Duration margin = timeouts_.get_scale_margin(head_.member_count);
    const TimePoint first_time = first_join_time_.value_or(growth_time);
    // Joiners are admitted together, once no further one arrives or the first has waited for some ticks.
    const TimePoint batch_time =
        std::min(growth_time + 10 * timeouts_.batch + margin / 2, first_time + 4 * timeouts_.tick + 2 * margin);
    if (needs_joiners()) return batch_time;
    // An epoch interrupts every member, so the fewer nodes it would add to a large cluster, the longer they wait.
    return std::max(batch_time, first_time + kSingleJoinerMarginCount * margin / static_cast<std::int64_t>(count));
  }
  if (count < kMinNodeCount || joiners_.find_joiner(messenger_.get_self()) == nullptr) return std::nullopt;
  if (count >= head_.member_count) return growth_time;
  return growth_time +
         std::max(timeouts_.get_installation_timeout() + 2 * timeouts_.get_scale_margin(head_.member_count),
                  2 * timeouts_.get_join_interval(head_.member_count));
}

std::optional<TimePoint> EpochPlanner::get_deadline() const {
  if (!draining_.empty() || !slow_resources_.empty()) return TimePoint{};  // Already due.
  const std::optional<TimePoint> admission = get_admission_time();
  const std::optional<TimePoint> decision = suspicions_.get_deadline();
  if (admission && decision) return std::min(*admission, *decision);
  return admission ? admission : decision;
}

Resource EpochPlanner::find_former_slow_resource(DiskId disk) const {
  if (!head_.has_epoch_in_generation()) return Resource::kNone;
  const std::vector<Member>& members = head_.members->get_view().get_members();
  if (const auto member = std::ranges::find(members, disk, &Member::disk); member != members.end())
    return member->slow_resource;
  const auto eviction = evictions_.find(disk);
  return eviction == evictions_.end() ? Resource::kNone : eviction->second.slow_resource;
}

std::vector<Member> EpochPlanner::take_joiners() {
  std::vector<Member> members;
  std::set<DiskId> disks;
  const Member* self = head_.find_member(messenger_.get_self());
  if (self != nullptr) disks.insert(self->disk);
  for (const JoinRequest* request : joiners_.get_joiners()) {
    if (disks.insert(request->member.disk).second) {
      members.push_back(request->member);
      end_marks_.insert(request->end_marks.begin(), request->end_marks.end());
      // The request may be older than an admission and an eviction of its node, which restarts if this epoch changes.
      if (request->member_epoch == Epoch{}) members.back().admission_epoch = head_.epoch + 1;
      if (!needs_joiners()) members.back().slow_resource = find_former_slow_resource(request->member.disk);
    } else if (self == nullptr || self->address != request->member.address) {
      platform_.process.log(LogLevel::kWarning, describe_copied_directory(request->member.name));
    }
  }
  joiners_ = {};
  return members;
}

/// A joiner replaces the member with its address, and at a restart of the log also the one with its disk.
void EpochPlanner::evict_predecessors(const std::vector<Member>& added, EvictionDecision& decision) const {
  if (added.empty()) return;
  std::set<DiskId> disks;
  std::set<std::string_view> addresses;
  for (const Member& member : added) {
    disks.insert(member.disk);
    addresses.insert(member.address);
  }
  for (const Member& member : head_.members->get_view().get_members()) {
    if (member.id == messenger_.get_self()) continue;
    if (addresses.contains(member.address)) {
      decision.evictions.emplace(member.id, "it was restarted");
    } else if (disks.contains(member.disk)) {
      decision.evictions.emplace(member.id, "its data directory, or a copy of it, has joined from another address");
    }
  }
}

/// The wait before a node may join again doubles with each eviction after the second.
Duration EpochPlanner::get_rejoin_delay(unsigned eviction_count) const {
  // In a large cluster, a machine that keeps failing costs far more than it contributes.
  const Duration scale_delay =
      kRejoinMarginCount * (eviction_count - 1) * timeouts_.get_scale_margin(head_.member_count);
  if (eviction_count <= 2) return scale_delay;
  return scale_delay + std::min(timeouts_.tick * (2U << std::min(eviction_count - 3, 8U)), timeouts_.penalty);
}

void EpochPlanner::record_eviction(const Member& member, const std::string& cause) {
  const TimePoint now = platform_.clock.get_time();
  Eviction& eviction = evictions_[member.disk];
  eviction = {member.id, head_.epoch + 1, now + get_rejoin_delay(eviction.count + 1), eviction.count + 1,
              member.slow_resource};
  const bool is_expected = member.is_draining || head_.outcome != Outcome::kNone;
  platform_.process.log(
      is_expected ? LogLevel::kInfo : LogLevel::kWarning,
      fmt::format("{} {} at {}: {}", is_expected ? "removing" : "evicting", member.name, member.address, cause));
}

std::optional<ChangeMembers> EpochPlanner::plan_change() {
  const TimePoint now = platform_.clock.get_time();
  if (get_deadline().value_or(TimePoint::max()) > now) return std::nullopt;
  std::erase_if(evictions_, [&](const auto& entry) { return now - entry.second.rejoin_time > 2 * timeouts_.penalty; });

  EvictionDecision decision = suspicions_.take_decision(now);
  std::vector<Member> added;
  const bool has_change = !decision.evictions.empty() || decision.needs_epoch || !draining_.empty();
  if (has_change || get_admission_time().value_or(TimePoint::max()) <= now) added = take_joiners();
  evict_predecessors(added, decision);
  ChangeMembers change{.draining = {draining_.begin(), draining_.end()}};
  draining_.clear();
  for (const auto& [id, cause] : decision.evictions) {
    const Member* member = head_.find_member(id);
    if (member == nullptr) continue;
    record_eviction(*member, cause);
    change.removed.push_back(id);
  }
  for (const auto& [id, resource] : std::exchange(slow_resources_, {})) {
    const Member* member = head_.find_member(id);
    if (member == nullptr || decision.evictions.contains(id)) continue;
    added.emplace_back(*member).slow_resource = resource;
    added.back().is_draining |= std::ranges::binary_search(change.draining, id);
    change.removed.push_back(id);
  }
  std::ranges::sort(change.removed);
  change.added = flatten_chain(encode(added));
  if (added.empty() && change.removed.empty() && change.draining.empty() && !decision.needs_epoch) return std::nullopt;
  change.member_count = head_.members->get_view().get_size() + added.size() - change.removed.size();
  return change;
}

}  // namespace nudge
