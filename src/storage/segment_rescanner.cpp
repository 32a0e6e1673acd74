#include "storage/segment_rescanner.h"

#include <algorithm>

#include "storage/segment_index.h"

namespace nudge {
namespace {

constexpr Duration kMinRescanInterval = std::chrono::seconds(1);
constexpr Duration kMaxRescanInterval = std::chrono::seconds(16);
/// A scan skips this many unreadable blocks, and then continues with the next file.
constexpr int kMaxConsecutiveErrorCount = 16;

}  // namespace

SegmentRescanner::SegmentRescanner(Clock& clock, DiskMonitor& monitor, Callbacks callbacks)
    : monitor_(monitor), callbacks_(std::move(callbacks)), pass_timer_(clock, [this] { scan_next_file(); }) {}

void SegmentRescanner::add_file(const std::string& name) {
  names_.insert(name);
  has_read_error_ |= name == current_name_;
  pass_interval_ = kMinRescanInterval;
  if (current_name_.empty()) pass_timer_.start_unless_pending(pass_interval_);
}

void SegmentRescanner::scan_next_file() {
  if (!std::exchange(has_read_error_, false)) names_.erase(current_name_);
  if (const auto next = names_.upper_bound(current_name_); next != names_.end() && monitor_.get_problem().empty()) {
    current_name_ = *next;
    return read_header(0);
  }
  current_name_.clear();
  pass_interval_ = std::min(2 * pass_interval_, kMaxRescanInterval);
  if (!names_.empty()) pass_timer_.start(pass_interval_);
}

void SegmentRescanner::read_header(std::uint64_t offset) {
  monitor_.read_with_retries(
      current_name_, offset, kBatchHeaderBytes, [=, this](std::error_code error, const Buffer& bytes) {
        const bool is_unreadable = classify_disk_error(error) == DiskErrorKind::kDevice;
        has_read_error_ |= is_unreadable;
        // A file that cannot be opened has no end.
        const bool is_at_end = is_unreadable ? ++consecutive_error_count_ >= kMaxConsecutiveErrorCount : bytes.empty();
        if (!is_unreadable || is_at_end) consecutive_error_count_ = 0;
        if (is_at_end || !has_file(current_name_)) return scan_next_file();
        const std::optional<BatchHeader> header = decode_header_at(current_name_, offset, bytes);
        if (!header) return read_header(offset + kBatchAlignmentBytes);
        callbacks_.needs_batch(*header) ? read_batch(*header) : read_header(header->location.get_end_offset());
      });
}

void SegmentRescanner::read_batch(const BatchHeader& header) {
  const std::uint64_t size_bytes = header.location.get_end_offset() - header.location.offset;
  const auto verify_bytes = [this, header = header, size_bytes](std::error_code error, const Buffer& bytes) mutable {
    if (!has_file(current_name_)) return scan_next_file();
    has_read_error_ |= static_cast<bool>(error);
    if (!error && bytes.size() == size_bytes && callbacks_.needs_batch(header)) {
      const std::optional<std::uint64_t> digest = compute_verified_digest(header.segment, header.location, {bytes});
      header.location.digest = digest.value_or(0);
      callbacks_.on_batch(header, digest.has_value());
    }
    read_header(header.location.get_end_offset());
  };
  monitor_.read_with_retries(current_name_, header.location.offset, size_bytes, verify_bytes);
}

}  // namespace nudge
