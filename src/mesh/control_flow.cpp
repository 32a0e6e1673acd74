#include "mesh/control_flow.h"

#include "mesh/field_liveness.h"
#include "mesh/halo_prefetch.h"

namespace nudge::mesh {
namespace {

class BranchControl final : public StageGlobals<Control, StageOutcome> {
 public:
  BranchControl(PatchStage& stage, const StageOutcome& outcome)
      : StageGlobals(stage, stage.get_operation(), &outcome), program_(stage.program), descriptor_(stage.descriptor) {}

  void set_scalar(Scalar scalar, double value) override { descriptor_.scalars[check_scalar(scalar)] = value; }
  void keep_step() override { descriptor_.header.cursor.mark |= kKeepStepMark; }
  void end_run() override { descriptor_.header.cursor.mark |= kEndRunMark; }
  void check_schedule_time(Scalar time) const override {
    const ScalarSpec& spec = program_.scalars[check_scalar(time)];
    if (!spec.implicit_step) return;
    throw Error(fmt::format(
        "TimeSchedule::advance_time and the implicit step '{}' would both advance the scalar '{}'. Give "
        "ImplicitProblem::time a scalar of its own, and set ImplicitProblem::duration to the result of limit_dt",
        *spec.implicit_step, spec.name));
  }

 private:
  const Program& program_;
  Descriptor& descriptor_;
};

/// Jumps to `jump_target` if the condition returns `jumps_if`, or always if it is empty.
class BranchOperation final : public Operation {
 public:
  BranchOperation(SimulationBase::Condition condition, bool jumps_if, bool is_jump_likely, int target = kNoOperation)
      : Operation("control"),
        jump_target(target),
        condition_(std::move(condition)),
        jumps_if_(jumps_if),
        is_jump_likely_(is_jump_likely) {}
  explicit BranchOperation(int target) : BranchOperation({}, true, true, target) {}

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    BranchControl control(stage, outcome);
    const bool jumps = !condition_ || condition_(control) == jumps_if_;
    if (++stage.get_cursor().branch_count >= kMaxBranchCount) {
      throw Error(fmt::format("a loop has not ended after {} conditions", kMaxBranchCount));
    }
    if (jumps != is_jump_likely_) abandon_prefetch(stage);
    if (jumps && is_retry_exit) discard_rejected_rounds(stage, outcome.get_patch());
    return jumps ? jump_target : index + 1;
  }

  [[nodiscard]] std::vector<int> list_successors() const override {
    if (jump_target == kNoOperation) return {index + 1};
    if (!condition_) return {jump_target};
    return is_jump_likely_ ? std::vector{jump_target, index + 1} : std::vector{index + 1, jump_target};
  }

  int jump_target;
  bool is_retry_exit = false;  ///< The jump accepts an attempt of add_retry.

 private:
  SimulationBase::Condition condition_;
  bool jumps_if_;
  bool is_jump_likely_;
};

/// Saves the patch data before the first attempt of a retry, or restores them before a later one.
class RetryBackupOperation final : public Operation {
 public:
  explicit RetryBackupOperation(bool restores) : Operation("retry"), restores_(restores) {}

  void compile(Program& program) override {
    for (const auto& data : program.patch_data) {
      for (const BlockId block : data->list_blocks()) add_backup(program, block, Lifetime::kPersistent);
    }
  }

  void add_backup(Program& program, BlockId block, Lifetime lifetime) {
    backups_.push_back({block, program.reserve_block("backup of " + program.block_names[block]), lifetime});
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    for (const auto& [block, backup, lifetime] : backups_) {
      if (restores_) {
        copy_block(outcome.get_patch(), backup, block, lifetime);
      } else {
        copy_block(outcome.get_patch(), block, backup, Lifetime::kStep);
      }
    }
    back_up_open_contributions(stage.program, outcome.get_patch(), restores_);
    save_retry_rounds(stage, outcome.get_patch(), !restores_);
    back_up_scalars(stage, outcome.get_patch());
    Cursor& cursor = stage.get_cursor();
    if (restores_) {
      ++cursor.attempt;
      cursor.mark = cursor.mark_before_retry;
    }
    cursor.mark_before_retry = cursor.mark;
    return index + 1;
  }

  [[nodiscard]] bool restores_fields() const override { return restores_; }

 private:
  /// The time of an implicit step belongs to its state. Other scalars pass the condition's choices to the next attempt.
  void back_up_scalars(PatchStage& stage, PatchEditor& patch) const {
    const Program& program = stage.program;
    if (!program.retry_scalars_block) return;
    const std::span<double> saved = view_as<double>(
        patch.resize_block(*program.retry_scalars_block, program.scalars.size() * sizeof(double), Lifetime::kStep));
    for (std::size_t scalar = 0; scalar < saved.size(); ++scalar) {
      double& value = stage.descriptor.scalars[scalar];
      if (!restores_) saved[scalar] = value;
      if (program.scalars[scalar].is_restored_by_retry) value = saved[scalar];
    }
  }

  bool restores_;
  std::vector<BlockBackup> backups_;
};

void check_outside_subcycle(const Program& program, std::string_view function) {
  if (program.open_scope.is_in_subcycle) throw Error(fmt::format("{} cannot be used inside add_subcycle", function));
}

/// Returns the scope around the loop.
Scope enter_loop(Program& program) {
  check_outside_subcycle(program, "a loop");
  const Scope outer_scope = program.open_scope;
  if (++program.open_scope.loop_depth > kMaxLoopDepth) {
    throw Error(fmt::format("at most {} loops can be nested", kMaxLoopDepth));
  }
  program.open_scope.repeat_start = program.count_operations();
  program.add_operation<ActionOperation>("enter_loop", [outer_scope](PatchStage& stage, PatchEditor& /*patch*/) {
    stage.get_cursor().iterations[outer_scope.loop_depth] = 0;
  });
  return outer_scope;
}

void add_loop_body(Program& program, const SimulationBase::Body& body) {
  body();
  const int depth = program.open_scope.loop_depth;
  program.add_operation<ActionOperation>("count_iteration", [depth](PatchStage& stage, PatchEditor& /*patch*/) {
    ++stage.get_cursor().iterations[depth - 1];
  });
}

}  // namespace

void compile_temporary_backups(Program& program) {
  RetryBackupOperation* save = nullptr;
  std::vector<Field> changed_fields;
  for (const auto& operation : program.operations) {
    for (const Field field : operation->accesses.written_fields) add_handle(changed_fields, field);
    auto* backup = dynamic_cast<RetryBackupOperation*>(operation.get());
    if (backup == nullptr) continue;
    if (save == nullptr) {
      save = backup;
      changed_fields.clear();
      continue;
    }
    for (const Field field : changed_fields) {
      if (program.fields[field.index].lifetime != Lifetime::kStep || !is_live_after(program, *save, field)) continue;
      save->add_backup(program, get_current_block(field), Lifetime::kStep);
      backup->add_backup(program, get_current_block(field), Lifetime::kStep);
    }
    save = nullptr;
  }
}

ControlBuilder& ControlBuilder::awaits(Reduction reduction) {
  add_handle(operation_->accesses.awaited_reductions, reduction);
  return *this;
}

ControlBuilder SimulationBase::add_control(std::function<void(Control&)> function) {
  check_outside_subcycle(*program_, "add_control");
  const auto call_function = [function = std::move(function)](Control& control) {
    function(control);
    return false;
  };
  return ControlBuilder(program_->add_operation<BranchOperation>(call_function, true, false));
}

ControlBuilder SimulationBase::add_while(Condition should_continue, const Body& body) {
  const Scope outer_scope = enter_loop(*program_);
  auto& exit_branch = program_->add_operation<BranchOperation>(std::move(should_continue), false, false);
  add_loop_body(*program_, body);
  program_->add_operation<BranchOperation>(exit_branch.index);
  exit_branch.jump_target = program_->count_operations();
  program_->open_scope = outer_scope;
  return ControlBuilder(exit_branch);
}

ControlBuilder SimulationBase::add_do_while(const Body& body, Condition should_continue) {
  const Scope outer_scope = enter_loop(*program_);
  const int body_index = program_->count_operations();
  add_loop_body(*program_, body);
  auto& repeat_branch = program_->add_operation<BranchOperation>(std::move(should_continue), true, true, body_index);
  program_->open_scope = outer_scope;
  return ControlBuilder(repeat_branch);
}

ControlBuilder SimulationBase::add_retry(const Body& body, Condition should_reject) {
  check_outside_subcycle(*program_, "add_retry");
  if (program_->open_scope.is_in_retry) throw Error("add_retry cannot be nested");
  program_->open_scope.is_in_retry = true;
  program_->add_operation<RetryBackupOperation>(false);
  const int body_index = program_->count_operations();
  body();
  auto& accept_branch = program_->add_operation<BranchOperation>(std::move(should_reject), false, true);
  program_->add_operation<RetryBackupOperation>(true);
  program_->add_operation<BranchOperation>(body_index);
  accept_branch.is_retry_exit = true;
  accept_branch.jump_target = program_->count_operations();
  program_->open_scope.is_in_retry = false;
  return ControlBuilder(accept_branch);
}

}  // namespace nudge::mesh
