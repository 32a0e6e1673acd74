// Virtual time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <mutex>
#include <queue>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace nudge {

struct Event {
  Duration time;
  std::uint64_t sequence;  ///< Unique. Orders the events of equal time.
  std::function<void()> callback;
};

/// The pending events of some machines. One thread at a time runs it.
class alignas(64) EventQueue {
 public:
  /// Since the start of the simulation.
  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }
  /// Duration::max() if there is no event. Only while no thread runs or posts to this queue.
  [[nodiscard]] Duration get_next_time() const;

  void push_event(Event event);
  /// May be called from any thread. The event counts from the next call of accept_posted_events.
  void post_event(Event event);
  void accept_posted_events();
  /// Runs the next event if it is due by `deadline`. Otherwise advances to `deadline` and returns false.
  bool run_next_event(Duration deadline);
  /// No event may be due before `time`.
  void advance_time(Duration time) { time_ = std::max(time_, time); }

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
  std::uint64_t event_count_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<std::function<void()>> slots_;
  std::vector<std::size_t> free_slot_indexes_;
  alignas(64) std::mutex posted_mutex_;
  std::vector<Event> posted_events_;
  Duration earliest_posted_time_ = Duration::max();
};

/// One machine's access to its queue. Events of equal time run in the order of their timelines' indexes, then in the
/// order of scheduling, so a machine sees the same order however the machines are spread over queues.
class Timeline {
 public:
  Timeline(EventQueue& queue, std::uint64_t index) : queue_(queue), next_sequence_(index << 40U) {}

  [[nodiscard]] Duration get_time() const { return queue_.get_time(); }
  /// A `time` in the past means now.
  void schedule_at(Duration time, std::function<void()> callback) {
    queue_.push_event({std::max(time, get_time()), next_sequence_++, std::move(callback)});
  }
  /// From inside an event, `time` must be at least the simulation's lookahead in the future.
  void schedule_on(Timeline& destination, Duration time, std::function<void()> callback) {
    if (&destination.queue_ == &queue_) return schedule_at(time, std::move(callback));
    destination.queue_.post_event({time, next_sequence_++, std::move(callback)});
  }

 private:
  EventQueue& queue_;
  std::uint64_t next_sequence_;
};

}  // namespace nudge
