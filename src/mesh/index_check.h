// The indices that user code may access, and the diagnosis of those that it may not.
#pragma once

#include <string>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// What one task may access through one view.
struct AccessRule {
  [[nodiscard]] bool allows_index(const Index& index) const;
  /// The result refers to this rule.
  [[nodiscard]] detail::IndexLimits get_limits() const;
  /// Names the field, the index and the remedy.
  [[nodiscard]] std::string describe_violation(const Index& index, int component) const;

  const FieldSpec* field = nullptr;
  /// An interior task's cells. For any other task, the cells of all interior tasks, which are the only ones it lacks.
  Box interior_box;
  bool is_output = false;
  bool has_ghosts = false;  ///< The kernel declared the field with reads.
  bool is_interior_task = false;
};

}  // namespace nudge::mesh
