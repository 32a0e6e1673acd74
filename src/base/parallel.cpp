#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/buffer_cache.h"

namespace nudge {

void run_in_parallel(std::size_t thread_count, std::size_t count, const std::function<void(std::size_t)>& body) {
  std::atomic<std::size_t> next_index = 0;
  std::mutex mutex;
  std::map<std::size_t, std::exception_ptr> errors;
  const auto run_indices = [&] {
    const BufferCache buffer_cache;
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      try {
        body(index);
      } catch (...) {
        const std::lock_guard lock(mutex);
        errors[index] = std::current_exception();
        next_index = count;
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(thread_count, count)) threads.emplace_back(run_indices);
    run_indices();
  }
  if (!errors.empty()) std::rethrow_exception(errors.begin()->second);
}

}  // namespace nudge
