#include "membership/voter_manager.h"

#include "membership/voter_plan.h"

namespace nudge {
namespace {

std::string format_configuration(const Configuration& configuration) {
  std::string text;
  for (const Server& server : configuration) {
    text += fmt::format("{}{}{}", text.empty() ? "" : ", ", server.name, server.is_voter ? "" : " (catching up)");
  }
  return text;
}

bool has_synced_majority(const Configuration& configuration, const VoterHealth& health) {
  const std::size_t synced_count = std::ranges::count_if(
      configuration, [&](const Server& server) { return server.is_voter && health.has_synced_epoch(server.id); });
  return 2 * synced_count > count_voters(configuration);
}

}  // namespace

void VoterManager::SyncDeadline::update_target(LogIndex match_index, LogIndex next_target_index, TimePoint now,
                                               Duration timeout) {
  if (match_index >= target_index) *this = {next_target_index, now + timeout};
  is_late = now > deadline;
}

LogIndex VoterManager::find_acknowledged_index() const {
  const RaftCore& core = get_core();
  if (!core.can_change_configuration() || count_voters(core.get_configuration()) < kMinNodeCount) return 0;
  LogIndex index = core.get_commit_index();
  for (const Server& server : core.get_configuration()) {
    const auto progress = progress_.find(server.id);
    if (server.is_voter || (progress != progress_.end() && progress->second.is_awaited))
      index = std::min(index, core.get_match_index(server.id));
  }
  // Only an entry of this term shows that all voters have stored the generation and this leader's configuration.
  return core.find_term(index) == core.get_term() ? index : 0;
}

void VoterManager::handle_tick(const ReplicatedState& head) {
  const TimePoint now = platform_.clock.get_time();
  const RaftCore& core = get_core();
  for (auto* deadlines : {&stalled_until_, &probation_until_})
    std::erase_if(*deadlines, [&](const auto& entry) { return entry.second < now; });
  std::erase_if(progress_,
                [&](const auto& entry) { return find_server(core.get_configuration(), entry.first) == nullptr; });
  for (const Server& server : core.get_configuration()) {
    Progress& progress = progress_[server.id];
    const LogIndex match_index = core.get_match_index(server.id);
    const Duration timeout = server.is_voter ? timeouts_.sync : timeouts_.sync + timeouts_.first_contact;
    // The timeout is for the disk, so it starts once the entries have arrived.
    if (replica_.is_receiving_entries(server.id))
      progress.committed.deadline = progress.appended.deadline = now + timeout;
    const Member* member = head.find_member(server.id);
    const bool was_degraded = std::exchange(progress.is_degraded, member != nullptr && member->is_degraded());
    const bool has_synced = std::exchange(progress.match_index, match_index) < match_index;
    if ((has_synced && progress.committed.is_late) || (progress.is_degraded && (has_synced || !was_degraded)))
      progress.slow_until = now + 2 * timeouts_.penalty;
    progress.committed.update_target(match_index, core.get_commit_index(), now, timeout);
    progress.appended.update_target(match_index, core.get_last_index(), now, timeout);
    const bool is_needed =
        progress.committed.is_late && is_irreplaceable(server.id, head) && !replica_.has_failed_disk(server.id);
    progress.is_within_margin =
        is_needed && now <= progress.committed.deadline + timeouts_.get_irreplaceable_voter_margin();
    progress.is_kept = progress.is_within_margin || (is_needed && now <= progress.slow_until);
    update_penalty(server, progress, now);
    progress.is_awaited = match_index >= core.get_configuration_index() && !stalled_until_.contains(server.id) &&
                          !server.is_voter && is_irreplaceable(server.id, head);
  }
  restart_time_ =
      needs_restarted_voters(head) ? restart_time_.value_or(now + timeouts_.penalty) : std::optional<TimePoint>();
  if (restart_time_ && (now >= *restart_time_ || !can_regain_majority(head))) {
    // Voters that answer but can't sync keep this leader in office, and only a new generation counts the restarted
    // ones.
    platform_.process.log(LogLevel::kWarning,
                          "restarting: too few voters can sync, so the log needs the disks of the restarted ones");
    return platform_.process.restart();
  }
  needs_review_ = true;
  const NodeId self = platform_.process.get_node_id();
  const Member* member = head.find_member(self);
  if (progress_[self].committed.is_late || (member != nullptr && !member->is_active())) hand_over_leadership(head);
}

void VoterManager::update_penalty(const Server& server, const Progress& progress, TimePoint now) {
  const TimePoint end_time = now + timeouts_.penalty;
  const auto probation = probation_until_.find(server.id);
  if (progress.committed.is_late) {
    if (!progress.is_kept) stalled_until_[server.id] = end_time;
    if (probation != probation_until_.end()) probation->second = end_time;
  } else if (!server.is_voter && progress.match_index >= get_core().get_configuration_index() &&
             probation == probation_until_.end() && stalled_until_.erase(server.id) > 0) {
    probation_until_[server.id] = end_time;
  }
}

bool VoterManager::needs_restarted_voters(const ReplicatedState& head) const {
  const Configuration& configuration = get_core().get_configuration();
  const auto is_syncing = [this](const Server& server) {
    return server.is_voter && !progress_.at(server.id).appended.is_late;
  };
  const std::size_t syncing_count = std::ranges::count_if(configuration, is_syncing);
  if (2 * syncing_count > count_voters(configuration) || !head.has_epoch_in_generation()) return false;
  const std::size_t restarted_count = std::ranges::count_if(configuration, [&](const Server& server) {
    const auto is_successor = [&](const Member& member) {
      return member.disk == server.disk && member.id != server.id;
    };
    return server.is_voter && !is_syncing(server) &&
           std::ranges::any_of(head.members->get_view().get_members(), is_successor);
  });
  return 2 * (syncing_count + restarted_count) > count_voters(configuration);
}

bool VoterManager::can_regain_majority(const ReplicatedState& head) const {
  const Configuration& configuration = get_core().get_configuration();
  const std::size_t working_count = std::ranges::count_if(configuration, [&](const Server& server) {
    return server.is_voter && head.find_member(server.id) != nullptr && !replica_.has_failed_disk(server.id);
  });
  return 2 * working_count > count_voters(configuration);
}

bool VoterManager::is_irreplaceable(NodeId id, const ReplicatedState& head) const {
  const auto can_vote = [this](const Member& member) {
    return !member.is_draining && !stalled_until_.contains(member.id);
  };
  const Member* member = head.find_member(id);
  return member != nullptr && can_vote(*member) &&
         std::ranges::count_if(head.members->get_view().get_members(), can_vote) == kTargetVoterCount;
}

void VoterManager::hand_over_leadership(const ReplicatedState& head) {
  const RaftCore& core = get_core();
  if (!core.can_change_configuration()) return;
  for (const Server& server : core.get_configuration()) {
    const Member* member = head.find_member(server.id);
    if (!server.is_voter || member == nullptr || !member->is_active() || stalled_until_.contains(server.id)) continue;
    if (server.id == platform_.process.get_node_id() || progress_.at(server.id).committed.is_late) continue;
    platform_.process.log(LogLevel::kInfo, fmt::format("handing the coordination over to {}", server.name));
    const NodeId successor = server.id;
    // A transfer blocks proposals, the successor's eviction too, so after a failed one another voter is tried.
    stalled_until_[successor] = platform_.clock.get_time() + timeouts_.penalty;
    return replica_.operate_server(
        [&](RaftCore& leader, TimePoint now) { leader.transfer_leadership(successor, now); });
  }
}

void VoterManager::improve_configuration(const ReplicatedState& head,
                                         const std::optional<ReplicatedState>& acknowledged) {
  const RaftCore& core = get_core();
  if (!needs_review_ || !core.can_change_configuration() || !head.has_epoch_in_generation()) return;
  const Configuration& current = core.get_configuration();
  const bool is_same_generation = acknowledged && acknowledged->position.generation == head.position.generation;
  // libraft refuses to vote on a server that its own configuration lacks, so a standby must have the entry that adds
  // it.
  const LogIndex required_index =
      std::max(is_same_generation ? acknowledged->position.index : 0, core.get_configuration_index());
  const VoterHealth health{
      .leader = platform_.process.get_node_id(),
      .is_stalled = [this](NodeId id) { return stalled_until_.contains(id); },
      .is_caught_up =
          [&](NodeId id) {
            const LogIndex match_index = core.get_match_index(id);
            return match_index >= required_index && match_index > core.get_snapshot().position.index;
          },
      .has_synced_epoch = [&](NodeId id) { return core.get_match_index(id) >= head.epoch_position.index; }};
  std::optional<Configuration> next = plan_voter_change(current, *head.members, health);
  needs_review_ = next || count_voters(current) < current.size();
  // A change takes effect when it is appended. If most of its voters have died unnoticed, it is never committed, and a
  // restart of the log would need their disks although those of the former voters suffice.
  if (!next || !has_synced_majority(*next, health)) return;
  platform_.process.log(LogLevel::kDebug, fmt::format("voters: {}", format_configuration(*next)));
  // The new server replaces its log file with the snapshot, which must not drop an acknowledged commit from its disk.
  if (next->size() > current.size() && acknowledged) replica_.compact_log(*acknowledged, true);
  replica_.operate_server([&](RaftCore& leader, TimePoint now) { leader.submit_configuration(std::move(*next), now); });
}

std::vector<Server> VoterManager::list_stalled_voters() const {
  std::vector<Server> voters;
  for (const Server& server : get_core().get_configuration()) {
    const auto found = progress_.find(server.id);
    if (!server.is_voter || found == progress_.end()) continue;
    if (found->second.appended.is_late && !found->second.is_within_margin) voters.push_back(server);
  }
  return voters;
}

}  // namespace nudge
