// One patch's part of flexible GMRES with one global sum per iteration. See journal/implicit-steps.md.
//
// Every patch holds the same small matrices. A new vector is normalized with a norm that follows from the inner
// products by Pythagoras. The next sum then includes that vector's products with the basis, so that later projections
// allow for its errors. Where that norm cancels completely, a second sum orthogonalizes the vector again.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "nudge/core.h"
#include "solvers/krylov.h"

namespace nudge::mesh {

/// The blocks of the basis hold 2, 2, 4, 8 ... vectors, and are created as it grows. So it is never copied.
using BasisBlocks = std::array<BlockId, 8>;

struct GmresShape {
  /// Of the small matrices.
  [[nodiscard]] std::size_t count_values() const { return (restart_length + 1) * (2 * restart_length + 5); }

  std::size_t vector_size = 0;
  std::size_t restart_length = 0;
  bool is_preconditioned = false;
  BasisBlocks blocks{};
};

struct GmresProgress {
  std::uint64_t column_count = 0;  ///< The iterations completed in this cycle.
  double residual_norm = 0;
  double target_norm = 0;
  std::uint64_t is_reorthogonalizing = 0;
};

enum class GmresAction : std::uint8_t {
  kIterate,
  kReorthogonalize,  ///< The same iteration needs the products of its changed image.
  kEndCycle,
};

class FlexibleGmres {
 public:
  /// `matrices` has shape.count_values() elements.
  FlexibleGmres(TaskContext& task, const GmresShape& shape, GmresProgress& progress, std::span<double> matrices);

  void start_cycle(std::span<const double> residual, double residual_norm, double target_norm);
  /// The vector that this iteration passes to the preconditioner.
  [[nodiscard]] std::span<const double> get_newest_vector() const { return get_vector(progress_.column_count, false); }
  /// Where the preconditioner's result belongs. Without a preconditioner it is the newest vector.
  [[nodiscard]] std::span<double> get_direction() const { return get_vector(progress_.column_count, true); }
  /// Where the operator's image of the direction belongs.
  [[nodiscard]] std::span<double> get_image() const { return get_vector(progress_.column_count + 1, false); }
  /// This patch's terms of the iteration's global sum.
  [[nodiscard]] std::vector<double> compute_products() const;
  /// If any product is not finite, the cycle ends with a residual_norm of NaN.
  [[nodiscard]] GmresAction complete_iteration(std::span<const double> products);
  /// Sets `update` to the combination of the directions that minimizes the residual.
  void compute_update(std::span<double> update) const;

 private:
  /// The coefficients of the image in the basis. Stores the newest vector's row of the Gram matrix.
  [[nodiscard]] std::vector<double> compute_projection(std::span<const double> products) const;
  /// Subtracts that combination from the image, and multiplies the remainder by `factor`.
  void subtract_projection(std::span<const double> projection, double factor) const;
  [[nodiscard]] std::span<double> get_vector(std::size_t index, bool is_direction) const;
  [[nodiscard]] double* get_row(std::size_t row) const { return &matrices_[row * (shape_.restart_length + 1)]; }
  /// A column of the Hessenberg matrix, after the rotations.
  [[nodiscard]] double* get_column(std::size_t column) const { return get_row(3 + 2 * column); }
  /// The products of a vector with those up to itself.
  [[nodiscard]] double* get_gram_row(std::size_t index) const { return get_row(4 + 2 * index); }
  [[nodiscard]] double* get_cosines() const { return get_row(0); }
  [[nodiscard]] double* get_sines() const { return get_row(1); }
  [[nodiscard]] double* get_rotated_residual() const { return get_row(2); }

  TaskContext& task_;
  const GmresShape& shape_;
  GmresProgress& progress_;
  std::span<double> matrices_;
};

}  // namespace nudge::mesh
