#include "membership/failure_detector.h"

#include <algorithm>

#include "membership/overlay.h"
#include "membership/timing.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// The timeout is this plus three times the peak delay.
constexpr Duration kMinSilenceTimeout = 1250ms;
constexpr std::uint64_t kKeepAliveTickCount = 16;
constexpr Duration kMaxObservedDelay = 2s;
/// Per tick: a half-life of about 17 s.
constexpr double kDelayDecay = 0.98;

}  // namespace

FailureDetector::FailureDetector(Clock& clock, Messenger& messenger)
    : clock_(clock), messenger_(messenger), tick_time_(clock.get_time()) {
  messenger.subscribe<Heartbeat>([this](NodeId source, Heartbeat heartbeat) { receive_heartbeat(source, heartbeat); });
  messenger.subscribe<Probe>([this](NodeId source, Probe /*message*/) { messenger_.send(source, ProbeReply{}); });
}

void FailureDetector::update_peers(const Ledger& ledger) {
  if (std::exchange(epoch_, ledger.epoch) != ledger.epoch) link_failures_.clear();
  std::erase_if(link_tests_, [&](const auto& test) { return ledger.find_member(test.first) == nullptr; });
  const NodeId self = messenger_.get_self();
  const bool is_member = ledger.find_member(self) != nullptr;
  const std::vector<NodeId>& ids = ledger.members->get_sorted_ids();

  const std::vector<NodeId> watched = is_member ? find_ring_predecessors(ids, self) : std::vector<NodeId>{};
  std::erase_if(peers_, [&](const auto& peer) { return std::ranges::count(watched, peer.first) == 0; });
  for (const NodeId id : watched) peers_.emplace(id, Peer{clock_.get_time()});
  std::vector<NodeId> watchers = is_member ? find_ring_successors(ids, self) : std::vector<NodeId>{};
  if (std::exchange(watchers_, watchers) != watchers) messenger_.send_to_all(watchers, Heartbeat{});

  other_voters_.clear();
  if (find_server(ledger.configuration, self) == nullptr) return;
  for (const Server& server : ledger.configuration) {
    if (server.id > self && ledger.find_member(server.id) != nullptr) other_voters_.push_back(server.id);
  }
  messenger_.send_to_all(other_voters_, Heartbeat{});
}

void FailureDetector::handle_tick() {
  const TimePoint now = clock_.get_time();
  // While this node was not running, it could not receive heartbeats.
  const Duration own_delay = std::max(now - std::exchange(tick_time_, now) - kTickInterval, Duration::zero());
  peak_delay_ = std::chrono::duration_cast<Duration>(peak_delay_ * kDelayDecay);
  observe_delay(own_delay);
  for (auto& [id, peer] : peers_) peer.arrival_time = std::min(peer.arrival_time + own_delay, now);
  messenger_.send_to_all(watchers_, Heartbeat{});
  if (++tick_count_ % kKeepAliveTickCount == 0) messenger_.send_to_all(other_voters_, Heartbeat{});
  for (const auto& [id, time] : link_tests_) messenger_.send(id, Heartbeat{.needs_reply = true});
}

void FailureDetector::receive_heartbeat(NodeId source, Heartbeat heartbeat) {
  if (heartbeat.needs_reply) messenger_.send(source, Heartbeat{});
  link_tests_.erase(source);
  const auto found = peers_.find(source);
  if (found == peers_.end()) return;
  const TimePoint now = clock_.get_time();
  if (found->second.has_arrived) observe_delay(now - found->second.arrival_time - kTickInterval);
  found->second = {now, true};
}

void FailureDetector::observe_delay(Duration delay) {
  peak_delay_ = std::max(peak_delay_, std::min(delay, kMaxObservedDelay));
}

bool FailureDetector::add_link_failure(NodeId peer, LinkFailure failure) {
  if (failure == LinkFailure::kTimeout) link_tests_.emplace(peer, clock_.get_time());
  return link_failures_.emplace(peer, failure == LinkFailure::kTimeout ? Symptom::kLinkTimeout : Symptom::kLinkReset)
      .second;
}

std::vector<Suspicion> FailureDetector::get_suspicions() const {
  std::vector<Suspicion> suspicions;
  suspicions.reserve(link_failures_.size());
  for (const auto& [id, symptom] : link_failures_) suspicions.push_back({id, symptom, epoch_});
  for (const auto& [id, peer] : peers_) {
    const Duration timeout = (peer.has_arrived ? kMinSilenceTimeout : kFirstContactTimeout) + 3 * peak_delay_;
    if (tick_time_ - peer.arrival_time > timeout) suspicions.push_back({id, Symptom::kSilence, epoch_});
  }
  for (const auto& [id, time] : link_tests_) {
    if (tick_time_ - time > kFirstContactTimeout) suspicions.push_back({id, Symptom::kSilence, epoch_});
  }
  return suspicions;
}

}  // namespace nudge
