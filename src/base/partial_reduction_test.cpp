// A run's floating-point mode also applies to the runtime's threads, and must not affect a reduction.
#include "base/partial_reduction.h"

#include <gtest/gtest.h>

#ifdef __x86_64__
#include <pmmintrin.h>
#endif

#include <algorithm>
#include <cfenv>

namespace nudge {
namespace {

/// Reduces `terms` in every order, in the mode that `set_mode` sets.
void expect_result(void (*set_mode)(), ReductionOperator op, std::vector<double> terms, double expected) {
  std::ranges::sort(terms);
  do {
    std::fenv_t environment;
    std::fegetenv(&environment);
    set_mode();
    PartialReduction partial(Contribution{.op = op});
    for (const double term : terms) partial.add_contribution({.op = op, .values = {term}}, {});
    const std::vector<double> values = partial.compute_values();
    std::fesetenv(&environment);
    EXPECT_EQ(values, std::vector{expected});
  } while (std::ranges::next_permutation(terms).found);
}

TEST(PartialReduction, SumRoundsToNearestInAnyRoundingMode) {
  expect_result([] { std::fesetround(FE_UPWARD); }, ReductionOperator::kSum, {-1, -0x1p-60}, -1);
  expect_result([] { std::fesetround(FE_TOWARDZERO); }, ReductionOperator::kSum, {1, -0x1p-60}, 1);
}

#ifdef __x86_64__
TEST(PartialReduction, KeepsSubnormalsThatTheApplicationFlushes) {
  const auto flush_subnormals = [] { _mm_setcsr(_mm_getcsr() | _MM_FLUSH_ZERO_ON | _MM_DENORMALS_ZERO_ON); };
  expect_result(flush_subnormals, ReductionOperator::kMin, {0x1p-1070, 0x2p-1070, 0x3p-1070}, 0x1p-1070);
  expect_result(flush_subnormals, ReductionOperator::kMax, {0, 0x2p-1070, 0x3p-1070, -0x4p-1070}, 0x3p-1070);
  expect_result(flush_subnormals, ReductionOperator::kSum, {0x1p-1020, -0x1p-1030}, 0x3ffp-1030);
  expect_result(flush_subnormals, ReductionOperator::kSum, {0x1p-1070, -0x3p-1070}, -0x2p-1070);
}
#endif

}  // namespace
}  // namespace nudge
