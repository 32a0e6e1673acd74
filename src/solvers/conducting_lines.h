// The direct solve of equations with Conductances along one axis, for many lines at once.
//
// Eliminating a cell adds shares of its row sum to its neighbors, and joins them by a conductance. So no pivot is a
// difference, and lines of any stiffness keep their digits. All loops run across lines, which are adjacent in memory.
#pragma once

#include <string_view>

#include "solvers/conductances.h"
#include "solvers/interfaces.h"
#include "solvers/line_records.h"

namespace nudge::mesh {

/// Where the cells of a patch lie in the arrays of ConductingLines.
struct LineLayout {
  [[nodiscard]] std::size_t count_lines() const { return count_elements(extents) / extents[axis]; }
  template <typename Value>
  [[nodiscard]] GridArray<Value> view_cells(Value* values) const {
    GridArray<Value> array{values, extents};
    array.strides[inner_axis] = 1;
    array.strides[3 - axis - inner_axis] = extents[inner_axis];
    array.strides[axis] = static_cast<std::ptrdiff_t>(count_lines());
    return array;
  }

  Index extents{};
  int axis = 0;
  int inner_axis = get_tangential_axes(axis)[0];  ///< Along which lines are adjacent.
};

/// A view of the coefficients. A vector of it has one row after another, each with one cell of every line.
class ConductingLines {
 public:
  /// Views the first count_values elements of `storage`, which only the functions that change it may write.
  ConductingLines(std::span<const double> storage, const LineLayout& layout);
  [[nodiscard]] static std::size_t count_values(const LineLayout& layout) {
    return 3 * count_elements(layout.extents) + layout.count_lines();
  }

  /// Sets the coefficients to those of `conductances` along the axis, which include the wall conditions.
  void load_conductances(const PatchStage& stage, const Conductances& conductances);
  [[nodiscard]] MutableArray get_row_sums() { return layout_.view_cells(row_sums_); }
  /// Eliminates all cells but the ends of the lines. Throws Error that names the operation `name` if a pivot is 0.
  void eliminate_inner_cells(std::string_view name);

  /// After eliminate_inner_cells. Leaves the sources of the ends' equations in the first and last row of `values`.
  void reduce_sources(std::span<double> values) const;
  /// Appends the record of the lines in `slice` for solve_line_system, given the `values` of reduce_sources.
  void pack_ends(const PatchStage& stage, const Box& slice, std::span<const double> values, ArrayPacker& record) const;
  /// Copies the reply to that record into `values`.
  void unpack_ends(const Box& slice, std::span<const double> reply, std::span<double> values) const;
  /// Once all ends are unpacked, turns `values` into the solution.
  void substitute_ends(std::span<double> values) const;

 private:
  friend class LineChain;

  void pack_end_rows(const Box& slice, std::span<const double> values, ArrayPacker& record) const;

  LineLayout layout_;
  std::ptrdiff_t line_count_;
  std::ptrdiff_t last_row_;  ///< Its offset.
  double* row_sums_;         ///< The elimination leaves the inverse pivots in the inner rows.
  /// To the previous cell; one row longer. The elimination divides that to the next cell by each pivot.
  double* conductances_;
  /// The conductance to the line's first cell after the elimination, in the inner rows divided by the pivot.
  double* first_couplings_;
};

/// A record of ConductingLines::pack_ends. An array has one value per line, or one for all. Pairs are lower and upper.
struct ConductingEnds {
  explicit ConductingEnds(ArrayUnpacker& record);
  [[nodiscard]] static double get_value(std::span<const double> values, std::size_t line) {
    return values[values.size() == 1 ? 0 : line];
  }
  /// Writes the get_value of `count` lines.
  static void expand_values(std::span<const double> values, std::size_t count, double* output);
  /// `ends` has two elements per line.
  void convert_to_line_ends(std::span<LineEnd> ends) const;

  std::span<const Link> links;
  int level = 0;
  std::array<PatchId, 2> end_patches;  ///< They differ in a record of MergedLines.
  std::span<const double> inner_conductances;
  std::array<std::span<const double>, 2> row_sums;
  std::array<std::span<const double>, 2> outer_conductances;  ///< To the patch's side, or 0 at a wall.
  std::array<std::span<const double>, 2> sources;
};

/// Removes the first ConductingEnds from `record`.
ConductingEnds take_conducting_ends(GatheredRecord& record);
/// As match_links, for records that start with ConductingEnds.
[[nodiscard]] std::vector<GatheredLink> match_end_links(std::span<const GatheredRecord> records, AxisSet axes);

/// The ends of the lines of consecutive patches, as lines with two cells per patch.
class LineChain {
 public:
  /// Joins the elements of `patches` that `run` lists. Throws Error that names the operation `name` if a pivot is 0.
  LineChain(std::string_view name, std::span<const ConductingEnds> patches, std::span<const std::size_t> run,
            std::size_t line_count);

  /// For a chain whose ends are at walls, or adjoin each other.
  void solve_ends(std::string_view name);
  /// For any other chain: appends the arrays of its ConductingEnds, and takes the reply to them.
  void pack_ends(ArrayPacker& record) const {
    lines_.pack_end_rows({{}, lines_.layout_.extents}, values_.get_values(), record);
  }
  void set_ends(std::span<const double> reply) {
    lines_.unpack_ends({{}, lines_.layout_.extents}, reply, values_.get_values());
  }
  /// After solve_ends or set_ends. `replies` has those to all `patches`.
  void write_replies(std::span<const std::size_t> run, std::span<double> replies);

 private:
  ScratchArray storage_;
  ScratchArray values_;
  ConductingLines lines_;
};

inline constexpr std::size_t kNoSuccessor = -1;
/// Lists the longest sequences of indices in which each is the successor of the previous. A ring is cut anywhere.
[[nodiscard]] std::vector<std::vector<std::size_t>> list_runs(std::span<const std::size_t> successors);

/// As solve_line_system, for ConductingEnds whose lines do not branch. `links` is the result of match_links.
[[nodiscard]] std::vector<double> solve_line_chains(std::string_view name, std::size_t line_count,
                                                    std::span<const GatheredLink> links,
                                                    std::span<GatheredRecord> records);

}  // namespace nudge::mesh
