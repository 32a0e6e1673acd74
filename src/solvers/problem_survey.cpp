#include "solvers/problem_survey.h"

#include <cmath>
#include <numeric>

#include "solvers/krylov.h"

namespace nudge::mesh {
namespace {

/// The sums are these, then each plane's masses and wall conductances, then each
/// plane's source.
enum SurveySum : std::uint8_t { kVolume, kSplitPlaneCount, kFirstPlaneSum };

std::optional<int> find_normal_axis(const PatchGrid& grid) {
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.axes[axis]) return axis;
  }
  return std::nullopt;
}

}  // namespace

std::vector<double> sum_planes(const PatchGrid& grid, const ConstArray& values) {
  const std::optional<int> normal = find_normal_axis(grid);
  const std::size_t row_size = grid.extents[0];
  const bool has_rows_in_planes = normal > 0;
  std::vector<double> sums(has_rows_in_planes ? grid.extents[*normal] : 1);
  std::vector<double> row_sums(sums.size() * row_size);
  for_each_row(grid.extents, [&](const Index& row) {
    add_multiple(1, {&values[row], row_size}, &row_sums[has_rows_in_planes ? row[*normal] * row_size : 0]);
  });
  if (normal == 0) return row_sums;
  std::span<const double> remaining = row_sums;
  for (double& sum : sums) {
    const std::span<const double> row = take_prefix(remaining, row_size);
    sum = std::accumulate(row.begin(), row.end(), 0.0);
  }
  return sums;
}

void subtract_from_planes(const PatchGrid& grid, std::span<const double> plane_values, double factor,
                          const MutableArray& values) {
  if (plane_values.empty()) return;
  const std::optional<int> normal = find_normal_axis(grid);
  for_each_row(grid.extents, [&](const Index& row) {
    if (normal == 0) return add_multiple(-factor, plane_values, &values[row]);
    const double shift = factor * plane_values[normal ? row[*normal] : 0];
    for (double& value : std::span(&values[row], grid.extents[0])) value -= shift;
  });
}

int find_scale_index(std::span<const double> values) {
  double magnitude = 0;
  for (const double value : values) magnitude = std::max(magnitude, std::abs(value));
  return magnitude == 0 ? -kMaxScaleIndex : std::clamp(std::ilogb(magnitude) / 64, -kMaxScaleIndex, kMaxScaleIndex);
}

void scale_values(int scale_index, std::span<double> values) {
  if (scale_index == 0) return;
  const double factor = std::ldexp(1.0, 64 * scale_index);
  for (double& value : values) value *= factor;
}

ScaledSquare ScaledSquare::sum_squares(std::span<const double> values, double cell_volume) {
  const int scale_index = find_scale_index(values);
  std::vector<double> scaled_values;
  if (scale_index != 0) {
    append_values(scaled_values, values);
    scale_values(-scale_index, scaled_values);
    values = scaled_values;
  }
  return {compute_inner_product(values, values) / cell_volume, scale_index};
}

void ScaledSquare::add_square(const ScaledSquare& other) {
  const std::int64_t max_index = std::max(scale_index, other.scale_index);
  square = std::ldexp(square, static_cast<int>(128 * (scale_index - max_index))) +
           std::ldexp(other.square, static_cast<int>(128 * (other.scale_index - max_index)));
  scale_index = max_index;
}

std::vector<Point> sample_strengths(const Conductances& conductances) {
  const Index& extents = conductances.grid.extents;
  std::vector<Point> samples;
  Box{{}, {2, 2, 2}}.for_each_index([&](const Index& octant) {
    Box cells;
    for (int axis = 0; axis < 3; ++axis) {
      cells.lower[axis] = octant[axis] * extents[axis] / 2;
      cells.upper[axis] = (octant[axis] + 1) * extents[axis] / 2;
    }
    if (cells.is_empty()) return;
    Point& sample = samples.emplace_back();
    conductances.grid.for_each_axis([&](int axis) {
      const Box faces{cells.lower, shift_index(cells.upper, axis, 1)};
      get_layer(faces, 0, faces.lower[0]).for_each_index([&](const Index& start) {
        const double* row = &conductances.faces[axis][start];
        sample[axis] += std::reduce(row, row + faces.get_extent(0));
      });
      sample[axis] /= static_cast<double>(faces.count_indices());
    });
  });
  return samples;
}

std::vector<double> survey_patch(const PatchStage& stage, const Conductances& conductances, const ConstArray& sources) {
  const PatchGrid& grid = conductances.grid;
  const Topology& topology = stage.program.topology;
  std::vector<double> sums(kFirstPlaneSum);
  sums[kVolume] = stage.get_geometry().get_cell_volume() * static_cast<double>(grid.count_cells());
  sums[kSplitPlaneCount] = stage.get_location().level > 0 && (get_refined_axes(topology) & ~grid.axes).any() ? 1 : 0;
  const std::vector<double> row_sums = compute_row_sums(stage, conductances);
  append_values(sums, sum_planes(grid, view_dense(row_sums.data(), grid.extents)));
  append_values(sums, sum_planes(grid, sources));
  return sums;
}

ProblemSurvey::ProblemSurvey(std::string_view name, std::span<const double> sums) {
  const std::size_t plane_count = (sums.size() - kFirstPlaneSum) / 2;
  const std::span<const double> row_sums = sums.subspan(kFirstPlaneSum, plane_count);
  if (std::ranges::count(row_sums, 0.0) == 0) return;
  if (sums[kSplitPlaneCount] > 0) {
    throw Error(fmt::format(
        "'{}' has singular planes on a mesh that is refined along their normal, so planes of different levels have no "
        "common constant; give it a positive a or a Dirichlet wall",
        name));
  }
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    mean_weights.push_back(row_sums[plane] == 0 ? static_cast<double>(plane_count) / sums[kVolume] : 0);
    source_means.push_back(mean_weights.back() * sums.last(plane_count)[plane]);
  }
}

}  // namespace nudge::mesh
