#include "routing/router.h"

#include "base/check.h"
#include "scheduler/cost_function.h"

namespace nudge {
namespace {

std::uint64_t count_message_bytes(const PatchMessage& message) { return sizeof message + message.payload.size(); }

}  // namespace

Router::Router(const Platform& platform, Messenger& messenger, const Application& application, SpillFiles& spill_files,
               std::uint64_t resident_traffic_bytes, Callbacks callbacks)
    : platform_(platform),
      application_(application),
      messenger_(messenger),
      spill_files_(spill_files),
      self_(messenger.get_self()),
      callbacks_(std::move(callbacks)),
      batcher_(platform, std::bind_front(&Router::send_batch, this), callbacks_.find_held_step),
      retained_(spill_files, resident_traffic_bytes, callbacks_.count_state_bytes),
      backlog_(spill_files, resident_traffic_bytes, callbacks_.on_backlog_load),
      send_window_(messenger, spill_files, callbacks_.on_congestion_end),
      deliveries_(messenger),
      replayer_(platform.clock, messenger, retained_, deliveries_,
                {std::bind_front(&Router::route_traffic, this), std::bind_front(&Router::receive_batch, this),
                 [this] { return is_idle_; }, [this] { return spill_files_.is_congested(); },
                 [this] { return backlog_.get_size_bytes(); }}) {
  messenger.subscribe<DecompressedBatch>(
      [this](NodeId sender, DecompressedBatch message) { receive_batch(sender, std::move(message.batch)); });
  messenger.subscribe<RouteBatch>(std::bind_front(&Router::receive_batch, this));
}

void Router::on_view(const ViewPointer& view) {
  NUDGE_CHECK(view_ == nullptr || view->get_epoch() > view_->get_epoch());
  view_ = view;
  deliveries_.on_view(*view);
  replayer_.on_view();
  send_window_.on_view();
  known_step_ = std::min(known_step_, newest_step_);
  interrupted_step_ = std::max(batcher_.get_newest_stage().step, committed_step_ + 1);
  batcher_.clear();
}

void Router::on_commit(Step step) {
  NUDGE_CHECK(step >= committed_step_);
  committed_step_ = step;
  for (; !traffic_.empty() && traffic_.begin()->first <= step; traffic_.erase(traffic_.begin())) {
    for (const auto& [patch, messages] : traffic_.begin()->second.early_messages) {
      for (const PatchMessage& message : messages) early_bytes_ -= count_message_bytes(message);
    }
  }
  retained_.drop_steps_through(step);
  backlog_.drop_steps_through(step);
  deliveries_.on_commit();
}

void Router::set_table(TileTable table) {
  NUDGE_CHECK(table.epoch == view_->get_epoch() && table.last_step >= known_step_ && !table.maps.empty());
  const bool is_first_of_epoch = !has_table();
  table_ = std::move(table);
  known_step_ = table_.last_step;
  if (is_first_of_epoch) replayer_.start_replay();
}

NodeId Router::find_owner(ActivationId id) const {
  NUDGE_CHECK(id.step <= known_step_ && !table_.maps.empty());
  return owner_cache_.find_owner(application_, table_, id);
}

void Router::send_group(MessageGroup group) {
  if (group.step <= committed_step_) return;
  // A new epoch keeps the surviving owners of these steps, so a message that one of them has need not be sent again.
  NUDGE_CHECK(group.step <= newest_step_);
  retained_.add_group(group);
  if (has_table()) batcher_.add_group(std::move(group));
}

void Router::send_state(const ActivationSummary& summary, BufferChain encoded_state) {
  NUDGE_CHECK(is_remote(summary.id) && summary.id.step > committed_step_);
  newest_step_ = std::max(newest_step_, summary.id.step);
  const SentState sent{summary.id, std::move(encoded_state), find_owner(summary.id)};
  if (has_table()) batcher_.add_state(sent.recipient, {sent.encoded_state});
  retained_.add_state(sent);
  traffic_[summary.id.step].sent_states.push_back(summary);
}

void Router::deliver_early_messages(PatchId patch, Step first_step, Step last_step) {
  for (auto traffic = traffic_.lower_bound(first_step); traffic != traffic_.end() && traffic->first <= last_step;
       ++traffic) {
    if (auto early = traffic->second.early_messages.extract(patch)) {
      for (PatchMessage& message : early.mapped()) {
        early_bytes_ -= count_message_bytes(message);
        callbacks_.deliver_message(message);
      }
    }
  }
}

Step Router::get_last_step_of_owners(Step step) const {
  const auto next_version = table_.maps.upper_bound(step);
  return next_version == table_.maps.end() ? known_step_ : std::min(known_step_, next_version->first - 1);
}

std::vector<ActivationSummary> Router::list_sent_states(Step step) const {
  const auto traffic = traffic_.find(step);
  return traffic == traffic_.end() ? std::vector<ActivationSummary>() : traffic->second.sent_states;
}

void Router::flush() {
  batcher_.set_idle(is_idle_);
  is_idle_ ? batcher_.flush_all() : batcher_.flush_due();
}

void Router::send_batch(NodeId peer, RouteBatch batch) {
  batch.mark = deliveries_.create_mark(peer, replayer_.has_unsent_parts() ? 0 : retained_.get_last_serial());
  if (!batch.groups.empty()) callbacks_.on_batch(true, batch.groups.front().step, peer, batch.mark.batch_index);
  const CostFunction cost(platform_.network.get_link_estimate(), platform_.executor.get_worker_count());
  const auto compressed = compressor_.compress_batch(batch, cost.estimate_seconds({.transferred_bytes = 1}));
  compressed ? messenger_.send(peer, *compressed) : messenger_.send(peer, batch);
  send_window_.count_batch(peer, batch);
}

void Router::receive_batch(NodeId sender, RouteBatch batch) {
  deliveries_.receive_mark(sender, batch.mark);
  if (!batch.messages.empty())
    callbacks_.on_batch(false, batch.messages.front().destination.step, sender, batch.mark.batch_index);
  for (const RoutedState& state : batch.states) callbacks_.deliver_state(state);
  constexpr std::size_t kPrefetchDistance = 8;
  std::vector<PatchMessage>& messages = batch.messages;
  for (std::size_t index = 0; index < messages.size() + kPrefetchDistance; ++index) {
    if (index < messages.size()) callbacks_.prefetch_destination(messages[index].destination.patch);
    if (index >= kPrefetchDistance) receive_message(std::move(messages[index - kPrefetchDistance]));
  }
}

void Router::receive_message(PatchMessage message) {
  const auto [patch, step] = message.destination;
  if (step <= committed_step_ || callbacks_.deliver_message(message)) return;
  if (early_bytes_ > retained_.get_resident_limit() / 2) return add_backlog_message(std::move(message));
  early_bytes_ += count_message_bytes(message);
  traffic_[step].early_messages[patch].push_back(std::move(message));
}

void Router::add_backlog_message(PatchMessage message) {
  // A slice would keep its whole batch alive.
  message.payload = Buffer::copy_from(message.payload.get_bytes());
  const MessageKey key{message.destination.step, message.destination.patch, message.source, message.tag};
  const std::uint64_t payload_bytes = message.payload.size();
  backlog_.add_value(key, std::move(message), payload_bytes);
}

std::optional<PatchMessage> Router::take_backlog_message(const MessageKey& key) {
  const PatchMessage* resident = backlog_.find_resident(key);
  if (resident == nullptr) {
    backlog_.load_value(key);
    return std::nullopt;
  }
  PatchMessage message = *resident;
  message.payload = Buffer::copy_from(resident->payload.get_bytes());
  backlog_.erase_value(key);
  return message;
}

std::map<NodeId, RouteBatch> Router::route_traffic(const SentTraffic& traffic,
                                                   const std::function<bool(NodeId)>& is_delivered) const {
  std::map<NodeId, RouteBatch> batches;
  for (const SentState& sent : traffic.states) {
    if (sent.id.step <= committed_step_ || is_delivered(sent.recipient)) continue;
    batches[find_owner(sent.id)].states.push_back(
        {sent.encoded_state, view_->find_rank(sent.recipient) ? Step{} : interrupted_step_});
  }
  for (const MessageGroup& group : traffic.groups) {
    if (group.step <= committed_step_ || is_delivered(group.recipient)) continue;
    for (PatchMessage& message : group.decode_messages())
      batches[find_owner(message.destination)].messages.push_back(std::move(message));
  }
  return batches;
}

}  // namespace nudge
