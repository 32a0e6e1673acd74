// The part of `reference --check` that finds application code whose result depends on more than its argument.
#pragma once

#include <mutex>
#include <set>
#include <tuple>

#include "graph/patch_execution.h"
#include "reference/fork_server.h"

namespace nudge {

/// Repeats each call on copies of its patch, with different garbage in payloads and on the stack. A value that the code
/// cached at its first call is the same in those repetitions. So some calls are also made as the first call of a new
/// process: the first of each function on each patch, and those with `is_sampled`.
///
/// The methods are thread-safe, and throw Error that names the call.
class DeterminismChecker {
 public:
  /// Before any patch is initialized.
  explicit DeterminismChecker(const Application& application);

  void check_initializer(std::uint64_t patch_index);
  /// Before the next of build_stage and finish_stage.
  void check_stage_function(PatchExecution& execution, bool is_sampled);
  /// Before `task` runs.
  void check_task(PatchExecution& execution, TaskIndex task, bool is_sampled);

 private:
  enum class Function : std::uint8_t { kInitializePatch, kBuildStage, kRunTask, kFinishStage };
  struct Call {
    Function function = Function::kInitializePatch;
    std::uint64_t index = 0;  ///< Of the initial patch, or of the task.
    BufferChain encoded_execution;
    Hash128 effects_hash;
    NUDGE_FIELDS(function, index, encoded_execution, effects_hash)
  };

  [[nodiscard]] static Hash128 replay_call(const Application& application, const Call& call, std::byte poison);
  void check_call(Call call, bool needs_new_process, const std::function<std::string()>& describe_call);
  /// Returns false if the call was recorded before.
  [[nodiscard]] bool record_first_call(PatchId patch, Function function, std::uint32_t kernel);

  const Application& application_;
  ForkServer fork_server_;
  std::mutex mutex_;
  std::set<std::tuple<PatchId, Function, std::uint32_t>> first_calls_;
};

}  // namespace nudge
