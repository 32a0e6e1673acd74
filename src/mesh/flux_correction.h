// Replaces the flux through a coarse patch's face by the average of its finer neighbors' fluxes. At a connection
// with a transform, patches of one level also compute different fluxes, and that of the upper face is used by both.
// A cell that the replacement would make inadmissible keeps its own fluxes, and returns the difference to the senders.
// So does a patch that cannot keep a sign after the stages of a subcycle.
// See journal/bugs/mesh/inadmissible-values.md.
#pragma once

#include <array>
#include <bitset>

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// The shapes of the fluxes of `state`, by axis.
[[nodiscard]] std::vector<FieldSpec> create_flux_specs(const Program& program, Field state);
/// By 2 * axis + is_upper: the faces that the patch shares with another level, or over a connection with a transform.
[[nodiscard]] std::bitset<6> find_corrected_faces(const PatchStage& stage);

/// The faces that a patch shares with one neighbor, and the cells beside them.
class LinkFaces {
 public:
  LinkFaces(const PatchStage& stage, const Link& link, std::span<const FieldSpec> fluxes);

  [[nodiscard]] Index get_cell(const Index& face) const { return shift_index(face, axis, is_upper ? -1 : 0); }
  [[nodiscard]] Box get_cells() const { return shift_box(box, get_cell({})); }
  /// Changes `state` as if the fluxes had been larger by `excess`.
  void add_fluxes(const FieldSpec& spec, const PatchGeometry& geometry, const OutputView& excess,
                  const OutputView& state) const;

  int axis;
  bool is_upper;
  Box box;
};

enum class FluxRole : std::uint8_t { kNone, kSender, kReceiver };

[[nodiscard, gnu::always_inline]] inline FluxRole get_flux_role(const PatchStage& stage, const Link& link) {
  if (!link.is_face()) return FluxRole::kNone;
  if (link.is_finer()) return FluxRole::kReceiver;
  if (link.is_coarser()) return FluxRole::kSender;
  if (stage.program.topology.find_transform(stage.get_location(), link) == nullptr) return FluxRole::kNone;
  return link.direction[link.get_face_axis()] > 0 ? FluxRole::kSender : FluxRole::kReceiver;
}

/// Sends `fluxes`, which are valid on the faces of `link`, at the resolution of the receiver.
void send_link_fluxes(const PatchStage& stage, TaskContext& task, const Link& link, MessageTag tag,
                      const FieldSpec& flux, const InputView& fluxes);
/// Returns such a `message` in the frame of the patch, on `faces`. The view may refer to `storage`.
[[nodiscard]] InputView view_link_fluxes(const PatchStage& stage, const Link& link, const LinkFaces& faces, Field state,
                                         const FieldSpec& flux, ConstBytes message, std::vector<double>& storage);

class FluxCorrection : public Operation {
 public:
  FluxCorrection(const Program& program, Field state);

  void compile(Program& program) override;
  [[nodiscard]] bool has_tasks(const PatchStage& stage) const final {
    // A stage field is usually dead after the last stage of a substep.
    return !contains_handle(dead_fields, state_) && find_corrected_faces(stage).any();
  }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const final;
  [[nodiscard]] bool can_prefetch() const final { return false; }

  /// Set for the stages of a subcycle. See component_signs.h.
  bool follows_stages = false;

 private:
  virtual void declare_flux_reads(StageBuilder& builder) const = 0;
  /// The time-integrated fluxes, valid at least on that face of the patch.
  [[nodiscard]] virtual InputView read_fluxes(const PatchStage& stage, const TaskContext& task, const FieldSpec& flux,
                                              bool is_upper) const = 0;

  [[nodiscard]] MessageChannel get_channel(const PatchStage& stage, int fine_substep) const;
  [[nodiscard]] int count_fine_substeps(const Link& link) const {
    return scope.is_in_subcycle && link.is_finer() ? 2 : 1;
  }
  /// True if a receiver answers with the fluxes that it rejects.
  [[nodiscard]] bool can_reject(const Program& program) const;
  void send_fluxes(const PatchStage& stage, TaskContext& task) const;
  /// The flux over `link` minus the patch's own, on the faces that it covers. Stored in `storage`.
  [[nodiscard]] OutputView compute_excess(const PatchStage& stage, const TaskContext& task, const Link& link,
                                          std::vector<double>& storage) const;
  void apply_fluxes(const PatchStage& stage, TaskContext& task) const;
  /// True if the patch gets a message over `link` with the fluxes that its neighbor has rejected.
  [[nodiscard]] bool awaits_rejection(const PatchStage& stage, const Link& link) const;
  [[nodiscard]] MessageTag get_rejection_tag(const PatchStage& stage, const Link& link) const {
    return get_channel(stage, count_fine_substeps(link) - 1).get_send_tag(link);
  }
  void apply_rejected_fluxes(const PatchStage& stage, TaskContext& task) const;

  Field state_;
  std::vector<FieldSpec> fluxes_;
  TaskType send_task_ = 0;
  TaskType apply_task_ = 0;
  TaskType rejection_task_ = 0;
};

}  // namespace nudge::mesh
