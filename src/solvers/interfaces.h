// The faces that a patch shares with its neighbors, at any multigrid level.
//
// The interface of a link consists of the faces of the finer side. Each side has a trace on it: its adjacent cell
// values, which a coarser side interpolates along the interface. Both sides compute the flux through each face as its
// conductance times the difference of the traces, so what leaves one patch enters the other.
#pragma once

#include <map>
#include <span>

#include "mesh/patch_stage.h"
#include "solvers/gather_tree.h"
#include "solvers/grid.h"
#include "solvers/solution_bounds.h"

namespace nudge::mesh {

enum class SlopeLimiter : std::uint8_t { kNone, kMonotonizedCentral };

class PatchInterface {
 public:
  PatchInterface(const PatchGrid& grid, AxisSet refined_axes, const Link& link);

  [[nodiscard]] std::size_t count_faces() const { return static_cast<std::size_t>(extents_[0]) * extents_[1]; }
  /// The number of `weights` that fill_ghosts reads.
  [[nodiscard]] std::size_t count_weights() const { return is_neighbor_finer_ ? count_faces() : 0; }
  /// The share of one face in the side of a cell of this patch, and of the neighbor.
  [[nodiscard]] double get_own_share() const { return is_neighbor_finer_ ? fine_share_ : 1; }
  [[nodiscard]] double get_neighbor_share() const { return is_neighbor_coarser_ ? fine_share_ : 1; }

  /// Calls function(element, face_index) for each face, with the element of `array` at `depth` behind it.
  template <typename Value, typename Function>
  void for_each_face(const GridArray<Value>& array, int depth, Function&& function) const {
    const GridLayer<Value> layer = array.get_layer(axis_, is_upper_, depth);
    if (!is_neighbor_finer_)
      return layer.for_each_element([&](int p, int q, int face) { function(layer(p, q), face); });
    layer.for_each_element([&](int p, int q, int face) {
      function(layer((offsets_[0] + p) >> shifts_[0], (offsets_[1] + q) >> shifts_[1]), face);
    });
  }

  void compute_trace(const ConstArray& values, std::span<double> trace) const;
  /// Adds to `trace` what the interpolation adds to the adjacent cell values.
  void add_interpolation_terms(const ConstArray& values, std::span<double> trace) const;
  /// As add_interpolation_terms, but the terms of a cell are scaled so that its interpolated values lie within
  /// `bounds`. `limiter` applies to cells that have both neighbors in the patch. Terms that need no limit keep their
  /// bits.
  void add_limited_terms(const ConstArray& values, const SolutionBounds& bounds, SlopeLimiter limiter,
                         std::span<double> trace) const;

  /// Must be called for all links of the patch before fill_ghosts is called for any.
  void reset_ghosts(const MutableArray& values) const;
  /// Sets the ghost cells so that a side's conductance times (ghost - cell) is the flux into the cell. `weights` has
  /// each face's share in that conductance, and is read only if the neighbor is finer.
  void fill_ghosts(std::span<const double> neighbor_trace, std::span<const double> weights,
                   const MutableArray& values) const;
  /// Adds sign * weights * (neighbor_trace - trace of `values`) of each face to the cell of `target` at `depth`.
  void add_trace_differences(std::span<const double> neighbor_trace, std::span<const double> weights, double sign,
                             const ConstArray& values, int depth, const MutableArray& target) const;

 private:
  /// The interpolation term of face (p, q) along the tangential axis `slot`.
  [[nodiscard]] double compute_term(const GridLayer<const double>& layer, int p, int q, int slot,
                                    SlopeLimiter limiter) const;

  int axis_;
  bool is_upper_;
  bool is_neighbor_finer_;
  bool is_neighbor_coarser_;
  bool interpolates_;
  double fine_share_ = 1;
  // By tangential axis. Face p adjoins cell (offset + p) >> shift.
  std::array<int, 2> extents_{};
  std::array<int, 2> offsets_{};
  std::array<int, 2> shifts_{};
};

/// A link of one of the patches whose records a tree's root has gathered.
struct GatheredLink {
  Link link;
  std::uint32_t record_index = 0;
  std::uint32_t reverse_index = 0;  ///< Of the neighbor's link to this patch.
};

/// Appends the links along `axes`, for match_links.
void pack_face_links(const PatchStage& stage, AxisSet axes, ArrayPacker& record);
/// Lists the links along `axes` of all `records` in order. The first array of a record must be its patch's links.
/// A link to a key of `aliases` leads to the record of its value.
[[nodiscard]] std::vector<GatheredLink> match_links(std::span<const GatheredRecord> records, AxisSet axes,
                                                    const std::map<PatchId, PatchId>& aliases = {});

}  // namespace nudge::mesh
