#include <gmock/gmock.h>

#include <random>

#include "transport/frame_reader.h"
#include "transport/frame_writer.h"

namespace nudge {
namespace {

using ByteString = std::vector<std::byte>;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr SessionKey kKey{std::byte{7}};

Buffer generate_buffer(std::mt19937_64& random, std::size_t size_bytes) {
  Buffer buffer = Buffer::allocate(size_bytes);
  std::ranges::generate(buffer.get_mutable_bytes(), [&] { return static_cast<std::byte>(random()); });
  return buffer;
}

/// Message i has type i, up to 3 pieces, and pieces of fewer than 2^max_size_bits bytes.
std::vector<WireMessage> generate_messages(std::mt19937_64& random, std::size_t count, unsigned max_size_bits) {
  std::vector<WireMessage> messages(count);
  for (std::size_t index = 0; index < count; ++index) {
    messages[index] = {static_cast<Lane>(random() % kLaneCount), static_cast<MessageType>(index), {}};
    for (std::size_t piece_count = random() % 4; piece_count > 0; --piece_count) {
      const std::size_t size_limit = std::size_t{1} << (random() % (max_size_bits + 1));
      messages[index].payload.push_back(generate_buffer(random, random() % size_limit));
    }
  }
  return messages;
}

void append_frame(FrameWriter& writer, Authenticator& authenticator, ByteString& stream) {
  writer.build_frame(authenticator);
  while (writer.get_output().get_remaining_bytes() > 0) {
    const iovec range = writer.get_output().get_ranges().front();
    const std::size_t size_bytes = std::min<std::size_t>(range.iov_len, 5000);
    std::copy_n(static_cast<const std::byte*>(range.iov_base), size_bytes, std::back_inserter(stream));
    writer.consume_output(size_bytes);
  }
}

ByteString encode_stream(const std::vector<WireMessage>& messages) {
  FrameWriter writer;
  Authenticator authenticator(kKey);
  for (const WireMessage& message : messages) writer.enqueue_message(message);
  ByteString stream;
  while (writer.has_messages()) append_frame(writer, authenticator, stream);
  return stream;
}

/// A frame with valid tags and arbitrary segment headers, as a defective peer with the secret could send.
ByteString forge_frame(Authenticator& authenticator, const std::vector<SegmentHeader>& segments) {
  ByteString frame;
  const auto append_authenticated = [&](ConstBytes bytes) {
    authenticator.add_bytes(bytes);
    std::ranges::copy(bytes, std::back_inserter(frame));
  };
  const auto segment_count = static_cast<std::uint32_t>(segments.size());
  append_authenticated(std::as_bytes(std::span(&segment_count, 1)));
  for (const SegmentHeader& segment : segments) append_authenticated(std::as_bytes(std::span(&segment, 1)));
  std::ranges::copy(authenticator.finish_tag(), std::back_inserter(frame));
  for (const SegmentHeader& segment : segments) append_authenticated(ByteString(segment.segment_bytes));
  std::ranges::copy(authenticator.finish_tag(), std::back_inserter(frame));
  return frame;
}

void expect_authentic(const std::vector<WireMessage>& received, const std::vector<WireMessage>& sent) {
  std::array<int, kLaneCount> last_types{-1, -1, -1, -1};
  for (const WireMessage& message : received) {
    ASSERT_EQ(message.lane, sent.at(message.type).lane);
    ASSERT_EQ(message.payload.size(), 1U);
    ASSERT_TRUE(message.payload.front() == flatten_chain(sent[message.type].payload));
    ASSERT_LT(std::exchange(last_types[static_cast<std::size_t>(message.lane)], message.type), message.type);
  }
}

void read_forged_frames(const std::vector<std::vector<SegmentHeader>>& frames) {
  Authenticator authenticator(kKey);
  FrameReader reader(kKey);
  for (const auto& segments : frames) reader.copy_input(forge_frame(authenticator, segments));
}

TEST(Frame, PreservesMessagesAndLaneOrderUnderAnySplitOfTheStream) {
  std::mt19937_64 random(1);
  for (const unsigned max_size_bits : {2U, 12U, 20U}) {
    const std::vector<WireMessage> messages = generate_messages(random, max_size_bits == 20 ? 60 : 3000, max_size_bits);
    const ByteString stream = encode_stream(messages);
    FrameReader reader(kKey);
    for (ConstBytes input = stream; !input.empty();) {
      const std::size_t size_bytes = std::min(input.size(), 1 + random() % (std::size_t{1} << (random() % 16)));
      reader.copy_input(input.first(size_bytes));
      input = input.subspan(size_bytes);
    }
    EXPECT_EQ(reader.get_messages().size(), messages.size());
    expect_authentic(reader.get_messages(), messages);
  }
}

void expect_overtaking_in_next_frame(Lane higher_lane, Lane lower_lane) {
  std::mt19937_64 random(2);
  FrameWriter writer;
  Authenticator authenticator(kKey);
  ByteString stream;
  writer.enqueue_message({lower_lane, 1, {generate_buffer(random, 4 * kMaxFrameDataBytes)}});
  append_frame(writer, authenticator, stream);
  writer.enqueue_message({higher_lane, 2, {generate_buffer(random, 1000)}});
  append_frame(writer, authenticator, stream);

  EXPECT_LT(stream.size(), kMaxFrameDataBytes + 20'000);
  FrameReader reader(kKey);
  reader.copy_input(stream);
  ASSERT_EQ(reader.get_messages().size(), 1U);
  EXPECT_EQ(reader.get_messages().front().type, 2);
}

TEST(Frame, HigherLaneOvertakesAPartlySentMessageInTheNextFrame) {
  expect_overtaking_in_next_frame(Lane::kHalo, Lane::kBulk);
  expect_overtaking_in_next_frame(Lane::kHalo, Lane::kMigration);
  expect_overtaking_in_next_frame(Lane::kMigration, Lane::kBulk);
}

TEST(Frame, WriterRefersToThePayloadInsteadOfCopyingIt) {
  std::mt19937_64 random(3);
  const Buffer payload = generate_buffer(random, 5000);
  FrameWriter writer;
  Authenticator authenticator(kKey);
  writer.enqueue_message({Lane::kHalo, 1, {payload}});
  writer.build_frame(authenticator);
  EXPECT_EQ(writer.get_output().get_ranges()[1].iov_base, payload.data());
  writer.consume_output(writer.get_output().get_remaining_bytes());
  EXPECT_FALSE(payload.is_shared());
}

TEST(Frame, TruncatedFrameDeliversNothing) {
  std::mt19937_64 random(4);
  const ByteString stream = encode_stream(generate_messages(random, 5, 6));
  for (std::size_t size_bytes = 0; size_bytes < stream.size(); ++size_bytes) {
    FrameReader reader(kKey);
    reader.copy_input(std::span(stream).first(size_bytes));
    ASSERT_TRUE(reader.get_messages().empty());
  }
}

TEST(Frame, RefusesAReplayedFrameAndAnotherKey) {
  const ByteString stream = encode_stream({{Lane::kControl, 0, {}}});
  FrameReader reader(kKey);
  reader.copy_input(stream);
  EXPECT_THROW(reader.copy_input(stream), Error);
  EXPECT_EQ(reader.get_messages().size(), 1U);
  EXPECT_THROW(FrameReader(SessionKey{}).copy_input(stream), Error);
}

TEST(Frame, RefusesOversizedAndInconsistentFrames) {
  const auto expect_refusal = [](const std::vector<std::vector<SegmentHeader>>& frames, const char* cause) {
    EXPECT_THAT([&] { read_forged_frames(frames); }, ThrowsMessage<Error>(HasSubstr(cause)));
  };
  expect_refusal({std::vector<SegmentHeader>(kMaxSegmentCount + 1)}, "1025 segments");
  expect_refusal({{{.message_bytes = kMaxMessageBytes + 1}}}, "the limit is 68719476736");
  expect_refusal({{{.message_bytes = 1 << 20, .segment_bytes = kMaxFrameDataBytes + 1}}}, "more data than the limit");
  expect_refusal({{{.lane_index = kLaneCount}}}, "unknown lane");
  expect_refusal({{{.message_bytes = 4, .segment_bytes = 5}}}, "does not fit");
  expect_refusal({{{.message_bytes = 8, .segment_bytes = 4}}, {{.message_bytes = 99, .segment_bytes = 4}}}, "not fit");
  expect_refusal({{}, {{}}}, "follows a close frame");
}

TEST(FrameFuzz, MutatedStreamsNeverDeliverAnAlteredMessage) {
  std::mt19937_64 random(5);
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const std::vector<WireMessage> messages = generate_messages(random, 1 + random() % 6, 7);
    ByteString stream = encode_stream(messages);
    const auto position = stream.begin() + static_cast<std::ptrdiff_t>(random() % stream.size());
    if (iteration % 2 == 0) {
      *position ^= static_cast<std::byte>(1 + random() % 255);
    } else {
      stream.erase(position);
    }
    FrameReader reader(kKey);
    try {
      reader.copy_input(stream);
    } catch (const Error& error) {
      ASSERT_THAT(error.what(), HasSubstr("frame"));
    }
    ASSERT_TRUE(reader.get_messages().empty()) << "iteration " << iteration;
  }
}

TEST(FrameFuzz, AuthenticatedRandomHeadersAreAcceptedOrRefusedWithoutACrash) {
  std::mt19937_64 random(6);
  int refusal_count = 0;
  constexpr int kIterationCount = 20'000;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    std::vector<std::vector<SegmentHeader>> frames(1 + random() % 3);
    for (auto& segments : frames) {
      std::generate_n(std::back_inserter(segments), random() % 3, [&] {
        const std::uint64_t message_bytes = random() % 50 == 0 ? random() | (1ULL << 40U) : random() % 6;
        return SegmentHeader{message_bytes, static_cast<std::uint32_t>(random() % 4), 0,
                             static_cast<std::uint8_t>(random() % (kLaneCount + 1))};
      });
    }
    try {
      read_forged_frames(frames);
    } catch (const Error&) {
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, kIterationCount / 10);
  EXPECT_LT(refusal_count, kIterationCount * 9 / 10);
}

}  // namespace
}  // namespace nudge
