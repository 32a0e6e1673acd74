// Virtual time.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/ids.h"

namespace nudge {

/// Runs callbacks in the order of their times, and equal times in the order of scheduling.
class EventQueue {
 public:
  /// Since the start of the simulation.
  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] std::uint64_t get_scheduled_count() const { return next_sequence_; }

  /// A `time` in the past means now.
  void schedule_at(Duration time, std::function<void()> callback);
  /// Runs the next event if it is due by `deadline`. Otherwise advances to `deadline` and returns false.
  bool run_next_event(Duration deadline);

 private:
  struct Entry {
    Duration time;
    std::uint64_t sequence;
    std::size_t slot_index;
    bool operator>(const Entry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  Duration time_{};
  std::uint64_t next_sequence_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<std::function<void()>> slots_;
  std::vector<std::size_t> free_slot_indexes_;
};

}  // namespace nudge
