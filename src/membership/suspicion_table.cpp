#include "membership/suspicion_table.h"

#include <algorithm>

#include "membership/timing.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Nodes that fail together leave in one epoch, and a live suspect has time to answer its probe.
constexpr Duration kBatchDelay = 30ms;
/// For a suspect that one watcher has already missed for a whole timeout.
constexpr Duration kProbeTimeout = 600ms;
/// Reached by 4 resets, 2 timeouts or 4 s of silence, with no more than kPenaltyLifetime between them.
constexpr unsigned kEvictionPenalty = 4;
constexpr Duration kPenaltyLifetime = 20s;
constexpr Duration kSilencePenaltyInterval = 900ms;

}  // namespace

bool SuspicionTable::add_report(NodeId observer, const Suspicion& suspicion, Epoch epoch, TimePoint now) {
  epoch_ = epoch;
  const auto [entry, is_new] = cases_.emplace(suspicion.suspect, Case{now + kFirstContactTimeout});
  Case& record = entry->second;
  const auto [report, is_new_observer] = record.reports.emplace(observer, suspicion);
  if (suspicion.symptom != Symptom::kSilence || report->second.epoch != epoch) report->second = suspicion;
  if (suspicion.symptom == Symptom::kSilence) record.deadline = std::min(record.deadline, now + kProbeTimeout);
  if (is_new_observer && record.reports.size() == 2) record.deadline = std::min(record.deadline, now + kBatchDelay);
  if (suspicion.suspect != coordinator_) return is_new || !is_new_observer;
  add_probe_reply(coordinator_, now);
  return false;
}

void SuspicionTable::add_probe_reply(NodeId suspect, TimePoint now) {
  const auto record = cases_.extract(suspect);
  if (!record) return;
  for (const auto& [observer, suspicion] : record.mapped().reports) {
    const bool is_link_failure = suspicion.symptom != Symptom::kSilence;
    if (is_link_failure && suspicion.epoch != epoch_) continue;
    verdict_.needs_epoch |= is_link_failure;
    penalize_link(observer, suspicion, now);
  }
  if (!verdict_time_ && (verdict_.needs_epoch || !verdict_.evictions.empty())) verdict_time_ = now + kBatchDelay;
}

void SuspicionTable::penalize_link(NodeId observer, const Suspicion& suspicion, TimePoint now) {
  std::erase_if(links_, [&](const auto& link) { return now - link.second.time > kPenaltyLifetime; });
  const NodeId suspect = suspicion.suspect;
  LinkRecord& link = links_[std::minmax(observer, suspect)];
  const bool is_repeat =
      suspicion.symptom == Symptom::kSilence ? now - link.time < kSilencePenaltyInterval : link.epoch == epoch_;
  if (link.penalty > 0 && is_repeat) return;
  link = {link.penalty + (suspicion.symptom == Symptom::kLinkTimeout ? 2 : 1), now, epoch_};
  if (link.penalty < kEvictionPenalty || verdict_.evictions.contains(observer) || verdict_.evictions.contains(suspect))
    return;
  const bool is_observer_evicted =
      suspect == coordinator_ || (observer != coordinator_ && sum_penalties(observer) > sum_penalties(suspect));
  const NodeId evicted = is_observer_evicted ? observer : suspect;
  verdict_.evictions.emplace(evicted, "a link to another member keeps failing");
  verdict_.broken_links.emplace(evicted, is_observer_evicted ? suspect : observer);
}

unsigned SuspicionTable::sum_penalties(NodeId node) const {
  unsigned sum = 0;
  for (const auto& [ends, link] : links_) sum += ends.first == node || ends.second == node ? link.penalty : 0;
  return sum;
}

std::optional<TimePoint> SuspicionTable::get_deadline() const {
  std::optional<TimePoint> deadline = verdict_time_;
  for (const auto& [suspect, record] : cases_) deadline = std::min(record.deadline, deadline.value_or(record.deadline));
  return deadline;
}

Verdict SuspicionTable::take_verdict(TimePoint now) {
  if (get_deadline().value_or(TimePoint::max()) > now) return {};
  for (const auto& [suspect, record] : cases_) {
    if (record.deadline > now + kBatchDelay / 2) continue;
    const bool is_silent = record.reports.begin()->second.symptom != Symptom::kLinkReset;
    verdict_.evictions.emplace(suspect, is_silent ? "it does not respond" : "its connections were reset");
  }
  for (const auto& eviction : verdict_.evictions) {
    const NodeId id = eviction.first;
    cases_.erase(id);
    for (auto& [suspect, record] : cases_) record.reports.erase(id);
    std::erase_if(links_, [&](const auto& link) { return link.first.first == id || link.first.second == id; });
  }
  std::erase_if(cases_, [](const auto& entry) { return entry.second.reports.empty(); });
  verdict_time_.reset();
  return std::exchange(verdict_, {});
}

}  // namespace nudge
