#include "telemetry/timeline.h"

namespace nudge {

void NodeTimeline::shift_times(Duration offset) {
  for (CounterReading& reading : readings) reading.time += offset;
}

void TimelineRecorder::add_reading(const CounterReading& reading) {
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
