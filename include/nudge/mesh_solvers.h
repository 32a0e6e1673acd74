// The arguments of the operations that couple distant cells: elliptic solves, tridiagonal solves and sums along axes.
// See docs/guide/solvers.md.
//
// Operations of one kind on several components of a field keep the linear relations between them, and the range of
// each. If there is such a relation, that lowers the order across lines and planes to 1 where levels meet, unless they
// are line solves or sums with nothing between them but kernels that do not use the result field.
// Prolongation::kQuadratic gives up the range instead, and limits_components_separately the relations.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "nudge/mesh_kernel.h"
#include "nudge/mesh_options.h"
#include "nudge/mesh_types.h"

namespace nudge::mesh {

class HartleyTransform;

// NOLINTBEGIN(google-explicit-constructor): a number or a Field is written where one of these is expected.

struct FieldComponent {
  FieldComponent(Field whole_field, int component_index = 0) : field(whole_field), component(component_index) {}

  Field field;
  int component;
};

/// A value in each cell: a global factor, times a component of a field if there is one.
struct Operand {
  /// The reductions that it reads need awaits.
  using Factor = std::function<double(const GlobalState&)>;

  Operand(double value) : get_factor([value](const GlobalState&) { return value; }) {}
  explicit Operand(Factor factor) : get_factor(std::move(factor)) {}
  Operand(Field field, int component = 0, double factor = 1) : Operand(factor) { values.emplace(field, component); }
  Operand(Field field, int component, Factor factor) : Operand(std::move(factor)) { values.emplace(field, component); }

  Factor get_factor;
  std::optional<FieldComponent> values;
};

// NOLINTEND(google-explicit-constructor)

/// What a solve or a sum does if one of its fields has a volume_weight w. The library cannot tell in general whether
/// the operands contain w, and either guess would give some programs a wrong answer.
enum class Weighting : std::uint8_t {
  /// The operands are used as they are where w has no effect, or where they are found to be proportional to w.
  /// Otherwise the step fails.
  kCheck,
  kApply,     ///< The operands lack w, and the library multiplies them by it.
  kIncluded,  ///< The operands are used as they are.
};

/// a u - div(b grad u) = f. If a is positive, u stays within the range of f / a and the walls' values.
struct EllipticProblem {
  /// u. Its values are the initial guess, and its `wall` function is the boundary condition, which must be affine.
  FieldComponent solution;
  Operand source = 0.0;  ///< f.
  Operand a = 0.0;       ///< At least 0.
  /// At least 0. One for all `axes`, or one for each. A field lies on cells, or on the faces normal to its axis.
  std::vector<Operand> b = std::vector<Operand>(1, 1.0);
  /// The axes of div and grad; all by default. Two axes of a 3D mesh give independent planes, and one gives lines.
  std::vector<int> axes;
  double tolerance = 1e-10;  ///< Of the residual's L2 norm, relative to that of the source.
  /// The step fails if the tolerance is not reached in this many multigrid cycles. A restart from the true residual
  /// may take as many again.
  int max_cycle_count = 200;
  std::optional<Reduction> cycle_count;  ///< A maximum, to which the solve contributes its number of cycles.
  /// For the volume_weight w of the solution, or else of the source, a or b. kApply solves w a u - div(w b grad u) = w
  /// f.
  Weighting weighting = Weighting::kCheck;
  /// For a plane that is solved by Fourier modes: the derivatives along its periodic axis are exact for each mode, and
  /// not differences. The step fails if the plane needs multigrid.
  bool is_spectral = false;
  /// From 0 to 8. Multigrid keeps this many of its earlier corrections to the guess in persistent fields, and starts
  /// from the combination of them and the guess that has the smallest residual. That saves cycles if u changes
  /// smoothly.
  int guess_history = 0;
  /// For a preconditioner: after max_cycle_count cycles the solve ends with what it has, and does not fail the step.
  bool accepts_unconverged = false;
  /// Its value in a cell next to a wall is added to the ghost value of the wall function, in this solve only. With
  /// reflect_odd, twice a field makes u equal to that field at the walls.
  std::optional<Operand> wall_offset;
};

/// lower u(i - 1) + diagonal u(i) + upper u(i + 1) = source, on every line of cells along `axis`. The equations
/// need not be diagonally dominant. A line that is singular within rounding fails the step.
struct TridiagonalProblem {
  FieldComponent solution;  ///< u. Its `wall` function gives the values beyond walls.
  int axis = 0;
  Operand lower = 0.0;
  Operand diagonal = 1.0;
  Operand upper = 0.0;
  Operand source = 0.0;
  /// A number as `lower` or `upper` that belongs to a derivative is right on one level only, so it fails the step where
  /// `axis` is refined. Set this if the numbers are meant for all levels, as in a filter of the shortest waves.
  bool is_independent_of_cell_size = false;
  /// For the volume_weight w of the solution, or else of the source, if it varies along `axis`. kApply multiplies
  /// `lower` and `upper` by w of their face over w of their cell, and keeps the sum of the three coefficients. That
  /// turns -d/dx (D du/dx) into -d/dx (w D du/dx) / w.
  Weighting weighting = Weighting::kCheck;
};

/// Gives each cell the integral of weight * source over the line, surface or volume that extends from it along `axes`.
struct AxisSum {
  FieldComponent result;
  Operand source = 0.0;
  std::vector<int> axes;  ///< All by default.
  Operand weight = 1.0;
  bool is_average = false;  ///< Divides by the integral of `weight`.
  /// For the volume_weight of the source, or else of `weight` or the result. kApply multiplies `weight` by it.
  Weighting weighting = Weighting::kCheck;
};

/// For a kernel without interior tasks. Sets each cell of `result` to the value of `source` at shift.distance further
/// along shift.axis, over which the patch must be one period. The interpolation is that of a Connection. It keeps
/// the is_admissible of `source`, and that of `result` if that has one component or the same components as `source`.
void shift_along_axis(Region& region, FieldComponent source, FieldComponent result, const TwistShift& shift);

/// Multiplies each Fourier mode along a periodic axis by a factor, as a filter or a spectral second derivative does.
class FourierMultiplier {
 public:
  /// factors[k] applies to the waves with k periods. A patch must be one period of 2 (factors.size() - 1) cells.
  FourierMultiplier(int axis, std::vector<double> factors);

  /// For a kernel without interior tasks, which reads `source` and writes `result`.
  void multiply_modes(Region& region, FieldComponent source, FieldComponent result) const;

 private:
  int axis_;
  std::vector<double> factors_;
  std::shared_ptr<const HartleyTransform> transform_;
};

}  // namespace nudge::mesh
