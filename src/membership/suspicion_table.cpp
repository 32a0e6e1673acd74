#include "membership/suspicion_table.h"

#include <algorithm>

#include "membership/overlay.h"

namespace nudge {
namespace {

/// A link's penalty grows by 1 for each second tick of uninterrupted silence, and by 2 for each epoch that loses
/// messages.
constexpr unsigned kEvictionPenalty = 8;

bool may_lose_messages(Symptom symptom) { return symptom == Symptom::kLinkReset || symptom == Symptom::kLinkTimeout; }

}  // namespace

bool SuspicionTable::add_report(NodeId observer, const Suspicion& suspicion, const ReplicatedState& head,
                                TimePoint now) {
  epoch_ = head.epoch;
  std::erase_if(suspects_, [&](const auto& entry) {
    return entry.second.cause.empty() && now - entry.second.report_time > timeouts_.get_report_timeout();
  });
  const auto [entry, is_new] =
      suspects_.emplace(suspicion.suspect, SuspectRecord{.start_time = now, .probe_time = now});
  SuspectRecord& record = entry->second;
  record.report_time = now;
  Suspicion& report = record.reports.emplace(observer, suspicion).first->second;
  if (suspicion.symptom >= report.symptom || report.epoch != epoch_) report = suspicion;
  if (suspicion.suspect == coordinator_) {
    add_probe_reply(coordinator_, now);
    return false;
  }
  if (is_new) {
    if (suspicion.symptom == Symptom::kUnwatched) record.timeout = timeouts_.first_contact;
    // Many probes at once are slow, and many suspects at once suggest that the network is at fault.
    const Duration timeout =
        std::max(timeouts_.get_probe_timeout(), delay_margin_) + timeouts_.batch * (suspects_.size() - 1);
    for (auto& [suspect, other] : suspects_) other.timeout = std::max(other.timeout, timeout);
  }
  const auto is_reset = [](const auto& other) { return other.second.symptom == Symptom::kLinkReset; };
  if (std::ranges::count_if(record.reports, is_reset) >= 2) {
    record.cause = "its connections were reset";
  } else if (now - record.start_time >=
             record.timeout +
                 (has_dissenting_watcher(suspicion.suspect, head) ? timeouts_.get_report_timeout() : Duration{})) {
    record.cause = "it does not respond";
  }
  if (!record.cause.empty() && !finding_time_) finding_time_ = now;
  if (!is_new && now - record.probe_time < timeouts_.get_probe_timeout()) return false;
  record.probe_time = now;
  return true;
}

/// A watcher that is a suspect is excused only if its own watchers agree: a node that receives nothing reports both of
/// its predecessors, one of which watches the other.
bool SuspicionTable::has_dissenting_watcher(NodeId suspect, const ReplicatedState& head) const {
  std::vector<NodeId> suspects{suspect};
  for (std::size_t index = 0; index < suspects.size(); ++index) {
    for (const NodeId watcher : find_ring_successors(head.members->get_sorted_ids(), suspects[index])) {
      if (suspects_.at(suspects[index]).reports.contains(watcher)) continue;
      if (!suspects_.contains(watcher)) return true;
      if (std::ranges::count(suspects, watcher) == 0) suspects.push_back(watcher);
    }
  }
  return false;
}

void SuspicionTable::add_probe_reply(NodeId suspect, TimePoint now) {
  const auto record = suspects_.extract(suspect);
  if (!record) return;
  for (const auto& [observer, suspicion] : record.mapped().reports) {
    const bool is_loss = may_lose_messages(suspicion.symptom);
    if (suspicion.symptom == Symptom::kUnwatched || (is_loss && suspicion.epoch != epoch_)) continue;
    needs_epoch_ |= is_loss;
    penalize_link(observer, suspicion, now);
  }
  if (needs_epoch_ && !finding_time_) finding_time_ = now;
}

void SuspicionTable::penalize_link(NodeId observer, const Suspicion& suspicion, TimePoint now) {
  std::erase_if(links_, [&](const auto& link) { return now > link.second.expiry_time; });
  LinkRecord& link = links_[std::minmax(observer, suspicion.suspect)];
  const bool is_loss = may_lose_messages(suspicion.symptom);
  link.expiry_time = std::max(link.expiry_time, now + (is_loss ? timeouts_.penalty : timeouts_.get_report_timeout()));
  if (link.penalty > 0 &&
      (is_loss ? link.epoch == epoch_ : now - link.time < timeouts_.tick + timeouts_.get_probe_timeout()))
    return;
  link = {link.penalty + (is_loss ? 2 : 1), now, link.expiry_time, epoch_, observer};
  if (link.penalty >= kEvictionPenalty && !finding_time_) finding_time_ = now;
}

unsigned SuspicionTable::sum_penalties(NodeId node) const {
  unsigned sum = 0;
  for (const auto& [ends, link] : links_) sum += ends.first == node || ends.second == node ? link.penalty : 0;
  return sum;
}

void SuspicionTable::erase_links(NodeId node) {
  std::erase_if(links_, [&](const auto& link) { return link.first.first == node || link.first.second == node; });
}

/// An epoch with a failed member commits nothing, so a decision waits for the open cases, for a limited time.
std::optional<TimePoint> SuspicionTable::get_deadline() const {
  if (!finding_time_) return std::nullopt;
  // Nodes that fail together leave in one epoch, and the coordinator reads the replies that are already queued.
  Duration delay = 3 * timeouts_.batch;
  for (const auto& [suspect, record] : suspects_) {
    const bool is_unwatched = record.reports.begin()->second.symptom == Symptom::kUnwatched;
    if (record.cause.empty() && !is_unwatched)
      delay = std::max(delay, 2 * record.timeout + timeouts_.get_report_timeout());
  }
  return *finding_time_ + delay;
}

/// Of the two ends, the one with more failing links leaves, and otherwise the observer. The coordinator stays.
void SuspicionTable::evict_link_ends(EvictionDecision& decision) {
  const auto is_broken = [](const auto& link) { return link.second.penalty >= kEvictionPenalty; };
  for (auto link = std::ranges::find_if(links_, is_broken); link != links_.end();
       link = std::ranges::find_if(links_, is_broken)) {
    NodeId evicted = link->second.observer;
    const NodeId other = evicted == link->first.first ? link->first.second : link->first.first;
    if (evicted == coordinator_ || (other != coordinator_ && sum_penalties(other) > sum_penalties(evicted)))
      evicted = other;
    decision.evictions.emplace(evicted, "a link to another member keeps failing");
    erase_links(evicted);
  }
}

EvictionDecision SuspicionTable::take_decision(TimePoint now) {
  if (get_deadline().value_or(TimePoint::max()) > now) return {};
  EvictionDecision decision{.needs_epoch = std::exchange(needs_epoch_, false)};
  for (const auto& [suspect, record] : suspects_) {
    if (record.cause.empty()) continue;
    decision.evictions.emplace(suspect, record.cause);
    erase_links(suspect);
  }
  evict_link_ends(decision);
  for (const auto& [id, cause] : decision.evictions) {
    suspects_.erase(id);
    for (auto& [suspect, record] : suspects_) record.reports.erase(id);
  }
  std::erase_if(suspects_, [](const auto& entry) { return entry.second.reports.empty(); });
  finding_time_.reset();
  return decision;
}

}  // namespace nudge
