// The floating-point work: a forced, chaotic coupled map lattice with values in [0, 1].
//
// Each cell takes a weighted mean v of itself and halo_width cells in each axis direction, then becomes
// 3.96 v (1 - v) plus a forcing term. The map amplifies any error, so a wrong input never decays out of the state.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "nudge/mesh_types.h"
#include "stencil/random.h"
#include "stencil/workload.h"

namespace nudge::stencil {

/// The minimum and the sum of some values. The order of the additions depends only on the boxes.
struct Summary {
  double min = std::numeric_limits<double>::infinity();
  double sum = 0;
};

class Stencil {
 public:
  explicit Stencil(const MeshSettings& mesh);

  /// Fills a whole patch with values drawn from `key`.
  void initialize_cells(RandomKey key, mesh::OutputView output) const;
  /// `dt` in (0, 1] scales the coupling between cells. `forcing_key` seeds the forcing term of each field.
  void update_cells(std::span<const mesh::Box> boxes, double dt, RandomKey forcing_key, mesh::InputView input,
                    mesh::OutputView output) const;
  [[nodiscard]] Summary summarize_cells(std::span<const mesh::Box> boxes, mesh::InputView values) const;

 private:
  MeshSettings mesh_;
  std::vector<double> weights_;  ///< By axis, distance and direction. All differ, so that a mirrored halo is detected.
};

[[nodiscard]] inline mesh::InputView view_as_input(mesh::OutputView view) {
  return {view.origin, {1, view.strides[1], view.strides[2]}, view.component_stride, view.component_count};
}

}  // namespace nudge::stencil
