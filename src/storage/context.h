// What the parts of one node's storage share.
#pragma once

#include "collective/tree.h"
#include "storage/retention.h"
#include "storage/storage.h"
#include "storage/timeout_disk.h"
#include "storage/write_limits.h"

namespace nudge {

struct StorageContext {
  Platform platform;
  Messenger& messenger;
  ControlPlane& control;
  NodeCounters& counters;
  std::unique_ptr<TimeoutDisk> archive;  ///< platform.archive with a timeout, for writing it.
  WaitObserver* wait_observer = nullptr;
  std::function<BlockLayout(BlockId)> get_block_layout;
  SyncCallbacks sync_callbacks;
  std::function<bool(NodeId)> is_late = [](NodeId) { return false; };
  ViewPointer view;  ///< Null before the first view.
  TreePosition tree;
  Step committed_step;
  Step durable_step;   ///< Of the last commit or checkpoint. Recovery starts there. See is_recomputing.
  Step verified_step;  ///< In a recomputation: the last commit up to durable_step. A resume starts there.
  StoredSteps stored_steps;
  Retention retention;

  [[nodiscard]] bool is_root() const { return view && !tree.parent; }
  /// The steps after durable_step up to committed_step are lost, and are being computed again.
  [[nodiscard]] bool is_recomputing() const { return durable_step < committed_step; }
  /// For a segment of `writer` with the checkpoint of `step`.
  [[nodiscard]] bool is_checkpoint_obsolete(Step step, NodeId writer) const {
    // An earlier attempt of a recomputation may have stored other values.
    const bool is_abandoned = is_recomputing() && step > durable_step && view && !view->find_rank(writer);
    return step < durable_step || step == committed_step || is_abandoned;
  }
  [[nodiscard]] WriteLimits get_write_limits() const {
    return choose_write_limits(platform.executor.get_worker_count());
  }
  [[nodiscard]] bool has_run_ended() const {
    const RunState state = control.get_status().state;
    return state == RunState::kFinished || state == RunState::kFailed;
  }
  /// Null if `id` is not a member.
  [[nodiscard]] const Member* find_member(NodeId id) const {
    const std::optional<Rank> rank = view ? view->find_rank(id) : std::nullopt;
    return rank ? &view->get_members()[*rank] : nullptr;
  }
  /// Returns a function that calls `callback` only while the current epoch lasts.
  template <typename Callback>
  [[nodiscard]] auto bind_to_epoch(Callback callback) const {
    return [this, epoch = view->get_epoch(), callback = std::move(callback)](auto&&... arguments) {
      if (view->get_epoch() == epoch) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }
  template <typename... Arguments>
  void log(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    platform.process.log(level, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

}  // namespace nudge
