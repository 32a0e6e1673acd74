// The services that the compute side of a node uses.
#pragma once

#include "base/counters.h"
#include "engine/trace_recorder.h"
#include "membership/control_plane.h"
#include "nudge/core.h"
#include "platform/platform.h"
#include "storage/storage.h"
#include "transport/messenger.h"

namespace nudge {

class WaitMeter;

struct EngineContext {
  const Platform& platform;
  Messenger& messenger;
  const Application& application;
  ControlPlane& control;
  Storage& storage;
  NodeCounters& counters;
  TraceRecorder& trace;
  WaitMeter& wait_meter;
  std::uint64_t resident_traffic_bytes = 0;  ///< See RetainedTraffic.
  std::uint64_t memory_budget_bytes = 0;     ///< See BalancerContext.
};

}  // namespace nudge
