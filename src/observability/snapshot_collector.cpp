#include "observability/snapshot_collector.h"

#include "observability/timeline_file.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReplyTimeout = 3s;
constexpr Duration kSilentNodeLifetime = 1h;

/// Removes the files that earlier invocations than the one with `status` have left, as on nodes that it lacked.
void remove_earlier_invocations(const StatusReply& status, std::vector<SavedTimeline>& timelines) {
  // Killed nodes leave no file, so the newest ones may be of an earlier invocation.
  if (!has_ended(status.status.state)) {
    const std::optional<Generation> generation = find_resumed_generation(status.variables);
    std::erase_if(timelines,
                  [&](const SavedTimeline& saved) { return !generation || saved.resumed_generation != generation; });
  }
  Epoch first_epoch;
  for (const SavedTimeline& saved : timelines) first_epoch = std::max(first_epoch, saved.totals.first_epoch);
  std::erase_if(timelines, [&](const SavedTimeline& saved) { return saved.totals.first_epoch != first_epoch; });
}

}  // namespace

DashboardSnapshot SnapshotCollector::collect_snapshot() {
  if (cluster_.is_stopped()) {
    const StoredRun run = StoredCluster(directories_).get_run();
    const std::pair position(run.position, run.committed_step);
    if (!stopped_snapshot_ || stopped_position_ != position)
      stopped_snapshot_ = read_stopped_snapshot(cluster_.get_status());
    stopped_position_ = position;
    live_snapshot_.reset();
    timelines_.clear();
    return *stopped_snapshot_;
  }
  stopped_snapshot_.reset();
  DashboardSnapshot snapshot{.cluster = cluster_.get_status(),
                             .end_time = std::chrono::steady_clock::now().time_since_epoch(),
                             .end_date = std::chrono::system_clock::now()};
  // The count is from before the pause, and includes the copies of unreachable nodes.
  if (snapshot.cluster.status.state == RunState::kPaused) snapshot.cluster.min_copies.reset();
  if (snapshot.cluster.members.empty()) return read_stopped_snapshot(snapshot.cluster);
  if (live_snapshot_ && live_snapshot_->cluster.totals.first_epoch != snapshot.cluster.totals.first_epoch)
    timelines_.clear();
  snapshot.silent_names = update_timelines(snapshot.cluster.members);
  snapshot.timelines = list_timelines();
  if (has_ended(snapshot.cluster.status.state) && !snapshot.silent_names.empty()) {
    // The nodes are exiting, and each has written its file first.
    if (directories_.empty()) {
      snapshot.silent_names.clear();
      return live_snapshot_.emplace(std::move(snapshot));
    }
    DashboardSnapshot stopped = read_stopped_snapshot(snapshot.cluster);
    if (stopped.timelines.size() + snapshot.silent_names.size() > snapshot.cluster.members.size()) return stopped;
  }
  return live_snapshot_.emplace(std::move(snapshot));
}

DashboardSnapshot SnapshotCollector::add_last_live_data(StatusReply status) const {
  DashboardSnapshot snapshot = live_snapshot_.value_or(DashboardSnapshot{});
  status.totals = std::move(snapshot.cluster.totals);
  snapshot.silent_names.clear();
  for (const Member& member : snapshot.cluster.members) snapshot.silent_names.push_back(member.name);
  snapshot.cluster = std::move(status);
  return snapshot;
}

std::vector<std::string> SnapshotCollector::update_timelines(const std::vector<Member>& members) {
  std::vector<std::string> silent_names;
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
    if (!replies[rank] && !members[rank].is_draining) silent_names.push_back(timeline.name);
  }
  return silent_names;
}

DashboardSnapshot SnapshotCollector::read_stopped_snapshot(StatusReply status) const {
  DashboardSnapshot snapshot{.cluster = std::move(status)};
  RunTotals& totals = snapshot.cluster.totals;
  std::vector<SavedTimeline> files = read_timeline_files(directories_);
  remove_earlier_invocations(snapshot.cluster, files);
  if (files.empty()) return add_last_live_data(snapshot.cluster);
  const SavedTimeline& newest = *std::ranges::max_element(files, {}, [](const SavedTimeline& saved) {
    return std::pair(saved.totals.step_count, saved.totals.members.elapsed_time);
  });
  totals = newest.totals;
  snapshot.end_date = newest.write_time;
  for (SavedTimeline& saved : files) {
    // A node that was stopped during a pause has written its file before the others.
    saved.timeline.shift_times(saved.totals.members.elapsed_time - totals.members.elapsed_time);
    snapshot.timelines.push_back(std::move(saved.timeline));
  }
  return snapshot;
}

std::vector<NodeTimeline> SnapshotCollector::list_timelines() const {
  std::vector<NodeTimeline> timelines;
  timelines.reserve(timelines_.size());
  for (const auto& [name, timeline] : timelines_) timelines.push_back(timeline);
  return timelines;
}

}  // namespace nudge
