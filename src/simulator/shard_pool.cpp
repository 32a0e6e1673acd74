#include "simulator/shard_pool.h"

#include <algorithm>
#include <utility>

namespace nudge {
namespace {

constexpr std::size_t kShardsPerThread = 4;

/// A window takes tens of microseconds, less than a sleep and a wake-up, so this polls before it sleeps.
template <typename Condition>
void wait_until(const Condition& condition) {
  constexpr int kSpinCount = 2000;
  constexpr int kYieldCount = 2000;
  for (std::int64_t attempt = 0; !condition(); ++attempt) {
    if (attempt > kSpinCount + kYieldCount) {
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    } else if (attempt > kSpinCount) {
      std::this_thread::yield();
    }
  }
}

}  // namespace

ShardPool::ShardPool(std::size_t thread_count) : shards_(thread_count * kShardsPerThread) {
  for (std::size_t index = 1; index < thread_count; ++index) {
    threads_.emplace_back([this, index](const std::stop_token& stop) { run_thread(stop, index); });
  }
}

Duration ShardPool::get_next_time() const {
  Duration time = Duration::max();
  for (const Shard& shard : shards_) time = std::min(time, shard.queue.get_next_time());
  return time;
}

std::uint64_t ShardPool::get_event_count() const {
  std::uint64_t event_count = 0;
  for (const Shard& shard : shards_) event_count += shard.queue.get_event_count();
  return event_count;
}

void ShardPool::advance_time(Duration time) {
  for (Shard& shard : shards_) shard.queue.advance_time(time);
}

void ShardPool::run_window(Duration deadline) {
  due_shards_.clear();
  for (Shard& shard : shards_) {
    if (shard.queue.get_next_time() <= deadline) due_shards_.push_back(&shard);
  }
  deadline_ = deadline;
  unfinished_count_ = due_shards_.size();
  for (Shard* shard : due_shards_) shard->is_pending.store(true, std::memory_order_release);
  if (due_shards_.size() > 1) ++window_count_;
  run_pending_shards(0);
  wait_until([this] { return unfinished_count_ == 0; });
  if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
}

void ShardPool::run_thread(const std::stop_token& stop, std::size_t thread_index) {
  std::uint64_t seen_window_count = 0;
  while (!stop.stop_requested()) {
    wait_until([&] { return window_count_ != seen_window_count || stop.stop_requested(); });
    seen_window_count = window_count_;
    run_pending_shards(thread_index);
  }
}

void ShardPool::run_pending_shards(std::size_t thread_index) {
  for (std::size_t offset = 0; offset < shards_.size(); ++offset) {
    Shard& shard = shards_[(thread_index * kShardsPerThread + offset) % shards_.size()];
    if (!shard.is_pending.load(std::memory_order_relaxed) || !shard.is_pending.exchange(false)) continue;
    try {
      shard.queue.accept_posted_events();
      while (shard.queue.run_next_event(deadline_)) {
      }
    } catch (...) {
      const std::scoped_lock lock(exception_mutex_);
      exception_ = std::current_exception();
    }
    --unfinished_count_;
  }
}

}  // namespace nudge
