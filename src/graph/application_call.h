// One call of application code, as a CallScope shows it to the reports of crashes and hangs.
#pragma once

#include <string>
#include <vector>

#include "graph/patch_execution.h"
#include "platform/call_scope.h"

namespace nudge {

/// The bytes that a task may overwrite in place, from before it ran.
class InputBackup {
 public:
  /// Replaces this thread's backup. Copies at most `max_size_bytes`.
  [[nodiscard]] static const InputBackup& create_for_task(const PatchExecution& execution, TaskIndex task,
                                                          std::uint64_t max_size_bytes);

  /// False if restore_inputs may leave some of the task's writes.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  void restore_inputs(PatchState& state) const;

  NUDGE_FIELDS(ranges_, bytes_, is_complete_)

 private:
  struct SavedRange {
    BlockId block = 0;
    std::uint64_t block_size_bytes = 0;
    ByteRange range;
    NUDGE_FIELDS(block, block_size_bytes, range.offset, range.size)
  };

  std::vector<SavedRange> ranges_;
  std::string bytes_;
  bool is_complete_ = true;
};

struct ApplicationCall {
  /// Names the function, the patch and the step. If `is_running`, it reads nothing that the call may change.
  [[nodiscard]] std::string describe_call(const Application& application, bool is_running) const;
  [[nodiscard]] Step get_step() const { return execution != nullptr ? execution->get_id().step : Step{1}; }

  const char* function_name;
  const PatchState& state;
  const PatchExecution* execution = nullptr;  ///< Null in initialize_patch.
  TaskIndex task = 0;
  const InputBackup* backup = nullptr;  ///< Null unless the call is a task.
};

}  // namespace nudge
