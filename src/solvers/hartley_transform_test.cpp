#include "solvers/hartley_transform.h"

#include <gtest/gtest.h>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

std::vector<double> create_noise(const Index& extents) {
  std::vector<double> values;
  Box{{}, extents}.for_each_index([&](const Index& cell) {
    values.push_back(get_noise({0.1 * cell[0], 0.1 * cell[1], 0.1 * cell[2]}));
  });
  return values;
}

TEST(HartleyTransform, EqualsItsDefinitionForAnyLengthAndAxis) {
  for (const int count : {2, 4, 6, 8, 10, 12, 14, 16, 18, 30, 32, 48, 64, 74, 90, 128, 420}) {
    for (int axis = 0; axis < 3; ++axis) {
      Index extents{6, 1, 5};
      extents[axis] = count;
      const std::vector<double> input = create_noise(extents);
      const ScratchArray output(extents);
      const ConstArray values = view_dense(input.data(), extents);
      HartleyTransform(count).transform_lines(axis, values, output.get_array());
      Box{{}, extents}.for_each_index([&](const Index& mode) {
        double sum = 0;
        for (int cell = 0; cell < count; ++cell) {
          const double angle = kTwoPi * (cell * mode[axis] % count) / count;
          sum += (std::cos(angle) + std::sin(angle)) * values[shift_index(mode, axis, cell - mode[axis])];
        }
        ASSERT_NEAR(output.get_array()[mode], sum / std::sqrt(count), 1e-13) << count << " cells along axis " << axis;
      });
    }
  }
}

TEST(HartleyTransform, KeepsTheRoundingErrorsOfALargeLineOutOfTheOthers) {
  const Index extents{8, 16, 1};
  std::vector<double> expected = create_noise(extents), actual = expected;
  for (std::size_t cell = 0; cell < actual.size(); cell += 8) actual[cell] *= 1e30;
  for (std::vector<double>* values : {&expected, &actual}) {
    HartleyTransform(16).transform_lines(1, view_dense(values->data(), extents), view_dense(values->data(), extents));
  }
  for (std::size_t cell = 0; cell < actual.size(); ++cell) EXPECT_EQ(actual[cell] == expected[cell], cell % 8 != 0);
}

}  // namespace
}  // namespace nudge::mesh
