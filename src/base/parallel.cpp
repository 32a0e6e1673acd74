#include "base/parallel.h"

#include <algorithm>

namespace nudge {

ThreadTeam::ThreadTeam(std::size_t thread_count)
    : thread_count_(std::max<std::ptrdiff_t>(thread_count, 1)), barrier_(thread_count_) {}

ThreadTeam::~ThreadTeam() {
  body_ = nullptr;
  // Also arrives for the threads that never started.
  static_cast<void>(barrier_.arrive(thread_count_ - std::ssize(threads_)));
}

void ThreadTeam::run_loop(std::size_t count, const LoopBody& body) {
  while (std::ssize(threads_) + 1 < thread_count_) {
    threads_.emplace_back([this] {
      const BufferCache buffer_cache;
      for (barrier_.arrive_and_wait(); body_ != nullptr; barrier_.arrive_and_wait()) run_indices();
    });
  }
  body_ = &body;
  count_ = count;
  next_index_ = 0;
  errors_.clear();
  barrier_.arrive_and_wait();
  run_indices();
  if (!errors_.empty()) std::rethrow_exception(errors_.begin()->second);
}

void ThreadTeam::run_indices() {
  for (std::size_t index = next_index_++; index < count_; index = next_index_++) {
    try {
      (*body_)(index);
    } catch (...) {
      const std::lock_guard lock(error_mutex_);
      errors_[index] = std::current_exception();
      next_index_ = count_;
    }
  }
  barrier_.arrive_and_wait();
}

void run_in_parallel(std::size_t thread_count, std::size_t count, const LoopBody& body) {
  ThreadTeam(std::min(thread_count, count)).run_loop(count, body);
}

}  // namespace nudge
