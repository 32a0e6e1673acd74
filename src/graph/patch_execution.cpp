#include "graph/patch_execution.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <atomic>
#include <set>
#include <tuple>

#include "base/check_mode.h"
#include "graph/application_call.h"
#include "graph/application_scope.h"
#include "graph/finishing_stage.h"
#include "graph/running_task.h"

namespace nudge {
namespace {

/// These bound the time of verify_large_inputs, at about 50 us per MiB. See journal/input-writes.md.
constexpr std::uint64_t kMaxVerifiedChunksPerBlock = 4;
constexpr std::uint64_t kMaxVerifiedBytesPerStep = 1 << 20;

void clear_bytes(MutableBytes bytes) { std::fill_n(bytes.data(), bytes.size(), std::byte{}); }

/// PatchEditor::read_block declares nothing, so any block may have been changed through it.
void verify_all_blocks(const Application& application, const PatchState& state) {
  for (BlockId block = 0; block < state.get_block_count(); ++block) {
    if (state.verify_unchanged_chunks(block, ~std::uint64_t{0}, 0)) continue;
    throw_error("write to an input: {} changed outside the ranges of write_block", describe_block(application, block));
  }
}

}  // namespace

void PatchExecution::begin_step(Step step) {
  step_ = step;
  stage_index_ = 0;
  output_token_ = state_.get_token();
  has_merge_target_ = false;
  mark_ = StepMark::kNone;
  has_stage_ = false;
  declarations_.clear();
  verified_bytes_ = 0;
}

void PatchExecution::begin_stage(const Application& application) {
  build_graph(application);
  has_stage_ = true;
  is_task_done_.assign(graph_.get_tasks().size(), 0);
  is_scratch_allocated_.assign(graph_.get_scratch_blocks().size(), 0);
  erase_all(messages_);
  messages_.resize(graph_.get_receives().size());
  erase_all(reductions_);
  reductions_.resize(graph_.get_awaits().size());
  for (const StageGraph::Scratch& scratch : graph_.get_scratch_blocks()) state_.clear_block(scratch.block);
  count_blockers();
  prepare_writes();
}

void PatchExecution::adopt_decoded(const Application& application, std::optional<std::byte> poison) {
  state_.adopt_decoded();
  unpack_block_pieces(poison);
  if (!has_stage_) return;
  build_graph(application);
  if (is_task_done_.size() != graph_.get_tasks().size() || messages_.size() != graph_.get_receives().size() ||
      reductions_.size() != graph_.get_awaits().size() ||
      is_scratch_allocated_.size() != graph_.get_scratch_blocks().size()) {
    throw_error("{} is nondeterministic: two calls declared different tasks",
                describe_call(application, "build_stage"));
  }
  for (Input& input : reductions_) align_buffer(input.payload, alignof(double));
  count_blockers();
  prepare_writes();
}

void PatchExecution::prepare_writes() {
  for (const StageGraph::Access& access : graph_.get_accesses()) {
    if (access.mode != AccessMode::kRead && !is_task_done(access.task))
      state_.prepare_write(access.block, access.range);
  }
}

std::optional<StepEnd> PatchExecution::finish_stage(const Application& application) {
  verify_large_inputs(application);
  try {
    const ApplicationCall call{"finish_stage", state_, this};
    const CallScope call_scope(call);
    settle_tokens();
    state_.unshare_descriptor();
    FinishingStage stage(*this);
    const ApplicationScope scope;
    application.finish_stage(stage);
    if (is_check_mode()) verify_all_blocks(application, state_);
    std::optional<StepEnd> step_end = stage.take_step_end();
    has_stage_ = false;
    ++stage_index_;
    return step_end;
  } catch (...) {
    rethrow_application_error(describe_call(application, "finish_stage"));
  }
}

void PatchExecution::add_to_summary(const Token& token, const StepEnd& step_end, StepSummary& summary) const {
  declarations_.add_to_summary(get_id(), token, summary);
  if (step_end.continues) summary.add_successor(state_.get_id(), false);
  for (const PatchState& child : step_end.spawned) summary.add_successor(child.get_id(), true);
}

bool PatchExecution::deliver_message(PatchMessage& message, std::vector<TaskIndex>& ready_tasks) {
  const Buffer* payload = &message.payload;
  bool is_received = false;
  const std::span<const StageGraph::Port> ports = graph_.get_receives();
  graph_.get_receive_table().visit_ports(message.source, message.tag, [&](std::uint32_t index) {
    is_received = true;
    Input& input = messages_[index];
    if (!input.is_filled) {
      // A copy would wait for the cache line of the reference count.
      payload == & message.payload ? input.payload = std::move(message.payload) : input.payload = *payload;
      input.is_filled = true;
      input.token = message.token;
      payload = &input.payload;
      release_blocker(ports[index].task, ready_tasks);
    } else if (blocker_counts_[ports[index].task] > 0 && input.payload != *payload) {
      ++blocker_counts_[ports[index].task];  // It never runs, so the step cannot commit.
      throw_error(
          "two executions of patch {} in step {} disagree: they sent different bytes to patch {} with tag {}. "
          "A task is nondeterministic, or two patches have the id {}",
          message.source, step_, state_.get_id(), message.tag, message.source);
    }
  });
  return is_received || declarations_.has_receive(message.source, message.tag);
}

bool PatchExecution::is_repeated(const PatchMessage& message) const {
  return message.destination.step == step_ && declarations_.has_receive(message.source, message.tag) &&
         !is_received_in_stage(message);
}

bool PatchExecution::is_received_in_stage(const PatchMessage& message) const {
  if (message.destination.step != step_) return false;
  bool is_of_current_stage = false;
  graph_.get_receive_table().visit_ports(message.source, message.tag,
                                         [&](std::uint32_t) { is_of_current_stage = true; });
  return is_of_current_stage;
}

void PatchExecution::mark_as_arrived(const PatchMessage& message) {
  graph_.get_receive_table().visit_ports(message.source, message.tag,
                                         [this](std::uint32_t index) { messages_[index].is_filled = true; });
}

MessageWait PatchExecution::get_message_wait() const {
  MessageWait wait{step_};
  const std::span<const StageGraph::Port> ports = graph_.get_receives();
  for (std::uint32_t index = 0; index < ports.size();) {
    const TaskIndex task = ports[index].task;
    const std::uint32_t first_index = index;
    std::uint32_t missing_count = 0;
    for (; index < ports.size() && ports[index].task == task; ++index) {
      if (messages_[index].is_filled) continue;
      ++missing_count;
      wait.min_tag = std::min(wait.min_tag, ports[index].tag);
      wait.max_tag = std::max(wait.max_tag, ports[index].tag);
    }
    if (missing_count == 0 || missing_count < blocker_counts_[task]) continue;
    // One message fills both ports if the task declares it twice.
    const bool has_repeated_port = graph_.get_receive_table().find_repeated_port({first_index, index}) != nullptr;
    wait.message_count = std::min(wait.message_count, has_repeated_port ? 1 : missing_count);
  }
  return wait;
}

void PatchExecution::deliver_reduction(std::size_t await_index, const Buffer& values,
                                       std::vector<TaskIndex>& ready_tasks) {
  missing_reduction_count_ -= has_reduction(await_index) ? 0 : 1;
  reductions_[await_index] = {.is_filled = true, .payload = values};
  release_blocker(graph_.get_awaits()[await_index].task, ready_tasks);
}

void PatchExecution::prepare_task(TaskIndex task) {
  const auto accesses = graph_.get_accesses(task);
  for (std::size_t index = 0; index < is_scratch_allocated_.size(); ++index) {
    const StageGraph::Scratch& scratch = graph_.get_scratch_blocks()[index];
    if (std::ranges::find(accesses, scratch.block, &StageGraph::Access::block) == accesses.end()) continue;
    const std::atomic_ref is_allocated(is_scratch_allocated_[index]);
    if (is_allocated.load(std::memory_order_acquire) != 0) continue;
    const std::lock_guard guard(scratch_mutex_);
    if (is_allocated.load(std::memory_order_relaxed) != 0) continue;
    // resize_block keeps the bytes that the block has.
    state_.exchange_block_data(scratch.block, Buffer::allocate(scratch.size_bytes));
    const MutableBytes bytes = state_.resize_block(scratch.block, scratch.size_bytes, Lifetime::kStep);
    if (scratch.creator == StageGraph::kNoIndex) clear_bytes(bytes.subspan(scratch.part_bytes));
    is_allocated.store(1, std::memory_order_release);
  }
  for (const StageGraph::Access& access : accesses) {
    if (access.is_scratch_part) clear_bytes(state_.get_prepared_bytes(access.block, access.range));
  }
}

void PatchExecution::run_task(const Application& application, TaskIndex task, TaskOutputs& outputs,
                              std::optional<std::byte> poison, std::uint64_t max_backup_bytes) {
  try {
    const ApplicationCall call{"run_task", state_, this, task,
                               &InputBackup::create_for_task(*this, task, max_backup_bytes)};
    const CallScope call_scope(call);
    RunningTask context(*this, task, outputs, poison);
    const InputGuard guard = context.guard_inputs();
    const AuditScope audit_scope(poison.has_value());
    const ApplicationScope scope;
    application.run_task(context);
    guard.verify_inputs(application);
  } catch (...) {
    rethrow_application_error(describe_task(application, task));
  }
}

void PatchExecution::complete_task(TaskIndex task, std::vector<TaskIndex>& ready_tasks) {
  is_task_done_[task] = 1;
  --unfinished_task_count_;
  const IndexRange receives = graph_.get_tasks()[task].receives;
  for (std::uint32_t index = receives.begin; index < receives.end; ++index) messages_[index].payload = {};
  graph_.visit_successors(task, [&](TaskIndex successor) { release_blocker(successor, ready_tasks); });
}

Hash128 PatchExecution::hash_task_effects(TaskIndex task, const TaskOutputs& outputs) const {
  Hash128 hash;
  std::uint64_t seed = 0;
  for (const StageGraph::Access& access : graph_.get_accesses()) {
    if (access.task == task && access.mode != AccessMode::kRead) {
      const ConstBytes bytes = state_.get_block_bytes(access.block);
      const ByteRange range = clamp_range(access.range, bytes.size());
      hash += hash_bytes(bytes.subspan(range.offset, range.size), mix_bits(++seed));
    }
  }
  for (const PatchMessage& message : outputs.messages)
    hash += hash_bytes(message.payload.get_bytes(), mix_bits(++seed));
  for (const Contribution& part : outputs.contributions)
    hash += hash_bytes(as_bytes(std::span(part.values)), mix_bits(++seed));
  return hash;
}

std::string PatchExecution::describe_task(const Application& application, TaskIndex task) const {
  const StageGraph::Task& spec = graph_.get_tasks()[task];
  return describe_call(application,
                       fmt::format("task {}({})", application.get_kernel_name(spec.kernel), spec.argument));
}

std::string PatchExecution::describe_call(const Application& application, std::string_view function_name) const {
  const std::string coordinates = application.describe_patch(state_.get_id(), state_.get_descriptor());
  return fmt::format("{} of patch {} in step {}, stage {}{}", function_name, state_.get_id(), step_, stage_index_,
                     coordinates.empty() ? "" : fmt::format(" ({})", coordinates));
}

std::string PatchExecution::describe_missing_inputs(const Application& application) const {
  for (TaskIndex task = 0; has_stage_ && task < graph_.get_tasks().size(); ++task) {
    const StageGraph::Task& spec = graph_.get_tasks()[task];
    std::string inputs;
    for (std::uint32_t index = spec.receives.begin; index < spec.receives.end; ++index) {
      const StageGraph::Port& port = graph_.get_receives()[index];
      if (!messages_[index].is_filled)
        inputs += fmt::format(", the message with tag {} from patch {}", port.tag, port.peer);
    }
    for (std::uint32_t index = spec.awaits.begin; index < spec.awaits.end; ++index) {
      const ReductionKey key = graph_.get_awaits()[index].key;
      if (!has_reduction(index)) inputs += fmt::format(", reduction round {} of step {}", key.round, key.step);
    }
    if (!inputs.empty()) return fmt::format("{} waits for{}", describe_task(application, task), inputs.substr(1));
  }
  return {};
}

bool PatchExecution::is_awaiting_message() const {
  return has_stage_ && !std::ranges::all_of(messages_, &Input::is_filled);
}

bool PatchExecution::is_awaiting_reduction() const { return has_stage_ && missing_reduction_count_ > 0; }

std::uint64_t PatchExecution::count_input_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const Input& input : messages_) size_bytes += input.payload.size();
  return size_bytes;
}

void PatchExecution::build_graph(const Application& application) {
  try {
    const ApplicationCall call{"build_stage", state_, this};
    const CallScope call_scope(call);
    graph_.clear();
    const ApplicationScope scope;
    application.build_stage(get_stage_info(), graph_);
    graph_.index_ports();
    if (!has_stage_) declarations_.add_stage(graph_, step_);
    for (const StageGraph::Access& access : graph_.get_accesses()) state_.reserve_block(access.block);
    for (const StageGraph::Scratch& scratch : graph_.get_scratch_blocks()) state_.reserve_block(scratch.block);
    for (const auto& [task, key] : graph_.get_awaits()) {
      if (key.step > step_ || key.step == Step{} || key.step + kMaxReductionLag < step_) {
        throw_error(
            "it awaits a reduction of step {}, but only this step and the {} before it, from step 1, are allowed",
            key.step, kMaxReductionLag);
      }
    }
  } catch (...) {
    rethrow_application_error(describe_call(application, "build_stage"));
  }
}

void PatchExecution::count_blockers() {
  const std::span<const StageGraph::Task> tasks = graph_.get_tasks();
  blocker_counts_.resize(tasks.size());
  for (TaskIndex task = 0; task < tasks.size(); ++task) blocker_counts_[task] = tasks[task].predecessor_count;
  unfinished_task_count_ = 0;
  for (TaskIndex task = 0; task < tasks.size(); ++task) {
    if (is_task_done(task)) {
      graph_.visit_successors(task, [this](TaskIndex successor) { --blocker_counts_[successor]; });
    } else {
      ++unfinished_task_count_;
    }
  }
  for (std::size_t index = 0; index < messages_.size(); ++index) {
    if (!messages_[index].is_filled) ++blocker_counts_[graph_.get_receives()[index].task];
  }
  missing_reduction_count_ = 0;
  for (std::size_t index = 0; index < reductions_.size(); ++index) {
    if (reductions_[index].is_filled) continue;
    ++blocker_counts_[graph_.get_awaits()[index].task];
    ++missing_reduction_count_;
  }
}

void PatchExecution::release_blocker(TaskIndex task, std::vector<TaskIndex>& ready_tasks) {
  if (--blocker_counts_[task] == 0) ready_tasks.push_back(task);
}

void PatchExecution::settle_tokens() {
  for (const StageGraph::Port& port : graph_.get_sends()) {
    if (!port.is_to_merge_target) continue;
    if (std::exchange(has_merge_target_, true)) throw_error("sends_to_merge_target was declared twice in one step");
    output_token_ = {};
    declarations_.add_merge_edge({state_.get_id(), port.peer});
  }
  std::set<Token> merged_tokens;
  for (auto input = messages_.begin(); input != messages_.end(); ++input) {
    // Several tasks may have received the same message.
    if (input->token == Token{} || !merged_tokens.insert(input->token).second) continue;
    if (has_merge_target_)
      throw_error("the patch became a merge target in or after the stage in which it used sends_to_merge_target");
    output_token_ += input->token;
    declarations_.add_merge_edge({graph_.get_receives()[input - messages_.begin()].peer, state_.get_id()});
  }
}

std::span<const double> PatchExecution::find_reduction(ReductionKey key, IndexRange awaits) const {
  for (std::uint32_t index = awaits.begin; index < awaits.end; ++index) {
    if (graph_.get_awaits()[index].key == key) return view_as<double>(reductions_[index].payload.get_bytes());
  }
  throw_error("undeclared access: reduction round {} of step {} was not declared with awaits", key.round, key.step);
}

void PatchExecution::verify_large_inputs(const Application& application) {
  for (BlockId count = 0; count < state_.get_block_count() && verified_bytes_ < kMaxVerifiedBytesPerStep; ++count) {
    const auto block = static_cast<BlockId>((step_.value + count) % state_.get_block_count());
    const auto is_read = [block](const StageGraph::Access& access) {
      return access.block == block && access.mode == AccessMode::kRead;
    };
    if (state_.get_block_bytes(block).size() <= InputGuard::kMaxWholeInputBytes ||
        std::ranges::none_of(graph_.get_accesses(), is_read))
      continue;
    if (const auto hashed_bytes =
            state_.verify_unchanged_chunks(block, kMaxVerifiedChunksPerBlock, get_sample_seed())) {
      verified_bytes_ += *hashed_bytes;
      continue;
    }
    std::set<std::string> kernel_names;
    for (const StageGraph::Access& access : graph_.get_accesses()) {
      if (is_read(access)) kernel_names.insert(application.get_kernel_name(graph_.get_tasks()[access.task].kernel));
    }
    throw_error(
        "write to an input: {} changed without a declared write, in or before {}. `reference --check` names the task",
        describe_block(application, block),
        describe_call(application, fmt::format("kernel {}", fmt::join(kernel_names, " or "))));
  }
}

std::string describe_waits(const Application& application, std::vector<PatchExecution> executions) {
  constexpr std::size_t kMaxLineCount = 3;
  std::ranges::sort(executions, {}, [](const PatchExecution& execution) {
    return std::tuple(!execution.is_awaiting_message(), execution.get_stage_info().stage_index, execution.get_id());
  });
  std::vector<std::string> lines;
  for (const PatchExecution& execution : executions) {
    if (lines.size() == kMaxLineCount) break;
    std::string line = execution.describe_missing_inputs(application);
    if (!line.empty()) lines.push_back(std::move(line));
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace nudge
