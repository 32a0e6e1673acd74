// The indices that user code may access, and the diagnosis of those that it may not.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <memory>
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

  const FieldSpec* field = nullptr;  ///< Null for the fluxes along axis 2 in 2D.
  /// An interior task's cells. For any other task, the cells of all interior tasks, which are the only ones it lacks.
  Box interior_box;
  bool is_output = false;
  bool has_ghosts = false;  ///< The kernel declared the field with reads.
  bool is_interior_task = false;
  bool is_single_component = false;  ///< The view is from read_component.
};

/// The limits of an array that covers `box`, which consists of the cells of a region and `margins`.
[[nodiscard]] detail::IndexLimits get_table_limits(const Box& box, const Margins& margins);

/// While it exists, the output views that this thread creates report each valid access outside a speculative loop.
class OutputAccessObserver {
 public:
  /// Must not throw.
  using Callback = std::function<void(const FieldSpec& field, const Index& index, int component)>;

  explicit OutputAccessObserver(Callback callback);
  OutputAccessObserver(const OutputAccessObserver&) = delete;
  OutputAccessObserver& operator=(const OutputAccessObserver&) = delete;
  ~OutputAccessObserver();

  [[nodiscard]] static bool is_active();

 private:
  Callback callback_;
};

/// The number of values before and after an array with these strides that a speculative loop may read.
[[nodiscard]] std::ptrdiff_t count_margin_values(std::ptrdiff_t row_stride, std::ptrdiff_t plane_stride);

/// Copies `box` of `view` to `storage`, with the same strides and alignment, and with margins that contain every read
/// of a speculative loop.
[[nodiscard]] InputView copy_with_margins(InputView view, const Box& box, std::unique_ptr<double[]>& storage);

/// Returns false if `function` has noted a violation or thrown an error. Its effects must then be discarded.
[[nodiscard]] bool try_speculative_run(absl::FunctionRef<void()> function);

/// Runs the speculative loops of one kernel, and its exact loops if those fail. See mesh_index_limits.h. The two copies
/// of a loop may round differently, as with a vector exp, so the choice depends on nothing but the task's inputs.
class SpeculationControl {
 public:
  /// Calls `function` a second time if the speculative call has failed. It must then discard the first one's effects.
  void run_kernel(const std::function<void(bool is_speculative)>& function);
  /// True if a speculative call needs its inputs from copy_with_margins, because an offset may be invalid.
  [[nodiscard]] bool needs_margins() const { return state_ != State::kPassed; }

 private:
  enum class State : std::uint8_t { kUntested, kPassed, kFailed };

  std::atomic<State> state_ = State::kUntested;
};

}  // namespace nudge::mesh
