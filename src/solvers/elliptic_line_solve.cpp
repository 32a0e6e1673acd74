#include "solvers/elliptic_line_solve.h"

#include "mesh/trap_mask.h"

namespace nudge::mesh {

void EllipticLineSolve::load_equations(const PatchStage& stage, const TaskContext& task,
                                       std::span<double> storage) const {
  const std::vector<WallSide> walls = evaluate_walls(stage, task);
  const ScratchConductances conductances(get_grid());
  const SourceFactors factors = discretize_operator(stage, task, walls, conductances);
  ConductingLines lines(storage, get_layout());
  lines.load_conductances(stage, conductances);
  const MutableArray& sources = conductances.masses;
  load_sources(stage, task, factors, sources);
  add_wall_sources(walls, factors, sources);
  copy_values(sources, get_layout().view_cells(get_vector(storage).data()));
  const ScopedTrapMask trap_mask;
  lines.eliminate_inner_cells(name);
  lines.reduce_sources(get_vector(storage));
}

bool EllipticLineSolve::reduce_slice(const PatchStage& stage, std::span<double> storage, const Box& slice,
                                     ArrayPacker& record, ArrayPacker& /*factors*/) const {
  ConductingLines(storage, get_layout()).pack_ends(stage, slice, get_vector(storage), record);
  return false;
}

void EllipticLineSolve::substitute_slice(std::span<double> storage, const Box& slice, std::span<const double> reply,
                                         ArrayUnpacker& /*factors*/, const MutableArray& /*solution*/) const {
  ConductingLines(storage, get_layout()).unpack_ends(slice, reply, get_vector(storage));
}

void EllipticLineSolve::complete_solution(std::span<double> storage, const MutableArray& solution) const {
  const ScopedTrapMask trap_mask;
  ConductingLines(storage, get_layout()).substitute_ends(get_vector(storage));
  copy_values(get_layout().view_cells(get_vector(storage).data()), solution);
}

}  // namespace nudge::mesh
