#include "solvers/cycle_vectors.h"

#include "solvers/krylov.h"

namespace nudge::mesh {
namespace {

/// The finest levels also exchange between their two sweeps, which saves more cycles than it adds exchanges.
constexpr int kSplitLevelCount = 1;

}  // namespace

int count_cycle_segments(int gathered_index) { return gathered_index + std::min(gathered_index, kSplitLevelCount); }

CycleSegment get_cycle_segment(int gathered_index, int segment_index) {
  const int split_count = std::min(gathered_index, kSplitLevelCount);
  const int later_count = count_cycle_segments(gathered_index) - 1 - segment_index;
  if (later_count < 2 * split_count) return {later_count / 2, later_count % 2 == 1, 1};
  return {later_count - split_count, true, 2};
}

std::size_t CycleVectors::get_coarse_offset(int level) const {
  std::size_t offset = 0;
  for (int finer = 1; finer < level; ++finer) {
    offset += hierarchy_.get_grid(finer).count_cells() + hierarchy_.get_grid(finer).count_padded_cells();
  }
  return offset;
}

void CycleVectors::allocate_coarse_vectors() const {
  resize_values(task_, blocks_.coarse_vectors, get_coarse_offset(hierarchy_.get_gathered_index() + 1));
}

MutableArray CycleVectors::get_coarse_source(int level) const {
  return view_dense(&write_values(task_, blocks_.coarse_vectors)[get_coarse_offset(level)],
                    hierarchy_.get_grid(level).extents);
}

std::span<double> CycleVectors::get_padded_correction(int level) const {
  if (level == 0) return write_values(task_, blocks_.direction);
  const PatchGrid grid = hierarchy_.get_grid(level);
  return write_values(task_, blocks_.coarse_vectors)
      .subspan(get_coarse_offset(level) + grid.count_cells(), grid.count_padded_cells());
}

std::span<const double> CycleVectors::restrict_sources(std::span<const double> sources) const {
  ConstArray fine = view_dense(sources.data(), hierarchy_.get_grid(0).extents);
  for (int level = 1; level <= hierarchy_.get_gathered_index(); ++level) {
    const MutableArray coarse = get_coarse_source(level);
    sum_children(fine, coarse);
    fine = coarse;
  }
  return get_gathered_sources();
}

std::span<const double> CycleVectors::get_gathered_sources() const {
  const ConstArray sources = get_coarse_source(hierarchy_.get_gathered_index());
  return {sources.origin, count_elements(sources.extents)};
}

void CycleVectors::run_segment(const CycleSegment& segment, BlockId source_block, MessageChannel channel) const {
  const HierarchyLevel level = hierarchy_.get_level(segment.level);
  const MutableArray correction = get_correction(segment.level);
  if (segment.prolongs) {
    prolong_with_ghosts(stage_, hierarchy_.get_level(segment.level + 1), get_correction(segment.level + 1), correction);
  }
  const ConstArray sources = segment.level == 0
                                 ? view_dense(read_values(task_, source_block).data(), level.grid.extents)
                                 : get_coarse_source(segment.level);
  level.stencil.smooth_values(sources, correction, segment.sweep_count);
  const bool is_last = segment.level == 0 && !segment.prolongs;
  std::span<const double> shares = level.face_shares;
  for_each_interface(stage_, level.grid, [&](const Link& link, const PatchInterface& interface) {
    const std::size_t count = interface.count_faces();
    const bool is_relaxed = !is_last && !link.is_finer() && !link.is_coarser();
    const std::span<double> message =
        view_as<double>(task_.send(link.id, channel.get_send_tag(link), (is_relaxed ? 3 : 1) * count * sizeof(double)));
    interface.compute_trace(correction, message.first(count));
    if (!is_relaxed) return;
    interface.for_each_face(correction, -1, [&](double ghost, int face) { message[count + face] = ghost; });
    std::ranges::copy(take_prefix(shares, count), &message[2 * count]);
  });
}

TraceSource create_trace_receiver(TaskContext& task, MessageChannel channel) {
  return [&task, channel](const Link& link) {
    return view_as<double>(task.receive(link.id, channel.get_receive_tag(link)));
  };
}

void CycleVectors::compute_image(const TraceSource& get_trace) const {
  mesh::compute_image(stage_, hierarchy_.get_level(0), get_trace, get_correction(0),
                      write_values(task_, blocks_.image));
}

void CycleVectors::relax_interfaces(int level_index, const TraceSource& get_message) const {
  const HierarchyLevel level = hierarchy_.get_level(level_index);
  const MutableArray correction = get_correction(level_index);
  for_each_interface(stage_, level.grid,
                     [&](const Link&, const PatchInterface& interface) { interface.reset_ghosts(correction); });
  // A corner cell lies on several sides, so the cells change only after all sides are done.
  thread_local std::vector<std::pair<double*, double>> changes;
  changes.resize(std::max(changes.size(), level.face_shares.size()));
  std::span<const double> weights = level.interface_weights;
  std::size_t count = 0;
  for_each_interface(stage_, level.grid, [&](const Link& link, const PatchInterface& interface) {
    std::span<const double> message = get_message(link);
    const std::span<const double> trace = take_prefix(message, interface.count_faces());
    if (message.empty())
      return interface.fill_ghosts(trace, take_prefix(weights, interface.count_weights()), correction);
    const int axis = link.get_face_axis();
    const std::ptrdiff_t outward = link.direction[axis] * correction.strides[axis];
    const double *shares = &level.face_shares[count], *neighbor_shares = &message[trace.size()];
    interface.for_each_face(correction, 0, [&, side_changes = &changes[count]](double& cell, int face) {
      double& ghost = (&cell)[outward];
      const double own_change = shares[face] * (trace[face] - ghost);
      const double neighbor_change = neighbor_shares[face] * (cell - message[face]);
      side_changes[face] = {&cell, own_change + shares[face] * neighbor_change};
      ghost = trace[face] + (neighbor_change + neighbor_shares[face] * own_change);
    });
    count += trace.size();
  });
  for (const auto& [cell, change] : std::span(changes).first(count)) *cell += change;
}

}  // namespace nudge::mesh
