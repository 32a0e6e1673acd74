// Evaluates a function in copies of the process as it was at an earlier time.
#pragma once

#include <sys/types.h>

#include <functional>
#include <mutex>

#include "base/buffer.h"

namespace nudge {

/// Forks a server when it is constructed. The server forks a child for each request, so no request sees static or
/// thread-local state that was written after the construction.
class ForkServer {
 public:
  using Predicate = std::function<bool(const BufferChain& request)>;

  /// Throws Error if the process cannot fork.
  explicit ForkServer(const Predicate& predicate);
  ForkServer(const ForkServer&) = delete;
  ForkServer& operator=(const ForkServer&) = delete;
  ~ForkServer();

  /// Also false if the predicate throws, exits or crashes. Thread-safe. Throws Error if the server has ended.
  [[nodiscard]] bool evaluate_request(const BufferChain& request);

 private:
  std::mutex mutex_;
  int socket_ = -1;
  pid_t server_pid_ = 0;
};

}  // namespace nudge
