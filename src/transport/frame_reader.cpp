#include "transport/frame_reader.h"

#include <algorithm>
#include <cstring>
#include <iterator>

#include "base/check.h"

namespace nudge {
namespace {

Buffer allocate_message(const SegmentHeader& segment) {
  const std::size_t size_bytes = segment.message_bytes;
  const std::size_t alignment = get_end_alignment(static_cast<Lane>(segment.lane_index), size_bytes);
  if (alignment == 1) return Buffer::allocate(size_bytes);
  const std::size_t padding_bytes = -size_bytes % alignment;
  return Buffer::allocate(padding_bytes + size_bytes, alignment).slice(padding_bytes, size_bytes);
}

}  // namespace

FrameReader::FrameReader(const std::optional<SessionKey>& key, TagAlgorithm algorithm)
    : authenticator_(key, algorithm) {
  expect_segment_count();
}

std::size_t FrameReader::count_awaited_bytes() const {
  std::size_t size_bytes = destinations_.get_remaining_bytes();
  for (const PartialMessage& message : partial_messages_) size_bytes += message.buffer.size() - message.received_bytes;
  return size_bytes;
}

void FrameReader::commit_input(std::size_t size_bytes) {
  destinations_.consume_bytes(size_bytes);
  if (destinations_.get_remaining_bytes() > 0) return;
  switch (stage_) {
    case Stage::kSegmentCount:
      return expect_segment_headers();
    case Stage::kSegmentHeaders:
      return expect_data();
    case Stage::kData:
      return finish_frame();
  }
}

void FrameReader::copy_input(ConstBytes input) {
  while (!input.empty()) {
    const iovec destination = destinations_.get_ranges().front();
    const std::size_t size_bytes = std::min(input.size(), destination.iov_len);
    std::memcpy(destination.iov_base, input.data(), size_bytes);
    input = input.subspan(size_bytes);
    commit_input(size_bytes);
  }
}

void FrameReader::expect_segment_count() {
  stage_ = Stage::kSegmentCount;
  destinations_.add_range(&segment_count_, sizeof(segment_count_));
}

void FrameReader::expect_segment_headers() {
  if (segment_count_ > kMaxSegmentCount) {
    throw_error("a frame has {} segments, and the limit is {}", segment_count_, kMaxSegmentCount);
  }
  if (segment_count_ > 0 && close_frame_count_ > 0) throw_error("a data frame follows a close frame");
  stage_ = Stage::kSegmentHeaders;
  segments_.resize(segment_count_);
  destinations_.add_range(segments_.data(), std::span(segments_).size_bytes());
  destinations_.add_range(tag_.data(), tag_.size());
}

void FrameReader::expect_data() {
  authenticator_.add_bytes(std::as_bytes(std::span(&segment_count_, 1)));
  if (!segments_.empty()) authenticator_.add_bytes(std::as_bytes(std::span(segments_)));
  if (!authenticator_.verify_tag(tag_)) throw_error("a frame header has an invalid authentication tag");
  stage_ = Stage::kData;
  data_ranges_.clear();
  for (const SegmentHeader& segment : segments_) expect_segment(segment);
  destinations_.add_range(tag_.data(), tag_.size());
}

void FrameReader::expect_segment(const SegmentHeader& segment) {
  if (segment.lane_index >= kLaneCount) throw_error("a segment has the unknown lane index {}", segment.lane_index);
  if (segment.message_bytes > kMaxMessageBytes) {
    throw_error("a message has {} bytes, and the limit is {}", segment.message_bytes, kMaxMessageBytes);
  }
  if (segment.is_shared != 0) {
    return unverified_messages_.push_back({static_cast<Lane>(segment.lane_index),
                                           segment.type,
                                           {arena_.get_message(segment.segment_bytes, segment.message_bytes)}});
  }
  if (destinations_.get_remaining_bytes() + segment.segment_bytes > kMaxFrameDataBytes) {
    throw_error("a frame has more data than the limit of {} bytes", kMaxFrameDataBytes);
  }
  PartialMessage& message = partial_messages_[segment.lane_index];
  if (message.buffer.empty()) message.buffer = allocate_message(segment);
  if (segment.message_bytes != message.buffer.size() ||
      segment.segment_bytes > message.buffer.size() - message.received_bytes) {
    throw_error("a segment of {} bytes of a message of {} bytes does not fit at offset {} of a message of {} bytes",
                segment.segment_bytes, segment.message_bytes, message.received_bytes, message.buffer.size());
  }

  const ConstBytes range = message.buffer.get_bytes().subspan(message.received_bytes, segment.segment_bytes);
  if (!range.empty()) data_ranges_.push_back(range);
  destinations_.add_range(range.data(), range.size());
  message.received_bytes += range.size();
  if (message.received_bytes < message.buffer.size()) return;
  unverified_messages_.push_back({static_cast<Lane>(segment.lane_index), segment.type, {}});
  unverified_messages_.back().payload.push_back(std::exchange(message, {}).buffer);
}

void FrameReader::finish_frame() {
  for (const ConstBytes range : data_ranges_) authenticator_.add_bytes(range);
  if (!authenticator_.verify_tag(tag_)) throw_error("a frame's data has an invalid authentication tag");
  std::ranges::move(unverified_messages_, std::back_inserter(messages_));
  unverified_messages_.clear();
  if (segments_.empty()) ++close_frame_count_;
  expect_segment_count();
}

}  // namespace nudge
