#include "solvers/grid.h"

#include "solvers/lanes.h"

namespace nudge::mesh {
namespace {

/// Copies a matrix whose elements are adjacent along its rows in `input`, and along its columns in `output`.
NUDGE_VECTOR_LOOPS void transpose_matrix(std::ptrdiff_t row_count, std::ptrdiff_t row_size, const double* input,
                                         std::ptrdiff_t input_stride, double* output, std::ptrdiff_t output_stride) {
  const std::ptrdiff_t whole_rows = row_count / kLaneCount * kLaneCount;
  const std::ptrdiff_t whole_columns = row_size / kLaneCount * kLaneCount;
  for (std::ptrdiff_t row = 0; row < whole_rows; row += kLaneCount) {
    for (std::ptrdiff_t column = 0; column < whole_columns; column += kLaneCount) {
      transpose_square(input + row * input_stride + column, input_stride, output + column * output_stride + row,
                       output_stride);
    }
  }
  for (std::ptrdiff_t row = whole_columns == row_size ? whole_rows : 0; row < row_count; ++row) {
    for (std::ptrdiff_t column = row < whole_rows ? whole_columns : 0; column < row_size; ++column) {
      output[column * output_stride + row] = input[row * input_stride + column];
    }
  }
}

NUDGE_VECTOR_LOOPS void copy_matrix(std::ptrdiff_t row_count, std::ptrdiff_t row_size, const double* input,
                                    std::ptrdiff_t input_stride, double* output, std::ptrdiff_t output_stride) {
  for (std::ptrdiff_t row = 0; row < row_count; ++row, input += input_stride, output += output_stride) {
    std::ptrdiff_t column = 0;
    for (Lanes lanes; column + kLaneCount <= row_size; column += kLaneCount) {
      load_lanes(input + column, lanes);
      store_lanes(lanes, output + column);
    }
    for (; column < row_size; ++column) output[column] = input[column];
  }
}

/// The axis along which the elements are adjacent, or -1.
int find_contiguous_axis(const ConstArray& array) {
  for (int axis = 0; axis < 3; ++axis) {
    if (array.strides[axis] == 1 && array.extents[axis] > 1) return axis;
  }
  return -1;
}

}  // namespace

void copy_values(const ConstArray& input, const MutableArray& output) {
  const Index& extents = output.extents;
  const int input_axis = find_contiguous_axis({input.origin, extents, input.strides});
  const int output_axis = find_contiguous_axis(output);
  if (input_axis < 0 || output_axis < 0) {
    return Box{{}, extents}.for_each_index([&](const Index& index) { output[index] = input[index]; });
  }
  const auto [first, second] = get_tangential_axes(input_axis);
  const int row_axis = input_axis != output_axis ? output_axis : extents[first] > 1 ? first : second;
  const int outer_axis = 3 - input_axis - row_axis;
  for (Index start{}; start[outer_axis] < extents[outer_axis]; ++start[outer_axis]) {
    if (input_axis == output_axis) {
      copy_matrix(extents[row_axis], extents[input_axis], &input[start], input.strides[row_axis], &output[start],
                  output.strides[row_axis]);
    } else {
      transpose_matrix(extents[row_axis], extents[input_axis], &input[start], input.strides[row_axis], &output[start],
                       output.strides[input_axis]);
    }
  }
}

}  // namespace nudge::mesh
