#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace nudge {
namespace {

struct Sample {
  Step step;
  bool flag = false;
  Duration duration{};
  std::vector<double> values;
  std::map<std::string, std::optional<int>> names;
  Buffer payload;
  friend bool operator==(const Sample&, const Sample&) = default;
  NUDGE_FIELDS(step, flag, duration, values, names, payload)
};

Sample make_sample() {
  const std::vector<std::byte> payload(5000, std::byte{7});
  return {Step{3}, true, Duration{9}, {1.5, -2}, {{"a", 1}, {"b", std::nullopt}}, Buffer::copy_from(payload)};
}

TEST(Codec, SharesLargeBuffers) {
  const Sample sample = make_sample();
  const auto decoded = decode<Sample>(encode(sample));
  EXPECT_EQ(decoded, sample);
  EXPECT_EQ(decoded.payload.data(), sample.payload.data());
}

TEST(Codec, DecodesAcrossAnyPieceBoundary) {
  const Buffer bytes = flatten_chain(encode(make_sample()));
  for (std::size_t offset = 0; offset <= bytes.size(); ++offset) {
    EXPECT_EQ(decode<Sample>({bytes.slice(0, offset), bytes.slice(offset, bytes.size() - offset)}), make_sample());
  }
}

TEST(Codec, RefusesTruncatedAndTrailingBytes) {
  const Buffer bytes = flatten_chain(encode(make_sample()));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(std::ignore = decode<Sample>({bytes.slice(0, size)}), Error);
  }
  EXPECT_THROW(std::ignore = decode<Sample>({bytes, bytes}), Error);
}

TEST(Codec, RefusesForgedCount) {
  EXPECT_THROW(std::ignore = decode<std::vector<double>>(encode(std::uint64_t{1} << 60U)), Error);
}

}  // namespace
}  // namespace nudge
