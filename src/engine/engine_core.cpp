// The steps and inputs of activations. engine_core_visits.cpp has their visits, and engine_core_tasks.cpp their tasks
// in the ready queue.
#include "engine/engine_core.h"

#include <algorithm>

namespace nudge {
namespace {

/// A task that computes less than this per byte of its patch gains from a warm cache, and is not worth lending.
constexpr Duration kLightTaskTimePerByte = std::chrono::nanoseconds(4);
/// A task delays the results of its batch, and the other visits in it.
constexpr Duration kMaxLightTaskTime = std::chrono::milliseconds(5);
/// The ranges of the workers are computed again once one in this many patches is new.
constexpr std::size_t kPatchesPerUnassignedPatch = 8;
constexpr std::size_t kMailboxStageCount = 3;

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

void EngineEffects::clear() {
  messages.clear();
  contributions.clear();
  step_work.clear();
  finished_steps.clear();
  ready_tasks.clear();
  failures.clear();
  late_visit_count = 0;
}

EngineCore::EngineCore(const Application& application, EngineQueries& queries, NodeCounters& counters,
                       std::size_t worker_count, Duration base_light_task_time)
    : application_(application),
      queries_(queries),
      counters_(counters),
      worker_count_(worker_count),
      base_light_task_time_(base_light_task_time),
      visits_(worker_count) {}

Duration EngineCore::get_light_task_time(const Activation& activation) const {
  const auto size_bytes = static_cast<Duration::rep>(activation.size_bytes);
  return base_light_task_time_ + std::min(kLightTaskTimePerByte * size_bytes, kMaxLightTaskTime);
}

Activation& EngineCore::add_activation(ActivationState state) {
  NUDGE_CHECK(!state.execution.has_stage());
  Activation& activation = table_.add_activation(std::move(state));
  activation.runs_inline = false;
  activation.max_port_count = static_cast<std::uint32_t>(activation.neighbors.size());
  ++unassigned_count_;
  gate_activation(activation);
  return activation;
}

void EngineCore::continue_activation(Activation& activation, const Hash128& input_hash) {
  table_.advance_step(activation, activation.execution.get_state().get_token(), input_hash);
  activation.execution.begin_step(activation.id.step);
  activation.visit_time = activation.measurements.longest_task_time;
  activation.runs_inline = activation.visit_time <= get_light_task_time(activation);
  gate_activation(activation);
}

void EngineCore::gate_activation(Activation& activation) {
  table_.update_size(activation);
  cost_model_.begin_step(activation.id.patch, activation.id.step, activation.cost);
  activation.measurements = {};
  activation.phase = Activation::Phase::kGated;
  gated_[activation.id.step].push_back(&activation);
}

ActivationState EngineCore::remove_activation(Activation& activation, std::vector<PatchMessage>& messages) {
  NUDGE_CHECK(activation.visit_list == nullptr && !activation.execution.has_stage());
  if (activation.phase == Activation::Phase::kGated) std::erase(gated_.at(activation.id.step), &activation);
  activation.mailbox.take_messages(messages);
  return table_.remove_activation(activation);
}

void EngineCore::assign_workers() {
  std::vector<std::pair<PatchId, std::size_t>> ids;
  for (const Activation* live : table_.get_live()) ids.emplace_back(live->id.patch, ids.size());
  std::ranges::sort(ids);
  for (std::size_t rank = 0; rank < ids.size(); ++rank) {
    table_.get_live()[ids[rank].second]->worker_index = static_cast<std::uint32_t>(rank * worker_count_ / ids.size());
  }
  unassigned_count_ = 0;
}

void EngineCore::open_steps(Step last_step) {
  // A visit runs the tasks of a patch one after another, so it takes several patches to occupy each worker.
  const bool has_enough_patches = table_.get_live().size() + 2 >= 2 * worker_count_;
  for (; !gated_.empty() && gated_.begin()->first <= last_step; gated_.erase(gated_.begin())) {
    for (Activation* activation : gated_.begin()->second) {
      activation->runs_inline =
          activation->runs_inline && has_enough_patches && !queries_.needs_ready_queue(*activation);
      if (activation->runs_inline && kPatchesPerUnassignedPatch * unassigned_count_ > table_.get_live().size())
        assign_workers();
      activation->phase = Activation::Phase::kQueued;
      erase_all(activation->tasks);
      queue_visit(*activation);
    }
  }
}

std::vector<Activation*> EngineCore::list_gated_after(Step step) const {
  std::vector<Activation*> activations;
  for (auto entry = gated_.upper_bound(step); entry != gated_.end(); ++entry) {
    activations.insert(activations.end(), entry->second.begin(), entry->second.end());
  }
  return activations;
}

void EngineCore::update_load(Activation& activation, Duration task_time) {
  counters_.computed_step = std::max(counters_.computed_step, activation.id.step);
  const bool was_unamortized = activation.load.unamortized_seconds > 0;
  activation.load.add_step(task_time);
  if (was_unamortized && activation.load.unamortized_seconds == 0) --counters_.unprofitable_migrations;
}

bool EngineCore::deliver_message(PatchMessage& message) {
  Activation* activation = table_.find_predecessor(message.destination, Step{});
  // A new epoch repeats the messages to finished activations and stages, which drop them.
  if (activation == nullptr) return table_.find_admitted(message.destination).has_value();
  if (!is_repeated_message(*activation, message)) add_message(*activation, message);
  return true;
}

void EngineCore::add_message(Activation& activation, PatchMessage& message) {
  if (is_mailbox_full(activation, message) &&
      !(activation.phase == Activation::Phase::kInStage && activation.execution.is_received_in_stage(message))) {
    return queries_.add_backlog_message(std::move(message));
  }
  activation.mailbox.add_message(std::move(message));
  if (activation.mailbox.is_wait_over()) queue_visit(activation);
}

void EngineCore::take_backlog_messages(Activation& activation) {
  if (!queries_.has_backlog()) return;
  const std::span<const StageGraph::Port> ports = activation.execution.get_graph().get_receives();
  for (std::size_t index = 0; index < ports.size(); ++index) {
    if (activation.execution.has_message(index)) continue;
    const MessageKey key{activation.id.step, activation.id.patch, ports[index].peer, ports[index].tag};
    if (std::optional<PatchMessage> message = queries_.take_backlog_message(key))
      activation.mailbox.add_message(std::move(*message));
  }
}

void EngineCore::deliver_loaded_inputs() {
  for (Activation* live : table_.get_live()) {
    if (live->phase != Activation::Phase::kInStage) continue;
    take_backlog_messages(*live);
    const auto is_resident = [this](ReductionKey key) { return queries_.find_result(key) != nullptr; };
    if (live->mailbox.is_wait_over() || std::ranges::any_of(live->awaited_keys, is_resident)) queue_visit(*live);
  }
}

void EngineCore::send_messages(std::span<SentMessage> messages) {
  // Each pass loads what the next one needs, so that the cache misses under the node lock overlap.
  for (const SentMessage& sent : messages) table_.prefetch_lookup(sent.message.destination.patch);
  destinations_.clear();
  for (const SentMessage& sent : messages) {
    Activation* destination = table_.find_predecessor(sent.message.destination, last_move_step_);
    if (destination != nullptr) destination->prefetch_delivery_state();
    destinations_.push_back(destination);
  }
  for (const Activation* destination : destinations_) {
    if (destination != nullptr) destination->mailbox.prefetch_next_element();
  }
  for (std::size_t index = 0; index < messages.size(); ++index) {
    if (Activation* destination = destinations_[index]) {
      // A patch that runs again repeats its messages. The check loads more of the destination, so it awaits a backlog.
      const bool has_backlog = destination->mailbox.count_early_messages() > 2 * destination->port_count;
      if (!has_backlog || !is_repeated_message(*destination, messages[index].message))
        add_message(*destination, messages[index].message);
    } else {
      messages[index].sender->is_on_border = true;
      effects_.messages.push_back(std::move(messages[index]));
    }
  }
}

void EngineCore::add_contribution(Activation& activation, Contribution& contribution) {
  table_.count_contribution(contribution);
  if (contribution.lifetime == Lifetime::kPersistent) activation.uncommitted_reductions.push_back(contribution.key);
  effects_.contributions.emplace_back(std::move(contribution), activation.token);
}

void EngineCore::deliver_results() {
  std::erase_if(reduction_waiters_, [this](const auto& entry) {
    if (queries_.find_result(entry.first) == nullptr) return false;
    for (Activation* waiter : entry.second) queue_visit(*waiter);
    return true;
  });
}

std::vector<PatchExecution> EngineCore::list_waiting_executions() const {
  std::vector<PatchExecution> executions;
  for (const Activation* live : table_.get_live()) {
    if (live->id.step > table_.get_oldest_step() || live->phase != Activation::Phase::kInStage) continue;
    if (live->is_running()) continue;
    PatchExecution& execution = executions.emplace_back(live->execution);
    for (const PatchMessage& message : live->mailbox.get_messages()) {
      if (message.destination == live->id) execution.mark_as_arrived(message);
    }
  }
  return executions;
}

}  // namespace nudge
