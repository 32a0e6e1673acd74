// One round of an exchange: passes each particle and deposit that lies outside a patch through one of its faces.
#pragma once

#include "mesh/halo.h"
#include "particles/parcel.h"
#include "particles/patch_faces.h"

namespace nudge::mesh {

/// Throws Error if the position of `particle` is not finite, or too far from `origin` to be reached.
void check_particle_path(const Topology& topology, const SpeciesData& species, const std::byte* particle,
                         const Point& origin);

/// A thread has one router at a time.
class ParticleRouter {
 public:
  /// What needs a link outside `open_links` stays with the patch. Unless `tracks_paths`, a particle counts as arrived
  /// wherever this round leaves it.
  ParticleRouter(const PatchStage& stage, LinkSet open_links, bool tracks_paths);

  [[nodiscard]] const PatchFaces& get_faces() const { return faces_; }
  /// Routes what is in transit in `parcel`.
  void route_parcel(ConstBytes parcel, std::span<const SpeciesData* const> all_species);
  /// Follows the particle's straight path, and applies the rules of its species.
  void route_particle(const SpeciesData& species, ParticlePath path, const std::byte* bytes);
  /// Goes along the lowest axis first, so one round per axis suffices. A wall mirrors the deposit.
  void route_deposit(CellDeposit deposit);

  [[nodiscard]] const Parcel& get_link_parcel(std::size_t link_index) const { return parcels_[1 + link_index]; }
  [[nodiscard]] Parcel& get_own_parcel() { return parcels_[0]; }
  /// An estimate of the further rounds that the particles in transit need. 0 if there are none.
  [[nodiscard]] double get_remaining_round_count() const { return remaining_round_count_; }

 private:
  /// Returns the side through which the path leaves the patch, and moves its origin there.
  [[nodiscard]] std::optional<PatchSide> advance_to_exit(ParticlePath& path, const Point& position) const;
  [[nodiscard]] ParticleFate apply_rule(const SpeciesData& species, bool is_wall, PatchSide side,
                                        const ParticlePath& path, std::byte* particle) const;
  /// Converts the particle and its path to the coordinates of `neighbor`, and returns its position.
  Point cross_face(const SpeciesData& species, const PatchFaces::Neighbor& neighbor, ParticlePath& path,
                   std::byte* particle) const;
  [[nodiscard]] bool is_own_image(const PatchFaces::Neighbor& neighbor) const {
    return stage_.get_links()[neighbor.link_index].id == stage_.id;
  }

  const PatchStage& stage_;
  PatchFaces faces_;
  LinkSet open_links_;
  bool tracks_paths_;
  std::span<Parcel> parcels_;
  std::vector<std::byte> particle_;
  double remaining_round_count_ = 0;
};

}  // namespace nudge::mesh
