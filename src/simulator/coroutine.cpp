#include "simulator/coroutine.h"

#include <semaphore.h>

#include <thread>
#include <vector>

#include "base/check.h"

namespace nudge {
namespace {

/// std::binary_semaphore spins and yields before it sleeps, which is slow on a loaded host.
class Semaphore {
 public:
  Semaphore() { sem_init(&semaphore_, 0, 0); }
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;
  ~Semaphore() { sem_destroy(&semaphore_); }

  void release() { sem_post(&semaphore_); }
  void acquire() {
    while (sem_wait(&semaphore_) != 0) continue;
  }

 private:
  sem_t semaphore_{};
};

}  // namespace

class Coroutine::Thread {
 public:
  Thread() : thread_([this] { run_bodies(); }) {}
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;
  ~Thread() { resumption.release(); }

  /// The idle threads of the calling thread.
  static std::vector<std::unique_ptr<Thread>>& get_pool() {
    thread_local std::vector<std::unique_ptr<Thread>> pool;
    return pool;
  }

  std::function<void()> body;  ///< Empty once it has returned.
  Semaphore resumption;
  Semaphore suspension;

 private:
  void run_bodies() {
    for (resumption.acquire(); body; resumption.acquire()) {
      body();
      body = nullptr;
      suspension.release();
    }
  }

  std::jthread thread_;
};

Coroutine::Coroutine(std::function<void()> body) {
  std::vector<std::unique_ptr<Thread>>& pool = Thread::get_pool();
  if (pool.empty()) pool.push_back(std::make_unique<Thread>());
  thread_ = std::move(pool.back());
  pool.pop_back();
  thread_->body = std::move(body);
}

Coroutine::~Coroutine() {
  NUDGE_CHECK(!thread_->body);
  Thread::get_pool().push_back(std::move(thread_));
}

bool Coroutine::resume() {
  thread_->resumption.release();
  thread_->suspension.acquire();
  return !thread_->body;
}

void Coroutine::suspend() {
  thread_->suspension.release();
  thread_->resumption.acquire();
}

}  // namespace nudge
