// The recent stalls of one node, by duration.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

struct StallHistogram {
  static constexpr std::size_t kBucketCount = 15;

  float window_seconds = 0;
  std::vector<std::uint16_t> counts;  ///< By bucket, without trailing zeros.
  NUDGE_FIELDS(window_seconds, counts)

  /// From 5 to 640 ms. Longer stalls count in the last bucket.
  [[nodiscard]] static double get_bucket_seconds(std::size_t index);

  void add_stall(Duration duration);
  void add_histogram(const StallHistogram& other);
  /// One stall is no evidence of further ones.
  [[nodiscard]] StallHistogram remove_longest_stall() const;
  [[nodiscard]] int count_stalls() const;
  /// The sum over the stalls of their seconds to the power of `exponent`, per second of the window.
  [[nodiscard]] double compute_moment(int exponent) const;
  [[nodiscard]] double compute_stalled_fraction() const { return compute_moment(1); }
};

class StallHistory {
 public:
  void add_round(Duration round_duration, std::span<const Duration> stalls);
  /// Of the last 10 rounds. If the stalls have changed sharply, only of the 2 or more rounds since then.
  [[nodiscard]] StallHistogram build_histogram() const;

 private:
  std::deque<StallHistogram> rounds_;  ///< The newest first.
};

}  // namespace nudge
