// A message holds the summary or the common reply, and then the records or the own replies of one subtree, in preorder.
#include "solvers/gather_tree.h"

#include <cmath>

namespace nudge::mesh {
namespace {

constexpr std::size_t kMaxGroupSize = 32;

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

std::vector<std::size_t> list_tree_ranks(std::size_t rank, std::size_t count, std::size_t max_direct_count) {
  int tier_count = 1;
  for (std::size_t size = kMaxGroupSize; count > max_direct_count && size < count; size *= kMaxGroupSize) ++tier_count;
  const auto count_ranks = [&](std::size_t group_size) {
    std::size_t product = 1;
    for (int tier = 0; tier < tier_count; ++tier) product *= group_size;
    return product;
  };
  std::size_t group_size = tier_count == 1 ? count : kMaxGroupSize;
  while (count_ranks(group_size) > count) --group_size;
  std::vector<std::size_t> ranks{0};
  for (std::size_t stride = 1; tier_count-- > 0; stride *= group_size) {
    // The root also takes the remainder.
    const std::size_t range = tier_count == 0 ? count : stride * group_size;
    if (rank % range != 0) {
      ranks.front() = rank - rank % range;
      break;
    }
    for (std::size_t child = rank + stride; child < std::min(count, rank + range); child += stride)
      ranks.push_back(child);
  }
  return ranks;
}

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
  for (const std::size_t other : list_tree_ranks(rank, count, kMaxDirectMemberCount)) add_rank(other);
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

void GatherTree::send_records(TaskContext& task, std::span<const std::pair<PatchId, ArrayPacker>> records) const {
  ArrayPacker message;
  message.append_array(ConstBytes());
  for (std::size_t child_count = records.size() - 1; const auto& [patch, record] : records) {
    append_header(message, patch, std::exchange(child_count, 0), record.get_bytes().size() / sizeof(std::uint64_t));
    message.append_bytes(record.get_bytes());
  }
  send_bytes(task, parent_, tag_, message.get_bytes());
}

std::vector<ArrayUnpacker> GatherTree::receive_replies(const TaskContext& task) const {
  std::vector<ArrayUnpacker> replies;
  for (ConstBytes bytes = skip_first_array(task.receive(parent_, tag_ + 1)); !bytes.empty();) {
    replies.emplace_back(take_record(bytes).bytes);
  }
  return replies;
}

void GatherTree::declare_received_records(StageBuilder& builder) const {
  builder.receives(patch_, tag_);
  for (const std::uint64_t child : children_) builder.receives({child}, tag_);
}

void GatherTree::declare_answer(StageBuilder& builder) const {
  declare_received_records(builder.sends(patch_, tag_ + 1));
  for (const std::uint64_t child : children_) builder.sends({child}, tag_ + 1);
}

std::vector<GatheredRecord> GatherTree::receive_records(const TaskContext& task) const {
  std::vector<GatheredRecord> records;
  // Most records have the size of the root's own.
  std::size_t size_bytes = 0;
  for (const std::uint64_t child : children_) size_bytes += task.receive({child}, tag_).size();
  records.reserve(1 + size_bytes / skip_first_array(task.receive(patch_, tag_)).size());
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
  ArrayPacker start;
  start.append_array(common.get_bytes());
  std::vector<std::uint64_t> part_sizes;
  std::uint32_t word_count = 0;
  for (const std::span<const double> values : arrays)
    word_count += 1 + part_sizes.emplace_back(values.size() / records.size());
  // The root's own reply, and then each child's subtree. A record may have a single cell, so each is written in place.
  for (std::size_t receiver = 0, index = 0; receiver <= children_.size(); ++receiver) {
    std::size_t end = arrays.empty() ? index : index + 1;
    for (std::size_t member = index; member < end && receiver > 0; ++member) end += records[member].child_count;
    const std::size_t size_bytes =
        start.get_bytes().size() + (end - index) * (sizeof(RecordHeader) + word_count * sizeof(double));
    std::byte* payload =
        task.send(receiver == 0 ? patch_ : PatchId{children_[receiver - 1]}, tag_ + 1, size_bytes).data();
    const auto write_elements = [&](const auto* elements, std::size_t count) {
      payload = std::copy_n(reinterpret_cast<const std::byte*>(elements), count * sizeof(*elements), payload);
    };
    write_elements(start.get_bytes().data(), start.get_bytes().size());
    for (; index < end; ++index) {
      const RecordHeader header{records[index].patch, static_cast<std::uint32_t>(records[index].child_count),
                                word_count};
      write_elements(&header, 1);
      for (std::size_t array = 0; array < arrays.size(); ++array) {
        write_elements(&part_sizes[array], 1);
        write_elements(arrays[array].data() + index * part_sizes[array], part_sizes[array]);
      }
    }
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
