#include "solvers/krylov.h"

#include <gtest/gtest.h>

namespace nudge::mesh {
namespace {

TEST(KrylovControl, NeverFinishesWithASolutionBeyondItsBounds) {
  for (int small_residual_cycle = 1; small_residual_cycle < 40; ++small_residual_cycle) {
    KrylovControl control(1, {.has_limiter = true});
    std::array<double, kTestProductCount> products{};
    products.fill(1);
    KrylovAction action = control.plan_update("solve", 1e-10, 200, KrylovAction::kTestGuess, 0, products).step.action;
    for (int cycle = 1; action == KrylovAction::kCycleOnResidual; ++cycle) {
      products[kGuessResidual] = cycle == small_residual_cycle ? 1e-10 : 1;
      action = control.plan_update("solve", 1e-10, 200, KrylovAction::kTestSolution, cycle, products).step.action;
    }
    EXPECT_EQ(action, KrylovAction::kOmitInterpolation) << small_residual_cycle;
  }
}

}  // namespace
}  // namespace nudge::mesh
