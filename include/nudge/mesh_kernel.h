// What the kernels, initializer, refinement criterion and control functions of a mesh simulation can access.
#pragma once

#include <cstdint>
#include <span>

#include "nudge/core.h"
#include "nudge/mesh_types.h"

namespace nudge::mesh {

/// The position in the step's program and the global values. Identical on all patches.
class GlobalState {
 public:
  [[nodiscard]] virtual Step get_step() const = 0;
  /// The completed iterations of the innermost enclosing add_while or add_do_while; 0 outside loops.
  [[nodiscard]] virtual int get_iteration() const = 0;
  /// How often add_retry has rejected its body in this step.
  [[nodiscard]] virtual int get_attempt() const = 0;
  [[nodiscard]] virtual double get_scalar(Scalar scalar) const = 0;
  /// The result of a reduction that was declared with awaits.
  [[nodiscard]] virtual double get_reduction(Reduction reduction, int index = 0) const = 0;

 protected:
  ~GlobalState() = default;
};

/// The argument of control functions. Every patch evaluates them, with the same result.
class Control : public GlobalState {
 public:
  virtual void set_scalar(Scalar scalar, double value) = 0;

 protected:
  ~Control() = default;
};

/// The cells of one patch that one task updates. An access that the kernel did not declare throws Error.
class Region : public GlobalState {
 public:
  [[nodiscard]] virtual const PatchGeometry& get_geometry() const = 0;
  /// Disjoint boxes of cells; none if the patch is too small to give this interior task any.
  [[nodiscard]] virtual std::span<const Box> get_boxes() const = 0;
  /// 0 for the boundary task or the only task; 1 to the interior task count for the interior tasks.
  [[nodiscard]] virtual int get_task_index() const = 0;
  /// The share of the step that this call advances: 2^-level inside add_subcycle, otherwise 1.
  [[nodiscard]] virtual double get_step_fraction() const = 0;
  /// The share of the step that earlier substeps have advanced; 0 outside add_subcycle. A substep starts at the time
  /// `time + dt * get_substep_start()`.
  [[nodiscard]] virtual double get_substep_start() const = 0;

  /// The values from before this kernel. Valid up to halo_width cells around the boxes if declared with reads.
  [[nodiscard]] virtual InputView read(Field field) const = 0;
  /// The new values, initially zero and separate from those of read. Write only inside the boxes.
  [[nodiscard]] virtual OutputView write(Field field) = 0;
  /// Combines `value` into element `index` of the patch's contribution. May be called any number of times.
  virtual void contribute(Reduction reduction, double value, int index = 0) = 0;

  /// The patch's opaque payload; empty if it has none.
  [[nodiscard]] virtual ConstBytes read_payload() const = 0;
  /// Updates the payload in place. `range` must lie within a range declared with writes_payload.
  [[nodiscard]] virtual MutableBytes write_payload(ByteRange range) = 0;
  /// Gives a root patch a zero-filled payload. Only for the initializer.
  virtual MutableBytes create_payload(std::uint64_t size_bytes) = 0;

  /// Calls function(Index) for each cell of the region.
  template <typename Function>
  [[gnu::flatten]] void for_each_cell(Function&& function) const {
    for (const Box box : get_boxes()) {
      box.for_each_index([&](const Index& cell) {
#ifndef NUDGE_UNCHECKED_INDICES
        detail::loop_i = detail::LoopIndex{cell[0]};
        detail::loop_j = detail::LoopIndex{cell[1]};
        detail::loop_k = detail::LoopIndex{cell[2]};
#endif
        function(cell);
      });
    }
  }
  /// Calls function(Index) for the lower face along `axis` of each cell, and for the upper faces of the patch.
  template <typename Function>
  [[gnu::flatten]] void for_each_face(int axis, Function&& function) const {
    const int patch_cells = get_geometry().patch_cells;
    for (Box box : get_boxes()) {
      if (box.upper.at(axis) == patch_cells || has_all_upper_faces_) ++box.upper[axis];
      box.for_each_index(function);
    }
  }

 protected:
  ~Region() = default;
  /// Makes for_each_face visit the upper faces of every box.
  void include_upper_faces() { has_all_upper_faces_ = true; }

 private:
  bool has_all_upper_faces_ = false;
};

}  // namespace nudge::mesh
