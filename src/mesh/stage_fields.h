// The input or output of a Runge-Kutta stage holds the same quantity as its state, so it inherits the state's options.
// See journal/bugs/mesh/stage-fields.md.
#pragma once

#include <map>
#include <vector>

#include "nudge/mesh_options.h"

namespace nudge::mesh {

struct Program;

class StageFields {
 public:
  /// Records that `stage` is the input or output of a flux update of `state`.
  void add_stage(Field stage, Field state);
  /// Gives each stage field the options that it leaves at their defaults. Throws Error if that is ambiguous.
  void inherit_options(Program& program) const;
  /// Extends the connection transforms of `options` from a state to its stages. The result refers to this object.
  [[nodiscard]] MeshOptions redirect_transforms(MeshOptions options) const;
  /// The fields from which `stage` derives, directly or through other stages, and that derive from no other.
  [[nodiscard]] std::vector<Field> list_original_states(Field stage) const;

 private:
  std::map<std::uint32_t, std::vector<Field>> states_;  ///< By the index of the stage field.
};

}  // namespace nudge::mesh
