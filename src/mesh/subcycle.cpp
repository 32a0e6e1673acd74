// add_subcycle: each level takes two substeps for one of the next coarser level.
//
// A flux correction needs the second substep of the finer neighbors, whose ghost values need the end of this substep.
// So a patch with finer neighbors first predicts that end: it skips the corrections, and runs those later kernels on
// which the ghost values depend. It then undoes them, and returns to the first correction.
//
// Deposits of particles arrive only when the finer neighbors' substep ends too, so that end has an estimate of them.
//
// Exchanges after the start of a substep are in stage_exchange.h, and what they mean for corrections in
// deferred_corrections.h.
#include <algorithm>
#include <cstring>

#include "mesh/deferred_corrections.h"
#include "mesh/flux_correction.h"
#include "mesh/kernel_operation.h"
#include "mesh/particle_operation.h"
#include "mesh/stage_exchange.h"

namespace nudge::mesh {
namespace {

using BlockLifetime = std::pair<BlockId, Lifetime>;

/// Copies each of `blocks` to `backup`, after its size.
void pack_blocks(PatchEditor& patch, std::span<const BlockLifetime> blocks, BlockId backup) {
  std::uint64_t total_bytes = 0;
  for (const auto& [block, lifetime] : blocks) total_bytes += sizeof(std::uint64_t) + patch.get_block_size(block);
  auto position = patch.resize_block(backup, total_bytes, Lifetime::kStep).begin();
  for (const auto& [block, lifetime] : blocks) {
    const ConstBytes bytes = patch.read_block(block);
    const std::uint64_t size_bytes = bytes.size();
    position = std::ranges::copy(as_bytes(std::span(&size_bytes, 1)), position).out;
    position = std::ranges::copy(bytes, position).out;
  }
}

/// Restores `blocks` from the result of pack_blocks.
void unpack_blocks(PatchEditor& patch, std::span<const BlockLifetime> blocks, BlockId backup) {
  const std::byte* position = patch.read_block(backup).data();
  for (const auto& [block, lifetime] : blocks) {
    std::uint64_t size_bytes = 0;
    std::memcpy(&size_bytes, position, sizeof(size_bytes));
    position += sizeof(size_bytes);
    std::copy_n(position, size_bytes, patch.resize_block(block, size_bytes, lifetime).begin());
    position += size_bytes;
  }
}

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
    for (const Field field : fields_) reserve_backup(program, field);
    for (const StageExchange* exchange : stage_exchanges) {
      for (const Field base : exchange->get_bases()) reserve_backup(program, base);
    }
    request_deposit_estimates(program);
    if (scope.first_correction != kNoOperation) plan_prediction(program);
    task_type_ = program.add_task_type(name, std::bind_front(&MidpointOperation::send_halos, this));
  }

  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    return scope.first_correction == kNoOperation ? has_receivers(stage) : stage.get_cursor().is_predicting != 0;
  }

  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    if (!estimates_.empty()) builder.add_task(estimate_task_, 0, TaskKind::kCommunication).writes(estimates_block_);
    for (const DepositEstimate& estimate : estimates_) builder.writes(get_current_block(estimate.field));
    builder.add_task(task_type_, 0, TaskKind::kCommunication);
    for (const Field field : fields_) builder.reads(get_current_block(field)).writes(backups_.at(field.index));
    get_exchange(stage).declare_sends(builder);
    for (const StageExchange* exchange : stage_exchanges) exchange->declare_midpoint_task(stage, builder);
  }

  /// Saves the values at the start of the substep.
  void save_fields(const PatchStage& stage, PatchEditor& patch) const {
    if (!estimates_.empty()) patch.resize_block(estimates_block_, 0, Lifetime::kStep);
    if (stage_exchanges.empty() ? !has_receivers(stage) : !StageExchange::has_receivers(stage)) return;
    for (const Field field : saved_fields_)
      copy_block(patch, get_current_block(field), backups_.at(field.index), Lifetime::kStep);
  }

  void begin_prediction(PatchStage& stage, PatchEditor& patch) const {
    if (!has_receivers(stage)) return;
    stage.get_cursor().is_predicting = 1;
    if (!predicted_blocks_.empty()) pack_blocks(patch, predicted_blocks_, prediction_backup_);
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    PatchEditor& patch = outcome.get_patch();
    if (!estimates_.empty() && has_tasks(stage)) {
      for (const auto& [field, offset_bytes] : estimates_) {
        const MutableBytes values = patch.write_block(get_current_block(field));
        std::ranges::copy(patch.read_block(estimates_block_).subspan(offset_bytes, values.size()), values.begin());
      }
    }
    if (std::exchange(stage.get_cursor().is_predicting, 0) == 0) return index + 1;
    if (!predicted_blocks_.empty()) unpack_blocks(patch, predicted_blocks_, prediction_backup_);
    return scope.first_correction;
  }

  std::vector<const StageExchange*> stage_exchanges;

 private:
  struct DepositEstimate {
    Field field;
    std::size_t offset_bytes;  ///< In estimates_block_.
  };

  void reserve_backup(Program& program, Field field) {
    add_handle(saved_fields_, field);
    backups_[field.index] = reserve_substep_backup(program, field);
  }

  [[nodiscard]] bool has_receivers(const PatchStage& stage) const {
    return !saved_fields_.empty() && std::ranges::any_of(stage.get_links(), &Link::is_finer);
  }

  /// The first kernel also receives those halos of the later ones that are unchanged until then, and saves them.
  void gather_exchanges(Program& program, Operation& first_kernel) const {
    std::vector<Field> changed_fields = first_kernel.accesses.written_fields;
    for (const auto& operation : std::span(program.operations).first(index).subspan(first_kernel.index + 1)) {
      // Other operations correct what a kernel has written, or take effect at the end of the substep.
      if (dynamic_cast<const KernelOperation*>(operation.get()) == nullptr) continue;
      const auto reused_fields = std::ranges::stable_partition(
          operation->accesses.halo_fields, [&](Field field) { return contains_handle(changed_fields, field); });
      operation->reused_halo_count = reused_fields.size();
      if (!operation->get_exchanged_fields().empty() && !operation->has_stage_exchange) {
        throw Error(fmt::format("kernel '{}' is inside add_subcycle, so declare its accesses inside that body too",
                                operation->name));
      }
      for (const Field field : reused_fields) {
        FieldSpec& spec = program.fields[field.index];
        spec.halo_block = program.reserve_block("halos of field '" + spec.name + "'");
        for (auto* fields :
             {&first_kernel.accesses.read_fields, &first_kernel.accesses.halo_fields, &first_kernel.saved_halo_fields})
          add_handle(*fields, field);
      }
      for (const Field field : operation->accesses.written_fields) add_handle(changed_fields, field);
    }
    check_accesses(program, first_kernel);
  }

  void request_deposit_estimates(Program& program) {
    std::size_t size_bytes = 0;
    for (const auto& operation : std::span(program.operations).first(index).subspan(scope.repeat_start)) {
      auto* particle_kernel = dynamic_cast<ParticleOperation*>(operation.get());
      for (const Field field : operation->accesses.written_fields) {
        if (particle_kernel == nullptr || !contains_handle(saved_fields_, field)) continue;
        estimates_block_ = program.reserve_block("estimated deposits");
        auto estimate = std::ranges::find(estimates_, field, &DepositEstimate::field);
        if (estimate == estimates_.end()) {
          estimate = estimates_.insert(estimate, {field, size_bytes});
          size_bytes += program.fields[field.index].get_size_bytes();
        }
        particle_kernel->request_estimate(field, estimates_block_, estimate->offset_bytes);
      }
    }
    if (estimates_.empty()) return;
    const auto add_estimates = [this, size_bytes](const PatchStage&, TaskContext& task) {
      const MutableBytes block = task.resize_block(estimates_block_, size_bytes, Lifetime::kStep);
      for (const auto& [field, offset_bytes] : estimates_) {
        double* estimate = view_as<double>(block.subspan(offset_bytes)).data();
        for (double& value : view_as<double>(task.write_block(get_current_block(field))))
          value += std::exchange(*estimate++, value);
      }
    };
    estimate_task_ = program.add_task_type("add_estimated_deposits", add_estimates);
  }

  /// Selects the kernels after the first correction on which saved_fields_ depend, and reserves their backup.
  void plan_prediction(Program& program) {
    const auto add_block = [&](BlockId block, Lifetime lifetime) {
      if (std::ranges::count(predicted_blocks_, block, &BlockLifetime::first) > 0) return;
      prediction_backup_ = program.reserve_block("prediction backup");
      predicted_blocks_.emplace_back(block, lifetime);
    };
    std::vector<Field> needed_fields = saved_fields_;
    bool needs_payload = false;
    bool needs_particles = false;
    bool needs_particle_inputs = false;  // From the operations between a particle kernel's padding and that kernel.
    const auto is_saved = [&](Field field) { return contains_handle(saved_fields_, field); };
    const auto is_needed = [&](Field field) { return contains_handle(needed_fields, field); };
    for (int operation_index = index - 1; operation_index >= scope.first_correction; --operation_index) {
      Operation& operation = *program.operations[operation_index];
      const Accesses& used = operation.accesses;
      const auto* kernel = dynamic_cast<const KernelOperation*>(&operation);
      if (const auto* particle_kernel = dynamic_cast<const ParticleOperation*>(&operation)) {
        needs_particle_inputs = needs_particles = needs_particles || std::ranges::any_of(used.written_fields, is_saved);
        operation.is_skipped_in_prediction = !needs_particles;
        if (!needs_particles) continue;
        for (const Field field : used.read_fields) add_handle(needed_fields, field);
        for (const auto& [block, lifetime] : particle_kernel->list_changed_blocks()) add_block(block, lifetime);
        continue;
      }
      if (needs_particle_inputs) {
        needs_particle_inputs = kernel == nullptr;
        if (dynamic_cast<const FluxCorrection*>(&operation) == nullptr) continue;
      }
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
    for (const Field field : fields_) {
      const FieldSpec& spec = stage.program.fields[field.index];
      const MutableBytes backup = task.write_block(backups_.at(field.index));
      average_values(spec, task.read_block(get_current_block(field)), backup);
      sources.push_back(view_field(spec, ConstBytes(backup)));
    }
    get_exchange(stage).send_halos(task, sources);
  }

  std::vector<Field> fields_;                 ///< Of the exchange at the start of a substep.
  std::vector<Field> saved_fields_;           ///< Those, and the bases of the stage exchanges.
  std::map<std::uint32_t, BlockId> backups_;  ///< By field index.
  std::vector<BlockLifetime> predicted_blocks_;
  BlockId prediction_backup_ = 0;
  std::vector<DepositEstimate> estimates_;
  /// The estimated deposits into each field, and in this operation's stage the fields without them.
  BlockId estimates_block_ = 0;
  TaskType task_type_ = 0;
  TaskType estimate_task_ = 0;
};

class EndSubstepOperation final : public Operation {
 public:
  EndSubstepOperation() : Operation("end_substep") {}

  int finish_stage(PatchStage& stage, StageOutcome& /*outcome*/) const override {
    Cursor& cursor = stage.get_cursor();
    if (++cursor.substep < 1U << stage.get_location().level) return scope.repeat_start;
    cursor.substep = 0;
    cursor.exchange_count = cursor.get_next_exchange_count();
    return index + 1;
  }
};

/// Returns the operations that `body` adds, and removes them from `program`.
OperationList capture_operations(Program& program, const SimulationBase::Body& body) {
  const int first_index = program.count_operations();
  body();
  OperationList operations;
  std::ranges::move(std::span(program.operations).subspan(first_index), std::back_inserter(operations));
  program.operations.resize(first_index);
  return operations;
}

}  // namespace

void SimulationBase::add_subcycle(const Body& body) {
  const Scope outer_scope = program_->open_scope;
  if (outer_scope.is_in_subcycle) throw Error("add_subcycle cannot be nested");
  program_->open_scope.is_in_subcycle = true;
  program_->open_scope.repeat_start = program_->count_operations();
  auto midpoint = std::make_unique<MidpointOperation>();
  program_->add_operation<ActionOperation>("begin_substep",
                                           std::bind_front(&MidpointOperation::save_fields, midpoint.get()));
  OperationList operations = capture_operations(*program_, body);
  midpoint->stage_exchanges = insert_stage_exchanges(*program_, operations);
  defer_flux_corrections(*program_, operations);
  for (auto& operation : operations) {
    const bool is_correction = dynamic_cast<const FluxCorrection*>(operation.get()) != nullptr;
    if (is_correction && program_->open_scope.first_correction == kNoOperation) {
      program_->add_operation<ActionOperation>("begin_prediction",
                                               std::bind_front(&MidpointOperation::begin_prediction, midpoint.get()));
      program_->open_scope.first_correction = program_->count_operations();
    }
    program_->append_operation(std::move(operation));
  }
  program_->append_operation(std::move(midpoint));
  for (auto& operation : std::exchange(program_->substep_end_operations, {}))
    program_->append_operation(std::move(operation));
  program_->add_operation<EndSubstepOperation>();
  program_->open_scope = outer_scope;
  for (auto& operation : std::exchange(program_->subcycle_end_operations, {}))
    program_->append_operation(std::move(operation));
}

}  // namespace nudge::mesh
