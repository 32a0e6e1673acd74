#include "base/exact_sum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace nudge {
namespace {

using Limits = std::numeric_limits<double>;

double sum_exactly(const std::vector<double>& terms) {
  ExactSum halves[2];
  for (std::size_t i = 0; i < terms.size(); ++i) halves[i % 2].add_terms({&terms[i], 1});
  halves[0].merge_sum(decode<ExactSum>(encode(halves[1])));
  return halves[0].round_to_doubles().at(0);
}

double generate_double(std::mt19937_64& random, int min_exponent, int exponent_count) {
  return std::ldexp(std::uniform_real_distribution<double>(-1, 1)(random),
                    min_exponent + static_cast<int>(random() % exponent_count));
}

TEST(ExactSum, TwoTermsRoundAsHardwareAddition) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200000; ++trial) {
    const int min_exponent = static_cast<int>(random() % 2040) - 1080;
    const double left = generate_double(random, min_exponent, 65);
    const double right = generate_double(random, min_exponent, 65);
    ASSERT_EQ(sum_exactly({left, right}), left + right) << left << " + " << right;
  }
}

TEST(ExactSum, CancelsInAnyOrder) {
  std::mt19937_64 random(2);
  std::vector<double> terms{0.1};
  for (int count = 0; count < 1000; ++count) {
    const double term = generate_double(random, -1070, 2090);
    terms.insert(terms.end(), {term, -term});
  }
  for (int trial = 0; trial < 20; ++trial) {
    std::shuffle(terms.begin(), terms.end(), random);
    EXPECT_EQ(sum_exactly(terms), 0.1);
  }
}

TEST(ExactSum, DistantTermBreaksTie) {
  EXPECT_EQ(sum_exactly({1.0, 0x1p-53}), 1.0);
  EXPECT_EQ(sum_exactly({1.0, 0x1p-53, 0x1p-900}), 1.0 + 0x1p-52);
  EXPECT_EQ(sum_exactly({-1.0, -0x1p-53, -0x1p-900}), -1.0 - 0x1p-52);
}

TEST(ExactSum, DefinesSpecialValues) {
  EXPECT_FALSE(std::signbit(sum_exactly({-0.0, -0.0})));
  EXPECT_EQ(sum_exactly({Limits::max(), Limits::max(), -Limits::max()}), Limits::max());
  EXPECT_EQ(sum_exactly({Limits::max(), Limits::max()}), Limits::infinity());
  EXPECT_EQ(sum_exactly({1.0, -Limits::infinity()}), -Limits::infinity());
  EXPECT_TRUE(std::isnan(sum_exactly({Limits::infinity(), -Limits::infinity()})));
}

TEST(ExactSum, GrowsToTheLongestOperandAndLeavesCopiesUnchanged) {
  ExactSum sum;
  sum.add_terms(std::vector(70, 1.0));
  const ExactSum copy = sum;
  ExactSum other;
  other.add_terms(std::vector(200, -4.0));
  sum.merge_sum(other);
  sum.add_terms(std::vector(130, 2.0));
  std::vector expected(70, -1.0);
  expected.resize(130, -2.0);
  expected.resize(200, -4.0);
  EXPECT_EQ(sum.round_to_doubles(), expected);
  EXPECT_EQ(copy.round_to_doubles(), std::vector(70, 1.0));
  EXPECT_EQ(other.round_to_doubles(), std::vector(200, -4.0));
}

TEST(ExactSum, RefusesMalformedElements) {
  const auto decode_block = [](const std::vector<std::uint16_t>& words) {
    return decode<ExactSum>(encode(BufferChain{Buffer::copy_from(as_bytes(std::span(words)))}));
  };
  constexpr std::uint16_t kOneDigit = 1U << 7U;
  EXPECT_EQ(decode_block({kOneDigit, 1, 0}).round_to_doubles(), std::vector{Limits::denorm_min()});
  EXPECT_THROW(decode_block({kOneDigit, 1}), Error);
  EXPECT_THROW(decode_block({kOneDigit + 68, 1, 0}), Error);
  EXPECT_THROW(decode_block(std::vector<std::uint16_t>(65)), Error);
}

}  // namespace
}  // namespace nudge
