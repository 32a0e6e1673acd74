// The owner of every patch id, in a few bytes per member and per moved tile.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/ids.h"
#include "routing/lattice.h"

namespace nudge {

struct TileAssignment {
  PatchRange patches;
  NodeId owner;
  NUDGE_FIELDS(patches, owner)
};

/// Ranges of ids have owners, and a lattice deals the other ids. A compact placement consists of ranges alone.
class TileMap {
 public:
  TileMap() = default;
  /// `owners` has one entry for each residue.
  TileMap(const Lattice& lattice, std::vector<NodeId> owners);
  /// `owner` has all ids.
  explicit TileMap(NodeId owner) : boundaries_{{PatchId{}, owner}} {}
  /// Gives each of `owners` a range with an equal share of the initial patches.
  [[nodiscard]] static TileMap create_compact(const Application& application, const std::vector<NodeId>& owners);

  [[nodiscard]] bool is_compact() const { return lattice_owners_.empty(); }
  [[nodiscard]] const Lattice& get_lattice() const { return lattice_; }
  [[nodiscard]] NodeId find_owner(const Application& application, PatchId patch) const;
  /// The range around `patch` that has one owner: an assigned range, or its part of a tile that the lattice deals.
  [[nodiscard]] PatchRange find_extent(const Application& application, PatchId patch) const;
  /// The ascending indices of the initial patches of `owner`.
  [[nodiscard]] std::vector<std::uint64_t> list_initial_indices(const Application& application, NodeId owner) const;

  /// The owners of the lattice's blocks that share a face or an edge with that of `patch`. May repeat an owner.
  [[nodiscard]] std::vector<NodeId> list_adjacent_owners(const Application& application, PatchId patch) const;
  /// The residues of the lattice of which most tiles are in assigned ranges.
  [[nodiscard]] std::vector<std::uint64_t> list_divided_residues(const Application& application) const;

  /// Gives all tiles of the residue to `owner`, and removes their ranges.
  void assign_residue(const Application& application, std::uint64_t residue, NodeId owner);
  /// Where assignments overlap, the later one holds.
  void assign_ranges(const std::vector<TileAssignment>& assignments);
  /// Replaces every owner by `get_substitute(owner)`.
  void replace_owners(const std::function<NodeId(NodeId)>& get_substitute);

  /// False for a decoded map that leaves an id without an owner.
  [[nodiscard]] bool is_valid() const;
  friend bool operator==(const TileMap&, const TileMap&) = default;
  NUDGE_FIELDS(lattice_, lattice_owners_, boundaries_)

 private:
  /// The ids from `first` up to the next boundary. The lattice deals them if `owner` is zero.
  struct Boundary {
    PatchId first;
    NodeId owner;
    friend bool operator==(const Boundary&, const Boundary&) = default;
    NUDGE_FIELDS(first, owner)
  };

  [[nodiscard]] TileAssignment find_range(PatchId patch) const;
  /// As assign_ranges, but an owner may be zero.
  void set_boundaries(const std::vector<TileAssignment>& assignments);

  Lattice lattice_;
  std::vector<NodeId> lattice_owners_;
  std::vector<Boundary> boundaries_;  ///< Ascending, from id 0.
};

/// The index of the first initial patch whose id is at least `patch`, or their count.
[[nodiscard]] std::uint64_t find_initial_index(const Application& application, PatchId patch);

}  // namespace nudge
