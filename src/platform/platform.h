// Everything through which a node touches the world.
//
// Threading: a node is a single-threaded state machine. Every callback of these interfaces runs under one node lock,
// and every call to them is made under it. Only Job::run is outside the lock. The owner of a platform stops all
// callbacks before it destroys the node, so callbacks may capture pointers to the node's components.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "platform/clock.h"
#include "platform/disk.h"
#include "platform/executor.h"
#include "platform/network.h"

namespace nudge {

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarning, kError };

enum class ExitCode : std::uint8_t {
  kFinished = 0,
  kFailed = 1,
  kResumable = 75,  ///< Stopped at a committed step before the last one.
};

class Process {
 public:
  virtual ~Process() = default;

  /// This incarnation.
  [[nodiscard]] virtual NodeId get_node_id() const = 0;
  /// Seeded in the simulator.
  [[nodiscard]] virtual std::uint64_t generate_random() = 0;
  /// Of all threads since this incarnation started.
  [[nodiscard]] virtual Duration get_cpu_time() const = 0;
  [[nodiscard]] virtual std::uint64_t get_peak_rss_bytes() const = 0;
  /// Returns the durations of the intervals since the previous call in which the host did not run this process, whether
  /// it had work or not. The first call starts the measurement.
  [[nodiscard]] virtual std::vector<Duration> take_stalls() = 0;
  virtual void log(LogLevel level, const std::string& message) = 0;

  /// After the current callback, drops all soft state and starts a new incarnation on the same disk and address.
  virtual void restart() = 0;
  /// After the current callback, flushes the links and ends the process.
  virtual void exit(ExitCode code, const std::string& reason) = 0;
};

struct Platform {
  Clock& clock;
  Network& network;
  Disk& disk;
  Executor& executor;
  Process& process;
  Disk* archive = nullptr;  ///< The --archive directory, shared by all nodes.
};

}  // namespace nudge
