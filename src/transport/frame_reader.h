// Turns the bytes of one connection into authenticated messages.
#pragma once

#include <array>
#include <vector>

#include "transport/authenticator.h"
#include "transport/frame.h"
#include "transport/iovec_queue.h"
#include "transport/shared_arena.h"

namespace nudge {

/// Each message is received into one Buffer of its own, which is allocated once its size is authenticated.
/// The methods that take input throw Error if it is invalid, and the reader is then unusable.
class FrameReader {
 public:
  explicit FrameReader(const std::optional<SessionKey>& key, TagAlgorithm algorithm = TagAlgorithm::kGmac);
  FrameReader(const FrameReader&) = delete;
  FrameReader& operator=(const FrameReader&) = delete;

  /// On a local link, before the input that came with `descriptor`, which it closes.
  void attach_arena(int descriptor) { arena_.attach_arena(descriptor); }
  /// Where the next input bytes belong. Never empty.
  [[nodiscard]] const IovecQueue& get_destinations() const { return destinations_; }
  /// A lower bound of the input that the messages which have begun still need.
  [[nodiscard]] std::size_t count_awaited_bytes() const;
  /// The first `size_bytes` bytes of the destinations have been written.
  void commit_input(std::size_t size_bytes);
  /// Copies any amount of input to the destinations.
  void copy_input(ConstBytes input);

  /// The messages that were completed by verified frames. The caller clears it.
  [[nodiscard]] std::vector<WireMessage>& get_messages() { return messages_; }
  /// Frames without segments close a connection. No message may follow one.
  [[nodiscard]] std::size_t get_close_frame_count() const { return close_frame_count_; }

 private:
  enum class Stage : std::uint8_t { kSegmentCount, kSegmentHeaders, kData };
  struct PartialMessage {
    Buffer buffer;
    std::size_t received_bytes = 0;
  };

  void expect_segment_count();
  void expect_segment_headers();
  void expect_data();
  void expect_segment(const SegmentHeader& segment);
  void finish_frame();

  Authenticator authenticator_;
  ArenaReader arena_;
  Stage stage_ = Stage::kSegmentCount;
  IovecQueue destinations_;
  std::uint32_t segment_count_ = 0;
  std::vector<SegmentHeader> segments_;
  AuthenticationTag tag_{};
  std::vector<ConstBytes> data_ranges_;
  std::array<PartialMessage, kLaneCount> partial_messages_;
  std::vector<WireMessage> unverified_messages_;
  std::vector<WireMessage> messages_;
  std::size_t close_frame_count_ = 0;
};

}  // namespace nudge
