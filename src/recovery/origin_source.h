// The source of a run that was started with --from. It stands in for storage until the run's first own commit.
#pragma once

#include <optional>
#include <vector>

#include "consensus/run_origin.h"
#include "graph/patch_state.h"
#include "storage/storage.h"

namespace nudge {

/// The methods block, are thread-safe, and throw Error.
class OriginSource {
 public:
  /// The records that this node offers: those of `share`, or all if its source is the directory of one node.
  [[nodiscard]] virtual std::vector<RecordSummary> list_records(const RunOrigin& origin,
                                                                const std::optional<PatchRange>& share) = 0;
  /// After list_records. False if this node has only its own records, or none. Does not block.
  [[nodiscard]] virtual bool can_list_shares() const = 0;
  /// Reads a record that was listed, and converts it for this application.
  [[nodiscard]] virtual PatchState load_patch(PatchId patch) = 0;

 protected:
  ~OriginSource() = default;
};

}  // namespace nudge
