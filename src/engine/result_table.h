// The results of reductions that workers can read without the node lock.
#pragma once

#include <map>

#include "collective/reducer.h"

namespace nudge {

/// It shares the values with the Reducer, and must let go of those that the Reducer spills.
class ResultTable {
 public:
  /// Null if it is absent.
  [[nodiscard]] const ResolvedReduction* find_result(ReductionKey key) const {
    const auto found = results_.find(key);
    return found == results_.end() ? nullptr : &found->second;
  }
  void add_result(const ResolvedReduction& result) {
    if (results_.emplace(result.key, result).second) size_bytes_ += count_bytes(result);
  }
  /// True if it has grown enough since the last erase_results to pay for another.
  [[nodiscard]] bool is_pruning_due() const {
    return size_bytes_ > pruned_bytes_ + pruned_bytes_ / 2 + kMinGrowthBytes;
  }
  /// Returns true if `is_obsolete` held for any key.
  template <typename Predicate>
  bool erase_results(Predicate is_obsolete) {
    const std::size_t count = std::erase_if(results_, [&](const auto& entry) {
      if (!is_obsolete(entry.first)) return false;
      size_bytes_ -= count_bytes(entry.second);
      return true;
    });
    pruned_bytes_ = size_bytes_;
    return count > 0;
  }

 private:
  static constexpr std::uint64_t kMinGrowthBytes = 1 << 20;

  /// The factor covers the map's node, and the allocation of the values.
  static std::uint64_t count_bytes(const ResolvedReduction& result) { return 4 * sizeof result + result.values.size(); }

  std::map<ReductionKey, ResolvedReduction> results_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t pruned_bytes_ = 0;
};

}  // namespace nudge
