// The fixed lending graph, and the loans that every node derives from the same table of loads.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/small_vector.h"
#include "collective/predicted_load.h"
#include "collective/view.h"

namespace nudge {

/// A member's partners are at symmetric pseudorandom offsets from its slot. So a member that leaves or joins changes
/// only its own edges.
class PartnerGraph {
 public:
  static constexpr std::size_t kMaxPartnerCount = 12;

  explicit PartnerGraph(ViewPointer view);

  [[nodiscard]] SmallVector<Rank, kMaxPartnerCount> list_partners(Rank rank) const;
  [[nodiscard]] const View& get_view() const { return *view_; }

 private:
  ViewPointer view_;
  std::vector<Slot> offsets_;
};

/// Moves work from the member that would finish last to its earliest partner, until no move is worth its cost. `loads`
/// is by rank. Returns the task seconds that `owner` lends in one step, by thief.
[[nodiscard]] std::map<Rank, double> plan_loans(const PartnerGraph& graph, std::span<const PredictedLoad> loads,
                                                Rank owner);

}  // namespace nudge
