#include "membership/failure_detector.h"

#include <algorithm>

#include "membership/overlay.h"

namespace nudge {
namespace {

/// The longest run of silent predecessors that one node reports.
constexpr std::size_t kMaxWatchDistance = 8;
/// Per tick: a half-life of about 8 s.
constexpr double kDelayDecay = 0.96;
/// The upper bound of an observed delay.
constexpr int kMaxDelayTickCount = 4;
/// The margin of a member that has just rejoined.
constexpr int kRejoinMarginTickCount = 2;

bool has_vacancy(const View& view, const Member& member) {
  return std::ranges::any_of(view.get_roster().vacancies,
                             [&](const auto& vacancy) { return vacancy.second == member.name; });
}

}  // namespace

FailureDetector::FailureDetector(const Platform& platform, Messenger& messenger, const Timeouts& timeouts)
    : clock_(platform.clock),
      network_(platform.network),
      messenger_(messenger),
      timeouts_(timeouts),
      tick_time_(clock_.get_time()) {
  messenger.subscribe<Heartbeat>([this](NodeId source, Heartbeat heartbeat) { receive_heartbeat(source, heartbeat); });
  messenger.subscribe<Probe>([this](NodeId source, Probe /*message*/) { messenger_.send(source, ProbeReply{}); });
}

void FailureDetector::update_peers(const ReplicatedState& state) {
  if (std::exchange(epoch_, state.epoch) != state.epoch) link_failures_.clear();
  update_failover_peers(state);
  const NodeId self = messenger_.get_self();
  const MemberTablePointer former = std::exchange(members_, state.find_member(self) ? state.members : nullptr);
  if (members_ == former) return;
  std::erase_if(silent_peers_, [&](NodeId id) { return !members_ || members_->find_member(id) == nullptr; });
  if (!members_) {
    peers_.clear();
    return watchers_.clear();
  }
  const std::vector<NodeId>& ids = members_->get_sorted_ids();
  if (!former) {
    admission_time_ = clock_.get_time();
    // This node is about to open most of its links, and has measured no delay yet.
    observe_delay(timeouts_.get_scale_margin(ids.size()) / 4);
  }
  const bool is_state_large = get_size_bytes(encode_state(state, false)) > kMaxFrameDataBytes;
  for (const NodeId id : find_ring_predecessors(ids, self)) {
    const Duration extra_timeout = !former ? timeouts_.get_first_contact_timeout(ids.size())
                                   : former->find_member(id) == nullptr ? timeouts_.first_contact
                                                                        : Duration{};
    peers_.emplace(id, Peer{clock_.get_time(), extra_timeout});
    // A new member sends no heartbeats until it has the state.
    if (is_state_large && extra_timeout > Duration{})
      polled_until_[id] = clock_.get_time() + timeouts_.get_state_transfer_timeout();
    if (former && has_vacancy(former->get_view(), *members_->find_member(id)))
      rejoin_times_.emplace(id, clock_.get_time());
  }
  const std::vector<NodeId> watchers = find_ring_successors(ids, self);
  if (std::exchange(watchers_, watchers) != watchers) messenger_.send_to_all(watchers, Heartbeat{});
}

void FailureDetector::update_failover_peers(const ReplicatedState& state) {
  const NodeId self = messenger_.get_self();
  std::vector<NodeId> peers;
  if (find_server(state.configuration, self) != nullptr) {
    peers = find_overlay_heads(state.members->get_sorted_ids());
    for (const Server& server : state.configuration) {
      std::erase(peers, server.id);
      if (server.id > self && state.find_member(server.id) != nullptr) peers.push_back(server.id);
    }
  }
  if (std::exchange(failover_peers_, peers) != peers) messenger_.set_persistent_peers(Protocol::kMembership, peers);
}

void FailureDetector::handle_tick() {
  const TimePoint now = clock_.get_time();
  // While this node was not running, it could not receive heartbeats.
  const Duration own_delay = std::max(now - std::exchange(tick_time_, now) - timeouts_.tick, Duration::zero());
  peak_delay_ = std::chrono::duration_cast<Duration>(peak_delay_ * kDelayDecay);
  observe_delay(own_delay);
  std::erase_if(rejoin_times_, [&](const auto& entry) { return now - entry.second > timeouts_.first_contact; });
  for (auto& [id, peer] : peers_) peer.arrival_time = std::min(peer.arrival_time + own_delay, now);
  messenger_.send_to_all(watchers_, Heartbeat{});
  std::erase_if(polled_until_, [&](const auto& entry) { return now > entry.second || !peers_.contains(entry.first); });
  for (const auto& [id, end_time] : polled_until_) messenger_.send(id, Heartbeat{.needs_reply = true});
  silent_peers_.clear();
  if (!members_) return;
  find_silent_predecessors();
  find_stalled_peers(own_delay);
}

/// A member whose watchers are both silent would be found only in the next epoch. So each run of silent predecessors
/// is followed up to the first member that answers.
void FailureDetector::find_silent_predecessors() {
  std::map<NodeId, Peer> peers;
  for (const NodeId id : find_ring_predecessors(members_->get_sorted_ids(), messenger_.get_self(), kMaxWatchDistance)) {
    if (peers.size() >= kWatcherCount) {
      if (silent_peers_.size() < peers.size()) break;
      messenger_.send(id, Heartbeat{.needs_reply = true});
    }
    const Peer& peer = peers[id] = peers_.emplace(id, Peer{tick_time_}).first->second;
    const Duration overdue_time =
        tick_time_ - peer.arrival_time - timeouts_.get_silence_timeout() - peer.extra_timeout - get_peer_margin(id);
    // One tick before the report, so that a stalled link is rerouted before its far end is evicted.
    if (overdue_time > -timeouts_.tick) network_.probe_link(id);
    if (overdue_time > Duration::zero()) silent_peers_.push_back(id);
  }
  peers_ = std::move(peers);
}

void FailureDetector::find_stalled_peers(Duration own_delay) {
  if (tick_time_ - admission_time_ < timeouts_.get_first_contact_timeout(members_->get_sorted_ids().size())) return;
  for (const LinkStall& stall : network_.check_link_health().stalls) {
    if (stall.duration - own_delay > timeouts_.stall + get_peer_margin(stall.peer) &&
        members_->find_member(stall.peer) != nullptr)
      silent_peers_.push_back(stall.peer);
  }
  std::ranges::sort(silent_peers_);
  silent_peers_.erase(std::ranges::unique(silent_peers_).begin(), silent_peers_.end());
}

void FailureDetector::receive_heartbeat(NodeId source, Heartbeat heartbeat) {
  if (heartbeat.needs_reply) messenger_.send(source, Heartbeat{});
  const auto found = peers_.find(source);
  if (found == peers_.end()) return;
  const TimePoint now = clock_.get_time();
  observe_delay(now - found->second.arrival_time - timeouts_.tick);
  found->second = {now};
  std::erase(silent_peers_, source);
}

void FailureDetector::observe_delay(Duration delay) {
  peak_delay_ = std::max(peak_delay_, std::min(delay, kMaxDelayTickCount * timeouts_.tick));
}

/// The handover of a member with a slow link saturates that link at once, before any late heartbeat is observed.
/// So does the work of one that was evicted for such a link, until the first round of samples has marked it.
Duration FailureDetector::get_peer_margin(NodeId peer) const {
  const Member* member = members_->find_member(peer);
  const bool has_slow_link = member != nullptr && member->slow_resource == Resource::kLink;
  if (has_slow_link) return 2 * kMaxDelayTickCount * timeouts_.tick;
  return std::max(get_delay_margin(),
                  rejoin_times_.contains(peer) ? kRejoinMarginTickCount * timeouts_.tick : Duration{});
}

bool FailureDetector::add_link_failure(NodeId peer, LinkFailure failure) {
  return link_failures_.emplace(peer, failure == LinkFailure::kTimeout ? Symptom::kLinkTimeout : Symptom::kLinkReset)
      .second;
}

std::vector<Suspicion> FailureDetector::get_suspicions() const {
  std::vector<Suspicion> suspicions;
  suspicions.reserve(link_failures_.size() + silent_peers_.size());
  for (const auto& [id, symptom] : link_failures_) suspicions.push_back({id, symptom, epoch_});
  for (const NodeId id : silent_peers_) suspicions.push_back({id, Symptom::kSilence, epoch_});
  return suspicions;
}

}  // namespace nudge
