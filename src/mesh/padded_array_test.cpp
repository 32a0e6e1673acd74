#include "mesh/padded_array.h"

#include <gtest/gtest.h>

#include <thread>

namespace nudge::mesh {
namespace {

TEST(PaddedArray, LargeArrayServesTheNextTaskOfAnyThread) {
  FieldSpec field;
  field.dimension_count = 3;
  field.owned_box = {{0, 0, 0}, {71, 71, 71}};
  field.component_count = 1;
  field.exchange_width = 1;
  const auto acquire_on_other_thread = [&] {
    double* origin = nullptr;
    std::thread([&] {
      origin = acquire_padded_array(field, ArrayLayout::kDense, {}).origin;
      release_padded_arrays();
    }).join();
    return origin;
  };
  const double* const first_origin = acquire_padded_array(field, ArrayLayout::kDense, {}).origin;
  release_padded_arrays();
  EXPECT_EQ(acquire_on_other_thread(), first_origin);

  EXPECT_EQ(acquire_padded_array(field, ArrayLayout::kDense, {}).origin, first_origin);
  EXPECT_NE(acquire_on_other_thread(), first_origin);
  release_padded_arrays();
}

}  // namespace
}  // namespace nudge::mesh
