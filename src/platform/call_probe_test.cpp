#include "platform/call_probe.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>

#include "graph/application_call.h"
#include "platform/fault_hooks.h"
#include "platform/memory_file.h"

namespace nudge {
namespace {

/// Runs `function` only in the child.
ProbeResult probe_function(const std::function<void()>& function, Duration stall_timeout = std::chrono::minutes(1)) {
  const pid_t parent = getpid();
  const ProbeResult result = probe_call_in_child(stall_timeout);
  if (getpid() != parent) {
    const PatchState state;
    const ApplicationCall call{"run_task", state};
    const CallScope scope(call);
    function();
  }
  return result;
}

TEST(CallProbe, DistinguishesAKillFromAReturnACrashAndAStall) {
  EXPECT_EQ(probe_function([] {}), ProbeResult::kReturned);
  EXPECT_EQ(probe_function([] { std::raise(SIGKILL); }), ProbeResult::kKilled);
  EXPECT_EQ(probe_function([] { exit_immediately(0); }), ProbeResult::kKilled);
  EXPECT_EQ(probe_function([] { std::raise(SIGUSR2); }), ProbeResult::kInconclusive);
  EXPECT_EQ(probe_function([] { pause(); }, std::chrono::milliseconds(50)), ProbeResult::kInconclusive);
}

TEST(CallProbe, ChildReadsSharedMemoryButDoesNotChangeIt) {
  constexpr std::size_t kSizeBytes = 1 << 20;
  const int descriptor = create_memory_file("nudge-link", kSizeBytes, MFD_CLOEXEC).value();
  auto* bytes = static_cast<char*>(mmap(nullptr, kSizeBytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0));
  close(descriptor);
  bytes[5000] = 1;
  const auto overwrite_bytes = [&] {
    if (bytes[5000] != 1) std::raise(SIGKILL);
    bytes[0] = bytes[5000] = 2;
  };
  EXPECT_EQ(probe_function(overwrite_bytes), ProbeResult::kReturned);
  EXPECT_EQ(bytes[0], 0);
  EXPECT_EQ(bytes[5000], 1);
  munmap(bytes, kSizeBytes);
}

}  // namespace
}  // namespace nudge
