// A message in either direction holds the records or replies of one subtree, in preorder.
#include "solvers/gather_tree.h"

#include <cmath>

namespace nudge::mesh {
namespace {

/// Up to this many messages cost the root less time than a further hop between machines.
constexpr std::size_t kMaxDirectMemberCount = 256;

void pack_record(const GatheredRecord& record, ArrayPacker& message) {
  message.append_array(std::array{record.patch.value, record.child_count});
  message.append_array(record.bytes);
}

GatheredRecord unpack_record(ArrayUnpacker& message) {
  const auto header = message.read_array<std::uint64_t>();
  return {{header[0]}, header[1], message.read_array<std::byte>()};
}

ConstBytes unpack_subtree(ArrayUnpacker& message) {
  const ConstBytes bytes = message.get_unread_bytes();
  for (std::uint64_t pending_count = 1; pending_count > 0; --pending_count) {
    pending_count += unpack_record(message).child_count;
  }
  return bytes.first(bytes.size() - message.get_unread_bytes().size());
}

}  // namespace

TreeNeighbors list_tree_neighbors(std::span<const PatchId> members, PatchId first_root, PatchId patch,
                                  std::size_t max_tree_count) {
  const std::size_t count = members.size();
  const std::size_t root_index = std::ranges::lower_bound(members, first_root) - members.begin();
  const std::size_t rank = (std::ranges::lower_bound(members, patch) - members.begin() + count - root_index) % count;
  const std::size_t tree_count = std::min(max_tree_count, static_cast<std::size_t>(std::sqrt(count)));
  TreeNeighbors neighbors{tree_count};
  const auto add_rank = [&](std::size_t other) { neighbors.push_back(members[(root_index + other) % count].value); };
  if (tree_count > 1) {
    for (std::size_t tree = 0; tree < tree_count; ++tree) add_rank(count * tree / tree_count);
    if (std::find(neighbors.begin() + 1, neighbors.end(), patch.value) == neighbors.end()) return neighbors;
    for (std::size_t distance = 1; distance < count; ++distance) add_rank(rank + distance);
    return neighbors;
  }
  const std::size_t group_size = count <= kMaxDirectMemberCount ? count : static_cast<std::size_t>(std::sqrt(count));
  const bool leads_group = rank % group_size == 0;
  add_rank(leads_group ? 0 : rank - rank % group_size);
  for (std::size_t child = rank + 1; leads_group && child < std::min(count, rank + group_size); ++child)
    add_rank(child);
  for (std::size_t child = group_size; rank == 0 && child < count; child += group_size) add_rank(child);
  return neighbors;
}

void GatherTree::declare_record(StageBuilder& builder) const {
  builder.sends(parent_, tag_);
  if (is_root()) return;
  for (const std::uint64_t child : children_) builder.receives({child}, tag_);
}

void GatherTree::send_record(TaskContext& task, const ArrayPacker& record) const {
  ArrayPacker message;
  pack_record({patch_, children_.size(), record.get_bytes()}, message);
  if (!is_root()) {
    for (const std::uint64_t child : children_) message.append_bytes(task.receive({child}, tag_));
  }
  send_bytes(task, parent_, tag_, message.get_bytes());
}

void GatherTree::declare_answer(StageBuilder& builder) const {
  builder.receives(patch_, tag_).sends(patch_, tag_ + 1);
  for (const std::uint64_t child : children_) builder.receives({child}, tag_).sends({child}, tag_ + 1);
}

std::vector<GatheredRecord> GatherTree::receive_records(const TaskContext& task) const {
  ArrayUnpacker own_message(task.receive(patch_, tag_));
  std::vector<GatheredRecord> records{unpack_record(own_message)};
  for (const std::uint64_t child : children_) {
    ArrayUnpacker message(task.receive({child}, tag_));
    while (!message.is_at_end()) records.push_back(unpack_record(message));
  }
  return records;
}

void GatherTree::send_replies(TaskContext& task, std::span<const GatheredRecord> records, const ArrayPacker& common,
                              std::span<const std::vector<double>> arrays) const {
  ArrayPacker reply;
  ArrayPacker message;
  // The root's own reply, and then each child's subtree.
  for (std::size_t index = 0; index < records.size();) {
    const PatchId destination = records[index].patch;
    message.clear();
    for (std::size_t end = index + 1; index < end; ++index) {
      reply.clear();
      reply.append_bytes(common.get_bytes());
      for (const std::span<const double> values : arrays) {
        const std::size_t part_size = values.size() / records.size();
        reply.append_array(values.subspan(index * part_size, part_size));
      }
      pack_record({records[index].patch, records[index].child_count, reply.get_bytes()}, message);
      if (index > 0) end += records[index].child_count;
    }
    send_bytes(task, destination, tag_ + 1, message.get_bytes());
  }
}

void GatherTree::declare_reply(StageBuilder& builder) const {
  builder.receives(parent_, tag_ + 1);
  if (is_root()) return;
  for (const std::uint64_t child : children_) builder.sends({child}, tag_ + 1);
}

ArrayUnpacker GatherTree::receive_reply(TaskContext& task) const {
  ArrayUnpacker message(task.receive(parent_, tag_ + 1));
  const ArrayUnpacker reply(unpack_record(message).bytes);
  if (is_root()) return reply;
  for (const std::uint64_t child : children_) send_bytes(task, {child}, tag_ + 1, unpack_subtree(message));
  return reply;
}

}  // namespace nudge::mesh
