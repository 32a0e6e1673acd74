#include "mesh/cache_renewal.h"

namespace nudge::mesh {
namespace {

/// The round that reduction 0 would have if the agreement contributed to it.
ReductionKey get_change_key(const PatchStage& stage) {
  return {stage.step, static_cast<std::uint64_t>(stage.program.agreement_operation + 1) * kMaxReductionCount};
}

class CacheRenewal final : public Operation {
 public:
  CacheRenewal() : Operation("renew_caches") {}

  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    return stage.get_cursor().has_regrid_plan != 0 && !stage.program.cache_blocks.empty();
  }

  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    builder.add_task(stage.program.await_task, 0, TaskKind::kCommunication).awaits(get_change_key(stage));
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    const Program& program = stage.program;
    const std::uint64_t generation = get_cache_generation(program, stage.step + 1);
    if (generation == get_cache_generation(program, stage.step)) return index + 1;
    if (has_tasks(stage) && outcome.get_reduction(get_change_key(stage)).front() != 0) return index + 1;
    PatchEditor& patch = outcome.get_patch();
    for (const auto& [name, block] : program.cache_blocks) {
      if (is_cache_valid(stage, patch.read_block(block)))
        view_as<std::uint64_t>(patch.write_block(block)).front() = generation;
    }
    return index + 1;
  }
};

}  // namespace

bool is_cache_valid(const PatchStage& stage, ConstBytes block) {
  return !block.empty() && view_as<std::uint64_t>(block).front() == get_cache_generation(stage.program, stage.step);
}

void declare_mesh_change(const PatchStage& stage, StageBuilder& builder) {
  if (stage.program.cache_blocks.empty()) return;
  builder.contributes(get_change_key(stage).round, ReductionOperator::kMax, Lifetime::kStep);
}

void report_mesh_change(const PatchStage& stage, TaskContext& task, Refinement change) {
  if (stage.program.cache_blocks.empty()) return;
  const double value = change == Refinement::kKeep ? 0 : 1;
  task.contribute(get_change_key(stage).round, {&value, 1});
}

void add_cache_renewal(Program& program) { program.add_operation<CacheRenewal>(); }

}  // namespace nudge::mesh
