// The indices that user code may access, and the diagnosis of those that it may not.
#pragma once

#include <atomic>
#include <functional>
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

/// Decides whether the loops of one kernel may be speculative. That changes no result. See mesh_index_limits.h.
class SpeculationControl {
 public:
  /// Calls `function` a second time if a speculative call has failed. It must then discard the first one's effects.
  void run_kernel(const std::function<void(bool is_speculative)>& function);

 private:
  /// The first call is exact, so that an offset which is always wrong never reads memory.
  enum class State : std::uint8_t { kUntested, kSpeculative, kExact };

  std::atomic<State> state_ = State::kUntested;
};

}  // namespace nudge::mesh
