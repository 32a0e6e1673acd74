#include "base/reduction_values.h"

#include <algorithm>

namespace nudge {
namespace {

/// Smaller values are copied when they are decoded, so that they do not keep a whole file or message allocated.
constexpr std::size_t kMinSharedValueBytes = 1024;

}  // namespace

ReductionValues::ReductionValues(const std::vector<double>& values)
    : bytes_(Buffer::copy_from(std::as_bytes(std::span(values)))) {}

ReductionValues::operator std::vector<double>() const {
  std::vector<double> values(size());
  std::copy_n(bytes_.data(), bytes_.size(), std::as_writable_bytes(std::span(values)).data());
  return values;
}

double ReductionValues::operator[](std::size_t index) const {
  NUDGE_CHECK(index < size());
  double value = 0;
  std::memcpy(&value, bytes_.data() + index * sizeof(value), sizeof(value));
  return value;
}

void ReductionValues::save(Encoder& encoder) const {
  encoder(static_cast<std::uint64_t>(size()));
  encoder.write_buffer(bytes_);
}

void ReductionValues::load(Decoder& decoder) {
  std::uint64_t value_count = 0;
  decoder(cereal::make_size_tag(value_count));
  const std::size_t size_bytes = value_count * sizeof(double);
  if (size_bytes >= kMinSharedValueBytes) {
    bytes_ = decoder.read_buffer(size_bytes);
    return;
  }
  bytes_ = Buffer::allocate(size_bytes, alignof(double));
  decoder.read_bytes(bytes_.get_mutable_bytes().data(), size_bytes);
}

}  // namespace nudge
