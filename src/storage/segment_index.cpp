#include "storage/segment_index.h"

#include <algorithm>
#include <charconv>
#include <map>

namespace nudge {
namespace {

/// Reads one file from front to back. If the ranges are close, as with small batches, one read serves many of them.
class ReadAheadFile {
 public:
  ReadAheadFile(Disk& disk, const std::string& name) : disk_(disk), name_(name) {}

  /// As read_or_return_empty, but repeats a failed read once.
  [[nodiscard]] Buffer read_range(std::uint64_t offset, std::uint64_t size_bytes) {
    const auto is_in_window = [&] { return offset + size_bytes <= window_offset_ + window_.size(); };
    const std::uint64_t gap_bytes = offset - std::exchange(last_offset_, offset);
    if (!is_in_window() && gap_bytes > 0 && 4 * gap_bytes <= kWindowBytes) {
      window_offset_ = offset;
      window_ = read_or_return_empty(disk_, name_, offset, size_bytes + kWindowBytes);
    }
    if (is_in_window()) return window_.slice(offset - window_offset_, size_bytes);
    const Buffer bytes = read_or_return_empty(disk_, name_, offset, size_bytes);
    return bytes.empty() ? read_or_return_empty(disk_, name_, offset, size_bytes) : bytes;
  }

 private:
  static constexpr std::uint64_t kWindowBytes = 96 << 10;

  Disk& disk_;
  const std::string& name_;
  std::uint64_t last_offset_ = 0;
  std::uint64_t window_offset_ = 0;
  Buffer window_;
};

}  // namespace

bool covers_extent(const std::vector<Extent>& extents, const Extent& extent) {
  return std::ranges::any_of(
      extents, [&](const Extent& other) { return other.begin <= extent.begin && extent.end <= other.end; });
}

std::vector<Extent> merge_extents(std::vector<Extent> extents, std::uint64_t end) {
  std::ranges::sort(extents, {}, &Extent::begin);
  std::vector<Extent> merged;
  for (const Extent& extent : extents) {
    if (extent.begin >= end) break;
    if (merged.empty() || merged.back().end < extent.begin) merged.push_back({extent.begin});
    merged.back().end = std::max(merged.back().end, std::min(extent.end, end));
  }
  return merged;
}

std::uint64_t count_common_bytes(const std::vector<Extent>& left, const std::vector<Extent>& right) {
  std::uint64_t size_bytes = 0;
  for (const Extent& first : left) {
    for (const Extent& second : right) {
      const std::uint64_t begin = std::max(first.begin, second.begin);
      size_bytes += std::max(begin, std::min(first.end, second.end)) - begin;
    }
  }
  return size_bytes;
}

void SegmentIndex::add_batch(const BatchLocation& batch) {
  const auto position = std::ranges::lower_bound(batches_, batch.offset, {}, &BatchLocation::offset);
  if (position == batches_.end()) {
    batches_.push_back(batch);
    return append_intact_extent(batch);
  }
  if (position->offset == batch.offset) {
    *position = batch;
  } else {
    batches_.insert(position, batch);
  }
  corrupt_offsets_.erase(batch.offset);
  unreadable_offsets_.erase(batch.offset);
  rebuild_intact_extents();
}

void SegmentIndex::read_digests(Disk& disk) {
  ReadAheadFile reader(disk, file_name_);
  for (BatchLocation& batch : batches_) {
    if (batch.record_count == 0) continue;
    const Buffer bytes = reader.read_range(batch.get_metadata_offset(), batch.metadata_bytes);
    if (const std::optional<BatchMetadata> metadata = decode_batch_metadata(id_, batch, bytes)) {
      batch.digest = metadata->compute_digest();
    } else {
      mark_failed_read(batch.offset, bytes);
    }
  }
}

void SegmentIndex::mark_corrupt(std::uint64_t offset) {
  corrupt_offsets_.insert(offset);
  unreadable_offsets_.erase(offset);
  rebuild_intact_extents();
}

void SegmentIndex::mark_unreadable(std::uint64_t offset) {
  if (!corrupt_offsets_.insert(offset).second) return;
  unreadable_offsets_.insert(offset);
  rebuild_intact_extents();
}

void SegmentIndex::mark_failed_read(std::uint64_t offset, const Buffer& bytes) {
  bytes.empty() ? mark_unreadable(offset) : mark_corrupt(offset);
}

bool SegmentIndex::is_unread(std::uint64_t offset) const {
  return unreadable_offsets_.contains(offset) ||
         !std::ranges::binary_search(batches_, offset, {}, &BatchLocation::offset);
}

std::optional<BatchLocation> SegmentIndex::find_intact_batch(std::uint64_t offset) const {
  const auto found =
      std::find_if(std::ranges::lower_bound(batches_, offset, {}, &BatchLocation::offset), batches_.end(),
                   [&](const BatchLocation& batch) { return !corrupt_offsets_.contains(batch.offset); });
  return found == batches_.end() ? std::nullopt : std::optional(*found);
}

std::uint64_t SegmentIndex::count_largest_step_bytes() const {
  std::map<Step, std::uint64_t> bytes_by_step;
  std::uint64_t max_bytes = 0;
  for (const BatchLocation& batch : batches_)
    max_bytes = std::max(max_bytes, bytes_by_step[batch.step] += batch.get_end_offset() - batch.offset);
  return max_bytes;
}

std::uint8_t SegmentIndex::get_copy_index(DiskId disk) const {
  return static_cast<std::uint8_t>(std::ranges::find(replicas_, disk) - replicas_.begin());
}

void SegmentIndex::append_intact_extent(const BatchLocation& batch) {
  if (intact_extents_.empty() || intact_extents_.back().end != batch.offset) intact_extents_.push_back({batch.offset});
  intact_extents_.back().end = batch.get_end_offset();
}

void SegmentIndex::rebuild_intact_extents() {
  intact_extents_.clear();
  for (const BatchLocation& batch : batches_) {
    if (!corrupt_offsets_.contains(batch.offset)) append_intact_extent(batch);
  }
}

std::optional<BatchHeader> decode_header_at(const std::string& file_name, std::uint64_t offset, const Buffer& bytes) {
  const std::optional<BatchHeader> header = decode_batch_header({bytes});
  const bool is_valid =
      header && header->location.offset == offset && file_name.ends_with(format_segment_name(header->segment));
  return is_valid ? header : std::nullopt;
}

std::optional<SegmentIndex> scan_segment(Disk& disk, const FileInfo& file, const std::function<void()>& on_read_error) {
  std::optional<SegmentIndex> index;
  ReadAheadFile reader(disk, file.name);
  for (std::uint64_t offset = 0; offset < file.size_bytes;) {
    const Buffer bytes = reader.read_range(offset, kBatchHeaderBytes);
    if (bytes.empty() && on_read_error) on_read_error();
    const std::optional<BatchHeader> header = decode_header_at(file.name, offset, bytes);
    if (!header || header->location.get_end_offset() > file.size_bytes) {
      offset += kBatchAlignmentBytes;
      continue;
    }
    if (!index) index.emplace(file.name, *header);
    index->add_batch(header->location);
    offset = header->location.get_end_offset();
  }
  return index;
}

std::optional<SegmentId> find_unwritten_segment(Disk& disk, const FileInfo& file) {
  SegmentId id;
  const char* const end = file.name.data() + file.name.size();
  const char* const separator = std::from_chars(file.name.data(), end, id.writer.value, 16).ptr;
  if (separator != end) std::from_chars(separator + 1, end, id.sequence);
  if (format_segment_name(id) != file.name) return std::nullopt;
  if (file.size_bytes == 0) return id;
  const auto header = decode_batch_header({read_or_return_empty(disk, file.name, 0, kBatchHeaderBytes)});
  return header && header->segment != id ? std::optional(id) : std::nullopt;
}

bool verify_batch(Disk& disk, const SegmentIndex& segment, const BatchLocation& batch) {
  return is_batch_intact(
      segment.get_id(), batch,
      read_or_return_empty(disk, segment.get_file_name(), batch.offset, batch.get_end_offset() - batch.offset));
}

Buffer read_or_return_empty(Disk& disk, const std::string& name, std::uint64_t offset, std::uint64_t size_bytes) {
  try {
    return disk.read_blocking(name, offset, size_bytes);
  } catch (const Error&) {
    return {};
  }
}

}  // namespace nudge
