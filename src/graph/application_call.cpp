#include "graph/application_call.h"

#include <algorithm>

namespace nudge {

const InputBackup& InputBackup::create_for_task(const PatchExecution& execution, TaskIndex task,
                                                std::uint64_t max_size_bytes) {
  thread_local InputBackup backup;
  backup.ranges_.clear();
  backup.bytes_.clear();
  backup.is_complete_ = true;
  const StageGraph& graph = execution.get_graph();
  for (const StageGraph::Access& access : graph.get_accesses(task)) {
    if (access.mode == AccessMode::kRead || graph.is_created_by(access.block, task)) continue;
    if (access.mode == AccessMode::kWriteDisjoint) {
      // Other tasks may be writing the block. A scratch block that they share is their output.
      backup.is_complete_ &=
          std::ranges::count(graph.get_scratch_blocks(), access.block, &StageGraph::Scratch::block) > 0;
      continue;
    }
    const ConstBytes block = execution.get_state().get_block_bytes(access.block);
    const std::uint64_t offset = std::min(access.range.offset, block.size());
    const std::uint64_t size_bytes = std::min(access.range.size, block.size() - offset);
    if (backup.bytes_.size() + size_bytes > max_size_bytes) {
      backup.is_complete_ = false;
      continue;
    }
    backup.ranges_.push_back({access.block, block.size(), {offset, size_bytes}});
    backup.bytes_.append(reinterpret_cast<const char*>(block.data()) + offset, size_bytes);
  }
  return backup;
}

void InputBackup::restore_inputs(PatchState& state) const {
  std::size_t offset = 0;
  for (const SavedRange& saved : ranges_) {
    state.resize_block(saved.block, saved.block_size_bytes, Lifetime::kPersistent);
    const auto target = view_as<char>(state.write_block(saved.block, saved.range));
    offset += bytes_.copy(target.data(), target.size(), offset);
  }
}

std::string ApplicationCall::describe_call(const Application& application, bool is_running) const {
  if (backup != nullptr) return execution->describe_task(application, task);
  if (execution != nullptr && !is_running) return execution->describe_call(application, function_name);
  const bool has_descriptor = !is_running && !state.get_descriptor().empty();
  const std::string coordinates =
      has_descriptor ? application.describe_patch(state.get_id(), state.get_descriptor()) : "";
  return fmt::format("{} of patch {} in step {}{}", function_name, state.get_id(), get_step(),
                     coordinates.empty() ? "" : fmt::format(" ({})", coordinates));
}

}  // namespace nudge
