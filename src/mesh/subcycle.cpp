// add_subcycle: each level takes two substeps for one of the next coarser level.
//
// A flux correction needs the second substep of the finer neighbors, whose ghost values need the end of this substep.
// So a patch with finer neighbors first predicts that end: it skips the corrections, and runs those later kernels on
// which the ghost values depend. It then undoes them, and returns to the first correction.
#include <algorithm>

#include "mesh/halo.h"
#include "mesh/kernel_operation.h"

namespace nudge::mesh {
namespace {

/// Follows the kernels of a substep. Sends finer neighbors the ghost values of their second substep.
class MidpointOperation final : public Operation {
 public:
  MidpointOperation() : Operation("send_midpoint_halos") {}

  void compile(Program& program) override {
    const int first_kernel = scope.repeat_start + 1;
    for (const auto& operation : std::span(program.operations).first(index).subspan(first_kernel)) {
      if (operation->accesses.contributed_reductions.empty()) continue;
      throw Error(fmt::format("kernel '{}' is inside add_subcycle, where no kernel may contribute to a reduction",
                              operation->name));
    }
    gather_exchanges(program, *program.operations[first_kernel]);
    fields_ = program.operations[first_kernel]->accesses.halo_fields;
    for (std::size_t slot = 0; slot < fields_.size(); ++slot) {
      backups_.push_back(program.reserve_block(fmt::format("substep backup {}", slot)));
    }
    if (scope.first_correction != kNoOperation) plan_prediction(program);
    task_type_ = program.add_task_type(name, std::bind_front(&MidpointOperation::send_halos, this));
  }

  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    return scope.first_correction == kNoOperation ? has_receivers(stage) : stage.get_cursor().is_predicting != 0;
  }

  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    builder.add_task(task_type_, 0, TaskKind::kCommunication);
    for (std::size_t slot = 0; slot < fields_.size(); ++slot) {
      builder.reads(get_current_block(fields_[slot])).writes(backups_[slot]);
    }
    get_exchange(stage).declare_sends(builder);
  }

  /// Saves the values at the start of the substep.
  void save_fields(const PatchStage& stage, PatchEditor& patch) const {
    if (!has_receivers(stage)) return;
    for (std::size_t slot = 0; slot < fields_.size(); ++slot) {
      copy_block(patch, get_current_block(fields_[slot]), backups_[slot], Lifetime::kStep);
    }
  }

  void begin_prediction(PatchStage& stage, PatchEditor& patch) const {
    if (!has_receivers(stage)) return;
    stage.get_cursor().is_predicting = 1;
    for (const BlockBackup& block : predicted_blocks_) copy_block(patch, block.current, block.backup, Lifetime::kStep);
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    if (std::exchange(stage.get_cursor().is_predicting, 0) == 0) return index + 1;
    for (const BlockBackup& block : predicted_blocks_) {
      copy_block(outcome.get_patch(), block.backup, block.current, block.lifetime);
    }
    return scope.first_correction;
  }

 private:
  [[nodiscard]] bool has_receivers(const PatchStage& stage) const {
    return !fields_.empty() && std::ranges::any_of(stage.get_links(), &Link::is_finer);
  }

  /// A substep has one exchange. So its first kernel also receives the halos of the later ones, and saves them.
  void gather_exchanges(Program& program, Operation& first_kernel) const {
    std::vector<Field> changed_fields = first_kernel.accesses.written_fields;
    for (const auto& operation : std::span(program.operations).first(index).subspan(first_kernel.index + 1)) {
      // Other operations correct what a kernel has written, or take effect at the end of the substep.
      if (dynamic_cast<const KernelOperation*>(operation.get()) == nullptr) continue;
      for (const Field field : operation->accesses.halo_fields) {
        FieldSpec& spec = program.fields[field.index];
        if (contains_handle(changed_fields, field)) {
          throw Error(fmt::format(
              "kernel '{}' is inside add_subcycle and reads the ghost cells of '{}', which an earlier kernel of the "
              "substep writes. A substep has one exchange, at its start; use reads_local, a scheme of one stage, or no "
              "subcycle",
              operation->name, spec.name));
        }
        spec.halo_block = program.reserve_block("halos of field '" + spec.name + "'");
        for (auto* fields :
             {&first_kernel.accesses.read_fields, &first_kernel.accesses.halo_fields, &first_kernel.saved_halo_fields})
          add_handle(*fields, field);
      }
      operation->reused_halo_count = operation->accesses.halo_fields.size();
      for (const Field field : operation->accesses.written_fields) add_handle(changed_fields, field);
    }
    check_accesses(program, first_kernel);
  }

  /// Selects the kernels after the first correction on which fields_ depend, and reserves backups of their outputs.
  void plan_prediction(Program& program) {
    const auto add_block = [&](BlockId block, Lifetime lifetime) {
      if (std::ranges::count(predicted_blocks_, block, &BlockBackup::current) > 0) return;
      const BlockId backup = program.reserve_block(fmt::format("prediction backup {}", predicted_blocks_.size()));
      predicted_blocks_.push_back({block, backup, lifetime});
    };
    std::vector<Field> needed_fields = fields_;
    bool needs_payload = false;
    const auto is_needed = [&](Field field) { return contains_handle(needed_fields, field); };
    for (int operation_index = index - 1; operation_index >= scope.first_correction; --operation_index) {
      Operation& operation = *program.operations[operation_index];
      const Accesses& used = operation.accesses;
      const auto* kernel = dynamic_cast<const KernelOperation*>(&operation);
      const bool writes_payload = kernel != nullptr && !kernel->payload_windows.empty();
      const bool has_needed_output =
          std::ranges::any_of(used.written_fields, is_needed) || (writes_payload && needs_payload);
      operation.is_skipped_in_prediction = kernel == nullptr || !has_needed_output;
      if (operation.is_skipped_in_prediction) continue;
      for (const Field field : used.read_fields) add_handle(needed_fields, field);
      for (const Field field : used.written_fields)
        add_block(get_current_block(field), program.fields[field.index].lifetime);
      needs_payload = needs_payload || used.reads_payload || writes_payload;
      if (writes_payload) add_block(kPayloadBlock, Lifetime::kPersistent);
    }
  }

  [[nodiscard]] HaloExchange get_exchange(const PatchStage& stage) const {
    const MessageChannel channel(scope.repeat_start + 1, stage.get_cursor().exchange_count,
                                 stage.get_substep_time(true));
    return {stage, fields_, channel, select_links(stage, &Link::is_finer)};
  }

  void send_halos(const PatchStage& stage, TaskContext& task) const {
    std::vector<InputView>& sources = get_source_list();
    for (std::size_t slot = 0; slot < fields_.size(); ++slot) {
      const MutableBytes backup = task.write_block(backups_[slot]);
      const std::span<double> values = view_as<double>(backup);
      // A label keeps its value from the start of the substep.
      if (stage.program.fields[fields_[slot].index].restriction == Restriction::kMean)
        std::ranges::transform(values, view_as<double>(task.read_block(get_current_block(fields_[slot]))),
                               values.begin(), [](double initial, double final) { return 0.5 * (initial + final); });
      sources.push_back(view_field(stage.program.fields[fields_[slot].index], ConstBytes(backup)));
    }
    get_exchange(stage).send_halos(task, sources);
  }

  std::vector<Field> fields_;
  std::vector<BlockId> backups_;
  std::vector<BlockBackup> predicted_blocks_;
  TaskType task_type_ = 0;
};

class EndSubstepOperation final : public Operation {
 public:
  EndSubstepOperation() : Operation("end_substep") {}

  int finish_stage(PatchStage& stage, StageOutcome& /*outcome*/) const override {
    Cursor& cursor = stage.get_cursor();
    if (++cursor.substep < 1U << stage.get_location().level) return scope.repeat_start;
    cursor.substep = 0;
    ++cursor.exchange_count;
    return index + 1;
  }
};

}  // namespace

void SimulationBase::add_subcycle(const Body& body) {
  const Scope outer_scope = program_->open_scope;
  if (outer_scope.is_in_subcycle) throw Error("add_subcycle cannot be nested");
  program_->open_scope.is_in_subcycle = true;
  program_->open_scope.repeat_start = program_->count_operations();
  auto midpoint = std::make_unique<MidpointOperation>();
  program_->add_operation<ActionOperation>("begin_substep",
                                           std::bind_front(&MidpointOperation::save_fields, midpoint.get()));
  program_->prediction_start = std::make_unique<ActionOperation>(
      "begin_prediction", std::bind_front(&MidpointOperation::begin_prediction, midpoint.get()));
  body();
  program_->prediction_start.reset();
  program_->append_operation(std::move(midpoint));
  for (auto& operation : std::exchange(program_->substep_end_operations, {}))
    program_->append_operation(std::move(operation));
  program_->add_operation<EndSubstepOperation>();
  program_->open_scope = outer_scope;
  for (auto& operation : std::exchange(program_->subcycle_end_operations, {}))
    program_->append_operation(std::move(operation));
}

}  // namespace nudge::mesh
