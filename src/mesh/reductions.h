// Maps a simulation's reductions to rounds of the core API: which contributions are combined, and which are stored.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "mesh/operation.h"

namespace nudge::mesh {

/// A kernel that contributes to a reduction. Its latest contribution stays open until the next await, and a result
/// combines all open ones. Which those are depends on the branches taken, so the history block tracks it.
struct Contributor {
  int operation = kNoOperation;
  bool is_awaited = false;  ///< An await can follow before the next contribution.
  bool is_stored = false;   ///< It is the step's last contribution, so its round is the reduction's index.

  [[nodiscard]] bool starts_round() const { return is_awaited || is_stored; }
};

struct ReductionSpec : ReductionOptions {
  std::string name;
  ReductionOperator op{};
  std::optional<ReductionOptions> source_options;  ///< See SimulationBase::set_source_options.

  // Set by compile_reductions.
  std::vector<Contributor> contributors;
  /// The patch's latest combined values, those of each contributor, and their flags. Only if a later task needs them.
  std::optional<BlockId> history_block;
  /// The `lag` steps after a regrid await their own result.
  bool is_refreshed_after_regrid = false;
};

/// Plans each reduction, and appends an operation for the results that no kernel can store. Throws Error.
void compile_reductions(Program& program);

// These apply to the stage's current operation.

/// The result that awaits gives. Empty in the first `lag` steps.
[[nodiscard]] std::optional<ReductionKey> get_awaited_key(const PatchStage& stage, Reduction reduction);
/// For one reduction that the library needs in this execution of the operation. No declared reduction has that key.
[[nodiscard]] ReductionKey get_private_reduction_key(const PatchStage& stage);
void declare_awaits(const PatchStage& stage, StageBuilder& builder);

/// For the task that calls submit_scalars.
void declare_scalars(const PatchStage& stage, StageBuilder& builder);
/// As declare_scalars, for a setup step. It also gives each lagged reduction an empty result, which later steps await.
void declare_setup_results(const PatchStage& stage, StageBuilder& builder);
/// Contributes the scalars, if there are any, so that the commit has them. Each patch does so once per step.
void submit_scalars(const PatchStage& stage, TaskContext& task);

[[nodiscard]] std::size_t count_contributed_values(const PatchStage& stage);
/// The number of those values that precede the elements of `reduction`.
[[nodiscard]] std::size_t find_contribution_offset(const PatchStage& stage, Reduction reduction);
/// Sets `values` to the identities of the elements of all contributed reductions, in order.
void reset_contributions(const PatchStage& stage, std::vector<double>& values);
void combine_contributions(const PatchStage& stage, std::span<const double> values, std::span<double> totals);
/// For the task that calls submit_contributions.
void declare_contributions(const PatchStage& stage, StageBuilder& builder);
/// Overwrites `values`.
void submit_contributions(const PatchStage& stage, TaskContext& task, std::span<double> values);
/// Makes the submitted rounds those that awaits gives.
void record_contributions(PatchStage& stage);
/// Makes the next contribution to each awaited reduction start a new result.
void close_awaited_results(const PatchStage& stage, PatchEditor& patch);
/// Saves the contributions and their flags before a retry. With `restores`, restores them for its next attempt.
void back_up_open_contributions(const Program& program, PatchEditor& patch, bool restores);
/// Sets Program::retry_rounds_block if an attempt of a retry can skip a contribution.
void reserve_retry_rounds_block(Program& program);
/// Records the latest round of each reduction before an attempt of a retry.
void save_retry_rounds(const PatchStage& stage, PatchEditor& patch, bool is_first_attempt);
/// Each reduction for which the accepted attempt started no round returns to its round from before the retry.
void discard_rejected_rounds(PatchStage& stage, PatchEditor& patch);

/// Treats NaN and signed zeros as the core's reductions do.
[[nodiscard]] double combine_values(ReductionOperator op, double left, double right);

}  // namespace nudge::mesh
