// What the rest of the mesh library needs to know of a particle kernel. src/particles implements it.
#pragma once

#include <utility>
#include <vector>

#include "nudge/mesh.h"

namespace nudge::mesh {

/// In a subcycle, its deposits change their fields only at the end of the substep, after the midpoint halos.
class ParticleOperation {
 public:
  /// Makes a patch with finer neighbors add an estimate of the change of `field`, one of the written_fields, to a dense
  /// array at `offset_bytes` of `block`. Values beyond the end of the block stand for zeros.
  virtual void request_estimate(Field field, BlockId block, std::size_t offset_bytes) = 0;
  /// The blocks that an execution in a subcycle changes, apart from the estimates.
  [[nodiscard]] virtual std::vector<std::pair<BlockId, Lifetime>> list_changed_blocks() const = 0;

 protected:
  ~ParticleOperation() = default;
};

}  // namespace nudge::mesh
