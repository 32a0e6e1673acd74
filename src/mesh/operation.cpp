#include "mesh/operation.h"

#include "mesh/halo_prefetch.h"

namespace nudge::mesh {

void Operation::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  if (should_prefetch(stage)) declare_prefetch_task(stage, builder);
  builder.add_task(stage.program.await_task, 0, TaskKind::kCommunication);
  declare_awaits(stage, builder);
}

void copy_block(PatchEditor& patch, BlockId source, BlockId target, Lifetime lifetime) {
  const ConstBytes bytes = patch.read_block(source);
  std::copy(bytes.begin(), bytes.end(), patch.resize_block(target, bytes.size(), lifetime).begin());
}

}  // namespace nudge::mesh
