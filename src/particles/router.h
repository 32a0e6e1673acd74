// One round of an exchange: passes each particle and deposit that lies outside a patch through one of its faces.
#pragma once

#include <map>

#include "mesh/halo.h"
#include "particles/cloud_deposits.h"
#include "particles/patch_faces.h"

namespace nudge::mesh {

/// Throws Error if the position of `particle` is not finite, or too far from `origin` to be reached.
void check_particle_path(const Topology& topology, const SpeciesData& species, const std::byte* particle,
                         const Point& origin);

/// A thread has one router at a time.
class ParticleRouter {
 public:
  /// What needs a link outside `open_links` stays in transit with the patch. The rules of species get random streams of
  /// `stream_operation`.
  ParticleRouter(const PatchStage& stage, LinkSet open_links, int stream_operation);

  [[nodiscard]] const PatchFaces& get_faces() const { return faces_; }
  /// Routes what is in transit in `parcel`.
  void route_parcel(ConstBytes parcel, std::span<const SpeciesData* const> all_species);
  /// Follows the particle's path, and applies the rules of its species.
  void route_particle(const SpeciesData& species, const TransitRecord& record);
  /// Shares the amounts with kPointLevel that have arrived among cells, and routes those. Call it last.
  void route_clouds();
  /// Goes along one axis after the other. A wall mirrors the deposit.
  void route_deposit(CellDeposit deposit);

  [[nodiscard]] const Parcel& get_link_parcel(std::size_t link_index) const { return parcels_[1 + link_index]; }
  [[nodiscard]] Parcel& get_own_parcel() { return parcels_[0]; }
  /// An estimate of the further rounds for what this round has sent in transit. 0 if there is nothing.
  [[nodiscard]] double get_remaining_round_count() const { return remaining_round_count_; }

 private:
  /// Returns the side through which the path leaves the patch, and moves its origin there.
  [[nodiscard]] std::optional<PatchSide> advance_to_exit(ParticlePath& path, const Point& position) const;
  [[nodiscard]] ParticleFate apply_rule(const SpeciesData& species, bool is_wall, PatchSide side,
                                        const ParticlePath& path, std::byte* particle) const;
  [[nodiscard]] ParticleFate apply_wall_rule(const SpeciesData& species, PatchSide side, const ParticlePath& path,
                                             std::byte* particle);
  /// Converts the particle and its path to the coordinates of `neighbor`, and returns its position.
  Point cross_face(const SpeciesData& species, const PatchFaces::Neighbor& neighbor, ParticlePath& path,
                   std::byte* particle);
  [[nodiscard]] std::array<int, 3> order_axes(const CellDeposit& deposit) const;
  /// If the edges of patches of `level` can cut the cell of `deposit`, routes its children instead, and returns true.
  [[nodiscard]] bool split_deposit(const CellDeposit& deposit, int level);
  /// Converts `deposit` to the coordinates of `neighbor`.
  void cross_face(const PatchFaces::Neighbor& neighbor, CellDeposit& deposit) const;
  [[nodiscard]] bool is_own_image(const PatchFaces::Neighbor& neighbor) const {
    return stage_.get_links()[neighbor.link_index].id == stage_.id;
  }

  const PatchStage& stage_;
  PatchFaces faces_;
  LinkSet open_links_;
  int stream_operation_;
  std::span<Parcel> parcels_;
  std::vector<std::byte> particle_;
  std::vector<Point> waypoints_;                                           ///< Of particle_.
  std::map<std::pair<std::uint8_t, std::uint8_t>, CloudDeposits> clouds_;  ///< By field and transformed_faces.
  double remaining_round_count_ = 0;
};

}  // namespace nudge::mesh
