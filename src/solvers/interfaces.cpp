#include "solvers/interfaces.h"

#include <fmt/format.h>

#include "solvers/root_partition.h"

namespace nudge::mesh {

PatchInterface::PatchInterface(const PatchGrid& grid, AxisSet refined_axes, const Link& link)
    : axis_(link.get_face_axis()),
      is_upper_(link.direction[axis_] > 0),
      is_neighbor_finer_(link.is_finer()),
      is_neighbor_coarser_(link.is_coarser()),
      interpolates_(link.is_finer() && grid.interpolates_traces) {
  for (int slot = 0; slot < 2; ++slot) {
    const int axis = get_tangential_axes(axis_)[slot];
    extents_[slot] = grid.extents[axis];
    if (!refined_axes[axis]) continue;
    fine_share_ /= 2;
    if (!is_neighbor_finer_) continue;
    offsets_[slot] = link.offset[axis] * grid.extents[axis];
    shifts_[slot] = 1;
  }
}

void PatchInterface::compute_trace(const ConstArray& values, std::span<double> trace) const {
  for_each_face(values, 0, [&](double value, int face) { trace[face] = value; });
  if (interpolates_) add_interpolation_terms(values, trace);
}

inline double PatchInterface::compute_term(const GridLayer<const double>& layer, int p, int q, int slot,
                                           SlopeLimiter limiter) const {
  const std::array fine{offsets_[0] + p, offsets_[1] + q};
  const double* cell = &layer(fine[0] >> shifts_[0], fine[1] >> shifts_[1]);
  const bool has_lower = fine[slot] / 2 > 0;
  const bool has_upper = fine[slot] / 2 < extents_[slot] - 1;
  const double lower = cell[has_lower ? -layer.strides[slot] : 0];
  const double upper = cell[has_upper ? layer.strides[slot] : 0];
  double term = (upper - lower) * (has_lower && has_upper ? 0.125 : 0.25);
  if (limiter == SlopeLimiter::kMonotonizedCentral && has_lower && has_upper) {
    const auto [min_step, max_step] = std::minmax({*cell - lower, upper - *cell});
    term = std::clamp(term, std::min(0.5 * max_step, 0.0), std::max(0.5 * min_step, 0.0));
  }
  return fine[slot] % 2 == 0 ? -term : term;
}

void PatchInterface::add_interpolation_terms(const ConstArray& values, std::span<double> trace) const {
  const GridLayer<const double> layer = values.get_layer(axis_, is_upper_);
  for (int slot = 0; slot < 2; ++slot) {
    if (shifts_[slot] == 0 || extents_[slot] == 1) continue;
    layer.for_each_element(
        [&](int p, int q, int face) { trace[face] += compute_term(layer, p, q, slot, SlopeLimiter::kNone); });
  }
}

void PatchInterface::add_limited_terms(const ConstArray& values, const SolutionBounds& bounds, SlopeLimiter limiter,
                                       std::span<double> trace) const {
  const GridLayer<const double> layer = values.get_layer(axis_, is_upper_);
  const double lower_bound = bounds.get_lower();
  const double upper_bound = bounds.get_upper();
  layer.for_each_element([&](int p, int q, int face) {
    std::array<double, 2> terms{};
    for (int slot = 0; slot < 2; ++slot) {
      if (shifts_[slot] == 1 && extents_[slot] > 1) terms[slot] = compute_term(layer, p, q, slot, limiter);
    }
    const double value = layer((offsets_[0] + p) >> shifts_[0], (offsets_[1] + q) >> shifts_[1]);
    const double margin = std::max(0.0, std::min(value - lower_bound, upper_bound - value));
    const double extent = std::abs(terms[0]) + std::abs(terms[1]);
    for (const double term : terms) trace[face] += extent > margin ? margin * (term / extent) : term;
  });
}

void PatchInterface::reset_ghosts(const MutableArray& values) const {
  if (!is_neighbor_finer_) return;
  const std::ptrdiff_t inward = is_upper_ ? -values.strides[axis_] : values.strides[axis_];
  for_each_face(values, -1, [&](double& ghost, int) { ghost = (&ghost)[inward]; });
}

void PatchInterface::fill_ghosts(std::span<const double> neighbor_trace, std::span<const double> weights,
                                 const MutableArray& values) const {
  if (!is_neighbor_finer_) {
    return for_each_face(values, -1, [&](double& ghost, int face) { ghost = neighbor_trace[face]; });
  }
  add_trace_differences(neighbor_trace, weights, 1, values, -1, values);
}

void PatchInterface::add_trace_differences(std::span<const double> neighbor_trace, std::span<const double> weights,
                                           double sign, const ConstArray& values, int depth,
                                           const MutableArray& target) const {
  std::vector<double> trace(count_faces());
  compute_trace(values, trace);
  for_each_face(target, depth,
                [&](double& sum, int face) { sum += sign * weights[face] * (neighbor_trace[face] - trace[face]); });
}

void pack_face_links(const PatchStage& stage, AxisSet axes, ArrayPacker& record) {
  std::vector<Link> links;
  links.reserve(stage.get_links().size());
  std::ranges::copy_if(stage.get_links(), std::back_inserter(links),
                       [&](const Link& link) { return is_face_along(link, axes); });
  record.append_array(links);
}

std::vector<GatheredLink> match_links(std::span<const GatheredRecord> records, AxisSet axes,
                                      const std::map<PatchId, PatchId>& aliases) {
  std::vector<GatheredLink> links;
  std::vector<std::pair<PatchId, std::uint32_t>> first_links;
  for (std::uint32_t index = 0; index < records.size(); ++index) {
    first_links.emplace_back(records[index].patch, links.size());
    for (const Link& link : ArrayUnpacker(records[index].bytes).read_array<Link>()) {
      if (is_face_along(link, axes)) links.push_back({link, index});
    }
  }
  std::ranges::sort(first_links);
  for (GatheredLink& entry : links) {
    if (const auto alias = aliases.find(entry.link.id); alias != aliases.end()) entry.link.id = alias->second;
  }
  for (GatheredLink& entry : links) {
    const PatchId patch = records[entry.record_index].patch;
    const auto first = std::ranges::lower_bound(first_links, std::pair(entry.link.id, std::uint32_t{0}));
    const auto is_reverse = [&, direction = entry.link.get_reverse().direction](const GatheredLink& other) {
      return other.link.id == patch && other.link.direction == direction;
    };
    const auto reverse =
        std::find_if(first == first_links.end() ? links.end() : links.begin() + first->second, links.end(), is_reverse);
    if (reverse == links.end() || records[reverse->record_index].patch != entry.link.id) {
      throw Error(fmt::format("the link from patch {} to patch {} has no reverse", patch.value, entry.link.id.value));
    }
    entry.reverse_index = static_cast<std::uint32_t>(reverse - links.begin());
  }
  return links;
}

}  // namespace nudge::mesh
