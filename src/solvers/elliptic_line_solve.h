// The elliptic solve along one axis.
#pragma once

#include "solvers/conducting_lines.h"
#include "solvers/line_solve.h"

namespace nudge::mesh {

/// Its storage has the ConductingLines, and then their vector.
class EllipticLineSolve final : public LineSolve<EllipticOperation, OuterCoupling::kToFace> {
 public:
  using LineSolve::LineSolve;

 private:
  [[nodiscard]] LineLayout get_layout() const { return {get_grid().extents, get_axis()}; }
  [[nodiscard]] std::span<double> get_vector(std::span<double> storage) const {
    return storage.last(get_grid().count_cells());
  }

  [[nodiscard]] std::size_t count_storage_values() const override {
    return ConductingLines::count_values(get_layout()) + get_grid().count_cells();
  }
  void load_equations(const PatchStage& stage, const TaskContext& task, std::span<double> storage) const override;
  bool reduce_slice(const PatchStage& stage, std::span<double> storage, const Box& slice, ArrayPacker& record,
                    ArrayPacker& factors) const override;
  void substitute_slice(std::span<double> storage, const Box& slice, std::span<const double> reply,
                        ArrayUnpacker& factors, const MutableArray& solution) const override;
  void complete_solution(std::span<double> storage, const MutableArray& solution) const override;
};

}  // namespace nudge::mesh
