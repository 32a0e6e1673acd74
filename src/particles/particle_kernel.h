// The stage of a particle kernel: its tasks, and the first rounds of its exchange.
//
// Each task reads its share of a species' block, and writes those that stay to the same range of a new block. Its other
// results are messages to its own patch. So the tasks need no order, and a loan of one carries only its share.
#pragma once

#include "particles/exchange.h"
#include "particles/field_padding.h"
#include "particles/particle_region.h"

namespace nudge::mesh {

class ParticleKernel final : public ExchangeOperation {
 public:
  ParticleKernel(const Program& program, std::string kernel_name, ParticleFunction function, FieldPadding& padding)
      : ExchangeOperation(std::move(kernel_name)),
        program_(program),
        function_(std::move(function)),
        padding_(padding) {}

  void compile(Program& program) override;
  [[nodiscard]] bool has_tasks(const PatchStage& /*stage*/) const override { return true; }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;
  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override;
  /// Sets the operation_state to the particle count of each declared species.
  void count_particles(PatchStage& stage, const PatchEditor& patch) const;
  [[nodiscard]] const ParticleOutputs& get_outputs() const override { return outputs_; }

 private:
  friend class ParticleKernelBuilder;

  struct DeclaredSpecies {
    const SpeciesData* species;
    ParticleAccess access;
    BlockId output_block = 0;  ///< Replaces the species' block at the end of the stage, unless that is only read.
  };
  enum TaskMessage : std::uint8_t { kParcel, kSummary };
  /// The summary has one for each declared species, then the contributions, and then the amounts of each deposit.
  struct SpeciesSummary {
    std::uint64_t resident_bytes;
    std::uint64_t id_counter;
  };

  void add_deposit(const DepositTarget& target);
  [[nodiscard]] int count_tasks(const PatchStage& stage) const;
  /// Of the declared species number `slot`, in its block and in its output_block.
  [[nodiscard]] ByteRange get_share_range(const PatchStage& stage, std::size_t slot, int task_index) const;
  [[nodiscard]] ByteRange get_id_counter_range(const PatchStage& stage, std::size_t slot) const;
  [[nodiscard]] MessageTag get_task_tag(const PatchStage& stage, int task_index, std::size_t message) const;
  [[nodiscard]] std::size_t count_summed_values(const PatchStage& stage) const;
  void declare_kernel_task(const PatchStage& stage, StageBuilder& builder, int task_index) const;
  void run_kernel(const PatchStage& stage, TaskContext& task) const;
  /// The contributions and amounts of all tasks, combined in their order. Valid until this thread's next call.
  [[nodiscard]] std::span<double> combine_summaries(const PatchStage& stage, const TaskContext& task) const;

  [[nodiscard]] ExchangePlan get_plan(const PatchStage& stage) const override;
  void route_inputs(const PatchStage& stage, TaskContext& task, ParticleRouter& router) const override;
  void declare_collection(const PatchStage& stage, StageBuilder& builder) const override;
  void store_species(const PatchStage& stage, TaskContext& task, const SpeciesData& species,
                     std::vector<ConstBytes> arrivals) const override;

  const Program& program_;
  ParticleFunction function_;
  FieldPadding& padding_;
  std::vector<DeclaredSpecies> declared_species_;
  ParticleOutputs outputs_;
  std::optional<int> particles_per_task_;
  TaskType kernel_task_ = 0;
};

}  // namespace nudge::mesh
