// What the kernels, initializer, refinement criterion and control functions of a mesh simulation can access.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "nudge/core.h"
#include "nudge/mesh_loops.h"
#include "nudge/mesh_types.h"

namespace nudge::mesh {

[[nodiscard]] constexpr double get_identity(ReductionOperator op) {
  if (op == ReductionOperator::kSum) return 0;
  return (op == ReductionOperator::kMin ? 1 : -1) * std::numeric_limits<double>::infinity();
}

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
  /// Commits, keeps and archives the result of this step, whatever --commit-interval and the retention options are.
  /// Like end_run, it is void in an attempt that add_retry rejects.
  virtual void keep_step() = 0;
  /// As keep_step, and the run finishes once the rest of this step has been computed.
  virtual void end_run() = 0;
  /// For TimeSchedule. Throws Error if an implicit step advances `time` too.
  virtual void check_schedule_time(Scalar time) const = 0;

 protected:
  ~Control() = default;
};

/// The argument of a boundary kernel: the ghost cells of one field beyond one wall of one patch.
class WallRegion : public GlobalState {
 public:
  [[nodiscard]] virtual const PatchGeometry& get_geometry() const = 0;
  /// As in the Region of the kernel that reads the ghost cells.
  [[nodiscard]] virtual double get_step_fraction() const = 0;
  [[nodiscard]] virtual double get_substep_start() const = 0;
  [[nodiscard]] virtual bool is_upper() const = 0;
  [[nodiscard]] virtual Box get_ghost_box() const = 0;
  /// The index at the same distance inside the wall as `ghost` is outside it.
  [[nodiscard]] virtual Index get_mirror_index(const Index& ghost) const = 0;
  /// The kernel's own field with its ghost cells, or one of its `inputs` without.
  [[nodiscard]] virtual InputView read(Field field) const = 0;
  /// The values in the ghost box, initially those of the field's `wall` function.
  [[nodiscard]] virtual OutputView write_ghosts() = 0;

 protected:
  ~WallRegion() = default;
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
  /// One component of `field`, as component 0 of the view.
  [[nodiscard]] virtual InputView read_component(Field field, int component) const = 0;
  /// The new values, initially zero and separate from those of read. Write every value inside the boxes, and no other.
  [[nodiscard]] virtual OutputView write(Field field) = 0;
  /// As read and write, for a kernel without interior tasks: the whole patch as one contiguous Fortran array
  /// u(1-g:n+g, 1-g:n+g[, 1-g:n+g], component_count). g is the halo_width of an input with ghost cells, and else 0.
  [[nodiscard]] virtual const double* read_array(Field field) const = 0;
  [[nodiscard]] virtual double* write_array(Field field) = 0;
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
    has_run_loop_[detail::kCellLoop] = true;
    for (const Box box : get_boxes()) {
      if (detail::kCanSpeculate && is_speculative_) {
        detail::run_loop<true>(box, detail::kCellLoop, function);
      } else {
        detail::run_loop<false>(box, detail::kCellLoop, function);
      }
    }
  }
  /// As for_each_cell, in any order. The call for one cell must not access what the call for another writes.
  template <typename Function>
  [[gnu::flatten]] void for_each_independent_cell(Function&& function) const {
    has_run_loop_[detail::kCellLoop] = true;
    for (const Box box : get_boxes()) {
      if (detail::kCanSpeculate && is_speculative_) {
        detail::run_unordered_loop<false>(box, detail::kCellLoop, function);
      } else {
        detail::run_loop<false>(box, detail::kCellLoop, function);
      }
    }
  }
  /// Calls function(Index) for the lower face along `axis` of each cell, and for the upper faces of the patch.
  template <typename Function>
  [[gnu::flatten]] void for_each_face(int axis, Function&& function) const {
    const int patch_cells = get_geometry().patch_shape.at(axis);
    has_run_loop_[axis] = true;
    for (Box box : get_boxes()) {
      if (box.upper[axis] == patch_cells || computes_fluxes()) ++box.upper[axis];
      if (axis == known_face_axis_) ++box.lower[axis];
      // The unordered loop would discard the valid accesses to a flux along another axis.
      if (!detail::kCanSpeculate || !is_speculative_ ||
          (computes_fluxes() && axis != flux_axis_ && flux_axis_ != kAllAxes)) {
        detail::run_loop<false>(box, axis, function);
      } else if (computes_fluxes()) {
        detail::run_unordered_loop<true>(box, axis, function);
      } else {
        detail::run_speculative_face_loop(box, axis, get_geometry().patch_shape, function);
      }
    }
  }
  /// Returns the Sum{}, Min{} or Max{} of function(Index) over the cells of the region, in a fixed order that
  /// vectorizes. It is NaN if any value is.
  template <ReductionOperator Operator, typename Function>
  [[nodiscard, gnu::flatten]] double reduce_cells(std::integral_constant<ReductionOperator, Operator> /*op*/,
                                                  Function&& function) const {
    const auto combine_values = [](double total, double value) {
      if constexpr (Operator == ReductionOperator::kSum) return total + value;
      const bool is_beyond = Operator == ReductionOperator::kMin ? value < total : value > total;
      return int{is_beyond} | __builtin_isnan(value) ? value : total;
    };
    std::vector<double> columns(get_geometry().patch_cells, get_identity(Operator));
    double* const totals = columns.data();
    for_each_cell([&](const Index& cell) { totals[cell[0]] = combine_values(totals[cell[0]], function(cell)); });
    return std::accumulate(columns.begin() + 1, columns.end(), columns.front(), combine_values);
  }
  /// Returns a view of function(Index), such as a slope, for the region's cells and `CellMargins` of up to 4 cells
  /// around them. The function returns a double, or a std::array of components. It is called in any order, and for
  /// some cells twice.
  template <Margins CellMargins = Margins{}, typename Function>
  [[nodiscard, gnu::flatten]] InputView tabulate_cells(Function&& function) const {
    constexpr int kPackedMargins = detail::pack_margins(CellMargins);
    static_assert(kPackedMargins >= 0, "the margins of tabulate_cells must be from 0 to 4");
    using Result = std::remove_cvref_t<std::invoke_result_t<Function&, const Index&>>;
    using Values = std::conditional_t<std::is_arithmetic_v<Result>, std::array<double, 1>, Result>;
    constexpr int kComponentCount = std::tuple_size_v<Values>;
    const CellTable table = allocate_table(CellMargins, kComponentCount);
    const auto store_values = [&function, output = table.output](const Index& cell) {
      const Values values{function(cell)};
      [&]<int... Components>(std::integer_sequence<int, Components...>) {
        ((*output.get_address(cell, Components) = values[Components]), ...);
      }
      (std::make_integer_sequence<int, kComponentCount>{});
    };
    if (detail::kCanSpeculate && is_speculative_ && table.cells.get_extent(0) >= detail::kLaneCount) {
      detail::run_overlapping_loop<kPackedMargins>(table.cells, store_values);
    } else {
      detail::run_loop<false>(table.cells, detail::kCellLoop, store_values, kPackedMargins);
    }
    return table.input;
  }

 protected:
  static constexpr int kAllAxes = 3;

  struct CellTable {
    Box cells;
    OutputView output;  ///< For get_address alone.
    InputView input;
  };

  ~Region() = default;
  /// Returns an uninitialized array over the region's cells and `margins`.
  [[nodiscard]] virtual CellTable allocate_table(const Margins& margins, int component_count) const = 0;
  /// Makes for_each_face visit the upper faces of every box, and the faces along `axis`, which may be kAllAxes, in any
  /// order. It skips the lowest layer of faces along `known_face_axis`, unless that is -1.
  void set_flux_axis(int axis, int known_face_axis) {
    flux_axis_ = axis;
    known_face_axis_ = known_face_axis;
  }
  [[nodiscard]] bool computes_fluxes() const { return flux_axis_ >= 0; }
  /// `kind` is the axis of a face loop, or kCellLoop.
  [[nodiscard]] bool has_run_loop(int kind) const { return has_run_loop_[kind]; }
  /// See mesh_index_limits.h.
  void set_speculative(bool is_speculative) { is_speculative_ = is_speculative; }

 private:
  int flux_axis_ = -1;
  int known_face_axis_ = -1;
  mutable std::array<bool, detail::kCellLoop + 1> has_run_loop_{};
  bool is_speculative_ = false;
};

/// Returns `kernel` with a second copy of its code, and of all that it calls in this source file, for processors with
/// AVX2. Both copies give the same results. Flux functions get this without asking. A function that is called through a
/// pointer, as by std::bind_front, is not copied.
template <typename Kernel>
[[nodiscard]] auto vectorize_kernel(Kernel kernel) {
  return [kernel = std::move(kernel)](Region& region) { detail::call_with_wide_vectors([&] { kernel(region); }); };
}

}  // namespace nudge::mesh
