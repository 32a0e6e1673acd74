#include "platform/node_lock.h"

#include <absl/container/inlined_vector.h>

namespace nudge {

void NodeLock::lock() { mutex_.lock(); }

void NodeLock::unlock() {
  if (pending_wakers_.empty()) return mutex_.unlock();
  const absl::InlinedVector<Waker*, 8> wakers(pending_wakers_.begin(), pending_wakers_.end());
  pending_wakers_.clear();
  mutex_.unlock();
  for (Waker* waker : wakers) waker->wake();
}

}  // namespace nudge
