// A round trip over a shallow tree of patches: each sends a record to the tree's root, and gets a reply from it.
// It needs no tasks of its own: an inner patch relays within the tasks that produce its record and use its reply.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "solvers/packed_arrays.h"

namespace nudge::mesh {

/// The ids of a patch's parent, which for the tree's root is its own, and then of its children.
using TreeNeighbors = std::vector<std::uint64_t>;

/// The neighbors of `patch` in a tree of depth 1 or 2 over the sorted `members`.
[[nodiscard]] TreeNeighbors list_tree_neighbors(std::span<const PatchId> members, PatchId tree_root, PatchId patch);

struct GatheredRecord {
  PatchId patch;
  std::uint64_t child_count = 0;
  ConstBytes bytes;
};

class GatherTree {
 public:
  /// Uses `tag` and `tag` + 1.
  GatherTree(PatchId patch, std::span<const std::uint64_t> neighbors, MessageTag tag)
      : patch_(patch), parent_{neighbors.front()}, children_(neighbors.subspan(1)), tag_(tag) {}

  [[nodiscard]] bool is_root() const { return parent_ == patch_; }

  /// For the task that calls gather_records and send_replies.
  void declare_gather(StageBuilder& builder) const;
  /// Returns the records of all patches on the root, in an order that depends only on the mesh, and none elsewhere.
  [[nodiscard]] std::vector<GatheredRecord> gather_records(TaskContext& task, const ArrayPacker& record) const;
  /// Only on the root. Calls pack_reply(index, reply) for each record in order.
  void send_replies(TaskContext& task, std::span<const GatheredRecord> records,
                    const std::function<void(std::size_t, ArrayPacker&)>& pack_reply) const;

  /// For the task that calls receive_reply.
  void declare_reply(StageBuilder& builder) const;
  [[nodiscard]] ArrayUnpacker receive_reply(TaskContext& task) const;

 private:
  PatchId patch_;
  PatchId parent_;
  std::span<const std::uint64_t> children_;
  MessageTag tag_;
};

}  // namespace nudge::mesh
