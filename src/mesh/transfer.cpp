#include "mesh/transfer.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "mesh/padded_array.h"
#include "mesh/vector_loops.h"
#include "nudge/mesh_loops.h"

namespace nudge::mesh {
namespace {

/// How far a copy prefetches its source, since the processor stops at the end of a page. See journal/mesh-staging.md.
constexpr int kPrefetchValueCount = 256;

/// Copies each row as `ChunkCount` chunks, or as many as it needs if that is 0. The last two may overlap others.
template <int ChunkSize, int ChunkCount>
[[gnu::always_inline]] inline void copy_chunks(const StridedPointer<const double> source,
                                               const StridedPointer<double> target, const ArrayExtents extents) {
  using Chunk [[gnu::vector_size(ChunkSize * sizeof(double)), gnu::aligned(alignof(double))]] = double;
  const std::ptrdiff_t last = ChunkCount == 1 ? 0 : extents.row_size - ChunkSize;
  for (int component = 0; component < extents.component_count; ++component) {
    for (int k = 0; k < extents.plane_count; ++k) {
      const double* input = source.get_row(0, k, component);
      double* output = target.get_row(0, k, component);
      const auto copy_chunk = [&](std::ptrdiff_t i) __attribute__((always_inline)) {
        *reinterpret_cast<Chunk*>(output + i) = *reinterpret_cast<const Chunk*>(input + i);
      };
#pragma GCC unroll 2
      for (int j = 0; j < extents.row_count; ++j, input += source.row_stride, output += target.row_stride) {
        if constexpr (ChunkCount == 0) {
#pragma GCC unroll 4
          for (std::ptrdiff_t i = 0; i < last; i += ChunkSize) copy_chunk(i);
        } else {
          for (int i = 0; i < ChunkSize * ChunkCount; i += kCacheLineValueCount) {
            detail::prefetch_line(input + i + kPrefetchValueCount);
          }
          for (int chunk = 0; chunk + 2 < ChunkCount; ++chunk) copy_chunk(chunk * ChunkSize);
          if (ChunkCount > 1) copy_chunk(std::min<std::ptrdiff_t>((ChunkCount - 2) * ChunkSize, last));
        }
        copy_chunk(last);
      }
    }
  }
}

/// The rows of patches and halos are too short for memcpy, and most of them for a loop.
NUDGE_VECTOR_LOOPS void copy_rows(const StridedPointer<const double>& source, const StridedPointer<double>& target,
                                  const ArrayExtents& extents) {
  const int row_size = extents.row_size;
  if (row_size == 1) return copy_chunks<1, 1>(source, target, extents);
  if (row_size == 2) return copy_chunks<2, 1>(source, target, extents);
  // g++ moves a chunk that is wider than a register through the stack, so none has more than the 4 values of AVX2.
  if (row_size > 32) return copy_chunks<4, 0>(source, target, extents);
  if (row_size > 24) return copy_chunks<4, 8>(source, target, extents);
  if (row_size > 16) return copy_chunks<4, 6>(source, target, extents);
  if (row_size > 8) return copy_chunks<4, 4>(source, target, extents);
  if (row_size > 4) return copy_chunks<4, 2>(source, target, extents);
  if (row_size > 2) return copy_chunks<2, 2>(source, target, extents);
}

/// Averages the fine values at `offsets`. The strides of `fine` lead from one coarse value to the next.
template <int SampleCount>
void average_samples(const StridedPointer<const double> fine, std::ptrdiff_t fine_stride,
                     const std::array<std::ptrdiff_t, 8> offsets, const StridedPointer<double> target,
                     const ArrayExtents extents) {
  for (int component = 0; component < extents.component_count; ++component) {
    for (int k = 0; k < extents.plane_count; ++k) {
      for (int j = 0; j < extents.row_count; ++j) {
        const double* input = fine.get_row(j, k, component);
        double* output = target.get_row(j, k, component);
        for (int i = 0; i < extents.row_size; ++i, input += fine_stride) {
          // Summing opposite pairs keeps a constant field exactly constant, and a mirrored one exactly mirrored.
          const auto add_pair = [&](int index) {
            return input[offsets[index]] + input[offsets[SampleCount - 1 - index]];
          };
          double sum = add_pair(0);
          if constexpr (SampleCount > 2) sum += add_pair(1);
          if constexpr (SampleCount > 4) sum += add_pair(2) + add_pair(3);
          output[i] = (1.0 / SampleCount) * sum;
        }
      }
    }
  }
}

template <typename Byte>
auto view_block(const FieldSpec& field, std::span<Byte> block) {
  if (block.empty()) throw Error(fmt::format("field '{}' is read before a kernel of this step wrote it", field.name));
  return make_view(view_as<double>(block).data(), field.owned_box, field.component_count);
}

/// Restricts a field that is not averaged. `offsets` lead from the first fine value of a coarse one to each.
void select_samples(const FieldSpec& field, const InputView& source, std::span<const std::ptrdiff_t> offsets,
                    const OutputView& target, const Box& box) {
  const Index& shifts = field.level_shifts;
  for (int component = 0; component < field.component_count; ++component) {
    box.for_each_index([&](const Index& cell) {
      const double* first =
          source.get_address({cell[0] << shifts[0], cell[1] << shifts[1], cell[2] << shifts[2]}, component);
      const auto get_rank = [&](std::ptrdiff_t offset) {
        const auto is_equal = [&](std::ptrdiff_t other) { return first[other] == first[offset]; };
        return std::pair{field.restriction == Restriction::kMostFrequent ? std::ranges::count_if(offsets, is_equal) : 0,
                         field.restriction == Restriction::kMaximum ? first[offset] : -first[offset]};
      };
      *target.get_address(cell, component) = first[std::ranges::max(offsets, {}, get_rank)];
    });
  }
}

}  // namespace

FieldSpec create_field_spec(const Topology& topology, std::string name, FieldOptions options) {
  FieldSpec spec{std::move(options), std::move(name), topology.get_dimension_count(), topology.get_cell_box()};
  if (spec.face_axis) ++spec.owned_box.upper.at(*spec.face_axis);
  const MeshOptions& mesh = topology.get_options();
  if (spec.restriction != Restriction::kMean) spec.prolongation = Prolongation::kConstant;
  spec.prolongs_from_ghosts = spec.has_all_corners() && spec.prolongation == Prolongation::kLimited &&
                              mesh.max_level > 0 && topology.get_min_extent() > 2;
  spec.extrapolates_along_normal = topology.has_transforms() || (spec.corner_ghosts && !spec.prolongs_from_ghosts);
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

void prefetch_start(std::span<const double> values) {
  const std::size_t value_count = std::min<std::size_t>(values.size(), kPrefetchValueCount);
  for (std::size_t index = 0; index < value_count; index += kCacheLineValueCount) detail::prefetch_line(&values[index]);
}

void copy_array(const StridedPointer<const double>& source, const StridedPointer<double>& target,
                const ArrayExtents& extents) {
  if (extents.row_count != 1) return copy_rows(source, target, extents);
  // In a layer along axis 1, the planes replace the rows, so that the innermost loop is long.
  const auto replace_rows = [](auto pointer) {
    pointer.row_stride = pointer.plane_stride;
    return pointer;
  };
  ArrayExtents layer_extents = extents;
  std::swap(layer_extents.row_count, layer_extents.plane_count);
  copy_rows(replace_rows(source), replace_rows(target), layer_extents);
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
  if (field.restriction != Restriction::kMean)
    return select_samples(field, source, std::span(offsets).first(sample_count), target, box);
  const Index& shifts = field.level_shifts;
  StridedPointer fine(source, {box.lower[0] << shifts[0], box.lower[1] << shifts[1], box.lower[2] << shifts[2]});
  fine.row_stride <<= shifts[1];
  fine.plane_stride <<= shifts[2];
  // A single sample is paired with itself.
  const auto average = sample_count == 8   ? average_samples<8>
                       : sample_count == 4 ? average_samples<4>
                                           : average_samples<2>;
  average(fine, 1 << shifts[0], offsets, {target, box.lower}, {field, box});
}

void repeat_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  const Index& shifts = field.level_shifts;
  for (int component = 0; component < field.component_count; ++component) {
    box.for_each_index([&](const Index& index) {
      *target.get_address(index, component) =
          *source.get_address({index[0] >> shifts[0], index[1] >> shifts[1], index[2] >> shifts[2]}, component);
    });
  }
}

bool is_cell_admissible(const FieldSpec& field, const double* first_component, std::ptrdiff_t component_stride) {
  thread_local std::vector<double> components;
  components.resize(field.component_count);
  for (int index = 0; index < field.component_count; ++index)
    components[index] = first_component[index * component_stride];
  return field.is_admissible(components);
}

void throw_weight_error(const FieldSpec& field, const Point& center, double weight) {
  throw Error(fmt::format("the volume_weight of field '{}' is {} at ({}), but must be positive and finite", field.name,
                          weight, fmt::join(std::span(center).first(field.dimension_count), ", ")));
}

}  // namespace nudge::mesh
