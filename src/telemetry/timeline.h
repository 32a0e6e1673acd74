// One node's counters over time, in bounded memory.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/counters.h"

namespace nudge {

/// Cumulative values, so that dropping a reading loses resolution and no time.
struct CounterReading {
  Duration time{};
  Duration task_cpu_time{};
  IdleTimes idle_times;
  std::uint64_t migrations = 0;
  Step computed_step;
  Step committed_step;
  Duration absent_time{};  ///< During which the node was frozen or no member.
  std::uint64_t tasks_lent = 0;
  NUDGE_FIELDS(time, task_cpu_time, idle_times, migrations, computed_step, committed_step, absent_time, tasks_lent)
};

struct NodeTimeline {
  std::string name;
  std::uint32_t worker_count = 1;
  std::vector<CounterReading> readings;  ///< Oldest first.

  void shift_times(Duration offset);
  NUDGE_FIELDS(name, worker_count, readings)
};

/// Keeps the newest readings, and an evenly spaced subset of all since the first.
class TimelineRecorder {
 public:
  static constexpr std::size_t kRecentCount = 62;
  static constexpr std::size_t kMaxHistoryCount = 200;
  /// A longer interval between readings means that the process was frozen. It counts as absent_time.
  static constexpr Duration kMaxInterval = std::chrono::seconds(3);

  void add_reading(const CounterReading& counters);
  /// The counters start anew with the next reading, and the time up to it counts as absent_time.
  void begin_incarnation() { last_counters_.reset(); }
  /// Oldest first.
  [[nodiscard]] std::vector<CounterReading> list_readings() const;

 private:
  [[nodiscard]] CounterReading accumulate_counters(const CounterReading& counters);

  std::optional<CounterReading> last_counters_;
  std::deque<CounterReading> recent_;
  std::vector<CounterReading> history_;  ///< Every history_stride_-th reading.
  std::uint64_t history_stride_ = 1;
  std::uint64_t reading_count_ = 0;
};

}  // namespace nudge
