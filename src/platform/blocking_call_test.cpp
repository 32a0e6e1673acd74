#include "platform/blocking_call.h"

#include <gtest/gtest.h>
#include <pthread.h>

namespace nudge {
namespace {

bool is_current_thread_detached() {
  pthread_attr_t attributes;
  pthread_getattr_np(pthread_self(), &attributes);
  int state = PTHREAD_CREATE_JOINABLE;
  pthread_attr_getdetachstate(&attributes, &state);
  pthread_attr_destroy(&attributes);
  return state == PTHREAD_CREATE_DETACHED;
}

/// A thread that is detached later may exit during pthread_detach.
TEST(BlockingCallTest, ThreadIsDetachedFromItsStart) {
  for (int index = 0; index < 5000; ++index)
    ASSERT_TRUE(start_blocking_call(is_current_thread_detached).get()) << index;
}

}  // namespace
}  // namespace nudge
