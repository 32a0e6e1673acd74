// Which members store a segment.
#pragma once

#include <functional>
#include <vector>

#include "collective/view.h"

namespace nudge {

/// The members ordered by failure domain. Members a third of the ring apart form a triple, so there are at most as
/// many triples as members, and each spans 3 domains unless one domain has more than a third of the members.
class PlacementRing {
 public:
  explicit PlacementRing(ViewPointer view);

  /// All members: the triple of `origin`, then the triples that follow it on the ring.
  [[nodiscard]] std::vector<Rank> list_candidates(Rank origin) const;
  /// Extends `chosen` towards 3 eligible members, starting with the triple of `origin`. Prefers unused failure domains.
  void complete_triple(Rank origin, const std::function<bool(const Member&)>& is_eligible,
                       std::vector<Rank>& chosen) const;

 private:
  ViewPointer view_;
  std::vector<Rank> ring_;
};

}  // namespace nudge
