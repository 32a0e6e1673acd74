#include "graph/task_replay.h"

#include <array>

namespace nudge {

[[gnu::noinline]] void poison_stack(std::byte poison) {
  std::array<std::byte, 128 * 1024> stack_bytes;
  stack_bytes.fill(poison);
  asm volatile("" : : "r"(stack_bytes.data()) : "memory");
}

Hash128 replay_task(const Application& application, const BufferChain& encoded_execution, TaskIndex task,
                    std::byte poison) {
  auto execution = decode<PatchExecution>(encoded_execution);
  execution.adopt_decoded(application);
  NUDGE_CHECK(task < execution.get_graph().get_tasks().size());
  execution.prepare_task(task);
  TaskOutputs outputs;
  poison_stack(poison);
  execution.run_task(application, task, outputs, poison);
  return execution.hash_task_effects(task, outputs);
}

}  // namespace nudge
