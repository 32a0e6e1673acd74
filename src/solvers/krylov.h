// The generalized conjugate residual method (GCR), with one multigrid cycle as its preconditioner. It allows for the
// operator's asymmetry at coarse-fine faces, and needs the inner products only once per cycle.
//
// A cycle turns the residual r into a direction z, whose image is w = A z. The image is made orthonormal to the stored
// images, the direction is combined alike, and both are applied with the step that minimizes the new residual.
#pragma once

#include <string_view>

#include "nudge/mesh_solvers.h"
#include "solvers/packed_arrays.h"

namespace nudge::mesh {

inline constexpr std::size_t kMaxDirectionCount = 16;
/// Several passes over vectors go strip by strip, so that all but the first hit the L1 cache.
inline constexpr std::size_t kStripValueCount = 512;
/// Bounds the relative rounding error of an inner product.
inline constexpr double kProductError = 1e-13;

/// r.r, r.w, w.w, |r - w|^2 for a guess or a solution, and then w times each stored image.
enum KrylovProduct : std::uint8_t { kResidualSquared, kResidualImage, kImageSquared, kGuessResidual, kFirstProjection };
/// A test of the solution u has no stored images, and has these instead: |diagonal u|^2, |u|^2, the square of the part
/// of u beyond its bounds, and a number that is positive if the limiter has changed an interpolation term.
enum TestProduct : std::uint8_t {
  kDiagonalSquared = kFirstProjection,
  kSolutionSquared,
  kExcessSquared,
  kLimitedLinkCount,
  kTestProductCount
};

/// What follows an update.
enum class KrylovAction : std::uint32_t {  // NOLINT(performance-enum-size): KrylovStep must have no padding.
  /// Solves by Fourier modes if the plane has them, and is otherwise kSurvey.
  kStart,
  /// After a cycle it means that the iteration has stalled, and starts again with all cells gathered.
  kSurvey,
  kTestGuess,
  kFinish,
  kCycleOnResidual,
  /// The residual has hardly changed, so it would give nearly the same direction again.
  kCycleOnImage,
  /// Computes the true residual, with the limited interpolation at faces between levels.
  kTestSolution,
  /// The limiter does not settle. The solve starts again with equations that keep the bounds without it.
  kOmitInterpolation,
};

struct KrylovStep {
  [[nodiscard]] bool starts_cycle() const {
    return action == KrylovAction::kCycleOnResidual || action == KrylovAction::kCycleOnImage;
  }

  double scale = 1;   ///< Normalizes the orthogonalized image.
  double length = 0;  ///< Of the step along the normalized direction.
  /// The number of stored pairs afterwards, of which this is the last. 0 for the initial guess.
  std::uint32_t stored_count = 0;
  KrylovAction action{};
};

struct KrylovUpdate {
  /// Stores and returns the orthonormalized form of `values`, which start at `offset` in their vector, and adds it to
  /// `target` with `sign` times the step's length. `history` holds the stored vectors at intervals of `stride`, and has
  /// room for this one.
  std::span<const double> apply_values(std::span<const double> values, std::span<double> history, std::size_t offset,
                                       std::size_t stride, double sign, double* target) const;
  /// The size that `history` needs during the update.
  [[nodiscard]] std::size_t count_slots() const { return std::max<std::size_t>(projections.size(), step.stored_count); }

  KrylovStep step;
  std::span<const double> projections;
};

[[nodiscard]] double compute_inner_product(std::span<const double> left, std::span<const double> right);
void add_multiple(double factor, std::span<const double> values, double* target);
/// The summary of a cycle for the gather tree.
struct CycleSums {
  CycleSums() = default;
  explicit CycleSums(ArrayUnpacker packed);
  void add_summary(ArrayUnpacker packed);
  void pack_summary(ArrayPacker& packer) const;

  std::vector<double> products;
  std::vector<double> direction_integrals;  ///< By plane, if there are ConstantModes.
};

/// The decisions of the iteration, which the root of the gather tree takes.
class KrylovControl {
 public:
  struct Options {
    bool can_start_again = false;
    bool is_stiff = false;     ///< See ProblemProperties.
    bool has_limiter = false;  ///< The true residual is not linear in the solution.
    bool is_nearly_singular = false;
  };

  KrylovControl(double source_norm, const Options& options)
      : reference_norm_(source_norm),
        options_(options),
        phase_(options.can_start_again ? Phase::kBeforeRestart : Phase::kBeforeGmres) {}

  /// `action` has given the `products`, to which the result refers. For a test, the residual is the right-hand side,
  /// and the direction is the guess or the solution. Throws Error if the iteration fails, or needs more than
  /// `max_cycle_count` without `accepts_unconverged`.
  [[nodiscard]] KrylovUpdate plan_update(std::string_view name, double tolerance, int max_cycle_count,
                                         KrylovAction action, int cycle, std::span<const double> products,
                                         bool accepts_unconverged = false);

  [[nodiscard]] bool removes_residual_sums() const {
    return uses_gmres() || options_.is_nearly_singular || test_count_ > 0;
  }
  /// Whether the next cycle solves the gathered level with GMRES.
  [[nodiscard]] bool uses_gmres() const { return phase_ == Phase::kGmres; }

 private:
  /// Each stall leads to the next phase. Only a stiff problem has kStationary, whose steps all have the length 1. After
  /// that, or a stall of GMRES, which is expensive, the problem probably has no solution.
  // NOLINTNEXTLINE(performance-enum-size): KrylovControl must have no padding.
  enum class Phase : std::uint32_t { kBeforeRestart, kBeforeGmres, kGmres, kStationary, kAfterGmres };

  void handle_stall(KrylovStep& step);
  [[nodiscard]] KrylovUpdate plan_guess(double tolerance, std::span<const double> products);
  [[nodiscard]] KrylovUpdate plan_test(std::string_view name, double tolerance, std::span<const double> products);
  [[nodiscard]] KrylovUpdate plan_full_step(std::span<const double> products);
  [[nodiscard]] KrylovUpdate plan_direction(std::span<const double> products);

  double reference_norm_;
  Options options_;
  Phase phase_;
  int first_cycle_ = 0;  ///< Of the guess, or of the last test.
  int test_count_ = 0;
  double target_norm_ = 0;
  double test_norm_ = 0;  ///< At which the updated residual ends the cycles.
  double window_start_norm_ = 0;
  double initial_norm_ = 0;
  std::array<double, 6> recent_norms_{};  ///< The latest is the last.
};

}  // namespace nudge::mesh
