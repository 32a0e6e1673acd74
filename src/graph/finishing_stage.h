// The StageOutcome of one stage. It checks the application's decision and divides the patch's token.
#pragma once

#include <list>
#include <optional>

#include "graph/patch_execution.h"

namespace nudge {

class FinishingStage final : public StageOutcome {
 public:
  explicit FinishingStage(PatchExecution& execution) : execution_(execution), stage_(execution.get_stage_info()) {}

  [[nodiscard]] const StageInfo& get_stage() const override { return stage_; }
  [[nodiscard]] PatchEditor& get_patch() override { return execution_.state_; }
  [[nodiscard]] std::span<const double> get_reduction(ReductionKey key) const override;
  void end_step() override { decision_ = Decision::kEndStep; }
  void retire() override { decision_ = Decision::kRetire; }
  PatchEditor& spawn(PatchId id) override { return spawned_.emplace_back(id, Token{}); }
  void keep_step() override { execution_.mark_ = std::max(execution_.mark_, StepMark::kKeep); }
  void end_run() override { execution_.mark_ = StepMark::kEnd; }

  /// Returns nothing if another stage follows. Throws Error if the decision would lose a token.
  [[nodiscard]] std::optional<StepEnd> take_step_end();

 private:
  enum class Decision : std::uint8_t { kNextStage, kEndStep, kRetire };

  PatchExecution& execution_;
  StageInfo stage_;
  Decision decision_ = Decision::kNextStage;
  std::list<PatchState> spawned_;  ///< The application holds references to the elements.
};

}  // namespace nudge
