// A message holds the summary or the common reply, and then the records or the own replies of one subtree, in preorder.
#include "solvers/gather_tree.h"

#include <cmath>

namespace nudge::mesh {
namespace {

/// Up to this many messages cost the root less time than a further hop between machines.
constexpr std::size_t kMaxDirectMemberCount = 256;

/// Precedes the bytes of a record or reply.
struct RecordHeader {
  PatchId patch;
  std::uint32_t child_count = 0;
  std::uint32_t word_count = 0;
};

GatheredRecord take_record(ConstBytes& bytes) {
  const RecordHeader header = view_as<RecordHeader>(take_prefix(bytes, sizeof(RecordHeader))).front();
  return {header.patch, header.child_count, take_prefix(bytes, header.word_count * sizeof(std::uint64_t))};
}

ConstBytes take_subtree(ConstBytes& bytes) {
  const ConstBytes start = bytes;
  for (std::uint64_t pending_count = 1; pending_count > 0 && !bytes.empty(); --pending_count) {
    pending_count += take_record(bytes).child_count;
  }
  return start.first(start.size() - bytes.size());
}

void append_header(ArrayPacker& message, PatchId patch, std::size_t child_count, std::size_t word_count) {
  const RecordHeader header{patch, static_cast<std::uint32_t>(child_count), static_cast<std::uint32_t>(word_count)};
  message.append_bytes(std::as_bytes(std::span(&header, 1)));
}

ConstBytes skip_first_array(ConstBytes message) {
  ArrayUnpacker arrays(message);
  arrays.read_array<std::byte>();
  return arrays.get_unread_bytes();
}

/// Sends the concatenation of `parts`.
void send_parts(TaskContext& task, PatchId destination, MessageTag tag, std::span<const ConstBytes> parts) {
  std::size_t size_bytes = 0;
  for (const ConstBytes part : parts) size_bytes += part.size();
  std::byte* payload = task.send(destination, tag, size_bytes).data();
  for (const ConstBytes part : parts) payload = std::copy_n(part.data(), part.size(), payload);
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

void GatherTree::send_message(TaskContext& task, ConstBytes summary, const ArrayPacker* record) const {
  ArrayPacker start;
  start.append_array(summary);
  if (record == nullptr) return send_bytes(task, parent_, tag_, start.get_bytes());
  append_header(start, patch_, children_.size(), record->get_bytes().size() / sizeof(std::uint64_t));
  std::vector parts{start.get_bytes(), record->get_bytes()};
  if (!is_root()) {
    for (const std::uint64_t child : children_) parts.push_back(skip_first_array(task.receive({child}, tag_)));
  }
  send_parts(task, parent_, tag_, parts);
}

void GatherTree::declare_answer(StageBuilder& builder) const {
  builder.receives(patch_, tag_).sends(patch_, tag_ + 1);
  for (const std::uint64_t child : children_) builder.receives({child}, tag_).sends({child}, tag_ + 1);
}

std::vector<GatheredRecord> GatherTree::receive_records(const TaskContext& task) const {
  std::vector<GatheredRecord> records;
  const auto add_records = [&](PatchId sender) {
    for (ConstBytes bytes = skip_first_array(task.receive(sender, tag_)); !bytes.empty();) {
      records.push_back(take_record(bytes));
    }
  };
  add_records(patch_);
  for (const std::uint64_t child : children_) add_records({child});
  return records;
}

void GatherTree::send_replies(TaskContext& task, std::span<const GatheredRecord> records, const ArrayPacker& common,
                              std::span<const std::vector<double>> arrays) const {
  ArrayPacker message;
  std::size_t word_count = arrays.size();
  for (const std::span<const double> values : arrays) word_count += values.size() / records.size();
  std::size_t index = 0;
  // The root's own reply, and then each child's subtree.
  for (std::size_t receiver = 0; receiver <= children_.size(); ++receiver) {
    message.clear();
    message.append_array(common.get_bytes());
    for (std::size_t end = index + 1; index < end && !arrays.empty(); ++index) {
      append_header(message, records[index].patch, records[index].child_count, word_count);
      for (const std::span<const double> values : arrays) {
        const std::size_t part_size = values.size() / records.size();
        message.append_array(values.subspan(index * part_size, part_size));
      }
      if (index > 0) end += records[index].child_count;
    }
    send_bytes(task, receiver == 0 ? patch_ : PatchId{children_[receiver - 1]}, tag_ + 1, message.get_bytes());
  }
}

void GatherTree::declare_reply(StageBuilder& builder) const {
  builder.receives(parent_, tag_ + 1);
  if (is_root()) return;
  for (const std::uint64_t child : children_) builder.sends({child}, tag_ + 1);
}

GatherReply GatherTree::receive_reply(TaskContext& task) const {
  const ConstBytes message = task.receive(parent_, tag_ + 1);
  ConstBytes replies = skip_first_array(message);
  const ConstBytes common = message.first(message.size() - replies.size());
  const GatherReply reply{ArrayUnpacker(ArrayUnpacker(common).read_array<std::byte>()),
                          ArrayUnpacker(replies.empty() ? replies : take_record(replies).bytes)};
  if (is_root()) return reply;
  for (const std::uint64_t child : children_) {
    send_parts(task, {child}, tag_ + 1, std::array{common, take_subtree(replies)});
  }
  return reply;
}

}  // namespace nudge::mesh
