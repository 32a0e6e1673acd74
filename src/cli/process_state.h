// What outlives the incarnations of one node's process.
#pragma once

#include <optional>
#include <string>

#include "cli/stop_signal.h"
#include "membership/control_plane.h"
#include "telemetry/run_totals.h"

namespace nudge {

struct ProcessState {
  /// Takes over the state that reexecute_program has passed on, if any.
  ProcessState();

  /// Starts the next incarnation in a new process image, which ends suspended and hung threads. Throws Error.
  [[noreturn]] void reexecute_program() const;

  // These are passed to a new process image.
  TimePoint start_time = std::chrono::steady_clock::now();
  Epoch first_epoch;  ///< Of the first view of any incarnation.
  Duration rejoin_delay{};

  bool is_reexecuted = false;  ///< Until the first view of this process image.
  StopSignalLatch signal_latch;
  std::optional<std::string> stop_reason;  ///< Set once a signal or the wall time has asked for a stop.
  /// The end of the run as an incarnation has seen it, and that incarnation's measurements.
  std::optional<RunStatus> end_status;
  RunTotals end_totals;
  bool is_archive_settled = false;  ///< The cluster has completed the archive, or has given up.
};

}  // namespace nudge
