// add_implicit_step: TR-BDF2 with an explicit companion. implicit_step.cpp solves its stages by Newton's method, and
// step_size_control.cpp estimates the error and selects dt. See journal/implicit-steps.md.
#pragma once

#include "implicit/growing_modes.h"
#include "implicit/iterative_method.h"
#include "implicit/tr_bdf2.h"

namespace nudge::mesh {

class ImplicitStep final : public IterativeMethod {
 public:
  ImplicitStep(const Program& program, std::string name, ImplicitProblem problem, std::optional<Scalar> factor)
      : program_(program), name_(std::move(name)), problem_(std::move(problem)), factor_(factor) {}

  [[nodiscard]] int count_vectors() const override;
  [[nodiscard]] std::size_t get_state_bytes() const override { return sizeof(State); }

  [[nodiscard]] Request start_method(Workspace& workspace, const TaskContext& task,
                                     const GlobalState& globals) const override;
  [[nodiscard]] std::vector<double> measure_values(Workspace& workspace, std::span<const double> values) const override;
  [[nodiscard]] Request apply_sums(Workspace& workspace, std::span<const double> sums) const override;
  [[nodiscard]] Request apply_update(Workspace& workspace) const override;
  [[nodiscard]] bool is_trial(const Workspace& workspace) const override;
  void set_scalars(ConstBytes state_bytes, std::span<double> scalars) const override;
  [[nodiscard]] std::vector<double> list_counts(const Workspace& workspace) const override;

 private:
  // In the norm in which a step may have an error of 1.
  static constexpr double kNewtonTolerance = 0.03;
  static constexpr double kLinearTolerance = 0.01;
  static constexpr double kMaxUnfilteredError = 0.1;
  static constexpr std::uint64_t kMaxRejectionCount = 30;

  /// A stage solves iterate = known part + kDiagonal dt implicit_rate(iterate). Each stage has a rate of either kind.
  enum OwnVector : int {
    kStartValue = kFirstOwnVector,
    kKnownPart,
    kSecondStageRate,  ///< As evaluated, unlike those that follow.
    kImplicitRates,
    kExplicitRates = kImplicitRates + 3,   ///< The last is that of the embedded stage.
    kEmbeddedChange = kExplicitRates + 3,  ///< The embedded stage minus the last one, divided by the scale.
  };
  enum class Phase : std::uint64_t {
    kExplicitRate,
    kFirstRate,
    kNoiseProbe,
    kNewton,
    kEmbeddedStage,
    kError,
    kFilteredError,
    kImplicitTimeProbe,
    kExplicitTimeProbe,
  };

  struct State {
    Phase phase;
    std::uint64_t stage;
    std::uint64_t rejection_count;  ///< Of this step.
    double time;                    ///< At the start of this step.
    double stage_time;
    double end_time;
    double remaining_time;
    double dt;
    double next_dt;
    double max_dt;
    double unit_norm;     ///< The L2 norm of a vector of ones.
    double rate_noise;    ///< See probe_noise.
    double growth;        ///< See StageProducts::estimate_growth.
    double image_square;  ///< Of dt times the change of the rate in this attempt.
    std::uint64_t has_noisy_residual;
    std::uint64_t has_first_estimate;
    double first_estimate;
    NormHistory errors;
    std::array<std::uint64_t, kImplicitCountSize> counts;
  };
  /// These compare a rate with that at the start of the step.
  [[nodiscard]] static bool is_probe(Phase phase);
  [[nodiscard]] Request begin_step(Workspace& workspace) const;
  [[nodiscard]] Request apply_rates(Workspace& workspace, double non_finite_count) const;
  /// Measures how much the implicit rate changes with the last bits of the state.
  [[nodiscard]] static Request probe_noise(Workspace& workspace);
  [[nodiscard]] Request end_stage(Workspace& workspace) const;
  /// Sets the kResidualVector to what add_rates adds, divided by the scale.
  void set_residual(const Workspace& workspace, std::uint64_t stage_count, const StageWeights& implicit_weights,
                    const StageWeights& explicit_weights) const;
  /// One linear solve suffices, because the embedded stage differs from the last one by a term of second order.
  [[nodiscard]] Request solve_embedded_stage(Workspace& workspace, double residual_norm) const;
  /// The kKnownPart keeps the last stage meanwhile.
  [[nodiscard]] Request evaluate_embedded_stage(Workspace& workspace) const;
  /// dt times the implicit rate of the embedded stage minus that of the last one, divided by the scale.
  [[nodiscard]] std::vector<double> compute_embedded_rate_change(const Workspace& workspace) const;
  /// Of the second stage, and of the last or the embedded one.
  [[nodiscard]] StageProducts compute_stage_products(const Workspace& workspace) const;
  /// Adds dt times a combination of the rates of the first `stage_count` stages to `target`.
  void add_rates(const Workspace& workspace, std::span<double> target, std::uint64_t stage_count,
                 const StageWeights& implicit_weights, const StageWeights& explicit_weights) const;
  /// The result of the stage before is the first guess, since an extrapolation could leave the valid states.
  [[nodiscard]] Request begin_next_stage(Workspace& workspace) const;
  [[nodiscard]] Request start_linear_solve(Workspace& workspace, double residual_norm, double target_norm) const;
  [[nodiscard]] Request test_newton_iterate(Workspace& workspace, double residual_norm, double update_norm) const;
  /// The first estimate has the implicit rate of the last stage, and the second that of the embedded one. Only the
  /// second is of third order, but it is too small in stiff components. Each vanishes for some ratio of the two rates.
  [[nodiscard]] Request estimate_error(Workspace& workspace) const;
  [[nodiscard]] Request apply_estimate(Workspace& workspace, double error) const;
  [[nodiscard]] Request judge_step(Workspace& workspace, double error) const;
  [[nodiscard]] Request apply_time_probe(Workspace& workspace, double change_square) const;
  [[nodiscard]] Request accept_step(Workspace& workspace) const;
  [[nodiscard]] Request reject_step(Workspace& workspace, double factor) const;

  const Program& program_;
  std::string name_;
  ImplicitProblem problem_;
  std::optional<Scalar> factor_;
};

}  // namespace nudge::mesh
