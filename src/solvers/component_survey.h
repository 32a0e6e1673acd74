// Separate limiters are of second order, but lose the linear relations between components. So the solves and sums on
// the components of one field first test whether there are any. See journal/solved-components.md.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

enum class ComponentRelation : std::uint8_t {
  kNone,     ///< Each component is constant, a multiple of another one, or independent of all others.
  kOffset,   ///< As kNone, but one is a multiple of another plus a constant, as u and 1 - u.
  kGeneral,  ///< Any other relation, or an is_admissible that the components' ranges do not imply.
};

/// `products` has the lower triangle, by rows, of the inner products of a constant 1 and the components.
[[nodiscard]] ComponentRelation classify_components(std::span<const double> products, std::size_t component_count);

/// Precedes a solve or a sum, and has no tasks unless that selects a field.
class ComponentSurvey final : public Operation {
 public:
  ComponentSurvey() : Operation("survey_components") {}

  /// While `program` is compiled.
  void select_field(Program& program, Field field);
  [[nodiscard]] bool has_tasks(const PatchStage& /*stage*/) const override { return !accesses.read_fields.empty(); }
  [[nodiscard]] bool can_prefetch() const override { return false; }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;

  /// Equal on all patches. kGeneral if this step has skipped the survey.
  [[nodiscard]] ComponentRelation get_relation(const PatchEditor& patch) const;

 private:
  [[nodiscard]] const FieldSpec& get_spec(const PatchStage& stage) const {
    return stage.program.fields[accesses.read_fields.front().index];
  }
  void contribute_products(const PatchStage& stage, TaskContext& task) const;
  void store_relation(const PatchStage& stage, TaskContext& task) const;

  TaskType contribute_task_ = 0;
  TaskType store_task_ = 0;
  BlockId relation_block_ = 0;
};

}  // namespace nudge::mesh
