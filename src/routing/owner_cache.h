// The owners that one thread has looked up, because the application may compute tile positions slowly.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/patch_message.h"
#include "routing/tile_table.h"

namespace nudge {

class OwnerCache {
 public:
  /// `table` has a map. Within an epoch, the map of a step never changes.
  [[nodiscard]] NodeId find_owner(const Application& application, const TileTable& table, ActivationId id) {
    if (table.epoch != epoch_ || id.step >= expiry_step_ || owners_.size() >= kMaxEntryCount) {
      owners_.clear();
      epoch_ = table.epoch;
      expiry_step_ = id.step + kLifetimeSteps;
    }
    const auto& [first_step, map] = *table.find_version(id.step);
    const auto [cached, is_new] = owners_.try_emplace(std::pair(id.patch, first_step));
    if (is_new) cached->second = map.find_owner(application, id.patch);
    return cached->second;
  }

 private:
  /// Removes the entries of patches that no longer exist.
  static constexpr std::uint64_t kLifetimeSteps = 64;
  /// Fits a table of 0.8 MB.
  static constexpr std::size_t kMaxEntryCount = 28'000;

  absl::flat_hash_map<std::pair<PatchId, Step>, NodeId> owners_;  ///< By patch and the first step of the map.
  Epoch epoch_;
  Step expiry_step_;
};

}  // namespace nudge
