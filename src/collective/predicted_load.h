// The predicted load of a member, which travels with reductions.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "collective/slot_map.h"

namespace nudge {

/// A finite, non-negative number in 16 bits, with a relative error of at most 0.2%.
class CompactFloat {
 public:
  CompactFloat() = default;
  explicit CompactFloat(double value)
      : bits_(static_cast<std::uint16_t>(
            (std::bit_cast<std::uint32_t>(static_cast<float>(std::max(0.0, value))) + (1U << (kShift - 1))) >>
            kShift)) {}

  [[nodiscard]] double get_value() const {
    return std::bit_cast<float>(std::min<std::uint32_t>(bits_, kMaxFiniteBits) << kShift);
  }
  friend bool operator==(CompactFloat, CompactFloat) = default;
  NUDGE_FIELDS(bits_)

 private:
  static constexpr unsigned kShift = 15;
  static constexpr std::uint32_t kMaxFiniteBits = 0xfeff;

  std::uint16_t bits_ = 0;
};

/// Of one step. Times are summed over the node's workers.
struct PredictedLoad {
  CompactFloat task_seconds;      ///< Of its own tasks.
  CompactFloat lendable_seconds;  ///< Of those that are worth their bytes.
  CompactFloat transfer_share;    ///< What lending them costs each end, per second of tasks.
  CompactFloat message_seconds;   ///< What a loan in every stage costs each end in messages.
  CompactFloat slowdown{1};       ///< Elapsed time per CPU time of tasks.
  friend bool operator==(const PredictedLoad&, const PredictedLoad&) = default;
  NUDGE_FIELDS(task_seconds, lendable_seconds, transfer_share, message_seconds, slowdown)
};

using RankedLoads = std::vector<std::pair<Rank, PredictedLoad>>;

}  // namespace nudge
