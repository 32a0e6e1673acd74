// The values of a reduction result, which commits, log entries and files share. See
// journal/bugs/membership/large-log-entries.md.
#pragma once

#include <vector>

#include "base/codec.h"

namespace nudge {

/// Immutable doubles with the encoding of a std::vector<double>. Copying, encoding and decoding share their bytes.
class ReductionValues {
 public:
  ReductionValues() = default;
  /// `bytes` may be unaligned.
  explicit ReductionValues(Buffer bytes) : bytes_(std::move(bytes)) {}
  ReductionValues(const std::vector<double>& values);
  operator std::vector<double>() const;

  [[nodiscard]] std::size_t size() const { return bytes_.size() / sizeof(double); }
  [[nodiscard]] double operator[](std::size_t index) const;
  /// May be unaligned.
  [[nodiscard]] ConstBytes get_bytes() const { return bytes_.get_bytes(); }

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);

 private:
  Buffer bytes_;
};

}  // namespace nudge
