#include "mesh/transfer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>

namespace nudge::mesh {
namespace {

/// Shorter rows are copied faster without a call to memcpy.
constexpr int kMinMemcpyRowSize = 8;

template <typename Byte>
auto view_block(const FieldSpec& field, std::span<Byte> block) {
  if (block.empty()) throw Error(fmt::format("field '{}' is read before a kernel of this step wrote it", field.name));
  return make_view(view_as<double>(block).data(), field.owned_box, field.component_count);
}

}  // namespace

FieldSpec create_field_spec(const Topology& topology, std::string name, FieldOptions options) {
  FieldSpec spec{std::move(options), std::move(name), topology.get_dimension_count(), topology.get_cell_box()};
  if (spec.face_axis) ++spec.owned_box.upper.at(*spec.face_axis);
  return spec;
}

Box get_child_box(const FieldSpec& field, const PatchLocation& child, int child_cells) {
  Box box{{}, {1, 1, 1}};
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    box.lower[axis] = child.position[axis] % 2 * child_cells;
    box.upper[axis] = box.lower[axis] + child_cells + (field.face_axis == axis ? 1 : 0);
  }
  return box;
}

InputView view_field(const FieldSpec& field, ConstBytes block) { return view_block(field, block); }

OutputView view_field(const FieldSpec& field, MutableBytes block) { return view_block(field, block); }

void copy_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  const int row_size = box.get_extent(0);
  const int row_count = box.get_extent(1);
  const std::ptrdiff_t source_stride = source.strides[1];
  const std::ptrdiff_t target_stride = target.strides[1];
  for (int component = 0; component < field.component_count; ++component) {
    for (int k = box.lower[2]; k < box.upper[2]; ++k) {
      const double* from = source.get_address({box.lower[0], box.lower[1], k}, component);
      double* to = target.get_address({box.lower[0], box.lower[1], k}, component);
      if (row_size >= kMinMemcpyRowSize) {
        for (int j = 0; j < row_count; ++j) {
          std::memcpy(to + j * target_stride, from + j * source_stride, row_size * sizeof(double));
        }
      } else {
        for (int i = 0; i < row_size; ++i) {
          for (int j = 0; j < row_count; ++j) to[i + j * target_stride] = from[i + j * source_stride];
        }
      }
    }
  }
}

void restrict_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  std::array<std::ptrdiff_t, 8> offsets{};
  int sample_count = 1;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (field.face_axis == axis) continue;
    for (int index = 0; index < sample_count; ++index) {
      offsets[sample_count + index] = offsets[index] + source.strides[axis];
    }
    sample_count *= 2;
  }
  const double weight = 1.0 / sample_count;
  for (int component = 0; component < field.component_count; ++component) {
    box.for_each_index([&](const Index& coarse) {
      const double* fine = source.get_address({2 * coarse[0], 2 * coarse[1], 2 * coarse[2]}, component);
      // Summing opposite pairs keeps a constant field exactly constant, and a mirrored one exactly mirrored.
      const auto add_pair = [&](int index) { return fine[offsets[index]] + fine[offsets[sample_count - 1 - index]]; };
      double sum = add_pair(0);
      if (sample_count > 2) sum += add_pair(1);
      if (sample_count > 4) sum += add_pair(2) + add_pair(3);
      *target.get_address(coarse, component) = weight * sum;
    });
  }
}

double get_volume_weight(const FieldSpec& field, const PatchGeometry& geometry, const Index& cell) {
  const Point center = geometry.get_cell_center(cell);
  const double weight = field.volume_weight(center, geometry.cell_size);
  if (!(weight > 0) || std::isinf(weight)) {
    throw Error(fmt::format("the volume_weight of field '{}' is {} at ({}), but must be positive and finite",
                            field.name, weight, fmt::join(std::span(center).first(field.dimension_count), ", ")));
  }
  return weight;
}

}  // namespace nudge::mesh
