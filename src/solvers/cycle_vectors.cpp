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
  for_each_interface(stage_, level.grid, [&](const Link& link, const PatchInterface& interface) {
    const MutableBytes message =
        task_.send(link.id, channel.get_send_tag(link), interface.count_faces() * sizeof(double));
    interface.compute_trace(correction, view_as<double>(message));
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

void CycleVectors::fill_ghosts(int level, const TraceSource& get_trace) const {
  const PatchGrid grid = hierarchy_.get_grid(level);
  const MutableArray correction = get_correction(level);
  std::span<const double> weights = hierarchy_.get_level(level).interface_weights;
  for_each_interface(stage_, grid,
                     [&](const Link&, const PatchInterface& interface) { interface.reset_ghosts(correction); });
  for_each_interface(stage_, grid, [&](const Link& link, const PatchInterface& interface) {
    interface.fill_ghosts(get_trace(link), take_prefix(weights, interface.count_weights()), correction);
  });
}

}  // namespace nudge::mesh
