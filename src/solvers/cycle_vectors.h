// One patch's part of a multigrid cycle.
//
// The cycle smooths only on the way up. So the residual reaches the gathered level without an exchange, and each other
// level needs one. A segment is the work between two exchanges.
//
// The sweeps of a segment keep the ghost cells frozen, which leaves a residual on both sides of each interface. After
// the exchange, each patch relaxes it in its own cells and in its ghost cells, which saves a sixth of the cycles. For
// that, a message to a neighbor of the same level has the frozen ghost cells and the face_shares after the trace.
#pragma once

#include "solvers/patch_hierarchy.h"

namespace nudge::mesh {

struct CycleBlocks {
  BlockId hierarchy = 0;
  BlockId residual = 0;
  BlockId direction = 0;  ///< Level 0's correction, with ghost cells.
  BlockId image = 0;
  BlockId coarse_vectors = 0;  ///< The source and the correction of each further level.
};

struct CycleSegment {
  int level = 0;
  bool prolongs = false;  ///< It starts from the correction of the next coarser level.
  int sweep_count = 0;
};

/// `gathered_index` is that of the gathered level.
[[nodiscard]] int count_cycle_segments(int gathered_index);
[[nodiscard]] CycleSegment get_cycle_segment(int gathered_index, int segment_index);

[[nodiscard]] TraceSource create_trace_receiver(TaskContext& task, MessageChannel channel);

/// Each function accesses only the blocks of the levels that it names.
class CycleVectors {
 public:
  CycleVectors(const PatchStage& stage, TaskContext& task, const CycleBlocks& blocks, const PatchGrid& grid)
      : stage_(stage), task_(task), blocks_(blocks), hierarchy_(grid, task.read_block(blocks.hierarchy)) {}

  [[nodiscard]] const PatchHierarchy& get_hierarchy() const { return hierarchy_; }
  void allocate_coarse_vectors() const;
  [[nodiscard]] std::span<double> get_padded_correction(int level) const;
  [[nodiscard]] MutableArray get_correction(int level) const {
    return hierarchy_.get_grid(level).view_padded(get_padded_correction(level).data());
  }

  /// Sets the sources of all coarse levels from `sources` of level 0, and returns those of the gathered level.
  std::span<const double> restrict_sources(std::span<const double> sources) const;
  [[nodiscard]] std::span<const double> get_gathered_sources() const;
  /// Runs `segment` and sends the new traces. `source_block` holds level 0's source.
  void run_segment(const CycleSegment& segment, BlockId source_block, MessageChannel channel) const;
  /// Takes the messages of run_segment, unless that was the last.
  void relax_interfaces(int level_index, const TraceSource& get_message) const;
  /// Sets the image to the operator times the correction of level 0, whose ghost cells it overwrites.
  void compute_image(const TraceSource& get_trace) const;

 private:
  /// The number of values of coarse_vectors before those of `level`.
  [[nodiscard]] std::size_t get_coarse_offset(int level) const;
  [[nodiscard]] MutableArray get_coarse_source(int level) const;

  const PatchStage& stage_;
  TaskContext& task_;
  const CycleBlocks& blocks_;
  PatchHierarchy hierarchy_;
};

}  // namespace nudge::mesh
