#include "base/reduction_values.h"

#include <gtest/gtest.h>

namespace nudge {
namespace {

TEST(ReductionValuesTest, HaveTheEncodingOfAVector) {
  for (const std::size_t value_count : {0, 1, 127, 128, 5000}) {
    const std::vector<double> expected(value_count, 0.1);
    const Buffer bytes = flatten_chain(encode(true, expected));
    EXPECT_EQ(flatten_chain(encode(true, ReductionValues(expected))), bytes);
    const std::vector<double> unaligned = decode<std::pair<bool, ReductionValues>>({bytes}).second;
    EXPECT_EQ(unaligned, expected);
  }
}

TEST(ReductionValuesTest, LargeValuesAreEncodedAndDecodedWithoutACopy) {
  const ReductionValues values(std::vector(5000, 0.1));
  EXPECT_EQ(decode<ReductionValues>(encode(values)).get_bytes().data(), values.get_bytes().data());
}

}  // namespace
}  // namespace nudge
