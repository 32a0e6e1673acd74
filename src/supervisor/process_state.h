// What outlives the incarnations of one node's process.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "membership/control_plane.h"
#include "node/incident_log.h"
#include "platform/process_image.h"
#include "supervisor/process_timeouts.h"
#include "supervisor/restart_policy.h"
#include "supervisor/stop_heartbeat.h"
#include "supervisor/stop_signal.h"
#include "telemetry/telemetry.h"

namespace nudge {

/// What is also passed to a new process image, which ends suspended and hung threads.
struct ImageState {
  [[nodiscard]] std::unique_ptr<Reexecution> prepare_reexecution() const;

  TimePoint start_time = std::chrono::steady_clock::now();
  Epoch first_epoch;  ///< From find_first_epoch, at the first view of any incarnation.
  Duration rejoin_delay{};
  std::vector<Incident> incidents;  ///< Those that ended earlier images.
};

struct ProcessState : ImageState {
  /// Takes over the ImageState of the previous image, if there was one.
  ProcessState();

  /// Throws Error.
  [[noreturn]] void reexecute_program() const;

  ProcessTimeouts timeouts;
  bool is_reexecuted = false;  ///< Until the first view of this process image.
  StopSignalLatch signal_latch;
  StopHeartbeat stop_heartbeat;            ///< Runs once stop_reason or end_status is set.
  std::optional<std::string> stop_reason;  ///< Set once a signal or the wall time has asked for a stop.
  /// The end of the run as an incarnation has seen it, and that incarnation's measurements.
  std::optional<RunStatus> end_status;
  RunTotals end_totals;
  std::optional<TelemetryHandover> telemetry_handover;
  std::optional<Duration> setup_time;  ///< From the start of the process to the first telemetry of this image.
  PauseMeter pause_meter;
  bool is_archive_settled = false;  ///< The cluster has completed the archive, or has given up.
};

}  // namespace nudge
