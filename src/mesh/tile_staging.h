// Gives a flux function its inputs one tile at a time, so that they stay in the cache and the next tile loads while it
// computes. See journal/mesh-staging.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <span>

#include "mesh/halo.h"

namespace nudge::mesh {

/// Copies the halo_fields of one task to *windows*, which cover a tile and halo_width cells around it.
class TileStaging {
 public:
  /// Invalidates this thread's earlier object. The operation of `stage` must have passed TileStagingControl.
  TileStaging(const PatchStage& stage, const TaskContext& task, const HaloExchange& exchange, const Index& tile_shape);

  /// One view per field, which stage_tile changes.
  [[nodiscard]] std::span<const InputView> get_views() const;
  void stage_tile(const Box& tile);
  /// Calls `function` for each part of an array that stage_tile reads if `tile` comes next.
  void for_each_source(const Box& tile, absl::FunctionRef<void(const InputView&, const Box&)> function) const;

 private:
  [[nodiscard]] const FieldSpec& get_spec(std::size_t slot) const { return specs_[fields_[slot].index]; }
  [[nodiscard]] InputView view_patch(std::size_t slot) const;
  /// The part of the window of `tile` that the current window lacks.
  [[nodiscard]] Box get_missing_box(const FieldSpec& field, const Box& tile) const;

  const PatchStage& stage_;
  const TaskContext& task_;
  std::span<const Field> fields_;
  std::span<const FieldSpec> specs_;
  std::span<const ReceivedHalo> halos_;
  Index tile_shape_;
  Box tile_;
};

/// The limits of a window: any access but a valid constant offset in a loop of the region fails a speculative run.
[[nodiscard]] detail::IndexLimits get_window_limits(const detail::IndexLimits& patch_limits);

/// Decides which tasks of one flux update use TileStaging. That changes no result. Thread-safe.
class TileStagingControl {
 public:
  /// Until this is called, no task is selected.
  void consider_operation(const Program& program, const Operation& operation);
  [[nodiscard]] bool select_task(const PatchStage& stage) const;
  /// Calls `run_by_tiles`, and then `run_on_patch` if that has left its windows or is the first such call. Both must
  /// set all of `output`.
  void run_kernel(ConstBytes output, absl::FunctionRef<void()> run_by_tiles, absl::FunctionRef<void()> run_on_patch);

 private:
  enum class State : std::uint8_t { kDisabled, kUntested, kEnabled };

  std::atomic<State> state_ = State::kDisabled;
};

}  // namespace nudge::mesh
