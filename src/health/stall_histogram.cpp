#include "health/stall_histogram.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace nudge {
namespace {

constexpr double kFirstBucketSeconds = 5e-3;
constexpr double kBucketsPerOctave = 2;
constexpr std::size_t kMaxWindowRoundCount = 10;
constexpr std::size_t kMinWindowRoundCount = 2;
/// The window shrinks to the rounds whose stalled fraction exceeds that of the older ones by this factor.
constexpr double kStallOnsetFactor = 4;
/// It also shrinks to rounds with this many times fewer stalls than expected, if at least as many were expected.
constexpr double kStallEndFactor = 12;

}  // namespace

double StallHistogram::get_bucket_seconds(std::size_t index) {
  return kFirstBucketSeconds * std::exp2(static_cast<double>(index) / kBucketsPerOctave);
}

void StallHistogram::add_stall(Duration duration) {
  const double position = std::round(kBucketsPerOctave * std::log2(to_seconds(duration) / kFirstBucketSeconds));
  if (!(position >= 0)) return;
  const std::size_t index = std::min(static_cast<std::size_t>(position), kBucketCount - 1);
  counts.resize(std::max(counts.size(), index + 1));
  ++counts[index];
}

void StallHistogram::add_histogram(const StallHistogram& other) {
  window_seconds += other.window_seconds;
  counts.resize(std::max(counts.size(), other.counts.size()));
  for (std::size_t index = 0; index < other.counts.size(); ++index) counts[index] += other.counts[index];
}

StallHistogram StallHistogram::remove_longest_stall() const {
  StallHistogram result = *this;
  if (!counts.empty() && counts.back() > 0) --result.counts.back();
  while (!result.counts.empty() && result.counts.back() == 0) result.counts.pop_back();
  return result;
}

int StallHistogram::count_stalls() const { return static_cast<int>(std::reduce(counts.begin(), counts.end(), 0U)); }

double StallHistogram::compute_moment(int exponent) const {
  double sum = 0;
  for (std::size_t index = 0; index < std::min(counts.size(), kBucketCount); ++index) {
    if (counts[index] > 0) sum += counts[index] * std::pow(get_bucket_seconds(index), exponent);
  }
  return window_seconds > 0 ? sum / window_seconds : 0;
}

void StallHistory::add_round(Duration round_duration, std::span<const Duration> stalls) {
  StallHistogram& round = rounds_.emplace_front(static_cast<float>(to_seconds(round_duration)));
  for (const Duration stall : stalls) round.add_stall(stall);
  if (rounds_.size() > kMaxWindowRoundCount) rounds_.pop_back();
}

StallHistogram StallHistory::build_histogram() const {
  const auto merge_rounds = [this](std::size_t begin, std::size_t end) {
    StallHistogram sum;
    for (std::size_t index = begin; index < end; ++index) sum.add_histogram(rounds_[index]);
    return sum;
  };
  StallHistogram best = merge_rounds(0, rounds_.size());
  double best_score = 0;
  for (std::size_t round_count = kMinWindowRoundCount; round_count < rounds_.size(); ++round_count) {
    StallHistogram recent = merge_rounds(0, round_count);
    const StallHistogram older = merge_rounds(round_count, rounds_.size());
    const double expected_count = older.compute_moment(0) * recent.window_seconds;
    if (expected_count >= kStallEndFactor * (recent.count_stalls() + 1)) return recent;
    const double increase =
        recent.remove_longest_stall().compute_stalled_fraction() - kStallOnsetFactor * older.compute_stalled_fraction();
    // The noise of `increase` falls with the square root of the window.
    const double score = increase * std::sqrt(recent.window_seconds);
    if (score <= best_score) continue;
    best_score = score;
    best = std::move(recent);
  }
  return best;
}

}  // namespace nudge
