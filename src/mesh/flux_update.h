// add_flux_update: a kernel that applies the divergence of the user's fluxes, and its flux correction.
#pragma once

#include <memory>
#include <optional>

#include "mesh/flux_correction.h"

namespace nudge::mesh {

/// output = (1 - weight) state + weight (input - dt div flux).
struct FluxStage {
  Field state;
  Field input;
  Field output;
  double weight = 1;
};

/// A field holds `weight` times the change that the fluxes of `update` have made to its output.
struct FluxTerm {
  const Operation* update = nullptr;
  double weight = 1;
};

/// The layout of the block that holds the time-integrated fluxes through the corrected faces of a patch. Their factor,
/// the weight times dt, follows them.
class BoundaryFluxLayout {
 public:
  BoundaryFluxLayout(const PatchStage& stage, std::span<const FieldSpec> fluxes)
      : fluxes_(fluxes), is_corrected_(find_corrected_faces(stage)) {}

  /// Empty unless `face`, which is 2 * axis + is_upper, is corrected.
  [[nodiscard]] Box get_face_box(int face) const {
    if (!is_corrected_[face]) return {};
    const Box& box = fluxes_[face / 2].owned_box;
    return get_layer(box, face / 2, face % 2 * (box.upper[face / 2] - 1));
  }
  /// Of the faces before `end_face`.
  [[nodiscard]] std::size_t count_values(int end_face = 6) const {
    std::size_t value_count = 0;
    for (int face = 0; face < end_face; ++face) value_count += fluxes_[0].count_values(get_face_box(face));
    return value_count;
  }
  [[nodiscard]] std::size_t get_size_bytes() const { return (count_values() + 1) * sizeof(double); }
  template <typename Byte>
  [[nodiscard]] auto view_face(std::span<Byte> block, int face) const {
    return make_view(&view_as<double>(block)[count_values(face)], get_face_box(face));
  }

 private:
  std::span<const FieldSpec> fluxes_;
  std::bitset<6> is_corrected_;
};

/// The block with that layout, after `update` has been compiled.
[[nodiscard]] BlockId get_boundary_flux_block(const Operation& update);
/// Empty unless `operation` is a flux update.
[[nodiscard]] std::optional<FluxStage> find_flux_stage(const Operation& operation);
[[nodiscard]] bool is_flux_update_correction(const Operation& operation);
/// Corrects `output` for all `terms` at once.
[[nodiscard]] std::unique_ptr<FluxCorrection> create_flux_update_correction(const Program& program, Field output,
                                                                            std::vector<FluxTerm> terms);

}  // namespace nudge::mesh
