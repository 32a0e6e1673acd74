// Parallel loops for offline work. Nodes use their Executor instead.
#pragma once

#include <atomic>
#include <barrier>
#include <cstddef>
#include <exception>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/buffer_cache.h"

namespace nudge {

using LoopBody = std::function<void(std::size_t index)>;

/// Keeps its threads between loops, and with them their buffers. Only the thread that created it may use it.
class ThreadTeam {
 public:
  /// `thread_count` includes the calling thread.
  explicit ThreadTeam(std::size_t thread_count);
  ThreadTeam(const ThreadTeam&) = delete;
  ThreadTeam& operator=(const ThreadTeam&) = delete;
  ~ThreadTeam();

  /// Calls `body` for each index below `count`, and rethrows the exception of the lowest index. The first call starts
  /// the threads.
  void run_loop(std::size_t count, const LoopBody& body);

 private:
  void run_indices();

  BufferCache buffer_cache_;
  std::ptrdiff_t thread_count_;
  std::barrier<> barrier_;
  const LoopBody* body_ = nullptr;  ///< Null stops the threads.
  std::size_t count_ = 0;
  std::atomic<std::size_t> next_index_ = 0;
  std::mutex error_mutex_;
  std::map<std::size_t, std::exception_ptr> errors_;
  std::vector<std::jthread> threads_;
};

/// Runs one loop on a new ThreadTeam.
void run_in_parallel(std::size_t thread_count, std::size_t count, const LoopBody& body);

}  // namespace nudge
