// A record has the patch's SolutionBounds and ConductingEnds, or is empty if its modes are coupled. A reply has the
// bounds and the ends, which are empty if the plane needs multigrid.
#include "solvers/fourier_solve.h"

#include "mesh/trap_mask.h"
#include "solvers/line_system.h"
#include "solvers/problem_properties.h"

namespace nudge::mesh {
namespace {

/// Bounds the rounding error of a direct solve, relative to the largest value.
constexpr double kDirectSolveError = 1e-12;

}  // namespace

struct FourierSolve::ModeSetup {
  SourceFactors source_factors;
  std::vector<double> row_sums;
  std::vector<double> lines;  ///< The eliminated ConductingLines. Empty if the plane needs multigrid.
};

void FourierSolve::compile_modes(Program& program, LevelInterpolation interpolation, BlockId amplitudes_block,
                                 BlockId solved_block) {
  modes_ = FourierModes::create_for_grid(program, get_grid(), get_problem().is_spectral);
  if (!modes_ && get_problem().is_spectral) throw_spectral_error();
  if (!modes_) return;
  is_bounded_across_levels_ = interpolation != LevelInterpolation::kLinear;
  amplitudes_block_ = amplitudes_block;
  solved_block_ = solved_block;
  reduce_task_ = program.add_task_type(name + ".reduce_modes", std::bind_front(&FourierSolve::reduce_modes, this));
  solve_task_ = program.add_task_type(name + ".solve_ends", std::bind_front(&FourierSolve::solve_mode_ends, this));
  substitute_task_ =
      program.add_task_type(name + ".substitute_modes", std::bind_front(&FourierSolve::substitute_modes, this));
}

void FourierSolve::declare_mode_tasks(const PatchStage& stage, StageBuilder& builder, bool interpolates_traces) const {
  const GatherTree tree = get_tree(stage);
  declare_operands(stage, builder.add_task(reduce_task_));
  tree.declare_record(builder.creates(amplitudes_block_, get_grid().count_cells() * sizeof(double)));
  if (tree.is_root()) tree.declare_answer(builder.add_task(solve_task_, interpolates_traces ? 1 : 0));
  declare_operands(stage, builder.add_task(substitute_task_));
  tree.declare_reply(builder.writes(amplitudes_block_).writes(solved_block_).writes(get_result_block()));
}

CachedSetup<FourierSolve::ModeSetup> FourierSolve::get_mode_setup(const PatchStage& stage, const TaskContext& task,
                                                                  std::span<const WallSide> walls) const {
  return get_cache().get_setup(stage, SetupKind::kFourierModes, describe_operator(stage, task, walls), [&] {
    const ScratchConductances conductances(get_grid());
    ModeSetup setup{discretize_operator(stage, task, walls, conductances)};
    const ScopedTrapMask trap_mask;
    const FourierModes& modes = modes_.value();
    if (!modes.are_independent(conductances)) return ModeSetup();
    setup.row_sums = compute_row_sums(stage, conductances);
    setup.lines.resize(ConductingLines::count_values(modes.get_layout()));
    ConductingLines lines(setup.lines, modes.get_layout());
    modes.load_lines(stage, conductances, lines);
    try {
      lines.eliminate_inner_cells(name);
    } catch (const Error&) {
      // A pivot vanishes where b = 0 isolates a singular region. Multigrid can solve that, or reports its residuals.
      return ModeSetup();
    }
    return setup;
  });
}

void FourierSolve::reduce_modes(const PatchStage& stage, TaskContext& task) const {
  const std::vector<WallSide> walls = evaluate_walls(stage, task);
  const CachedSetup<ModeSetup> setup = get_mode_setup(stage, task, walls);
  const std::span<double> amplitudes = write_values(task, amplitudes_block_);
  ArrayPacker record;
  if (setup->lines.empty()) {
    std::ranges::fill(amplitudes, 0);
    return get_tree(stage).send_record(task, record);
  }
  const ScratchArray sources(get_grid().extents);
  load_sources(stage, task, setup->source_factors, sources.get_array());
  add_wall_sources(walls, setup->source_factors, sources.get_array());
  const ScopedTrapMask trap_mask;
  // Spectral derivatives have no maximum principle.
  record.append_value(get_problem().is_spectral ? kNoBounds
                                                : find_solution_bounds(setup->row_sums, sources.get_values()));
  const LineLayout& layout = modes_.value().get_layout();
  modes_.value().transform_values(sources.get_array(), layout.view_cells(amplitudes.data()));
  const ConductingLines lines(setup->lines, layout);
  lines.reduce_sources(amplitudes);
  lines.pack_ends(stage, {{}, layout.extents}, amplitudes, record);
  get_tree(stage).send_record(task, record);
}

/// Amplitudes cannot be limited. If the solution exceeds its bounds, its extremum lies next to a face between levels.
bool FourierSolve::keeps_bounds(std::span<const double> ends, const SolutionBounds& bounds) const {
  const LineLayout& layout = modes_.value().get_layout();
  const ScratchArray values(PatchGrid{layout.extents, 1U << layout.axis}.get_profile_extents());
  double magnitude = 0;
  double excess = 0;
  for (std::size_t start = 0; start < ends.size(); start += layout.count_lines()) {
    modes_.value().transform_values(view_dense(&ends[start], values.get_array().extents), values.get_array());
    for (const double value : values.get_values()) {
      magnitude = std::max(magnitude, std::abs(value));
      excess = std::max(excess, -bounds.get_margin(value));
    }
  }
  return excess <= kDirectSolveError * magnitude;
}

void FourierSolve::solve_mode_ends(const PatchStage& stage, TaskContext& task) const {
  const ScopedTrapMask trap_mask;
  const GatherTree tree = get_tree(stage);
  std::vector<GatheredRecord> records = tree.receive_records(task);
  SolutionBounds bounds;
  LineSolution solution;
  if (std::ranges::none_of(records, &ConstBytes::empty, &GatheredRecord::bytes)) {
    for (GatheredRecord& record : records) {
      ArrayUnpacker arrays(record.bytes);
      bounds.add_bounds(arrays.read_value<SolutionBounds>());
      record.bytes = arrays.get_unread_bytes();
    }
    const PatchGrid lines{get_grid().extents, 1U << modes_.value().get_layout().axis};
    const LineScheme scheme{task.get_argument() == 1 ? LevelInterpolation::kLinear : LevelInterpolation::kConstant};
    try {
      solution = solve_line_system(name, stage.program.topology, lines, OuterCoupling::kToFace, records, scheme);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): multigrid solves singular planes.
    }
  }
  if (solution.has_level_faces && !is_bounded_across_levels_) bounds = kNoBounds;
  if (solution.has_level_faces && bounds.has_finite_bound() && !keeps_bounds(solution.replies, bounds)) solution = {};
  if (solution.replies.empty() && get_problem().is_spectral) throw_spectral_error();
  ArrayPacker reply;
  reply.append_value(bounds);
  tree.send_replies(task, records, reply, {&solution.replies, 1});
}

void FourierSolve::substitute_modes(const PatchStage& stage, TaskContext& task) const {
  GatherReply reply = get_tree(stage).receive_reply(task);
  const auto bounds = reply.common.read_value<SolutionBounds>();
  const std::span<const double> ends = reply.own.read_array();
  if (ends.empty()) return;
  const CachedSetup<ModeSetup> setup = get_mode_setup(stage, task, evaluate_walls(stage, task));
  get_cache().end_solve(stage);
  const MutableArray result = open_result(stage, task);
  {
    const ScopedTrapMask trap_mask;
    const LineLayout& layout = modes_.value().get_layout();
    const ConductingLines lines(setup->lines, layout);
    const std::span<double> amplitudes = write_values(task, amplitudes_block_);
    lines.unpack_ends({{}, layout.extents}, ends, amplitudes);
    lines.substitute_ends(amplitudes);
    modes_.value().transform_values(layout.view_cells(amplitudes.data()), result);
    if (bounds.has_finite_bound()) bounds.clamp_values({result.origin, amplitudes.size()});
  }
  check_wall_conditions(stage, result);
  resize_values(task, solved_block_, 1);
}

}  // namespace nudge::mesh
