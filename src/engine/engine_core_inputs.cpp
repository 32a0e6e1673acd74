// Messages and the results of reductions on their way to activations, and contributions on their way out.
#include <algorithm>

#include "engine/engine_core.h"

namespace nudge {
namespace {

constexpr std::size_t kMailboxStageCount = 3;
/// No heartbeat is sent while a callback holds the node lock. This many lookups take some milliseconds.
constexpr std::size_t kMaxBacklogLookupCount = 4096;

/// False while a visit owns the execution. The visit that follows drops such a message.
bool is_repeated_message(const Activation& activation, const PatchMessage& message) {
  return activation.phase == Activation::Phase::kInStage && !activation.mailbox.may_await(message) &&
         activation.execution.is_repeated(message);
}

/// True if the mailbox holds more than the messages of a few stages, and more than the size of its patch. A sender can
/// be any number of stages ahead unless it also receives from its destination.
bool is_mailbox_full(const Activation& activation, const PatchMessage& message) {
  const std::size_t count = activation.mailbox.count_messages();
  return count > kMailboxStageCount * (activation.max_port_count + 1) &&
         count * (sizeof message + message.payload.size()) > activation.size_bytes;
}

}  // namespace

bool EngineCore::deliver_message(PatchMessage& message) {
  std::unique_lock<PollingLock> guard;
  const auto [patch, step] = message.destination;
  Activation* activation = ActivationTable::lock_predecessor(table_.find_patch(patch), step, guard);
  // A new epoch repeats the messages to finished activations and stages, which drop them.
  if (activation == nullptr) return table_.find_admitted(message.destination).has_value();
  if (is_repeated_message(*activation, message) || add_message(workers_.get_control(), *activation, message))
    return true;
  // Under the activation's lock, so that a visit that begins the message's stage sees it.
  set_backlog(true);
  queries_.add_backlog_message(std::move(message));
  return true;
}

void EngineCore::prefetch_destination(PatchId patch) const {
  for (const Activation* activation : table_.find_patch(patch)) activation->prefetch_delivery_state();
}

bool EngineCore::add_message(WorkerState& worker, Activation& activation, PatchMessage& message) {
  if (is_mailbox_full(activation, message) &&
      !(activation.phase == Activation::Phase::kInStage && activation.execution.is_received_in_stage(message))) {
    return false;
  }
  activation.mailbox.add_message(std::move(message));
  if (activation.mailbox.is_wait_over()) queue_visit(worker, activation);
  return true;
}

void EngineCore::send_messages(WorkerState& worker, std::span<SentMessage> messages) {
  // Each pass loads what the next one needs, so that the cache misses overlap.
  for (const SentMessage& sent : messages) table_.prefetch_lookup(sent.message.destination.patch);
  worker.destinations.clear();
  for (const SentMessage& sent : messages) {
    const auto activations = worker.destinations.emplace_back(table_.find_patch(sent.message.destination.patch));
    if (!activations.empty()) activations.front()->prefetch_delivery_state();
  }
  const auto try_deliver = [&](std::span<Activation* const> activations, PatchMessage& message) {
    std::unique_lock<PollingLock> guard;
    Activation* destination = ActivationTable::lock_predecessor(activations, message.destination.step, guard);
    if (destination == nullptr) return false;
    const bool may_move = destination->current_step < std::min(last_move_step_, message.destination.step);
    if (may_move && is_remote(worker, message.destination)) return false;
    // A patch that runs again repeats its messages. The check loads more of the destination, so it awaits a backlog.
    const bool has_backlog = destination->mailbox.count_early_messages() > 2 * destination->port_count;
    return (has_backlog && is_repeated_message(*destination, message)) || add_message(worker, *destination, message);
  };
  for (std::size_t index = 0; index < messages.size(); ++index) {
    SentMessage& sent = messages[index];
    if (try_deliver(worker.destinations[index], sent.message)) continue;
    if (sent.sender != nullptr) sent.sender->is_on_border = true;
    if (const std::optional<NodeId> owner = queries_.find_remote_owner(sent.message.destination, worker.owner_cache)) {
      worker.grouper.add_message(*owner, std::move(sent.message), sent.is_deferrable);
    } else {
      worker.ledger->add_message(std::move(sent.message));
    }
  }
  worker.ledger->add_groups(worker.grouper);
}

bool EngineCore::take_backlog_messages(ActivationReference reader) {
  Activation& activation = *reader.activation;
  const std::lock_guard guard(activation.lock);
  // The end of a visit asks again.
  if (activation.serial != reader.serial || activation.phase != Activation::Phase::kInStage) return true;
  const std::span<const StageGraph::Port> ports = activation.execution.get_graph().get_receives();
  std::uint32_t& index = activation.searched_port_count;
  for (std::size_t lookup_count = 0; index < ports.size() && lookup_count < kMaxBacklogLookupCount; ++index) {
    if (activation.execution.has_message(index)) continue;
    ++lookup_count;
    take_backlog_message(activation, {activation.id.step, activation.id.patch, ports[index].peer, ports[index].tag});
  }
  return index == ports.size();
}

void EngineCore::take_backlog_message(Activation& activation, const MessageKey& key) {
  std::optional<PatchMessage> message = queries_.take_backlog_message(key);
  if (!message) return;
  activation.mailbox.add_message(std::move(*message));
  if (activation.mailbox.is_wait_over()) queue_visit(workers_.get_control(), activation);
}

void EngineCore::deliver_loaded_messages(const std::vector<PatchMessage>& messages) {
  for (const PatchMessage& message : messages) {
    const auto [patch, step] = message.destination;
    std::unique_lock<PollingLock> guard;
    Activation* activation = ActivationTable::lock_predecessor(table_.find_patch(patch), step, guard);
    if (activation == nullptr || activation->phase != Activation::Phase::kInStage) continue;
    if (activation->execution.is_received_in_stage(message))
      take_backlog_message(*activation, {step, patch, message.source, message.tag});
  }
}

void EngineCore::add_contribution(WorkerState& worker, Activation& activation, Contribution& contribution) {
  worker.count_changes.add_contribution(contribution.key);
  if (contribution.lifetime == Lifetime::kPersistent) activation.uncommitted_reductions.push_back(contribution.key);
  worker.ledger->add_contribution(contribution, activation.token);
}

bool EngineCore::await_reductions(WorkerState& worker, const Visit& visit) {
  Activation& activation = *visit.activation;
  auto& keys = activation.awaited_keys;
  erase_all(keys);
  bool has_result = false;
  const std::span<const StageGraph::Await> awaits = activation.execution.get_graph().get_awaits();
  for (std::size_t index = 0; index < awaits.size(); ++index) {
    const ReductionKey key = awaits[index].key;
    if (activation.execution.has_reduction(index) || std::ranges::count(keys, key) > 0) continue;
    keys.push_back(key);
    const ResolvedReduction* result = results_.find_result(key);
    has_result |= is_visible_in_step(result, activation.id.step);
    if (result != nullptr || !visit.has_begun_stage) continue;
    std::vector<ReleasedActivation>& waiters = worker.reduction_waiters[key];
    if (waiters.empty()) worker.ledger->awaited_keys.push_back(key);
    waiters.push_back({{&activation, activation.serial}});
  }
  return has_result;
}

void EngineCore::deliver_results() {
  const SafePoint safe_point = enter_safe_point();
  if (results_.is_pruning_due() &&
      results_.erase_results([this](ReductionKey key) { return queries_.find_result(key) == nullptr; })) {
    // An activation may have been about to read an erased result, so all of them register again.
    auto& waiters = workers_.get_control().reduction_waiters;
    for (WorkerState& worker : workers_.get_all()) worker.reduction_waiters.clear();
    for (Activation* live : table_.get_live()) {
      for (const ReductionKey key : live->awaited_keys) waiters[key].push_back({{live, live->serial}});
    }
  }
  for (WorkerState& worker : workers_.get_all()) {
    for (auto entry = worker.reduction_waiters.begin(); entry != worker.reduction_waiters.end();) {
      const ResolvedReduction* result = queries_.find_result(entry->first);
      if (result == nullptr) {
        queries_.load_result(entry++->first);
        continue;
      }
      results_.add_result(*result);
      release_activations(worker, entry->second);
      entry = worker.reduction_waiters.erase(entry);
    }
  }
}

}  // namespace nudge
