// The first steps after --from await lagged results of the source, which planned for its own regrids and its own lag.
// The descriptor counts the regrids that such a result has no allowance for, so the counts also survive a resume.
#pragma once

#include <optional>
#include <vector>

#include "mesh/descriptor.h"
#include "mesh/stored_layout.h"

namespace nudge::mesh {

/// Records how each minimum and maximum allows for regrids.
void add_regrid_allowances(const Program& program, Configuration& configuration);

/// What the configuration of a source says about the lagged results that `program` awaits from it.
class InheritedReductions {
 public:
  InheritedReductions(const Program& program, const Configuration& former);

  /// A conversion does not know its step, so this leaves the inputs of plan_inherited_reductions in `descriptor`.
  void convert_descriptor(const Descriptor& stored, Descriptor& descriptor) const;

 private:
  struct Match {
    std::size_t index;
    std::size_t former_index;
    int allowance_step_count;  ///< The source's results allow for its regrids in this many steps.
  };

  std::vector<Match> matches_;
  std::optional<RegridSchedule> source_schedule_;  ///< Set if the schedule or an allowance has changed.
};

/// Makes plan_inherited_reductions throw Error for a converted patch if its first step is a setup step.
void forbid_setup_step(Cursor& cursor);

/// Sets the unplanned_regrids of a patch whose cursor has_source_schedule, and clears the cursor. Throws Error if they
/// depend on options that the source does not record.
void plan_inherited_reductions(PatchStage& stage);

}  // namespace nudge::mesh
