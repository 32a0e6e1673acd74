#include "membership/control_tree.h"

#include <algorithm>
#include <tuple>

#include "membership/overlay.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxJoinerChildCount = 24;
/// A node that has a parent but no coordinator probes one member in this many ticks.
constexpr std::uint64_t kSearchTickCount = 8;
/// A node that is being added may meet another starting node first. It has this long to find the coordinator.
constexpr std::uint64_t kMaxConflictTickCount = 4;
/// A refused node stays for this many ticks, in which the refusal reaches its descendants.
constexpr std::uint64_t kRefusalTickCount = 3;

/// Among roots without a coordinator, the one that knows the latest state to start from is best.
auto rank_starting_root(const Route& route) {
  return std::tuple(route.root_source_rank, ~route.root_handover_count, ~route.root_seed_index);
}

/// Greater is better. Earlier seeds win among equals, and then lower ids, as in the overlay.
auto rank_root(const Route& route) {
  return std::tuple(route.root.generation, route.root.term, rank_starting_root(route), ~route.path.front().value);
}

/// True if the sender is still a member of an invocation whose end `stored` has.
bool has_missed_outcome(const Advertisement& sender, const StoredLog& stored) {
  return sender.authority == Authority::kMember && !sender.route.has_coordinator() && stored.state &&
         stored.state->outcome != Outcome::kNone && sender.acknowledged_step < stored.state->committed_step;
}

}  // namespace

ControlTree::ControlTree(const Platform& platform, Messenger& messenger, const ControlOptions& options,
                         const std::optional<ReplicatedState>& state, const StoredLog& stored,
                         ControlTreeCallbacks callbacks)
    : platform_(platform),
      messenger_(messenger),
      options_(options),
      state_(state),
      stored_(stored),
      callbacks_(std::move(callbacks)),
      self_(messenger.get_self()),
      join_list_(options, self_),
      guard_(platform.process, state, stored,
             [this] { return is_member() && get_leaderless_time() < options_.timeouts.first_contact; }),
      route_(build_own_route()),
      coordinator_loss_time_(platform.clock.get_time()),
      seed_timer_(platform.clock, [this] { probe_seeds(); }),
      seed_retry_delay_(options_.timeouts.batch),
      orphan_timer_(platform.clock, [this] { probe_as_orphan(); }) {
  messenger.subscribe<Advertisement>(
      [this](NodeId source, const Advertisement& m) { receive_advertisement(source, m); });
  messenger.subscribe<Subscribe>([this](NodeId source, Subscribe m) { receive_subscription(source, std::move(m)); });
  messenger.subscribe<RouteUpdate>([this](NodeId source, const RouteUpdate& m) { receive_route(source, m); });
  messenger.subscribe<Redirect>([this](NodeId source, const Redirect& m) { receive_redirect(source, m); });
  messenger.subscribe<Unsubscribe>([this](NodeId source, Unsubscribe /*message*/) { children_.erase(source); });
}

void ControlTree::handle_tick(Duration delay_margin) {
  const TimePoint now = platform_.clock.get_time();
  ++tick_count_;
  refuse_if_settings_conflict();
  exit_if_start_is_refused();
  std::erase_if(children_, [&](const auto& child) {
    return now - child.second.arrival_time >
           options_.timeouts.get_tree_expiry_time() + delay_margin + get_joiner_margin();
  });
  std::erase_if(unreachable_until_, [&](const auto& entry) { return entry.second < now; });
  if (parent_ && now > parent_->deadline + delay_margin) return drop_parent(true);
  if (!parent_) return probe_for_parent();

  const bool is_renewal_due =
      !parent_->confirmation_time || now - *parent_->confirmation_time > 3 * options_.timeouts.tick / 2;
  if (is_renewal_due && now >= parent_->retry_time) send_subscription();
  seek_preferred_parent();
  if (get_leaderless_time() > options_.timeouts.get_election_grace_period() && is_member() &&
      tick_count_ % kSearchTickCount == 0) {
    const std::vector<NodeId>& ids = state_->members->get_sorted_ids();
    messenger_.send(ids[platform_.process.generate_random() % ids.size()], build_advertisement(true));
  }
}

void ControlTree::handle_link_failure(NodeId peer, const Address& address) {
  seed_retry_times_.erase(address);
  if (peer == NodeId{}) {
    if (parent_ || seed_retry_delay_ >= options_.timeouts.tick || seed_timer_.is_pending()) return;
    return seed_timer_.start(std::exchange(seed_retry_delay_, seed_retry_delay_ * 3 / 2));
  }
  children_.erase(peer);
  if (get_parent() == peer) return drop_parent(true);
  if (find_preferred_parent() != peer) return;
  unreachable_until_[peer] = platform_.clock.get_time() + options_.timeouts.get_tree_expiry_time();
  seek_preferred_parent();
}

void ControlTree::seek_preferred_parent() {
  const std::optional<NodeId> preferred = find_preferred_parent();
  if (preferred && preferred != get_parent()) messenger_.send(*preferred, build_advertisement(true));
}

/// The peers may be between parents themselves, so the probes are repeated until the tick takes over.
void ControlTree::probe_as_orphan() {
  if (parent_ || route_.has_coordinator()) return;
  probe_for_parent();
  if (orphan_retry_delay_ < options_.timeouts.tick)
    orphan_timer_.start(std::exchange(orphan_retry_delay_, 2 * orphan_retry_delay_));
}

void ControlTree::probe_for_parent() {
  probe_seeds();
  if (route_.has_coordinator()) return;
  const Advertisement advertisement = build_advertisement(true);
  if (!is_member()) {
    if (!is_fallback_due()) return;
    const std::optional<ReplicatedState>& state = state_ ? state_ : stored_.state;
    if (!state || state->configuration.empty()) return;
    const Server& voter = state->configuration[(self_.value + tick_count_) % state->configuration.size()];
    if (voter.address != options_.address) messenger_.send_to_address(voter.address, advertisement);
    return;
  }
  const std::vector<NodeId>& ids = state_->members->get_sorted_ids();
  std::set<NodeId> peers;
  for (const NodeId id : find_ring_successors(ids, self_)) peers.insert(id);
  for (const NodeId id : find_ring_predecessors(ids, self_)) peers.insert(id);
  // The voters keep links to the heads. Other orphans try one voter a tick, so that the voters get no burst of first
  // contacts when many parents fail.
  const Configuration& voters = state_->configuration;
  if (!find_unexcluded_parent()) {
    for (const Server& voter : voters) peers.insert(voter.id);
  } else if (!voters.empty() && get_leaderless_time() > options_.timeouts.tick / 2) {
    peers.insert(voters[(self_.value + tick_count_) % voters.size()].id);
  }
  if (get_leaderless_time() > options_.timeouts.get_election_grace_period())
    peers.insert(ids[platform_.process.generate_random() % ids.size()]);
  peers.erase(self_);
  messenger_.send_to_all({peers.begin(), peers.end()}, advertisement);
  seek_preferred_parent();
}

void ControlTree::probe_seeds() {
  if (parent_) return;
  if (route_.has_coordinator()) return announce_to_seeds();
  if (options_.join_addresses.empty()) return;
  if (is_member() && get_leaderless_time() < options_.timeouts.get_election_grace_period()) return;
  send_to_seed(join_list_.find_entry_seed(), build_advertisement(true));
  // That seed may be gone for good.
  if (is_fallback_due()) send_to_seed(join_list_.find_fallback_seed(tick_count_), build_advertisement(true));
}

/// So that a seed that lost its disk finds the run instead of founding another.
void ControlTree::announce_to_seeds() {
  Advertisement advertisement = build_advertisement(false);
  for (const SeedList& seeds : collect_seed_lists(state_, options_.join_addresses)) {
    advertisement.announced_list = seeds;
    if (!is_own_address(seeds.front())) send_to_seed(seeds.front(), advertisement);
    send_to_seed(find_outside_seed(seeds), advertisement);
  }
  // The nodes that a paused coordinator lacks may know only the other seeds.
  if (announcement_.state != RootState::kPaused) return;
  advertisement.announced_list = select_founding_seeds(options_.join_addresses);
  send_to_seed(join_list_.find_fallback_seed(tick_count_), advertisement);
}

void ControlTree::send_to_seed(const std::optional<Address>& seed, Advertisement advertisement) {
  const TimePoint now = platform_.clock.get_time();
  if (!seed || now < seed_retry_times_[*seed]) return;
  seed_retry_times_[*seed] = now + 3 * get_joiner_margin();
  advertisement.seed_address = *seed;
  if (route_.has_coordinator()) return messenger_.announce_to_address(*seed, advertisement);
  messenger_.send_to_address(*seed, advertisement);
}

void ControlTree::probe_address(const Address& address) {
  if (!parent_ && !route_.has_coordinator()) messenger_.send_to_address(address, build_advertisement(true));
}

bool ControlTree::is_own_address(const Address& address) const {
  const std::vector<Address>& seeds = options_.join_addresses;
  const std::size_t index = join_list_.get_own_index();
  return address == options_.address || (index < seeds.size() && seeds[index] == address);
}

/// Visits the `seeds` after the first, one on each tick. Returns nothing if that one is a member.
std::optional<Address> ControlTree::find_outside_seed(const SeedList& seeds) const {
  const std::size_t index = tick_count_ % seeds.size();
  if (index == 0 || !is_member()) return std::nullopt;
  const bool is_outside =
      std::ranges::count(state_->members->get_view().get_members(), seeds[index], &Member::address) == 0;
  return is_outside ? std::optional(seeds[index]) : std::nullopt;
}

/// Other addresses than the entry seed are tried late and at different times, so that a starting cluster does not
/// connect all of its nodes to each of them.
bool ControlTree::is_fallback_due() const {
  const std::uint64_t turn =
      std::min<std::uint64_t>(join_list_.get_own_index(), mix_bits(self_.value) % (options_.expected_node_count + 1));
  return is_founder() ||
         get_leaderless_time() >= options_.timeouts.tick / 2 + turn * 2 * options_.timeouts.margin_per_node;
}

void ControlTree::set_announcement(RootAnnouncement announcement) {
  announcement_ = std::move(announcement);
  if (!parent_) return set_route(build_own_route());
  if (announcement_.generation == Generation{}) return;
  const NodeId former_parent = parent_->id;
  drop_parent(false);
  advertise_to({former_parent});
}

void ControlTree::advertise_to(const std::vector<NodeId>& peers) {
  messenger_.send_to_all(peers, build_advertisement(false));
}

void ControlTree::receive_advertisement(NodeId source, const Advertisement& advertisement) {
  if (is_address_reused(advertisement.identity, advertisement.announced_list, options_)) return;
  join_list_.claim_address(advertisement.seed_address);
  if (!parent_) set_route(build_own_route());
  if (source == self_) return;
  seed_retry_times_.erase(advertisement.address);
  handle_other_history(source, advertisement);
  const bool is_same_identity = advertisement.identity == options_.run_identity &&
                                advertisement.invocation_identity == options_.invocation_identity;
  if (is_same_identity && is_usable_route(advertisement.route, advertisement.acknowledged_step) &&
      announcement_.generation == Generation{} && source != get_parent()) {
    const bool is_better = rank_root(advertisement.route) > rank_root(route_);
    // A joiner that was redirected waits for its new parent.
    const bool is_waiting = parent_ && !parent_->confirmation_time && route_.path.size() == 1;
    if ((is_better && !is_waiting) ||
        (source == find_preferred_parent() && rank_root(advertisement.route) == rank_root(route_))) {
      const std::optional<NodeId> former_parent = get_parent();
      adopt_parent(source, advertisement.address);
      set_route(advertisement.route);
      if (is_better && former_parent) advertise_to({*former_parent});
      return;
    }
  }
  if (advertisement.needs_reply && is_route_confirmed()) messenger_.send(source, build_advertisement(false));
  if (!is_same_identity && !resolve_scale_conflict(advertisement)) refuse_if_outranked(advertisement);
  if (!advertisement.needs_reply && !advertisement.route.has_coordinator()) close_probe_link(source);
}

/// A seed would otherwise keep a link to each node that has probed it, until the idle timeout.
void ControlTree::close_probe_link(NodeId peer) {
  if (options_.expected_node_count <= JoinList::kFanOut || state_ || route_.has_coordinator()) return;
  if (parent_ && parent_->id != peer && !has_child(peer)) platform_.network.disconnect(peer);
}

void ControlTree::handle_other_history(NodeId source, const Advertisement& advertisement) {
  if (!advertisement.route.has_coordinator()) return;
  if (advertisement.authority == Authority::kMember && advertisement.identity == options_.run_identity) {
    if (const std::optional<std::string> reason = guard_.find_stop_reason(advertisement))
      return callbacks_.on_superseded(*reason);
  }
  if (guard_.can_follow_coordinator(advertisement.route.root, advertisement.acknowledged_step)) return;
  if (is_member() && advertisement.acknowledged_step < get_acknowledged_step()) advertise_to({source});
  guard_.log_other_history(advertisement);
}

bool ControlTree::resolve_scale_conflict(const Advertisement& advertisement) {
  const ScaleClaim own = get_scale_claim();
  const ScaleClaim& other = advertisement.scale_claim;
  if (other.scale == own.scale) return false;
  const bool is_outranked = std::pair(other.source, advertisement.authority) > std::pair(own.source, get_authority());
  if (!is_outranked || !options_.adopt_scale || get_authority() > Authority::kFounder) return other.source < own.source;
  // The directories hold two runs. The one whose scale this node has adopted gets the time to restart its log first.
  if (own.source == ScaleSource::kStoredRun && advertisement.authority != Authority::kMember &&
      get_leaderless_time() < options_.timeouts.absent_voter + options_.timeouts.startup) {
    return true;
  }
  platform_.process.log(LogLevel::kInfo,
                        fmt::format("restarting with the scale {} of {}", other.scale, advertisement.address));
  options_.adopt_scale(other);
  platform_.process.restart();
  return true;
}

void ControlTree::refuse_if_outranked(const Advertisement& advertisement) {
  const bool is_reply = !advertisement.needs_reply;
  std::string difference = describe_identity_difference(advertisement.identity, options_.run_identity);
  if (difference.empty() && has_missed_outcome(advertisement, stored_)) return;
  // No disk records the invocation identity, so among equals it is that of the tree that this node would join.
  const bool is_tie_lost = difference.empty() && advertisement.authority == get_authority() &&
                           (!is_member() || advertisement.route.root.generation > state_->position.generation) &&
                           is_usable_route(advertisement.route, advertisement.acknowledged_step) &&
                           rank_root(advertisement.route) > rank_root(route_);
  const bool is_outranked = advertisement.authority > get_authority() || is_tie_lost;
  if (!is_outranked || (!is_reply && advertisement.authority != Authority::kMember)) return;
  if (difference.empty())
    difference = describe_identity_difference(advertisement.invocation_identity, options_.invocation_identity);
  platform_.process.exit(ExitCode::kFailed,
                         fmt::format("this node does not match the run at {}: {}", advertisement.address, difference));
}

std::string ControlTree::find_settings_conflict() const {
  if (!route_.root_settings || is_member()) return {};
  return describe_settings_conflict(*route_.root_settings, options_.settings_request);
}

void ControlTree::refuse_if_settings_conflict() {
  const std::string conflict = find_settings_conflict();
  conflict_tick_count_ = conflict.empty() ? 0 : conflict_tick_count_ + 1;
  if (conflict_tick_count_ < kMaxConflictTickCount) return;
  platform_.process.exit(ExitCode::kFailed,
                         fmt::format("this node's settings differ from those of the node that is starting the run: {}. "
                                     "Start all nodes with the same options",
                                     conflict));
}

void ControlTree::exit_if_start_is_refused() {
  if (route_.has_coordinator() || is_member()) refusal_.reset();
  refusal_tick_count_ = refusal_ ? refusal_tick_count_ + 1 : 0;
  if (refusal_ && refusal_tick_count_ >= kRefusalTickCount) platform_.process.exit(ExitCode::kFailed, *refusal_);
}

void ControlTree::receive_subscription(NodeId source, Subscribe subscription) {
  if (!subscription.is_member && !children_.contains(source)) {
    std::vector<NodeId> joiners;
    for (const auto& [id, child] : children_) {
      if (!child.subscription.is_member) joiners.push_back(id);
    }
    if (joiners.size() >= kMaxJoinerChildCount) {
      const NodeId target = joiners[redirect_count_++ % joiners.size()];
      return messenger_.send(source, Redirect{target, children_.at(target).subscription.address});
    }
  }
  const Child& child = children_[source] = {std::move(subscription), platform_.clock.get_time()};
  if (is_route_confirmed()) send_route(source, child);
}

void ControlTree::receive_route(NodeId source, const RouteUpdate& update) {
  if (!parent_ || source != parent_->id) return messenger_.send(source, Unsubscribe{});
  if (!is_usable_route(update.route, update.acknowledged_step)) return drop_parent(false);
  if (!update.route.has_coordinator() && rank_starting_root(build_own_route()) > rank_starting_root(update.route)) {
    drop_parent(false);
    return advertise_to({source});
  }
  parent_->deadline = platform_.clock.get_time() + options_.timeouts.get_parent_timeout() + get_joiner_margin();
  parent_->retry_time = {};
  parent_->confirmation_time = TimePoint{update.echoed_time};
  const bool had_position = parent_->route_position.has_value();
  // A node is not behind by the entries that are on their way to it.
  if (!update.is_log_in_flight || !had_position || !update.route_position)
    parent_->route_position = update.route_position;
  const Route former_route = route_;
  set_route(update.route);
  if (route_ == former_route && had_position != update.route_position.has_value()) {
    for (const auto& [id, child] : children_) send_route(id, child);
  }
  callbacks_.on_parent_position(update.is_log_in_flight ? LogPosition{} : update.state_position);
}

void ControlTree::receive_redirect(NodeId source, const Redirect& redirect) {
  if (source != get_parent() || redirect.id == self_) return;
  parent_.reset();
  if (!is_member()) platform_.network.disconnect(source);
  adopt_parent(redirect.id, redirect.address);
  set_route(build_own_route());
}

void ControlTree::adopt_parent(NodeId id, const Address& address) {
  if (parent_) messenger_.send(parent_->id, Unsubscribe{});
  // A member that changes parents within a tree stays current, as the new parent advertised the same root.
  const Parent former = parent_ && route_.has_coordinator() ? *parent_ : Parent{};
  parent_ = {id, address, platform_.clock.get_time() + options_.timeouts.first_contact + get_joiner_margin() / 2,
             former.confirmation_time, former.route_position};
  send_subscription();
}

void ControlTree::drop_parent(bool is_unreachable) {
  if (!parent_) return;
  if (is_unreachable) {
    unreachable_until_[parent_->id] = platform_.clock.get_time() + options_.timeouts.get_tree_expiry_time();
  } else {
    messenger_.send(parent_->id, Unsubscribe{});
  }
  parent_.reset();
  seed_retry_times_.clear();
  set_route(build_own_route());
  orphan_retry_delay_ = 4 * options_.timeouts.batch;
  orphan_timer_.start(Duration::zero());
}

/// `route` is this node's own or its parent's.
void ControlTree::set_route(Route route) {
  if (route.path.back() != self_) route.path.push_back(self_);
  if (route == route_) return;
  if (route_.has_coordinator()) coordinator_loss_time_ = platform_.clock.get_time();
  if (route.path.front() != route_.path.front()) conflict_tick_count_ = 0;
  route_ = std::move(route);
  if (route_.has_coordinator()) {
    handover_count_ = 0;
    is_of_earlier_invocation_ = false;
  }
  if (route_.root.is_refusal) refusal_ = route_.root.reason;
  for (const auto& [id, child] : children_) send_route(id, child);
  callbacks_.on_route_change();
}

void ControlTree::send_subscription() {
  if (!parent_) return;
  parent_->retry_time = platform_.clock.get_time() + get_joiner_margin();
  messenger_.send(parent_->id, Subscribe{platform_.clock.get_time().time_since_epoch(), options_.address, is_member()});
}

void ControlTree::send_route(NodeId id, const Child& child) {
  const LogPosition position = state_ ? state_->position : LogPosition{};
  std::optional<LogPosition> route_position = parent_ ? parent_->route_position : position;
  if (route_position) route_position = std::max(*route_position, position);
  messenger_.send(id, RouteUpdate{route_, child.subscription.send_time, position, route_position,
                                  get_acknowledged_step(), callbacks_.is_log_in_flight(id)});
}

Advertisement ControlTree::build_advertisement(bool needs_reply) const {
  return {route_,
          options_.address,
          options_.run_identity,
          get_authority(),
          needs_reply,
          {},
          options_.invocation_identity,
          get_acknowledged_step(),
          get_scale_claim()};
}

Route ControlTree::build_own_route() const {
  Route route{announcement_, is_member() ? kUnlistedIndex : join_list_.get_own_index(), {self_}};
  if (!route.has_coordinator()) route.root_handover_count = handover_count_;
  if (!is_member() && !route.has_coordinator()) {
    route.root_settings = options_.settings_request;
    route.root_source_rank = options_.start_sources.rank;
  }
  if (is_of_earlier_invocation_ && !route.has_coordinator()) route.root_source_rank = {.mount_rank = -1};
  return route;
}

bool ControlTree::is_usable_route(const Route& route, Step sender_step) const {
  if (route.path.empty() || std::find(route.path.begin(), route.path.end(), self_) != route.path.end()) return false;
  return !route.has_coordinator() || guard_.can_follow_coordinator(route.root, sender_step);
}

/// False on a node that was paused, until its parent or its voters have answered a new message.
bool ControlTree::is_route_confirmed() const {
  if (!route_.has_coordinator()) return true;
  if (!parent_) return callbacks_.has_quorum();
  const TimePoint now = platform_.clock.get_time();
  return parent_->confirmation_time ? now - *parent_->confirmation_time < options_.timeouts.get_parent_timeout()
                                    : now < parent_->deadline;
}

bool ControlTree::is_route_unanswered() const {
  return parent_ && !(parent_->confirmation_time && is_route_confirmed());
}

bool ControlTree::is_current() const {
  if (!route_.has_coordinator() || !state_ || state_->position.generation != route_.root.generation) return false;
  return is_route_confirmed() &&
         (!parent_ || (parent_->route_position && state_->position >= *parent_->route_position));
}

Duration ControlTree::get_leaderless_time() const {
  return route_.has_coordinator() ? Duration::zero() : platform_.clock.get_time() - coordinator_loss_time_;
}

std::optional<NodeId> ControlTree::find_preferred_parent() const {
  if (!is_member() || announcement_.generation != Generation{}) return std::nullopt;
  if (const std::optional<NodeId> parent = find_unexcluded_parent()) return parent;
  if (route_.has_coordinator() && !unreachable_until_.contains(route_.path.front())) return route_.path.front();
  return std::nullopt;
}

/// The parent in the overlay without the unreachable and the degraded members, or nothing if that is the coordinator.
std::optional<NodeId> ControlTree::find_unexcluded_parent() const {
  return find_overlay_parent(state_->members->get_sorted_ids(), self_, [this](NodeId id) {
    return unreachable_until_.contains(id) || state_->members->find_member(id)->is_degraded();
  });
}

/// A seed may have a backlog of first contacts, which timeouts and repeated messages would only lengthen.
Duration ControlTree::get_joiner_margin() const {
  return is_member() || route_.has_coordinator() ? Duration::zero()
                                                 : options_.timeouts.get_scale_margin(options_.expected_node_count);
}

Authority ControlTree::get_authority() const {
  if (is_member()) return Authority::kMember;
  if (stored_.state || state_) return Authority::kStoredRun;
  if (options_.start_sources.has_matching_archive) return Authority::kArchivedRun;
  return is_founder() ? Authority::kFounder : Authority::kNone;
}

ScaleClaim ControlTree::get_scale_claim() const {
  const ScaleClaim& claim = options_.scale_claim;
  return {claim.scale, get_authority() > Authority::kFounder ? ScaleSource::kStoredRun : claim.source};
}

std::optional<NodeId> ControlTree::get_parent() const { return parent_ ? std::optional(parent_->id) : std::nullopt; }

std::vector<NodeId> ControlTree::get_children() const {
  std::vector<NodeId> ids;
  ids.reserve(children_.size());
  for (const auto& [id, child] : children_) ids.push_back(id);
  return ids;
}

std::optional<Address> ControlTree::find_address(NodeId peer) const {
  if (parent_ && parent_->id == peer) return parent_->address;
  const auto child = children_.find(peer);
  return child == children_.end() ? std::nullopt : std::optional(child->second.subscription.address);
}

}  // namespace nudge
