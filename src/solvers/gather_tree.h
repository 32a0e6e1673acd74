// A round trip over a shallow tree of patches: each sends a record to the tree's root, and gets a reply from it.
// An inner patch relays within the tasks that produce its record and use its reply. The root answers in a further task,
// so that its own record is ready when the others arrive.
//
// A patch can also send a summary, which each inner patch combines with those of its subtree. It is of a type with a
// constructor from an ArrayUnpacker, `void add_summary(ArrayUnpacker)` and `void pack_summary(ArrayPacker&) const`.
#pragma once

#include <span>
#include <vector>

#include "solvers/packed_arrays.h"

namespace nudge::mesh {

/// Up to this many messages cost the root less time than a further hop between machines.
inline constexpr std::size_t kMaxDirectMemberCount = 256;

/// The number of trees, the id of a patch's parent in each, which for a tree's root is its own, and then those of its
/// children. It has children in at most one tree.
using TreeNeighbors = std::vector<std::uint64_t>;

/// The neighbors of `patch` in trees over the sorted `members`: one of logarithmic depth, or up to `max_tree_count` of
/// depth 1, whose roots are evenly spaced.
[[nodiscard]] TreeNeighbors list_tree_neighbors(std::span<const PatchId> members, PatchId first_root, PatchId patch,
                                                std::size_t max_tree_count);

/// The parent, which for 0 is 0, and then the children of `rank` in a tree over the ranks below `count`. A subtree is a
/// range of ranks. The tree has depth 1 up to `max_direct_count`, and otherwise about 32 children per tier.
[[nodiscard]] std::vector<std::size_t> list_tree_ranks(std::size_t rank, std::size_t count,
                                                       std::size_t max_direct_count);

struct GatheredRecord {
  PatchId patch;
  std::uint64_t child_count = 0;
  ConstBytes bytes;
};

struct GatherReply {
  ArrayUnpacker common;
  ArrayUnpacker own;  ///< The patch's part of each array.
};

class GatherTree {
 public:
  /// Uses `tag` and `tag` + 1.
  GatherTree(PatchId patch, std::span<const std::uint64_t> neighbors, int tree_index, MessageTag tag)
      : patch_(patch), parent_{neighbors[1 + tree_index]}, tag_(tag) {
    if (neighbors.front() == 1 || is_root()) children_ = neighbors.subspan(1 + neighbors.front());
  }

  [[nodiscard]] bool is_root() const { return parent_ == patch_; }
  [[nodiscard]] bool is_inner() const { return !is_root() && !children_.empty(); }

  // An inner patch that does more than relay is the root of its subtree, and a leaf of the tree above.
  [[nodiscard]] GatherTree get_subtree() const {
    GatherTree tree = *this;
    tree.parent_ = patch_;
    return tree;
  }
  [[nodiscard]] GatherTree get_upper_tree() const {
    GatherTree tree = *this;
    tree.children_ = {};
    return tree;
  }
  /// For a leaf, instead of send_record and receive_reply: the root sees several patches.
  void send_records(TaskContext& task, std::span<const std::pair<PatchId, ArrayPacker>> records) const;
  [[nodiscard]] std::vector<ArrayUnpacker> receive_replies(const TaskContext& task) const;

  /// For the task that calls send_record.
  void declare_record(StageBuilder& builder) const;
  void send_record(TaskContext& task, const ArrayPacker& record) const { send_message(task, {}, &record); }
  /// Replaces send_record. If `record` is null, it must be so on all patches.
  template <typename Summary>
  void send_summary(TaskContext& task, Summary summary, const ArrayPacker* record = nullptr) const {
    if (!is_root()) add_child_summaries(task, summary);
    ArrayPacker packed;
    summary.pack_summary(packed);
    send_message(task, packed.get_bytes(), record);
  }

  /// For the root's task that calls receive_records and send_replies.
  void declare_answer(StageBuilder& builder) const;
  /// For one that calls only receive_records.
  void declare_received_records(StageBuilder& builder) const;
  /// Returns the records of all patches, in an order that depends only on the mesh.
  [[nodiscard]] std::vector<GatheredRecord> receive_records(const TaskContext& task) const;
  template <typename Summary>
  [[nodiscard]] Summary receive_summary(const TaskContext& task) const {
    Summary summary(open_summary(task, patch_));
    add_child_summaries(task, summary);
    return summary;
  }
  /// Each patch gets `common`, and its record's equal part of each of `arrays`. Without those, `records` may be empty.
  void send_replies(TaskContext& task, std::span<const GatheredRecord> records, const ArrayPacker& common,
                    std::span<const std::vector<double>> arrays) const;

  /// For the task that calls receive_reply.
  void declare_reply(StageBuilder& builder) const;
  [[nodiscard]] GatherReply receive_reply(TaskContext& task) const;

 private:
  [[nodiscard]] ArrayUnpacker open_summary(const TaskContext& task, PatchId sender) const {
    return ArrayUnpacker(ArrayUnpacker(task.receive(sender, tag_)).read_array<std::byte>());
  }
  template <typename Summary>
  void add_child_summaries(const TaskContext& task, Summary& summary) const {
    for (const std::uint64_t child : children_) summary.add_summary(open_summary(task, {child}));
  }
  void send_message(TaskContext& task, ConstBytes summary, const ArrayPacker* record) const;

  PatchId patch_;
  PatchId parent_;
  std::span<const std::uint64_t> children_;
  MessageTag tag_;
};

}  // namespace nudge::mesh
