// The kinds of persistent data that a patch holds, and what becomes of each when patches are created or replaced.
// See journal/patch-data.md.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "mesh/stored_layout.h"
#include "mesh/topology.h"

namespace nudge::mesh {

struct PatchStage;
struct Program;

/// A patch and its state, as those who create or replace patches see it.
struct EditedPatch {
  PatchStage& stage;
  PatchEditor& blocks;
};

/// What one of the siblings that coarsen has packed.
struct PackedChild {
  PatchLocation location;
  ConstBytes bytes;
};

/// Sets one kind of data in a patch of a run that --from starts.
using DataConversion = std::function<void(PatchEditor& former, const EditedPatch& patch)>;

class PatchData {
 public:
  virtual ~PatchData() = default;

  /// Before the operations are compiled.
  virtual void reserve_blocks(Program& /*program*/) {}
  /// The persistent blocks that pack_child reads and that a retry restores.
  [[nodiscard]] virtual std::vector<BlockId> list_blocks() const = 0;
  /// Adds what readers and --from must know of the stored blocks.
  virtual void describe_blocks(Configuration& /*configuration*/) const {}

  /// Sets the data of a root patch, or of a child in a setup step, which has been through split_parent.
  virtual void initialize_patch(const EditedPatch& /*patch*/) const {}
  /// Gives `child` its part of the data.
  virtual void split_parent(const EditedPatch& parent, const EditedPatch& child) const = 0;
  /// Returns a multiple of 8 bytes for merge_children.
  [[nodiscard]] virtual std::vector<std::byte> pack_child(const PatchStage& stage, const TaskContext& task) const = 0;
  virtual void merge_children(std::span<const PackedChild> children, PatchEditor& first_child,
                              const EditedPatch& parent) const = 0;
  /// Throws Error if the source's data is unusable.
  [[nodiscard]] virtual DataConversion plan_conversion(const Configuration& former) const = 0;
};

}  // namespace nudge::mesh
