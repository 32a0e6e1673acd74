#include "telemetry/timeline.h"

#include "telemetry/run_totals.h"

namespace nudge {

void NodeTimeline::shift_times(Duration offset) {
  for (CounterReading& reading : readings) reading.time += offset;
}

CounterReading TimelineRecorder::accumulate_counters(const CounterReading& counters) {
  const std::optional<CounterReading> earlier = std::exchange(last_counters_, counters);
  if (recent_.empty()) return counters;
  CounterReading reading = recent_.back();
  const Duration interval = counters.time - std::exchange(reading.time, counters.time);
  reading.computed_step = counters.computed_step;
  reading.committed_step = counters.committed_step;
  if (!earlier || interval > kMaxInterval) {
    reading.absent_time += interval;
    return reading;
  }
  reading.task_cpu_time += counters.task_cpu_time - earlier->task_cpu_time;
  reading.migrations += counters.migrations - earlier->migrations;
  reading.tasks_lent += counters.tasks_lent - earlier->tasks_lent;
  for (const auto& [cause, field] : kWaitCauses<Duration>) {
    reading.idle_times.*field += counters.idle_times.*field - earlier->idle_times.*field;
  }
  return reading;
}

void TimelineRecorder::add_reading(const CounterReading& counters) {
  const CounterReading reading = accumulate_counters(counters);
  if (recent_.size() == kRecentCount) recent_.pop_front();
  recent_.push_back(reading);
  if (reading_count_++ % history_stride_ != 0) return;
  if (history_.size() == kMaxHistoryCount) {
    static_assert(kMaxHistoryCount % 2 == 0);
    for (std::size_t index = 1; index < kMaxHistoryCount / 2; ++index) history_[index] = history_[2 * index];
    history_.resize(kMaxHistoryCount / 2);
    history_stride_ *= 2;
  }
  history_.push_back(reading);
}

std::vector<CounterReading> TimelineRecorder::list_readings() const {
  std::vector<CounterReading> readings;
  for (const CounterReading& reading : history_) {
    if (reading.time < recent_.front().time) readings.push_back(reading);
  }
  readings.insert(readings.end(), recent_.begin(), recent_.end());
  return readings;
}

}  // namespace nudge
