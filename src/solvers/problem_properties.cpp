#include "solvers/problem_properties.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "solvers/krylov.h"
#include "solvers/lanes.h"
#include "solvers/root_partition.h"

namespace nudge::mesh {
namespace {

/// The sums are these, then each plane's masses and wall conductances, then each plane's weighted volume times the
/// plane count, then each plane's source.
enum SurveySum : std::uint8_t { kPatchCount, kLevelFaceCount, kSplitPlaneCount, kFirstPlaneSum };

/// A plane is nearly singular if its row sums add up to less than this share of the median conductance.
constexpr double kNearlySingularShare = 0.1;
/// A problem is stiff if its conductances differ by more than this factor, and the row sums do not exceed the largest.
constexpr double kMaxContrast = 1e4;
/// Keeps 5 bits of a mantissa.
constexpr std::uint64_t kStrengthMask = ~std::uint64_t{0} << 47U;

/// Ignores NaNs.
NUDGE_VECTOR_LOOPS double find_max_magnitude(std::span<const double> values) {
  // Magnitudes are ordered like their bits, and g++ vectorizes a maximum only of integers.
  constexpr auto kInfinityBits = std::bit_cast<std::int64_t>(std::numeric_limits<double>::infinity());
  std::int64_t max_bits = 0;
  for (const double value : values) {
    const std::int64_t bits = __builtin_bit_cast(std::int64_t, value) & INT64_MAX;
    const std::int64_t number_bits = bits > kInfinityBits ? 0 : bits;
    max_bits = number_bits > max_bits ? number_bits : max_bits;
  }
  return std::bit_cast<double>(max_bits);
}

/// As add_equation for each cell. The number of cells is a multiple of kLaneCount.
NUDGE_VECTOR_LOOPS void add_equations(std::span<const double> row_sums, const double* sources, SolutionBounds& bounds) {
  constexpr double kInfinity = SolutionBounds::kInfinity;
  Lanes min_values = Lanes{} + kInfinity, max_values = -min_values, min_sums = min_values;
  for (std::size_t cell = 0; cell < row_sums.size(); cell += kLaneCount) {
    Lanes sums, values;
    load_lanes(&row_sums[cell], sums);
    load_lanes(sources + cell, values);
    // Without a row sum this is infinite, or NaN and ignored.
    values /= sums + 0.0;
    min_values = values < min_values ? values : min_values;
    max_values = values > max_values ? values : max_values;
    min_sums = sums < min_sums ? sums : min_sums;
  }
  for (int lane = 0; lane < kLaneCount; ++lane) {
    bounds.add_bounds({min_values[lane], max_values[lane], min_sums[lane] > 0 ? 0U : 1U});
  }
}

void add_sample(const StrengthSample& sample, std::vector<StrengthSample>& samples) {
  const auto get_bits = [](const StrengthSample& other) {
    return std::bit_cast<std::array<std::uint64_t, 3>>(other.strengths);
  };
  const auto position = std::ranges::lower_bound(samples, get_bits(sample), {}, get_bits);
  if (position == samples.end() || get_bits(*position) != get_bits(sample)) {
    samples.insert(position, sample);
  } else {
    position->count += sample.count;
  }
}

std::vector<StrengthSample> sample_strengths(const Conductances& conductances) {
  const Index& extents = conductances.grid.extents;
  std::vector<StrengthSample> samples;
  Box{{}, {2, 2, 2}}.for_each_index([&](const Index& octant) {
    Box cells;
    for (int axis = 0; axis < 3; ++axis) {
      cells.lower[axis] = octant[axis] * extents[axis] / 2;
      cells.upper[axis] = (octant[axis] + 1) * extents[axis] / 2;
    }
    if (cells.is_empty()) return;
    Point sample{};
    conductances.grid.for_each_axis([&](int axis) {
      const Box faces{cells.lower, shift_index(cells.upper, axis, 1)};
      get_layer(faces, 0, faces.lower[0]).for_each_index([&](const Index& start) {
        const double* row = &conductances.faces[axis][start];
        sample[axis] += std::reduce(row, row + faces.get_extent(0));
      });
      const double mean = sample[axis] / static_cast<double>(faces.count_indices());
      sample[axis] = std::bit_cast<double>(std::bit_cast<std::uint64_t>(mean) & kStrengthMask);
    });
    add_sample({sample}, samples);
  });
  return samples;
}

}  // namespace

std::optional<int> find_normal_axis(const PatchGrid& grid) {
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.axes[axis]) return axis;
  }
  return std::nullopt;
}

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
  const double magnitude = find_max_magnitude(values);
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

Survey::Survey(const PatchStage& stage, const Conductances& conductances, std::span<const double> row_sums,
               std::span<const double> volume_weights)
    : sums(kFirstPlaneSum), strengths(sample_strengths(conductances)) {
  const PatchGrid& grid = conductances.grid;
  append_values(sums, sum_planes(grid, view_dense(row_sums.data(), grid.extents)));
  const std::size_t plane_count = sums.size() - kFirstPlaneSum;
  const double cell_volume = stage.get_geometry().get_cell_volume();
  if (volume_weights.empty()) {
    sums.insert(sums.end(), plane_count, cell_volume * static_cast<double>(grid.count_cells()));
  } else {
    for (const double sum : sum_planes(grid, view_dense(volume_weights.data(), grid.extents)))
      sums.push_back(cell_volume * sum * static_cast<double>(plane_count));
  }
}

void Survey::add_sources(const PatchStage& stage, const PatchGrid& grid, std::span<const double> row_sums,
                         std::span<const double> sources) {
  bounds = find_solution_bounds(row_sums, sources);
  sums[kPatchCount] = 1;
  for (const Link& link : stage.get_links()) {
    if (link.is_finer() && is_face_along(link, grid.axes)) ++sums[kLevelFaceCount];
  }
  const AxisSet split_axes = get_refined_axes(stage.program.topology) & ~grid.axes;
  sums[kSplitPlaneCount] = stage.get_location().level > 0 && split_axes.any() ? 1 : 0;
  append_values(sums, sum_planes(grid, view_dense(sources.data(), grid.extents)));
}

Survey::Survey(ArrayUnpacker packed)
    : source_square(packed.read_value<ScaledSquare>()), bounds(packed.read_value<SolutionBounds>()) {
  append_values(sums, packed.read_array());
  append_values(guess_products, packed.read_array());
  const auto samples = packed.read_array<StrengthSample>();
  strengths.assign(samples.begin(), samples.end());
}

void Survey::add_summary(ArrayUnpacker packed) {
  source_square.add_square(packed.read_value<ScaledSquare>());
  bounds.add_bounds(packed.read_value<SolutionBounds>());
  add_multiple(1, packed.read_array(), sums.data());
  add_multiple(1, packed.read_array(), guess_products.data());
  for (const StrengthSample& sample : packed.read_array<StrengthSample>()) add_sample(sample, strengths);
}

void Survey::pack_summary(ArrayPacker& packer) const {
  packer.append_value(source_square);
  packer.append_value(bounds);
  packer.append_array(sums);
  packer.append_array(guess_products);
  packer.append_array(strengths);
}

SolutionBounds find_solution_bounds(std::span<const double> row_sums, std::span<const double> sources) {
  SolutionBounds bounds;
  const std::size_t whole_count = sources.size() / kLaneCount * kLaneCount;
  for (std::size_t start = 0; start < whole_count; start += kStripValueCount) {
    add_equations(row_sums.subspan(start, std::min(kStripValueCount, whole_count - start)), &sources[start], bounds);
    if (bounds.min == kNoBounds.min && bounds.max == kNoBounds.max) return bounds;
  }
  for (std::size_t cell = whole_count; cell < sources.size(); ++cell)
    bounds.add_equation(row_sums[cell], sources[cell]);
  return bounds;
}

ProblemProperties::ProblemProperties(std::string_view name, const Survey& survey)
    : patch_count(static_cast<std::size_t>(survey.sums[kPatchCount])),
      has_level_faces(survey.sums[kLevelFaceCount] > 0) {
  const std::span<const double> sums = survey.sums;
  const std::size_t plane_count = (sums.size() - kFirstPlaneSum) / 3;
  std::span<const double> plane_sums = sums.subspan(kFirstPlaneSum);
  const std::span<const double> row_sums = take_prefix(plane_sums, plane_count);
  const std::span<const double> volumes = take_prefix(plane_sums, plane_count);
  const std::span<const double> sources = plane_sums;

  std::vector<std::pair<double, std::uint64_t>> conductances;
  std::uint64_t sample_count = 0;
  for (const StrengthSample& sample : survey.strengths) {
    conductances.emplace_back(std::ranges::max(sample.strengths), sample.count);
    sample_count += sample.count;
  }
  std::ranges::sort(conductances);
  auto median = conductances.begin();
  for (std::uint64_t count = median->second; count <= sample_count / 2; count += median->second) ++median;
  is_stiff = conductances.back().first > kMaxContrast * conductances.front().first;

  // The interpolation between split planes couples their constants.
  const bool has_split_planes = sums[kSplitPlaneCount] > 0;
  for (const double row_sum : row_sums) {
    const bool is_small = row_sum < kNearlySingularShare * median->first;
    is_stiff = is_stiff || (is_small && row_sum > 0);
    plane_kinds.push_back(row_sum == 0                    ? PlaneKind::kSingular
                          : is_small && !has_split_planes ? PlaneKind::kNearlySingular
                                                          : PlaneKind::kRegular);
  }
  if (has_split_planes && has_plane(PlaneKind::kSingular)) {
    throw Error(fmt::format(
        "'{}' has singular planes on a mesh that is refined along their normal, so planes of different levels have no "
        "common constant; give it a positive a or a Dirichlet wall",
        name));
  }
  if (!has_plane(PlaneKind::kSingular) && !has_plane(PlaneKind::kNearlySingular)) plane_kinds.clear();
  for (std::size_t plane = 0; plane < plane_kinds.size(); ++plane) {
    mean_weights.push_back(plane_kinds[plane] == PlaneKind::kRegular ? 0
                           : plane_kinds[plane] == PlaneKind::kSingular
                               ? static_cast<double>(plane_count) / volumes[plane]
                               : 1 / row_sums[plane]);
    source_means.push_back(mean_weights.back() * sources[plane]);
  }
}

}  // namespace nudge::mesh
