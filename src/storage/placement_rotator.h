// Changes the writers' partners as saved data accumulates, so that many disks share the repair of a lost one.
#pragma once

#include "storage/replica_store.h"

namespace nudge {

/// The seed of the writers' PlacementRing: the committed step at which the root last changed it, or 0.
[[nodiscard]] std::uint64_t get_placement_seed(const Variables& variables);

/// On the root. All writers follow one seed, so every disk serves 3 of them under each.
class PlacementRotator {
 public:
  PlacementRotator(StorageContext& context, const ReplicaStore& store);

  void on_commit();

 private:
  void change_seed_if_due();

  StorageContext& context_;
  const ReplicaStore& store_;
  Timer check_timer_;
};

}  // namespace nudge
