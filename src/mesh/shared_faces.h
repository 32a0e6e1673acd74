// Gives two patches of one level equal values on the faces that they share after a regrid.
// See journal/bugs/mesh/regrid-split-shared-faces.md.
//
// A new patch copies them from a neighbor that already has its level. If two neighbors refine together, the upper one
// copies the prolonged faces of the lower one, since their limiters can see different ghost cells.
#pragma once

#include "mesh/refinement_source.h"
#include "mesh/regrid_agreement.h"

namespace nudge::mesh {

/// A patch that coarsens writes the received faces into its fields. One that refines keeps them for copy_to_child.
class ShareFacesOperation final : public Operation {
 public:
  explicit ShareFacesOperation(const RefinementSourceOperation& source) : Operation("share_faces"), source_(source) {}

  void compile(Program& program) override;
  [[nodiscard]] bool can_prefetch() const override { return false; }
  /// The operation_state holds the links over which the patch sends, and those over which it receives.
  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    return !stage.descriptor.operation_state.empty();
  }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;
  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override;

  /// `child` has all prolonged fields of the patch of `stage`.
  void copy_to_child(const PatchStage& stage, const PatchEditor& parent, const PatchStage& child_stage,
                     PatchEditor& child) const;

 private:
  /// Calls function(field, spec) for the fields of the message over `link`.
  template <typename Function>
  void for_each_field(const PatchStage& stage, const Link& link, const Function& function) const;
  [[nodiscard]] LinkSet select_sharing_links(const PatchStage& stage, const PatchEditor& patch, bool is_receiver) const;
  void send_faces(const PatchStage& stage, TaskContext& task) const;
  void receive_faces(const PatchStage& stage, TaskContext& task) const;

  const RefinementSourceOperation& source_;
  std::vector<Field> fields_;  ///< The persistent face fields.
  BlockId plan_block_ = 0;
  BlockId faces_block_ = 0;
  TaskType send_task_ = 0;
  TaskType receive_task_ = 0;
};

}  // namespace nudge::mesh
