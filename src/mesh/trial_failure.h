// The operators of an implicit step also get trial states, which can be invalid. A solve among them then records its
// error here and continues with valid operands, and the implicit step repeats its attempt with a shorter dt.
#pragma once

#include <fmt/format.h>

#include <array>
#include <string_view>

#include "mesh/program.h"

namespace nudge::mesh {

/// The start of the control block of an iteration.
struct TrialFailure {
  [[nodiscard]] bool has_error() const { return message.front() != 0; }

  std::array<char, 512> message{};  ///< Null-terminated.
};

/// The control block of the implicit step or Krylov solve whose operators have `loop_depth`.
[[nodiscard]] inline BlockId reserve_iteration_control(Program& program, int loop_depth) {
  return program.reserve_block(fmt::format("control of the iteration at depth {}", loop_depth - 1));
}

/// Keeps the first error. `task` must write `control_block`.
inline void record_trial_failure(TaskContext& task, BlockId control_block, std::string_view message) {
  TrialFailure& failure = view_as<TrialFailure>(task.write_block(control_block).first(sizeof(TrialFailure))).front();
  if (!failure.has_error()) message.copy(failure.message.data(), failure.message.size() - 1);
}

}  // namespace nudge::mesh
