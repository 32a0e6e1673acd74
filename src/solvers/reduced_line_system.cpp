#include "solvers/reduced_line_system.h"

#include <cmath>

#include "solvers/conductances.h"
#include "solvers/conducting_lines.h"

namespace nudge::mesh {
namespace {

/// With interpolation terms, even the corrected solution has an error of about epsilon^2 / relative pivot.
constexpr double kMinRelativePivotAcrossLevels = 1e-22;

}  // namespace

ReducedLineSystem::ReducedLineSystem(std::string_view name, const Topology& topology, const PatchGrid& grid,
                                     OuterCoupling coupling, std::span<GatheredRecord> records,
                                     std::vector<GatheredLink> links, const LineScheme& scheme,
                                     const std::optional<SolutionBounds>& input_bounds)
    : name_(name),
      grid_(grid),
      scheme_(scheme),
      input_bounds_(input_bounds),
      refined_axes_(get_refined_axes(topology)),
      links_(std::move(links)) {
  std::vector<double> outer_coefficients;
  std::vector<ReducedCell>& cells = elimination_.cells;
  LineGraph graph;
  std::vector<LineEnd> converted_ends(2 * count_elements(grid.get_profile_extents()));
  for (GatheredRecord& record : records) {
    ArrayUnpacker arrays(record.bytes);
    ArrayUnpacker header = arrays;
    header.read_array<Link>();
    const int level = header.read_value<int>();
    if (coupling == OuterCoupling::kToFace) {
      ConductingEnds(arrays).convert_to_line_ends(converted_ends);
    } else {
      arrays = header;
    }
    const auto ends = coupling == OuterCoupling::kToFace ? converted_ends : arrays.read_array<LineEnd>();
    const auto start = static_cast<int>(cells.size());
    const int line_count = elimination_.line_count = static_cast<int>(ends.size() / 2);
    elimination_.patch_starts.push_back(start);
    cells.reserve(records.size() * ends.size());
    for (int end = 0; end < 2 * line_count; ++end) {
      const int other_end = end < line_count ? end + line_count : end - line_count;
      cells.push_back({level, ends[end].diagonal, ends[end].magnitude, ends[end].row_sum});
      cells.back().neighbors[end < other_end ? 1 : 0] = {start + other_end, ends[end].inner, ends[other_end].inner};
      sources_.push_back(ends[end].source);
      has_row_sums_ &= !std::isnan(ends[end].row_sum);
      row_sums_.push_back(std::isnan(ends[end].row_sum) ? ends[end].diagonal + ends[end].inner : ends[end].row_sum);
      couplings_.push_back({start + end, start + other_end, -ends[end].inner});
      outer_coefficients.push_back(ends[end].outer);
    }
    if (coupling == OuterCoupling::kToGhost) {
      graph.patches.push_back({ends, arrays.read_array<RotatedLine>()});
      append_values(face_weights_, arrays.read_array());
    }
    record.bytes = arrays.get_unread_bytes();
  }
  for (const GatheredLink& entry : links_) connect_ends(entry, coupling, outer_coefficients, graph);
  std::ranges::stable_sort(elimination_.patch_starts, std::greater{}, [&](int start) { return cells[start].level; });
  if (!has_row_sums_) select_methods(graph);
  if (!branch_faces_.empty() && scheme.interpolation == LevelInterpolation::kLimited) bounds_ = collect_bounds();
  elimination_.eliminate_cells();
  elimination_.for_each_cell([&](int cell) { check_pivot(cells[cell]); });
}

void ReducedLineSystem::select_methods(const LineGraph& graph) {
  methods_ = select_line_methods(graph, elimination_);
  const auto is_rotated = [&](int cell) { return methods_[cell] == LineMethod::kRotation; };
  if (std::ranges::count(methods_, LineMethod::kRotation) == 0) return;
  rotation_.emplace(name_, graph, elimination_, methods_);
  non_dominant_rounding_error_ = kResidualRoundingError * rotation_->get_condition_estimate();
  elimination_.for_each_cell([&](int cell) {
    if (!is_rotated(cell)) return;
    elimination_.cells[cell] = {.diagonal = 1, .row_sum = 1};
    sources_[cell] = row_sums_[cell] = 0;
  });
  std::erase_if(couplings_, [&](const CellCoupling& coupling) { return is_rotated(coupling.cell); });
  for (BranchFace& face : branch_faces_) {
    if (is_rotated(face.coarse_cell)) face.coarse_conductance = face.fine_conductance = 0;
  }
}

std::optional<SolutionBounds> ReducedLineSystem::collect_bounds() const {
  if (input_bounds_) return input_bounds_->has_finite_bound() ? input_bounds_ : std::nullopt;
  SolutionBounds bounds;
  elimination_.for_each_cell([&](int cell) {
    const double sign = std::copysign(1.0, elimination_.cells[cell].diagonal);
    if (has_maximum_principle(cell)) bounds.add_equation(sign * row_sums_[cell], sign * sources_[cell]);
  });
  return bounds.has_finite_bound() ? std::optional(bounds) : std::nullopt;
}

void ReducedLineSystem::check_pivot(const ReducedCell& cell) {
  const bool has_row_sum = !std::isnan(cell.row_sum);
  const double min_pivot =
      std::max(scheme_.min_relative_pivot, branch_faces_.empty() ? 0 : kMinRelativePivotAcrossLevels);
  if (has_row_sum && !(min_pivot * cell.magnitude * std::abs(cell.diagonal) < 1)) {
    throw_pivot_error(name_, 1 / cell.diagonal, cell.magnitude);
  }
  double& max_error = has_row_sum ? rounding_error_ : non_dominant_rounding_error_;
  max_error = std::max(max_error, std::numeric_limits<double>::epsilon() * cell.magnitude * std::abs(cell.diagonal));
}

int ReducedLineSystem::get_first_cell(const GatheredLink& entry) const {
  const int side = entry.link.direction[entry.link.get_face_axis()] > 0 ? 1 : 0;
  return (2 * static_cast<int>(entry.record_index) + side) * elimination_.line_count;
}

ConstArray ReducedLineSystem::view_side(const GatheredLink& entry, std::span<const double> values) const {
  Index extents = grid_.extents;
  extents[entry.link.get_face_axis()] = 1;
  return view_dense(&values[get_first_cell(entry)], extents);
}

std::vector<double> ReducedLineSystem::compute_weighted_shares(const GatheredLink& entry,
                                                               const PatchInterface& interface) const {
  const double* weights = &face_weights_[get_first_cell(links_[entry.reverse_index])];
  std::vector<double> sums(interface.count_faces()), shares(sums.size());
  const MutableArray coarse_sums = view_dense(sums.data(), view_side(entry, face_weights_).extents);
  interface.for_each_face(coarse_sums, 0, [&](double& sum, int face) { sum += weights[face]; });
  interface.for_each_face(coarse_sums, 0, [&](double sum, int face) {
    shares[face] = sum > 0 ? weights[face] / sum : interface.get_own_share();
  });
  return shares;
}

void ReducedLineSystem::connect_ends(const GatheredLink& entry, OuterCoupling coupling,
                                     std::span<const double> outer_coefficients, LineGraph& graph) {
  const int axis = entry.link.get_face_axis();
  const int side = entry.link.direction[axis] > 0 ? 1 : 0;
  const bool is_branch = entry.link.is_finer();
  if (entry.link.is_coarser() || (!is_branch && side == 0)) return;
  const PatchInterface interface(grid_, refined_axes_, entry.link);
  // This patch's cell size, relative to the distance between the two cell centers.
  const double size_ratio = is_branch && refined_axes_[axis] ? 4.0 / 3 : 1;
  const auto shares =
      is_branch && !face_weights_.empty() ? compute_weighted_shares(entry, interface) : std::vector<double>();
  interface.for_each_face(view_side(entry, outer_coefficients), 0, [&](const double& outer, int face) {
    const auto cell = static_cast<int>(&outer - outer_coefficients.data());
    const int other_cell = get_first_cell(links_[entry.reverse_index]) + face;
    const double share = shares.empty() ? interface.get_own_share() : shares[face];
    double own = outer * share;
    double other = outer_coefficients[other_cell];
    if (coupling == OuterCoupling::kToFace) {
      own = other = combine_in_series(own, other);
    } else {
      own *= size_ratio;
      other *= 2 - size_ratio;
    }
    if (!has_row_sums_) {
      graph.faces.push_back({cell, other_cell, is_branch ? static_cast<int>(branch_faces_.size()) : kNoTerm,
                             size_ratio * share, 2 - size_ratio});
    }
    elimination_.cells[cell].diagonal += own;
    elimination_.cells[other_cell].diagonal += other;
    elimination_.cells[other_cell].neighbors[1 - side] = {cell, -other, -own};
    if (is_branch) return branch_faces_.push_back({cell, other_cell, own, other, side});
    elimination_.cells[cell].neighbors[side] = {other_cell, -own, -other};
    couplings_.push_back({cell, other_cell, own});
    couplings_.push_back({other_cell, cell, other});
  });
}

}  // namespace nudge::mesh
