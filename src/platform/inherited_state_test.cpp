#include "platform/inherited_state.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

namespace nudge {
namespace {

/// Exits with 0 if a new thread gets 256 MiB of stack under `ulimit -s unlimited`.
void check_unlimited_thread_stack() {
  const rlimit unlimited{RLIM_INFINITY, RLIM_INFINITY};
  setrlimit(RLIMIT_STACK, &unlimited);
  normalize_inherited_state();
  std::thread([] {
    pthread_attr_t attributes;
    std::size_t size_bytes = 0;
    pthread_getattr_np(pthread_self(), &attributes);
    pthread_attr_getstacksize(&attributes, &size_bytes);
    _exit(size_bytes >= std::size_t{256} << 20U ? 0 : 1);
  }).join();
}

TEST(InheritedStateDeathTest, UnlimitedStackDoesNotShrinkTheStacksOfThreads) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_STACK, &limit), 0);
  if (limit.rlim_max != RLIM_INFINITY) GTEST_SKIP() << "the hard stack limit is finite";
  EXPECT_EXIT(check_unlimited_thread_stack(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace nudge
