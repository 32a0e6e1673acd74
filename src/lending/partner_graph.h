// The fixed lending graph, and the groups within which loans are planned.
#pragma once

#include <vector>

#include "base/small_vector.h"
#include "collective/view.h"

namespace nudge {

/// A member's partners are at symmetric pseudorandom offsets from its slot. So a member that leaves or joins changes
/// only its own edges. Most offsets wrap around within the member's group, and the others within the cluster.
class PartnerGraph {
 public:
  static constexpr std::size_t kMaxPartnerCount = 12;
  /// A group is a block of the tree. The last one has from half of this many slots to one and a half times as many.
  static constexpr Slot kGroupSlotCount = 256;
  using Partners = SmallVector<Rank, kMaxPartnerCount>;

  explicit PartnerGraph(ViewPointer view);

  [[nodiscard]] Partners list_partners(Rank rank) const;
  [[nodiscard]] RankRange find_group(Rank rank) const;
  [[nodiscard]] const View& get_view() const { return *view_; }

 private:
  /// The slots from `begin_slot` on, and the offsets between partners among them.
  struct Ring {
    Slot begin_slot = 0;
    Slot slot_count = 0;
    std::vector<Slot> offsets;
  };

  [[nodiscard]] static Ring create_ring(Slot begin_slot, Slot slot_count, std::size_t offset_count);

  ViewPointer view_;
  Ring first_group_;  ///< All groups but the last have its size and offsets.
  Ring last_group_;
  Ring cluster_;
};

}  // namespace nudge
