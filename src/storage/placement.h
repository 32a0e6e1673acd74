// Which members store a segment.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "collective/view.h"

namespace nudge {

enum class Suitability : std::uint8_t {
  kPreferred,
  kSlow,      ///< Chosen if it adds a failure domain, or if no preferred member is left.
  kDraining,  ///< Chosen only if no other member is left.
  kUnwritable,
};

struct PlacementRequest {
  /// Among equally good members, the first of these is chosen.
  std::vector<Rank> first_choices;
  /// Selects among the equally good members otherwise. Consecutive values select them round-robin.
  std::uint64_t tie_break_index = 0;
  std::function<Suitability(Rank)> get_suitability;
};

/// The members, with those of a rack and of a host adjacent. Members a third of the ring apart form a triple, so every
/// member is in 3 members' triples, and each spans 3 domains unless one domain has more than a third of the members.
class PlacementRing {
 public:
  /// A nonzero `seed` shuffles the racks, the hosts within each, and their members.
  explicit PlacementRing(const View& view, std::uint64_t seed = 0);

  [[nodiscard]] std::size_t find_position(Rank rank) const;
  /// `origin` and its two partners.
  [[nodiscard]] std::vector<Rank> list_triple(Rank origin) const;
  /// All members: the triple of `origin`, then the triples that follow it on the ring.
  [[nodiscard]] std::vector<Rank> list_candidates(Rank origin) const;
  /// Returns 3 members in as many failure domains, and then hosts, as possible, or fewer if the others are unwritable.
  [[nodiscard]] std::vector<Rank> choose_replicas(const PlacementRequest& request) const;

 private:
  std::vector<Rank> ring_;
  std::vector<std::uint32_t> domain_indices_;  ///< By rank. See View::get_failure_domain.
  std::vector<std::uint32_t> host_indices_;    ///< By rank.
};

/// The number of failure domains of `ranks`, at most 3.
[[nodiscard]] std::uint32_t count_failure_domains(const View& view, std::span<const Rank> ranks);

}  // namespace nudge
