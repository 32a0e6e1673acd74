// Advances a field by given fluxes, with a time integrator and control flow that are drawn from the mesh's seed.
#pragma once

#include "solvers/testing/random_mesh.h"

namespace nudge::mesh {

/// The flux through the lower face of `cell`, without the face's volume_weight.
using FaceFlux =
    std::function<double(const PatchGeometry&, const InputView& values, const Index& cell, int axis, int component)>;

enum class Integrator : std::uint8_t { kEuler, kHeun, kThirdOrder, kFaceFields, kCount };

class RandomScheme {
 public:
  /// `options` are those of `state`. Every integrator is a convex combination of Euler steps.
  RandomScheme(RandomMesh& mesh, Field state, FieldOptions options, FaceFlux get_flux);

  /// A patch of level l advances by dt / 2^l at a time if set, and otherwise by dt.
  [[nodiscard]] bool is_subcycled() const { return is_subcycled_; }
  /// Adds one update by `dt`: plain, in a loop of one iteration, or in a retry that rejects an attempt with -3 dt.
  void add_update(double dt);

 private:
  void add_stages(const std::function<double(const GlobalState&)>& get_dt);
  void add_face_field_update(const std::function<double(const GlobalState&)>& get_dt);
  void set_fluxes(Region& region, Field input, int axis, const OutputView& flux, double factor) const;

  RandomMesh& mesh_;
  Field state_;
  FieldOptions options_;
  FaceFlux get_flux_;
  Integrator integrator_;
  bool is_subcycled_;
};

}  // namespace nudge::mesh
