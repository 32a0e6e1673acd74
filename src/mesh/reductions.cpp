#include "mesh/reductions.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "mesh/lagged_reductions.h"
#include "mesh/patch_stage.h"
#include "mesh/stored_layout.h"

namespace nudge::mesh {
namespace {

void combine_elements(const ReductionSpec& spec, const double* values, double* totals) {
  for (int index = 0; index < spec.size; ++index) totals[index] = combine_values(spec.op, totals[index], values[index]);
}

/// Contributes the step's last `values`, with allowance for the patch's refinements before a later step uses them.
void submit_stored_round(const PatchStage& stage, TaskContext& task, Reduction reduction, std::span<double> values) {
  allow_for_refinements(stage, stage.program.reductions[reduction.index], values);
  task.contribute(reduction.index, values);
}

/// Earlier values of ReductionRound::latest. Program::retry_rounds_block has one element per reduction.
struct RetryRounds {
  std::uint64_t before_retry;
  std::uint64_t before_attempt;
};

struct ContributionFlags {
  bool is_open;
  bool was_open_before_retry;
  bool has_contributed;
  bool had_contributed_before_retry;
};

/// A view of a reduction's history_block: the values, their backup from before the current retry, and the flags.
class ReductionHistory {
 public:
  ReductionHistory(const ReductionSpec& spec, MutableBytes bytes)
      : size_(spec.size),
        values_(view_as<double>(bytes.first(get_flags_offset(spec)))),
        flags_(view_as<ContributionFlags>(bytes.subspan(get_flags_offset(spec)))) {}

  [[nodiscard]] static std::size_t get_size_bytes(const ReductionSpec& spec) {
    return get_flags_offset(spec) + spec.contributors.size() * sizeof(ContributionFlags);
  }
  [[nodiscard]] std::span<double> get_combined_values() const { return values_.first(size_); }
  [[nodiscard]] std::span<double> get_contribution(std::size_t index) const {
    return values_.subspan((1 + index) * size_, size_);
  }
  /// By contributor.
  [[nodiscard]] std::span<ContributionFlags> get_flags() const { return flags_; }
  [[nodiscard]] bool has_contribution() const {
    return std::ranges::any_of(flags_, &ContributionFlags::has_contributed);
  }
  void close_contributions() const {
    for (ContributionFlags& flags : flags_) flags.is_open = false;
  }
  void save_backup() const {
    std::ranges::copy(values_.first(values_.size() / 2), get_backup_values().begin());
    for (ContributionFlags& flags : flags_) {
      flags.was_open_before_retry = flags.is_open;
      flags.had_contributed_before_retry = flags.has_contributed;
    }
  }
  void restore_backup() const {
    std::ranges::copy(get_backup_values(), values_.begin());
    for (ContributionFlags& flags : flags_) {
      flags.is_open = flags.was_open_before_retry;
      flags.has_contributed = flags.had_contributed_before_retry;
    }
  }

 private:
  [[nodiscard]] static std::size_t get_flags_offset(const ReductionSpec& spec) {
    return 2 * (1 + spec.contributors.size()) * spec.size * sizeof(double);
  }
  [[nodiscard]] std::span<double> get_backup_values() const { return values_.last(values_.size() / 2); }

  std::size_t size_;
  std::span<double> values_;
  std::span<ContributionFlags> flags_;
};

ReductionHistory open_history(const ReductionSpec& spec, TaskContext& task) {
  if (!task.read_block(*spec.history_block).empty()) return {spec, task.write_block(*spec.history_block)};
  const ReductionHistory history(
      spec, task.resize_block(*spec.history_block, ReductionHistory::get_size_bytes(spec), Lifetime::kStep));
  std::ranges::fill(history.get_combined_values(), get_identity(spec.op));
  // The first contribution of the step may be inside a retry.
  history.save_backup();
  return history;
}

/// Empty if the reduction needs no history, or has had no contribution in this step.
std::optional<ReductionHistory> find_history(const ReductionSpec& spec, PatchEditor& patch) {
  if (!spec.history_block || patch.read_block(*spec.history_block).empty()) return std::nullopt;
  return ReductionHistory(spec, patch.write_block(*spec.history_block));
}

/// Repeats the last contribution of a loop or retry, which was not known to be the last, as the stored round.
/// Also contributes the scalars, which are equal on all patches, so that the commit has them.
class StoreReductionsOperation final : public Operation {
 public:
  explicit StoreReductionsOperation(std::vector<Reduction> reductions)
      : Operation("store_reductions"), reductions_(std::move(reductions)) {}

  void compile(Program& program) override {
    task_type_ = program.add_task_type(name, [this](const PatchStage& stage, TaskContext& task) {
      for (const Reduction reduction : reductions_) {
        const ReductionSpec& spec = stage.program.reductions[reduction.index];
        const ReductionHistory history = open_history(spec, task);
        // Without a contribution the stored result is empty, unless a later step awaits it and gets the identity.
        if (spec.lag > 0 || history.has_contribution())
          submit_stored_round(stage, task, reduction, history.get_combined_values());
      }
      submit_scalars(stage, task);
    });
  }
  [[nodiscard]] bool has_tasks(const PatchStage& /*stage*/) const override { return true; }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    builder.add_task(task_type_, 0, TaskKind::kCommunication);
    for (const Reduction reduction : reductions_) {
      const ReductionSpec& spec = stage.program.reductions[reduction.index];
      builder.writes(*spec.history_block).contributes(reduction.index, spec.op, Lifetime::kPersistent);
    }
    declare_scalars(stage, builder);
  }

 private:
  std::vector<Reduction> reductions_;
  TaskType task_type_ = 0;
};

/// The operations that can be the next to await or contribute to `reduction` after `source`.
std::set<int> find_next_uses(const Program& program, int source, Reduction reduction) {
  std::set<int> uses;
  std::set<int> visited;
  std::vector<int> pending = program.operations[source]->list_successors();
  while (!pending.empty()) {
    const int index = pending.back();
    pending.pop_back();
    if (index == program.count_operations() || !visited.insert(index).second) continue;
    const Operation& operation = *program.operations[index];
    if (contains_handle(operation.accesses.awaited_reductions, reduction) ||
        contains_handle(operation.accesses.contributed_reductions, reduction)) {
      uses.insert(index);
    } else {
      std::ranges::copy(operation.list_successors(), std::back_inserter(pending));
    }
  }
  return uses;
}

/// Sets is_awaited of `contributors`. Returns true if one of them can follow another with no await between them.
bool plan_awaits(const Program& program, Reduction reduction, std::vector<Contributor>& contributors) {
  bool can_combine = false;
  for (Contributor& contributor : contributors) {
    for (const int use : find_next_uses(program, contributor.operation, reduction)) {
      if (contains_handle(program.operations[use]->accesses.awaited_reductions, reduction)) {
        contributor.is_awaited = true;
      } else if (use != contributor.operation) {
        can_combine = true;
      }
    }
  }
  return can_combine;
}

const Contributor& get_contributor(const PatchStage& stage, const ReductionSpec& spec) {
  return *std::ranges::find(spec.contributors, stage.get_cursor().operation, &Contributor::operation);
}

std::uint64_t get_round(const PatchStage& stage, Reduction reduction, const Contributor& contributor) {
  if (contributor.is_stored) return reduction.index;
  const std::uint64_t sequence = std::uint64_t{stage.get_cursor().branch_count} << kOperationBitCount;
  return (sequence + contributor.operation + 1) * kMaxReductionCount + reduction.index;
}

}  // namespace

void compile_reductions(Program& program) {
  program.await_task = program.add_task_type("await_reductions", [](const PatchStage&, TaskContext&) {});
  std::vector<Reduction> stored_at_end;
  for (Reduction reduction; reduction.index < program.reductions.size(); ++reduction.index) {
    ReductionSpec& spec = program.reductions[reduction.index];
    for (const auto& operation : program.operations) {
      if (contains_handle(operation->accesses.contributed_reductions, reduction)) {
        spec.contributors.push_back({operation->index});
      }
    }
    if (spec.contributors.empty() && spec.lag > 0) {
      throw Error(fmt::format("reduction '{}' has lag {}, but no kernel contributes to it", spec.name, spec.lag));
    }
    if (spec.contributors.empty()) continue;
    const bool is_persistent = spec.lifetime == Lifetime::kPersistent;
    Contributor& last = spec.contributors.back();
    const Scope& scope = program.operations[last.operation]->scope;
    last.is_stored = is_persistent && scope.loop_depth == 0 && !scope.is_in_retry;
    if (is_persistent != last.is_stored) stored_at_end.push_back(reduction);
    // An await of a lagged reduction reads an earlier step, so all its contributions stay open.
    bool can_combine = spec.contributors.size() > 1;
    if (spec.lag == 0) {
      can_combine = plan_awaits(program, reduction, spec.contributors);
    } else {
      plan_lag_across_regrids(program, reduction, spec);
    }
    if (can_combine || is_persistent != last.is_stored)
      spec.history_block = program.reserve_block(fmt::format("reduction '{}'", spec.name));
  }
  if (!stored_at_end.empty() || !program.scalars.empty())
    program.add_operation<StoreReductionsOperation>(std::move(stored_at_end));
}

std::optional<ReductionKey> get_awaited_key(const PatchStage& stage, Reduction reduction) {
  const ReductionSpec& spec = stage.program.reductions[reduction.index];
  if (spec.lag > 0) {
    if (std::cmp_less_equal(stage.step.value, spec.lag)) return std::nullopt;
    const Step lagged_step = stage.step - spec.lag;
    // The result of a setup step is empty. But the source of --from may have run kernels in that step.
    const bool has_planned_regrid = lagged_step.value > stage.program.count_setup_steps() &&
                                    stage.program.get_regrid_schedule().count_regrids(lagged_step, spec.lag) > 0;
    const bool has_unplanned_regrid = stage.descriptor.reduction_rounds[reduction.index].count_unplanned_regrids() > 0;
    // plan_lag_across_regrids accepts this in a program without a criterion, but the source of --from had one.
    if (has_unplanned_regrid && !spec.is_refreshed_after_regrid && !spec.cell_size_exponent)
      throw Error(describe_missing_exponent(spec, stage.get_operation()));
    const bool is_stale = spec.is_refreshed_after_regrid && (has_unplanned_regrid || has_planned_regrid);
    return ReductionKey{is_stale ? stage.step : lagged_step, reduction.index};
  }
  if (stage.descriptor.reduction_rounds[reduction.index].latest == 0) {
    throw Error(fmt::format("reduction '{}' is awaited before any kernel of this step contributed", spec.name));
  }
  return ReductionKey{stage.step, std::uint64_t{stage.descriptor.reduction_rounds[reduction.index].latest} - 1};
}

ReductionKey get_private_reduction_key(const PatchStage& stage) {
  const Cursor& cursor = stage.get_cursor();
  return {stage.step,
          std::uint64_t{1} << 62U | std::uint64_t{cursor.branch_count} << kOperationBitCount | cursor.operation};
}

void declare_scalars(const PatchStage& stage, StageBuilder& builder) {
  if (!stage.program.scalars.empty()) builder.contributes(kScalarRound, ReductionOperator::kMax, Lifetime::kPersistent);
}

void declare_setup_results(const PatchStage& stage, StageBuilder& builder) {
  declare_scalars(stage, builder);
  for (std::uint64_t round = 0; round < stage.program.reductions.size(); ++round) {
    const ReductionSpec& spec = stage.program.reductions[round];
    if (spec.lag > 0) builder.contributes(round, spec.op, Lifetime::kPersistent);
  }
}

void submit_scalars(const PatchStage& stage, TaskContext& task) {
  const std::size_t scalar_count = stage.program.scalars.size();
  if (scalar_count > 0) task.contribute(kScalarRound, std::span(stage.descriptor.scalars).first(scalar_count));
}

void declare_awaits(const PatchStage& stage, StageBuilder& builder) {
  for (const Reduction reduction : stage.get_operation().accesses.awaited_reductions) {
    if (const std::optional<ReductionKey> key = get_awaited_key(stage, reduction)) builder.awaits(*key);
  }
}

std::size_t count_contributed_values(const PatchStage& stage) {
  std::size_t value_count = 0;
  for (const Reduction reduction : stage.get_operation().accesses.contributed_reductions) {
    value_count += stage.program.reductions[reduction.index].size;
  }
  return value_count;
}

std::size_t find_contribution_offset(const PatchStage& stage, Reduction reduction) {
  std::size_t offset = 0;
  for (auto earlier = stage.get_operation().accesses.contributed_reductions.begin(); *earlier != reduction; ++earlier)
    offset += stage.program.reductions[earlier->index].size;
  return offset;
}

void reset_contributions(const PatchStage& stage, std::vector<double>& values) {
  values.clear();
  for (const Reduction reduction : stage.get_operation().accesses.contributed_reductions) {
    const ReductionSpec& spec = stage.program.reductions[reduction.index];
    values.insert(values.end(), spec.size, get_identity(spec.op));
  }
}

void combine_contributions(const PatchStage& stage, std::span<const double> values, std::span<double> totals) {
  std::size_t offset = 0;
  for (const Reduction reduction : stage.get_operation().accesses.contributed_reductions) {
    const ReductionSpec& spec = stage.program.reductions[reduction.index];
    combine_elements(spec, &values[offset], &totals[offset]);
    offset += spec.size;
  }
}

void declare_contributions(const PatchStage& stage, StageBuilder& builder) {
  for (const Reduction reduction : stage.get_operation().accesses.contributed_reductions) {
    const ReductionSpec& spec = stage.program.reductions[reduction.index];
    const Contributor& contributor = get_contributor(stage, spec);
    if (spec.history_block) builder.writes(*spec.history_block);
    if (!contributor.starts_round()) continue;
    builder.contributes(get_round(stage, reduction, contributor), spec.op,
                        contributor.is_stored ? Lifetime::kPersistent : Lifetime::kStep);
  }
}

void submit_contributions(const PatchStage& stage, TaskContext& task, std::span<double> values) {
  for (const Reduction reduction : stage.get_operation().accesses.contributed_reductions) {
    const ReductionSpec& spec = stage.program.reductions[reduction.index];
    const Contributor& contributor = get_contributor(stage, spec);
    const std::span<double> elements = values.first(spec.size);
    values = values.subspan(spec.size);
    if (spec.history_block) {
      const ReductionHistory history = open_history(spec, task);
      if (spec.lag == 0 && contains_handle(stage.get_operation().accesses.awaited_reductions, reduction)) {
        history.close_contributions();
      }
      const auto own_index = static_cast<std::size_t>(&contributor - spec.contributors.data());
      std::ranges::copy(elements, history.get_contribution(own_index).begin());
      history.get_flags()[own_index].is_open = true;
      history.get_flags()[own_index].has_contributed = true;
      for (std::size_t index = 0; index < spec.contributors.size(); ++index) {
        if (index == own_index || !history.get_flags()[index].is_open) continue;
        combine_elements(spec, history.get_contribution(index).data(), elements.data());
      }
      std::ranges::copy(elements, history.get_combined_values().begin());
    }
    if (contributor.is_stored) {
      submit_stored_round(stage, task, reduction, elements);
    } else if (contributor.is_awaited) {
      task.contribute(get_round(stage, reduction, contributor), elements);
    }
  }
}

void record_contributions(PatchStage& stage) {
  for (const Reduction reduction : stage.get_operation().accesses.contributed_reductions) {
    const Contributor& contributor = get_contributor(stage, stage.program.reductions[reduction.index]);
    if (!contributor.starts_round()) continue;
    stage.descriptor.reduction_rounds[reduction.index].latest = 1 + get_round(stage, reduction, contributor);
  }
}

void close_awaited_results(const PatchStage& stage, PatchEditor& patch) {
  const Accesses& accesses = stage.get_operation().accesses;
  for (const Reduction reduction : accesses.awaited_reductions) {
    const ReductionSpec& spec = stage.program.reductions[reduction.index];
    // submit_contributions closes the result for a kernel that also contributes.
    if (spec.lag > 0 || contains_handle(accesses.contributed_reductions, reduction)) continue;
    if (const std::optional<ReductionHistory> history = find_history(spec, patch)) history->close_contributions();
  }
}

void back_up_open_contributions(const Program& program, PatchEditor& patch, bool restores) {
  for (const ReductionSpec& spec : program.reductions) {
    const std::optional<ReductionHistory> history = find_history(spec, patch);
    if (history) restores ? history->restore_backup() : history->save_backup();
  }
}

void reserve_retry_rounds_block(Program& program) {
  // Only a loop lets an attempt skip a contribution.
  for (const auto& operation : program.operations) {
    const Scope& scope = operation->scope;
    if (scope.is_in_retry && scope.loop_depth > 0 && !operation->accesses.contributed_reductions.empty())
      program.retry_rounds_block = program.reserve_block("backup of reduction rounds");
  }
}

void save_retry_rounds(const PatchStage& stage, PatchEditor& patch, bool is_first_attempt) {
  const std::optional<BlockId> block = stage.program.retry_rounds_block;
  if (!block) return;
  if (is_first_attempt)
    patch.resize_block(*block, stage.program.reductions.size() * sizeof(RetryRounds), Lifetime::kStep);
  for (std::size_t index = 0; RetryRounds & saved : view_as<RetryRounds>(patch.write_block(*block))) {
    saved.before_attempt = stage.descriptor.reduction_rounds[index++].latest;
    if (is_first_attempt) saved.before_retry = saved.before_attempt;
  }
}

void discard_rejected_rounds(PatchStage& stage, PatchEditor& patch) {
  const std::optional<BlockId> block = stage.program.retry_rounds_block;
  if (!block) return;
  for (std::size_t index = 0; const RetryRounds& saved : view_as<RetryRounds>(patch.read_block(*block))) {
    ReductionRound& round = stage.descriptor.reduction_rounds[index++];
    if (round.latest == saved.before_attempt) round.latest = saved.before_retry;
  }
}

double combine_values(ReductionOperator op, double left, double right) {
  if (op == ReductionOperator::kSum) return left + right;
  if (std::isnan(left) || std::isnan(right)) return std::numeric_limits<double>::quiet_NaN();
  const bool is_left_smaller = left == right ? std::signbit(left) : left < right;
  return is_left_smaller == (op == ReductionOperator::kMin) ? left : right;
}

}  // namespace nudge::mesh
