// A function that can be suspended, for a simulated worker that blocks inside a job.
#pragma once

#include <functional>
#include <memory>

namespace nudge {

/// Runs on a pooled thread, so that it has its own thread-local variables as a real worker does. Only it or its caller
/// runs at any time, which keeps a simulation deterministic.
class Coroutine {
 public:
  /// `body` does not throw, and starts at the first call of resume.
  explicit Coroutine(std::function<void()> body);
  /// The body must have returned.
  ~Coroutine();

  /// Runs the body until it calls suspend or returns. Returns true in the latter case.
  bool resume();
  /// From inside the body.
  void suspend();

 private:
  class Thread;

  std::unique_ptr<Thread> thread_;
};

}  // namespace nudge
