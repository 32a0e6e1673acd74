// The refined problem of nudge_euler.cpp with AMReX. The boxes are prescribed, so there is no tagging or clustering.
// Options (key=value): steps=N (steps 1 and 2 compute nothing, as in Nudge)  compare=PLOTFILE  stiff=0|1
//   balance=none|knapsack|sfc (by the exact cost of the stiff source)  balance_interval=STEPS  cell_cost=SUBSTEPS
#include <AMReX.H>
#include <AMReX_FillPatchUtil.H>
#include <AMReX_MultiFabUtil.H>
#include <AMReX_YAFluxRegister.H>

#include "amrex_euler.h"
#include "amrex_support.h"

using namespace amrex;
using kernels::kComponentCount;

namespace {

constexpr int kLevelCount = 3, kPatchCells = 16, kRootCells = 96;

struct Level {
  Geometry geometry;
  MultiFab state, prediction;
  std::unique_ptr<YAFluxRegister> flux_register;  ///< Between this level and the next coarser one.
};
using Levels = std::array<Level, kLevelCount>;
using FieldPointer = MultiFab Level::*;

BoxArray create_boxes(const Levels& levels, int level, int step) {
  BoxList boxes;
  LoopOnCpu(coarsen(levels[level].geometry.Domain(), kPatchCells), [&](int x, int y, int z) {
    if (level > 0 && !kernels::is_patch_refined(level - 1, x / 2, y / 2, z / 2, step)) return;
    boxes.push_back(refine(Box(IntVect(x, y, z), IntVect(x, y, z)), kPatchCells));
  });
  return BoxArray(std::move(boxes));
}

/// Fills `target` from `field` of `level` > 0, and where that has no cells, from the next coarser level.
void fill_patches(Levels& levels, int level, FieldPointer field, MultiFab& target, int ghost_width) {
  PhysBCFunctNoOp no_walls;
  const Vector<BCRec> boundaries(kComponentCount, BCRec(0, 0, 0, 0, 0, 0));
  Level &coarse = levels[level - 1], &fine = levels[level];
  FillPatchTwoLevels(target, IntVect(ghost_width), 0.0, {&(coarse.*field)}, {0.0}, {&(fine.*field)}, {0.0}, 0, 0,
                     kComponentCount, coarse.geometry, fine.geometry, no_walls, 0, no_walls, 0, IntVect(2), &pc_interp,
                     boundaries, 0);
}

int count_substeps(const Level& level, int i, int j, int k, int step) {
  const double dx = level.geometry.CellSize(0);
  return kernels::count_source_substeps((i + 0.5) * dx, (j + 0.5) * dx, (k + 0.5) * dx, step);
}

int get_balance_interval() { return get_option("balance_interval", kernels::kRegridInterval); }

/// Weights each box by samples of its cost in the middle of the coming interval.
DistributionMapping distribute_boxes(const Level& level, const BoxArray& boxes, int step) {
  const auto method = get_option<std::string>("balance", "none");
  if (method == "none") return DistributionMapping(boxes);
  const int cell_cost = get_option("cell_cost", 8), middle_step = step + (get_balance_interval() + 1) / 2;
  Vector<Real> costs(boxes.size());
  for (int index = 0; index < boxes.size(); ++index) {
    LoopOnCpu(coarsen(boxes[index], 4), [&](int i, int j, int k) {
      costs[index] += cell_cost + count_substeps(level, 4 * i + 2, 4 * j + 2, 4 * k + 2, middle_step);
    });
  }
  return method == "sfc" ? DistributionMapping::makeSFC(costs, boxes) : DistributionMapping::makeKnapSack(costs);
}

void apply_source(Level& level, double dt, int step) {
  for (MFIter iterator(level.state); iterator.isValid(); ++iterator) {
    const auto state = level.state.array(iterator);
    ParallelFor(iterator.validbox(), [&](int i, int j, int k) {
      state(i, j, k, 4) = kernels::compute_cooled_energy(state, i, j, k, dt, count_substeps(level, i, j, k, step));
    });
  }
}

void rebuild_level(Levels& levels, int level, int step) {
  Level& current = levels[level];
  const BoxArray boxes = create_boxes(levels, level, step);
  const DistributionMapping mapping = distribute_boxes(current, boxes, step);
  MultiFab state(boxes, mapping, kComponentCount, 2);
  if (step > 0 && level == 0) state.ParallelCopy(current.state);
  if (step > 0 && level > 0) fill_patches(levels, level, &Level::state, state, 0);
  current.state = std::move(state);
  current.prediction = MultiFab(boxes, mapping, kComponentCount, 2);
  if (level == 0) return;
  const Level& coarse = levels[level - 1];
  current.flux_register =
      std::make_unique<YAFluxRegister>(boxes, coarse.state.boxArray(), mapping, coarse.state.DistributionMap(),
                                       current.geometry, coarse.geometry, IntVect(2), level, kComponentCount);
}

void initialize_level(Levels& levels, int level) {
  const int cells = kRootCells << level;
  levels[level].geometry = Geometry(Box(IntVect(0), IntVect(2 * cells - 1, cells - 1, cells - 1)),
                                    RealBox({0, 0, 0}, {2, 1, 1}), 0, {1, 1, 1});
  rebuild_level(levels, level, 0);
  const double dx = levels[level].geometry.CellSize(0);
  for (MFIter iterator(levels[level].state); iterator.isValid(); ++iterator) {
    const auto output = levels[level].state.array(iterator);
    ParallelFor(iterator.validbox(), [=](int i, int j, int k) {
      kernels::initialize_gas(output, i, j, k, (i + 0.5) * dx, (j + 0.5) * dx, (k + 0.5) * dx);
    });
  }
}

void restrict_level(Levels& levels, int level, FieldPointer field) {
  average_down(levels[level].*field, levels[level - 1].*field, 0, kComponentCount, 2);
}

void advance_levels(Levels& levels, FieldPointer source, FieldPointer target, double dt, double weight) {
  (levels[0].*source).FillBoundary(levels[0].geometry.periodicity(), /*cross=*/true);
  for (int level = 1; level < kLevelCount; ++level) {
    fill_patches(levels, level, source, levels[level].*source, 2);
    levels[level].flux_register->reset();
  }
  for (int level = 0; level < kLevelCount; ++level) {
    Level& current = levels[level];
    const double* dx = current.geometry.CellSize();
    const auto record_fluxes = [&](const MFIter& iterator, const euler::Fluxes& fluxes) {
      if (level > 0) current.flux_register->FineAdd(iterator, fluxes, dx, weight * dt, RunOn::Cpu);
      if (level + 1 == kLevelCount) return;
      levels[level + 1].flux_register->CrseAdd(iterator, fluxes, dx, weight * dt, RunOn::Cpu);
    };
    euler::advance_stage(current.state, current.*source, current.*target, dt / dx[0], weight, record_fluxes);
  }
  for (int level = kLevelCount - 1; level > 0; --level) {
    levels[level].flux_register->Reflux(levels[level - 1].*target);
    restrict_level(levels, level, target);
  }
}

void run_problem() {
  ParallelDescriptor::Barrier();
  const double start_s = ParallelDescriptor::second();
  const bool is_stiff = get_option("stiff", false), is_balanced = get_option<std::string>("balance", "none") != "none";
  Levels levels;
  for (int level = 0; level < kLevelCount; ++level) initialize_level(levels, level);
  for (int level = kLevelCount - 1; level > 0; --level) restrict_level(levels, level, &Level::state);
  for (int step = kLevelCount, step_count = get_option("steps", 42); step <= step_count; ++step) {
    double dt = 1;
    for (const Level& level : levels) {
      dt = std::min(dt, euler::estimate_local_dt(level.state, level.geometry.CellSize(0)));
    }
    ParallelDescriptor::ReduceRealMin(dt);
    advance_levels(levels, &Level::state, &Level::prediction, dt, 1.0);
    advance_levels(levels, &Level::prediction, &Level::state, dt, 0.5);
    for (int level = 0; is_stiff && level < kLevelCount; ++level) apply_source(levels[level], dt, step);
    for (int level = kLevelCount - 1; is_stiff && level > 0; --level) restrict_level(levels, level, &Level::state);
    if (step % kernels::kRegridInterval != 0 && step % get_balance_interval() != 0) continue;
    for (int level = is_balanced ? 0 : 1; level < kLevelCount; ++level) rebuild_level(levels, level, step);
  }
  ParallelDescriptor::Barrier();
  Print() << "{\"wall_s\": " << ParallelDescriptor::second() - start_s << "}\n";
  for (int level = 0; level < kLevelCount; ++level) compare_with_plotfiles(levels[level].state, level);
}

}  // namespace

int main(int argc, char** argv) {
  Initialize(argc, argv);
  run_problem();
  Finalize();
}
