#include "observability/snapshot_collector.h"

#include "observability/timeline_file.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReplyTimeout = 3s;
constexpr Duration kSilentNodeLifetime = 1h;

}  // namespace

DashboardSnapshot SnapshotCollector::collect_snapshot() {
  if (cluster_.is_stopped()) {
    if (!stopped_snapshot_) stopped_snapshot_ = read_stopped_snapshot();
    return *stopped_snapshot_;
  }
  if (std::exchange(stopped_snapshot_, std::nullopt)) timelines_.clear();
  DashboardSnapshot snapshot{.cluster = cluster_.get_status()};
  // The count is from before the pause, and includes the copies of unreachable nodes.
  if (snapshot.cluster.status.state == RunState::kPaused) snapshot.cluster.min_copies.reset();
  if (!snapshot.cluster.members.empty()) update_timelines(snapshot.cluster.members);
  snapshot.timelines = list_timelines();
  return snapshot;
}

void SnapshotCollector::update_timelines(const std::vector<Member>& members) {
  const Duration now = std::chrono::steady_clock::now().time_since_epoch();
  std::erase_if(timelines_, [&](const auto& entry) {
    return entry.second.readings.empty() || now - entry.second.readings.back().time > kSilentNodeLifetime;
  });
  auto replies = cluster_.call_members(members, TimelineRequest{}, kReplyTimeout);
  for (std::size_t rank = 0; rank < members.size(); ++rank) {
    NodeTimeline& timeline = timelines_[members[rank].name];
    if (replies[rank] && !replies[rank]->timeline.readings.empty()) {
      timeline = std::move(replies[rank]->timeline);
      timeline.shift_times(now);
    }
    timeline.name = members[rank].name;
  }
}

DashboardSnapshot SnapshotCollector::read_stopped_snapshot() {
  DashboardSnapshot snapshot{.cluster = cluster_.get_status()};
  RunTotals& totals = snapshot.cluster.totals;
  for (SavedTimeline& saved : read_timeline_files(directories_)) {
    snapshot.timelines.push_back(std::move(saved.timeline));
    if (saved.totals.step_count > totals.step_count) totals = std::move(saved.totals);
  }
  snapshot.cluster.member_count = snapshot.timelines.size();
  // Killed nodes leave no file.
  if (snapshot.timelines.empty()) snapshot.timelines = list_timelines();
  return snapshot;
}

std::vector<NodeTimeline> SnapshotCollector::list_timelines() const {
  std::vector<NodeTimeline> timelines;
  timelines.reserve(timelines_.size());
  for (const auto& [name, timeline] : timelines_) timelines.push_back(timeline);
  return timelines;
}

}  // namespace nudge
