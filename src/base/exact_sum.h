// Floating-point sums that do not depend on the order of the terms.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/small_vector.h"

namespace nudge {

/// A vector of fixed-point accumulators that cover the range of double. It grows to the longest operand. An element
/// takes 2 bytes, plus 4 for each 32 bits between its lowest and highest significant bit. Copies share that memory.
class ExactSum {
 public:
  /// Adds `terms[i]` to element i.
  void add_terms(std::span<const double> terms);
  void merge_sum(const ExactSum& other);
  /// Rounds once, to nearest even. An exact zero is +0. NaN if a term was NaN or infinities of both signs were added.
  [[nodiscard]] std::vector<double> round_to_doubles() const;

  void save(Encoder& encoder) const { encoder(blocks_); }
  /// Throws Error if an element is malformed.
  void load(Decoder& decoder);

 private:
  /// Consecutive packed elements. A change replaces the block. All but the last have the same number of elements.
  SmallVector<Buffer, 1> blocks_;
};

}  // namespace nudge
