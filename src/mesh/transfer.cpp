#include "mesh/transfer.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

/// Copies `ChunkSize` values at a time, of which the last may overlap the one before.
template <int ChunkSize>
[[gnu::always_inline]] inline void copy_rows(const double* source, std::ptrdiff_t source_stride, double* target,
                                             std::ptrdiff_t target_stride, int row_size, int row_count) {
  using Chunk [[gnu::vector_size(ChunkSize * sizeof(double)), gnu::aligned(alignof(double))]] = double;
  const int last = row_size - ChunkSize;
  for (int row = 0; row < row_count; ++row, source += source_stride, target += target_stride) {
    for (int i = 0; ChunkSize > 1 && i < last; i += ChunkSize) {
      *reinterpret_cast<Chunk*>(target + i) = *reinterpret_cast<const Chunk*>(source + i);
    }
    *reinterpret_cast<Chunk*>(target + last) = *reinterpret_cast<const Chunk*>(source + last);
  }
}

/// The rows of patches and halos are too short for memcpy.
NUDGE_VECTOR_LOOPS void copy_planes(const double* source, const std::ptrdiff_t* source_strides, double* target,
                                    const std::ptrdiff_t* target_strides, int row_size, int row_count,
                                    int plane_count) {
  for (int plane = 0; plane < plane_count; ++plane, source += source_strides[2], target += target_strides[2]) {
    if (row_size >= 8) {
      copy_rows<8>(source, source_strides[1], target, target_strides[1], row_size, row_count);
    } else if (row_size >= 2) {
      copy_rows<2>(source, source_strides[1], target, target_strides[1], row_size, row_count);
    } else if (row_size == 1) {
      copy_rows<1>(source, source_strides[1], target, target_strides[1], 1, row_count);
    }
  }
}

template <typename Byte>
auto view_block(const FieldSpec& field, std::span<Byte> block) {
  if (block.empty()) throw Error(fmt::format("field '{}' is read before a kernel of this step wrote it", field.name));
  return make_view(view_as<double>(block).data(), field.owned_box, field.component_count);
}

}  // namespace

FieldSpec create_field_spec(const Topology& topology, std::string name, FieldOptions options) {
  FieldSpec spec{std::move(options), std::move(name), topology.get_dimension_count(), topology.get_cell_box()};
  if (spec.face_axis) ++spec.owned_box.upper.at(*spec.face_axis);
  const MeshOptions& mesh = topology.get_options();
  spec.prolongs_from_ghosts = spec.corner_ghosts && spec.prolongation == Prolongation::kLimited && mesh.max_level > 0 &&
                              topology.get_min_extent() > 2;
  spec.level_shifts = topology.get_level_shifts();
  spec.exchange_width = spec.halo_width + (spec.prolongs_from_ghosts ? spec.halo_width % 2 : 0);
  return spec;
}

Box get_child_box(const FieldSpec& field, const PatchLocation& child, bool is_restricted) {
  Box box{{}, {1, 1, 1}};
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    const int shift = field.level_shifts[axis];
    const int child_cells =
        (field.owned_box.upper[axis] - (field.face_axis == axis ? 1 : 0)) >> (is_restricted ? shift : 0);
    box.lower[axis] = (child.position[axis] & shift) * child_cells;
    box.upper[axis] = box.lower[axis] + child_cells + (field.face_axis == axis ? 1 : 0);
  }
  return box;
}

InputView view_field(const FieldSpec& field, ConstBytes block) { return view_block(field, block); }

OutputView view_field(const FieldSpec& field, MutableBytes block) { return view_block(field, block); }

void copy_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  for (int component = 0; component < field.component_count; ++component) {
    copy_planes(source.get_address(box.lower, component), source.strides, target.get_address(box.lower, component),
                target.strides, box.get_extent(0), box.get_extent(1), box.get_extent(2));
  }
}

void restrict_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  std::array<std::ptrdiff_t, 8> offsets{};
  int sample_count = 1;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (!field.is_divided(axis)) continue;
    for (int index = 0; index < sample_count; ++index) {
      offsets[sample_count + index] = offsets[index] + source.strides[axis];
    }
    sample_count *= 2;
  }
  // A single sample is paired with itself.
  const double weight = 1.0 / std::max(sample_count, 2);
  const Index shifts = field.level_shifts;
  for (int component = 0; component < field.component_count; ++component) {
    box.for_each_index([&](const Index& coarse) {
      const double* fine =
          source.get_address({coarse[0] << shifts[0], coarse[1] << shifts[1], coarse[2] << shifts[2]}, component);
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
