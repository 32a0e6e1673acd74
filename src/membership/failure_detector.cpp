#include "membership/failure_detector.h"

#include <algorithm>

#include "membership/overlay.h"
#include "membership/timing.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// The timeout is this plus three times the peak delay.
constexpr Duration kMinSilenceTimeout = 1400ms;
constexpr Duration kMaxObservedDelay = 2s;
/// Per tick: a half-life of about 14 s.
constexpr double kDelayDecay = 0.98;

}  // namespace

FailureDetector::FailureDetector(Clock& clock, Messenger& messenger)
    : clock_(clock), messenger_(messenger), tick_time_(clock.get_time()) {
  messenger.subscribe<Heartbeat>([this](NodeId source, Heartbeat /*message*/) { receive_heartbeat(source); });
  messenger.subscribe<Probe>([this](NodeId source, Probe /*message*/) { messenger_.send(source, ProbeReply{}); });
}

void FailureDetector::update_peers(const Ledger& ledger) {
  if (std::exchange(epoch_, ledger.epoch) != ledger.epoch) link_failures_.clear();
  const NodeId self = messenger_.get_self();
  std::vector<NodeId> ids;
  if (ledger.find_member(self) != nullptr) ids = find_ring_neighbors(ledger.members->get_sorted_ids(), self);
  if (!ids.empty() && find_server(ledger.configuration, self) != nullptr) {
    for (const Server& server : ledger.configuration) {
      if (server.id != self && ledger.find_member(server.id) != nullptr) ids.push_back(server.id);
    }
  }
  std::erase_if(peers_, [&](const auto& peer) { return std::find(ids.begin(), ids.end(), peer.first) == ids.end(); });
  for (const NodeId id : ids) {
    if (peers_.emplace(id, Peer{clock_.get_time()}).second) messenger_.send(id, Heartbeat{});
  }
}

void FailureDetector::handle_tick() {
  const TimePoint now = clock_.get_time();
  // While this node was not running, it could not hear its peers.
  const Duration own_delay = std::max(now - std::exchange(tick_time_, now) - kTickInterval, Duration::zero());
  peak_delay_ = std::chrono::duration_cast<Duration>(peak_delay_ * kDelayDecay);
  observe_delay(own_delay);
  for (auto& [id, peer] : peers_) {
    peer.arrival_time = std::min(peer.arrival_time + own_delay, now);
    messenger_.send(id, Heartbeat{});
  }
}

void FailureDetector::receive_heartbeat(NodeId source) {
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
  return suspicions;
}

}  // namespace nudge
