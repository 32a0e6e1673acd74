// The stage of a particle kernel: its tasks, and the first rounds of its exchange.
//
// Each task reads its share of a species' block, and writes those that stay to the same range of a new block. Its other
// results are messages to its own patch. So the tasks need no order, and a loan of one carries only its share.
// Only their dense deposits limit how many run at once: a task adds those of one *batch* up before the next starts.
#pragma once

#include "mesh/particle_operation.h"
#include "particles/exchange.h"
#include "particles/field_padding.h"
#include "particles/particle_region.h"

namespace nudge::mesh {

class ParticleKernel final : public ExchangeOperation, public ParticleOperation {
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
  void request_estimate(Field field, BlockId block, std::size_t offset_bytes) override;
  [[nodiscard]] std::vector<std::pair<BlockId, Lifetime>> list_changed_blocks() const override;

 private:
  friend class ParticleKernelBuilder;

  struct DeclaredSpecies {
    const SpeciesData* species;
    ParticleAccess access;
    BlockId output_block = 0;  ///< Replaces the species' block at the end of the stage, unless that is only read.
  };
  /// The values are the contributions, and then the amounts of each deposit. The first round joins the summaries and
  /// the new particles of all parcels in kResults, so that the parcels are released early.
  enum TaskMessage : std::uint8_t { kParcel, kValues, kResults, kTaskMessageCount };
  /// The kSummarySection of a task's parcel has one for each declared species.
  struct SpeciesSummary {
    std::uint64_t resident_bytes;
    std::uint64_t id_counter;
  };

  void add_deposit(const DepositTarget& target);
  [[nodiscard]] int count_tasks(const PatchStage& stage) const;
  [[nodiscard]] int count_tasks_per_batch(const PatchStage& stage) const;
  /// The first task of the batch that ends before `end_task`.
  [[nodiscard]] int find_batch_start(const PatchStage& stage, int end_task) const;
  /// Of the declared species number `slot`, in its block and in its output_block.
  [[nodiscard]] ByteRange get_share_range(const PatchStage& stage, std::size_t slot, int task_index) const;
  [[nodiscard]] ByteRange get_id_counter_range(const PatchStage& stage, std::size_t slot) const;
  [[nodiscard]] MessageTag get_task_tag(const PatchStage& stage, int task_index, TaskMessage message) const;
  [[nodiscard]] std::size_t count_summed_values(const PatchStage& stage) const;
  void declare_kernel_task(const PatchStage& stage, StageBuilder& builder, int task_index) const;
  void run_kernel(const PatchStage& stage, TaskContext& task) const;
  void declare_batch_values(const PatchStage& stage, StageBuilder& builder, int end_task) const;
  /// Combines the values of the batch that ends before `end_task` with `totals`, in the order of the tasks.
  void add_batch_values(const PatchStage& stage, const TaskContext& task, int end_task, std::span<double> totals) const;
  /// Adds the amounts of all tasks to `parcel`, as in transit, and to the requested estimates.
  void defer_deposits(const PatchStage& stage, TaskContext& task, std::span<double> amounts, Parcel& parcel) const;
  [[nodiscard]] static bool estimates_deposits(const PatchStage& stage, const DepositTarget& target) {
    return target.estimate_block && std::ranges::any_of(stage.get_links(), &Link::is_finer);
  }
  [[nodiscard]] ConstBytes receive_section(const PatchStage& stage, const TaskContext& task, int task_index,
                                           std::size_t section) const {
    return read_section(task.receive(stage.id, get_task_tag(stage, task_index, kParcel)), section);
  }
  void send_results(const PatchStage& stage, TaskContext& task) const;
  /// In a subcycle, routes the particles of outputs_.species[slot] that lie outside the patch.
  void route_emigrants(const PatchStage& stage, TaskContext& task, std::size_t slot, ParticleRouter& router) const;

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
  TaskType batch_task_ = 0;
  BlockId totals_block_ = 0;  ///< The values of all batches but the last.
};

}  // namespace nudge::mesh
