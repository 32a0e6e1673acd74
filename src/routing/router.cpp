#include "routing/router.h"

#include <algorithm>

#include "base/check.h"

namespace nudge {
namespace {

/// A location of a remote patch is forgotten after this many commits without confirmation.
constexpr std::uint64_t kLocationLifetimeSteps = 4;
/// The last seen holder, and the nodes to which it would have forwarded.
constexpr std::uint16_t kMaxHintCount = 3;

}  // namespace

const Router::Pointer* Router::Entry::find_pointer(Step step) const {
  const auto found = std::find_if(pointers.rbegin(), pointers.rend(),
                                  [step](const Pointer& pointer) { return pointer.version.step <= step; });
  return found == pointers.rend() ? nullptr : &*found;
}

Router::Router(const Platform& platform, Messenger& messenger, const Application& application, LocalDelivery deliver)
    : application_(application),
      self_(messenger.get_self()),
      deliver_(std::move(deliver)),
      relay_(platform, messenger),
      batcher_(platform, relay_) {
  messenger.subscribe<RouteBatch>([this](NodeId, RouteBatch batch) { receive_batch(std::move(batch)); });
}

void Router::on_view(const ViewPointer& view) {
  NUDGE_CHECK(view_ == nullptr || view->get_epoch() > view_->get_epoch());
  homes_ = HomeMap(application_, view, self_);
  if (tiles_ && view_ == nullptr) {
    std::vector<NodeId> owners;
    for (const Member& member : view->get_members()) owners.push_back(member.id);
    tiles_ = TileMap(choose_lattice(application_.get_tile_grid(), view->get_size(), 1), std::move(owners));
  }
  view_ = view;
  for (auto& [patch, entry] : std::exchange(entries_, {})) {
    if (!entry.pointers.empty()) hints_[patch] = {std::move(entry.pointers), {}, entry.confirmed_step};
  }
  relay_.on_view(view);
  batcher_.clear();
}

void Router::on_commit(Step step) {
  // The messages and locations of committed steps are gone.
  NUDGE_CHECK(step >= committed_step_);
  committed_step_ = step;
  absl::erase_if(entries_, [this](auto& entry) { return trim_entry(entry.first, entry.second); });
  absl::erase_if(hints_,
                 [step](const auto& hint) { return hint.second.confirmed_step + kLocationLifetimeSteps <= step; });
  absl::erase_if(finished_activations_, [step](const auto& id) { return id.second <= step; });
}

bool Router::send_message(const PatchMessage& message, std::uint32_t source_move_count, bool is_deferrable) {
  return route_message({.message = message,
                        .source_node = self_,
                        .source_move_count = source_move_count,
                        .is_deferrable = is_deferrable});
}

void Router::resend_message(const PatchMessage& message) { route_message({.message = message}); }

void Router::deliver_early_messages(PatchId patch) {
  if (const auto found = entries_.find(patch); found != entries_.end()) {
    const std::size_t entry_count = entries_.size();
    std::erase_if(found->second.waiting_messages, [this](RoutedMessage& routed) { return deliver_(routed.message); });
    NUDGE_CHECK(entries_.size() == entry_count);  // An insertion by deliver_ would invalidate `found`.
  }
}

void Router::record_location(const PatchLocation& location, bool notifies_home) {
  // Version zero stands for an unknown location, so no message would follow it.
  NUDGE_CHECK(view_ != nullptr && location.version != LocationVersion{});
  if (notifies_home && !homes_.is_own(location.patch)) {
    // After a migration or an end, the former holder still knows. After a birth, messages wait at the home.
    batcher_.add_location(homes_.get_home(location.patch), location, location.version.move_count > 0);
  }
  Entry& entry = entries_[location.patch];
  entry.confirmed_step = std::max(entry.confirmed_step, location.version.step);
  const auto position = std::ranges::find_if(
      entry.pointers, [&](const Pointer& pointer) { return pointer.version.step >= location.version.step; });
  if (position == entry.pointers.end() || position->version.step > location.version.step) {
    entry.pointers.insert(position, {location.version, location.node});
  } else if (position->version < location.version) {
    *position = {location.version, location.node};
  }
  reroute_waiting_messages(entry);
}

void Router::record_end(ActivationId id) {
  record_location({id.patch, {id.step, std::numeric_limits<std::uint64_t>::max()}, NodeId{}}, true);
}

void Router::learn_location(const PatchLocation& location) {
  if (location.node == self_ || location.node == NodeId{}) return;
  Entry& entry = entries_[location.patch];
  const Pointer* known = entry.find_pointer(location.version.step);
  if (known == nullptr || known->node != location.node) return record_location(location, false);
  entry.confirmed_step = std::max(entry.confirmed_step, location.version.step);
}

std::optional<PatchLocation> Router::find_location(ActivationId id) const {
  const auto found = entries_.find(id.patch);
  const Pointer* pointer = found == entries_.end() ? nullptr : found->second.find_pointer(id.step);
  if (pointer == nullptr || pointer->node == NodeId{}) return std::nullopt;
  return PatchLocation{id.patch, pointer->version, pointer->node};
}

void Router::flush() { is_idle_ ? batcher_.flush_all() : batcher_.flush_due(); }

void Router::receive_batch(RouteBatch batch) {
  for (const PatchLocation& location : batch.locations) record_location(location, false);
  for (RoutedMessage& routed : batch.messages) {
    const PatchMessage& message = routed.message;
    learn_location({message.source, {message.destination.step, routed.source_move_count}, routed.source_node});
    route_message(std::move(routed));
  }
  flush();
}

bool Router::route_message(RoutedMessage&& routed) {
  const ActivationId destination = routed.message.destination;
  if (destination.step <= committed_step_ || deliver_(routed.message)) return false;
  if (finished_activations_.contains(std::pair(destination.patch, destination.step))) return false;

  if (routed.source_node != self_ && destination.step <= released_step_) routed.is_deferrable = false;
  Entry& entry = entries_[destination.patch];
  const Pointer* pointer = entry.find_pointer(destination.step);
  const LocationVersion known_version = pointer != nullptr ? pointer->version : LocationVersion{};
  const NodeId known_node = pointer != nullptr ? pointer->node : NodeId{};

  if (known_node != self_ && known_node != NodeId{} && known_version > routed.followed_version) {
    routed.followed_version = known_version;
    routed.is_to_holder = true;
    batcher_.add_message(known_node, std::move(routed));
    return true;
  }
  if (const NodeId hinted_node = pointer == nullptr ? find_hint(routed) : NodeId{}; hinted_node != NodeId{}) {
    ++routed.hint_count;
    batcher_.add_message(hinted_node, std::move(routed));
    return true;
  }
  // Only locations of committed steps are forgotten, so a newer one than is known here names a patch in transit.
  const bool is_in_transit =
      routed.is_to_holder && known_version < routed.followed_version && routed.followed_version.step > committed_step_;
  if (known_node == self_ || is_in_transit || homes_.is_own(destination.patch)) {
    entry.waiting_messages.push_back(std::move(routed));
    return false;
  }
  routed.followed_version = std::max(routed.followed_version, known_version);
  routed.is_to_holder = false;
  routed.hint_count = kMaxHintCount;
  batcher_.add_message(homes_.get_home(destination.patch), std::move(routed));
  return true;
}

NodeId Router::find_hint(const RoutedMessage& routed) const {
  if (routed.hint_count >= kMaxHintCount || routed.followed_version != LocationVersion{}) return {};
  const auto found = hints_.find(routed.message.destination.patch);
  const Pointer* pointer =
      found == hints_.end() ? nullptr : found->second.find_pointer(routed.message.destination.step);
  if (pointer == nullptr && tiles_) {
    const NodeId owner = tiles_->find_owner(application_, routed.message.destination.patch);
    return owner != self_ && view_->find_rank(owner) ? owner : NodeId{};
  }
  return pointer != nullptr && pointer->node != self_ && view_->find_rank(pointer->node) ? pointer->node : NodeId{};
}

void Router::reroute_waiting_messages(Entry& entry) {
  // route_message does not call this function, and inserts no other entry, which would invalidate `entry`.
  NUDGE_CHECK(rerouted_messages_.empty());
  const std::size_t entry_count = entries_.size();
  std::swap(rerouted_messages_, entry.waiting_messages);
  for (RoutedMessage& routed : rerouted_messages_) route_message(std::move(routed));
  NUDGE_CHECK(entries_.size() == entry_count);
  rerouted_messages_.clear();
}

/// Drops what no uncommitted step needs. Returns true if nothing remains.
bool Router::trim_entry(PatchId patch, Entry& entry) const {
  std::erase_if(entry.waiting_messages,
                [this](const RoutedMessage& routed) { return routed.message.destination.step <= committed_step_; });
  // find_pointer needs strictly ascending steps.
  NUDGE_CHECK(std::ranges::adjacent_find(entry.pointers, std::greater_equal(), [](const Pointer& pointer) {
                return pointer.version.step;
              }) == entry.pointers.end());
  if (const Pointer* current = entry.find_pointer(committed_step_ + 1)) {
    entry.pointers.erase(entry.pointers.begin(), current);
  }
  if (!entry.waiting_messages.empty() || entry.confirmed_step + kLocationLifetimeSteps > committed_step_) return false;
  if (entry.pointers.empty()) return true;
  const NodeId node = entry.pointers.back().node;
  return node != self_ && (node == NodeId{} || !homes_.is_own(patch));
}

}  // namespace nudge
