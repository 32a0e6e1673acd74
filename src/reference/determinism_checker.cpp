#include "reference/determinism_checker.h"

#include "graph/task_replay.h"

namespace nudge {
namespace {

Hash128 hash_declarations(const StageGraph& graph) {
  Encoder encoder;
  for (const StageGraph::Task& task : graph.get_tasks()) {
    encoder(task.kernel, task.kind, task.argument, task.accesses.end, task.receives.end, task.sends.end,
            task.awaits.end, task.contributions.end);
  }
  for (const StageGraph::Access& access : graph.get_accesses()) {
    encoder(access.block, access.mode, access.range.offset, access.range.size);
  }
  for (const auto ports : {graph.get_receives(), graph.get_sends()}) {
    for (const StageGraph::Port& port : ports) encoder(port.is_to_merge_target, port.peer, port.tag);
  }
  for (const StageGraph::Await& await : graph.get_awaits()) encoder(await.key);
  for (const ContributionSpec& spec : graph.get_contributions()) encoder(spec);
  for (const StageGraph::Scratch& scratch : graph.get_scratch_blocks()) encoder(scratch.block, scratch.size_bytes);
  return hash_bytes(flatten_chain(encoder.take_chain()).get_bytes());
}

Hash128 hash_stage_outcome(PatchState& state, std::optional<StepEnd> step_end) {
  std::vector<Hash128> hashes{state.create_record({}).hash};
  if (step_end) {
    hashes.push_back({.low = step_end->continues ? 1U : 0U});
    for (PatchState& child : step_end->spawned) hashes.push_back(child.create_record({}).hash);
  }
  return hash_bytes(as_bytes(std::span(hashes)));
}

BufferChain encode_execution(PatchExecution& execution) {
  BufferChain encoded = encode(execution);
  if (execution.has_stage()) execution.prepare_writes();
  return encoded;
}

}  // namespace

DeterminismChecker::DeterminismChecker(const Application& application)
    : application_(application), fork_server_([&application](const BufferChain& request) {
        const auto call = decode<Call>(request);
        return replay_call(application, call, std::byte{0x00}) == call.effects_hash;
      }) {}

void DeterminismChecker::check_initializer(std::uint64_t patch_index) {
  check_call({Function::kInitializePatch, patch_index}, true, [&] {
    return fmt::format("initialize_patch of patch {}", application_.get_initial_patch_id(patch_index));
  });
}

void DeterminismChecker::check_stage_function(PatchExecution& execution, bool is_sampled) {
  const Function function = execution.has_stage() ? Function::kFinishStage : Function::kBuildStage;
  check_call({function, 0, encode_execution(execution)},
             record_first_call(execution.get_id().patch, function, 0) || is_sampled, [&] {
               return execution.describe_call(application_, execution.has_stage() ? "finish_stage" : "build_stage");
             });
}

void DeterminismChecker::check_task(PatchExecution& execution, TaskIndex task, bool is_sampled) {
  const std::uint32_t kernel = execution.get_graph().get_tasks()[task].kernel;
  check_call({Function::kRunTask, task, encode_execution(execution)},
             record_first_call(execution.get_id().patch, Function::kRunTask, kernel) || is_sampled,
             [&] { return execution.describe_task(application_, task); });
}

Hash128 DeterminismChecker::replay_call(const Application& application, const Call& call, std::byte poison) {
  if (call.function == Function::kRunTask) {
    return replay_task(application, call.encoded_execution, static_cast<TaskIndex>(call.index), poison);
  }
  if (call.function == Function::kInitializePatch) {
    poison_stack(poison);
    return PatchState::create_initial(application, call.index).create_record({}).hash;
  }
  auto execution = decode<PatchExecution>(call.encoded_execution);
  execution.adopt_decoded(application);
  poison_stack(poison);
  if (call.function == Function::kFinishStage) {
    return hash_stage_outcome(execution.get_state(), execution.finish_stage(application));
  }
  execution.begin_stage(application);
  return hash_declarations(execution.get_graph());
}

void DeterminismChecker::check_call(Call call, bool needs_new_process,
                                    const std::function<std::string()>& describe_call) {
  call.effects_hash = replay_call(application_, call, std::byte{0x00});
  if (replay_call(application_, call, std::byte{0x7f}) != call.effects_hash) {
    throw_error("{} is nondeterministic: two executions with the same inputs gave different bytes", describe_call());
  }
  if (needs_new_process && !fork_server_.evaluate_request(encode(call))) {
    throw_error(
        "{} is nondeterministic: it gives other bytes, or fails, as the first call of a new process. It depends on "
        "hidden state that an earlier call left, such as a value cached in a SAVE, COMMON, module or static variable",
        describe_call());
  }
}

bool DeterminismChecker::record_first_call(PatchId patch, Function function, std::uint32_t kernel) {
  const std::lock_guard lock(mutex_);
  return first_calls_.emplace(patch, function, kernel).second;
}

}  // namespace nudge
