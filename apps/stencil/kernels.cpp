#include "stencil/kernels.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

namespace nudge::stencil {
namespace {

constexpr double kGrowthRate = 3.96;  // The map's maximum is 0.99.
constexpr double kMaxForcing = 0.01;
constexpr double kTotalCoupling = 0.08;  // Stronger coupling would make neighboring cells lock into a pattern.

/// Two cells per operation, on any CPU. Each lane is rounded as a scalar is.
using CellPair = double __attribute__((vector_size(16)));

template <typename Value>
Value load_cells(const double* address) {
  Value value;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

struct BoxUpdate {
  const mesh::Box& box;
  mesh::InputView input;
  mesh::OutputView output;
  std::span<const double> weights;
  double dt;
  double forcing;
};

/// With a FixedHaloWidth above 0, the neighbor loops are unrolled and the weights stay in registers.
template <int DimensionCount, int FixedHaloWidth>
void update_box(const BoxUpdate& update) {
  const int halo_width = FixedHaloWidth > 0 ? FixedHaloWidth : std::ssize(update.weights) / (2 * DimensionCount);
  std::array<double, 2 * DimensionCount * FixedHaloWidth> local_weights{};
  std::copy_n(update.weights.begin(), local_weights.size(), local_weights.begin());
  const double* weights = FixedHaloWidth > 0 ? local_weights.data() : update.weights.data();
  const std::array<std::ptrdiff_t, 3> strides{1, update.input.strides[1], update.input.strides[2]};
  const double dt = update.dt;
  const double forcing = update.forcing;
  const double center_weight = 1 - dt * kTotalCoupling;

  const auto update_values = [&]<typename Value>(Value neighbor_sum, const double* source, double* destination) {
    for (int axis = 0; axis < DimensionCount; ++axis) {
      for (int distance = 1; distance <= halo_width; ++distance) {
        const double* weight = weights + 2 * (axis * halo_width + distance - 1);
        neighbor_sum += weight[0] * load_cells<Value>(source - distance * strides[axis]) +
                        weight[1] * load_cells<Value>(source + distance * strides[axis]);
      }
    }
    const Value mean = center_weight * load_cells<Value>(source) + dt * neighbor_sum;
    const Value result = kGrowthRate * mean * (1 - mean) + forcing;
    std::memcpy(destination, &result, sizeof(result));
  };

  const mesh::Box box = update.box;
  const int row_length = box.get_extent(0);
  for (int k = box.lower[2]; k < box.upper[2]; ++k) {
    const double* source = update.input.get_address({box.lower[0], box.lower[1], k});
    double* destination = update.output.get_address({box.lower[0], box.lower[1], k});
    const std::ptrdiff_t output_stride = update.output.strides[1];
    for (int row = 0; row < box.get_extent(1); ++row, source += strides[1], destination += output_stride) {
      int i = 0;
      // Adding to -0 is the identity for every value, so the compiler drops that addition.
      for (; i + 1 < row_length; i += 2) update_values(CellPair{-0.0, -0.0}, source + i, destination + i);
      if (i < row_length) update_values(-0.0, source + i, destination + i);
    }
  }
}

template <int DimensionCount>
auto select_box_function(int halo_width) {
  if (halo_width == 1) return update_box<DimensionCount, 1>;
  return halo_width == 2 ? update_box<DimensionCount, 2> : update_box<DimensionCount, 0>;
}

template <typename Value>
mesh::ArrayView<Value> select_field(mesh::ArrayView<Value> view, int field) {
  view.origin += field * view.component_stride;
  return view;
}

}  // namespace

Stencil::Stencil(const MeshSettings& mesh) : mesh_(mesh), weights_(2 * mesh.dimensions * mesh.halo_width) {
  std::iota(weights_.rbegin(), weights_.rend(), static_cast<double>(weights_.size()));
  const double total = std::accumulate(weights_.begin(), weights_.end(), 0.0);
  for (double& weight : weights_) weight *= kTotalCoupling / total;
}

void Stencil::initialize_cells(RandomKey key, mesh::OutputView output) const {
  const mesh::Box patch{.upper = {mesh_.patch_cells, mesh_.patch_cells, mesh_.dimensions == 3 ? mesh_.patch_cells : 1}};
  std::uint64_t value_index = 0;
  for (int field = 0; field < mesh_.fields; ++field) {
    patch.for_each_index([&](const mesh::Index& cell) {
      *output.get_address(cell, field) = key.derive_key(value_index++).get_uniform();
    });
  }
}

void Stencil::update_cells(std::span<const mesh::Box> boxes, double dt, RandomKey forcing_key, mesh::InputView input,
                           mesh::OutputView output) const {
  const auto box_function =
      mesh_.dimensions == 2 ? select_box_function<2>(mesh_.halo_width) : select_box_function<3>(mesh_.halo_width);
  for (int field = 0; field < mesh_.fields; ++field) {
    const double forcing = kMaxForcing * forcing_key.derive_key(field).get_uniform();
    for (const mesh::Box& box : boxes) {
      box_function({box, select_field(input, field), select_field(output, field), weights_, dt, forcing});
    }
  }
}

Summary Stencil::summarize_cells(std::span<const mesh::Box> boxes, mesh::InputView values) const {
  Summary summary;
  CellPair minima{summary.min, summary.min};
  CellPair sums{};
  for (int field = 0; field < mesh_.fields; ++field) {
    for (const mesh::Box& box : boxes) {
      const int row_length = box.get_extent(0);
      mesh::Box row_starts = box;
      row_starts.upper[0] = box.lower[0] + 1;
      // Each row has its own accumulators, so that the CPU overlaps the dependency chains of consecutive rows.
      row_starts.for_each_index([&](const mesh::Index& start) {
        const double* row = values.get_address(start, field);
        const double last = row[row_length - 1];
        CellPair row_minima{last, last};
        CellPair row_sums{row_length % 2 == 0 ? 0 : last, 0};
        for (int i = 0; i + 1 < row_length; i += 2) {
          const auto pair = load_cells<CellPair>(row + i);
          row_minima = pair < row_minima ? pair : row_minima;
          row_sums += pair;
        }
        minima = row_minima < minima ? row_minima : minima;
        sums += row_sums;
      });
    }
  }
  return {std::min(minima[0], minima[1]), sums[0] + sums[1]};
}

}  // namespace nudge::stencil
