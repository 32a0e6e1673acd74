#include "telemetry/member_history.h"

#include <algorithm>
#include <set>

namespace nudge {

void MemberHistory::add_time(Duration time, bool is_paused) {
  const double added_time_s = to_seconds(time) * static_cast<double>(worker_count);
  elapsed_time += time;
  worker_time_s += added_time_s;
  if (is_paused) paused_worker_time_s += added_time_s;
}

void MemberHistory::add_view(const View* previous_view, const View& view, std::optional<Duration> loss_time) {
  if (previous_view != nullptr) {
    for (const Member& member : previous_view->get_members()) {
      const std::optional<Rank> rank = view.find_rank(member.id);
      if (member.is_draining || (rank && !view.get_members()[*rank].is_draining)) continue;
      events.push_back({rank ? elapsed_time : loss_time.value_or(elapsed_time),
                        rank ? MemberEvent::Kind::kDrained : MemberEvent::Kind::kLost, member.name,
                        member.worker_count});
      if (rank) continue;
      ++missing_count;
      // The pause has counted the node as a member.
      const double absent_time_s = to_seconds(elapsed_time - loss_time.value_or(elapsed_time)) * member.worker_count;
      worker_time_s = std::max(0.0, worker_time_s - absent_time_s);
      paused_worker_time_s = std::max(0.0, paused_worker_time_s - absent_time_s);
    }
    std::ranges::stable_sort(events, {}, &MemberEvent::time);
  }
  node_count = worker_count = 0;
  for (const Member& member : view.get_members()) {
    if (member.is_draining) continue;
    ++node_count;
    worker_count += member.worker_count;
    if (previous_view == nullptr || previous_view->find_rank(member.id)) continue;
    events.push_back({elapsed_time, MemberEvent::Kind::kJoined, member.name, member.worker_count});
    if (missing_count > 0) --missing_count;
  }
  if (events.size() > kMaxEventCount) events.erase(events.begin(), events.end() - kMaxEventCount);
}

void MemberHistory::set_pause_reason(const std::string& reason) {
  if (pause_events.empty() ? reason.empty() : reason == pause_events.back().reason) return;
  if (pause_events.size() == kMaxPauseEventCount) pause_events.erase(pause_events.begin());
  pause_events.push_back({elapsed_time, reason});
}

std::vector<std::string> MemberHistory::list_missing_names() const {
  std::set<std::string> seen_names;
  std::vector<std::string> names;
  for (auto event = events.rbegin(); event != events.rend() && names.size() < missing_count; ++event) {
    if (seen_names.insert(event->name).second && event->kind == MemberEvent::Kind::kLost) names.push_back(event->name);
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace nudge
