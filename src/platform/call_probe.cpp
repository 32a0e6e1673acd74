#include "platform/call_probe.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "platform/call_scope.h"
#include "platform/fault_hooks.h"

namespace nudge {
namespace {

/// The child's exit statuses. Any other one is from the call.
constexpr int kProbeReturnedStatus = 113;
constexpr int kProbeSetupFailedStatus = 114;
constexpr std::chrono::milliseconds kProbePollInterval{5};

/// Copies only the resident pages, because a read would allocate the others.
bool replace_with_private_copy(std::byte* start, std::size_t size_bytes) {
  const auto page_bytes = static_cast<std::size_t>(getpagesize());
  std::vector<unsigned char> page_flags(size_bytes / page_bytes);
  void* copy = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (copy == MAP_FAILED || mincore(start, size_bytes, page_flags.data()) != 0) return false;
  for (std::size_t offset = 0; offset < size_bytes; offset += page_bytes) {
    if ((page_flags[offset / page_bytes] & 1U) != 0)
      std::memcpy(static_cast<std::byte*>(copy) + offset, start + offset, page_bytes);
  }
  return mremap(copy, size_bytes, size_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, start) != MAP_FAILED;
}

/// A block or message may be in a link's shared memory, where the call could overwrite or release it.
bool unshare_memory_files() {
  std::ifstream maps("/proc/self/maps");
  std::vector<std::pair<std::uintptr_t, std::uintptr_t>> ranges;
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/memfd:nudge-") == std::string::npos) continue;
    ranges.emplace_back(std::stoull(line, nullptr, 16), std::stoull(line.substr(line.find('-') + 1), nullptr, 16));
  }
  for (const auto& [start, end] : ranges) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    if (!replace_with_private_copy(reinterpret_cast<std::byte*>(start), end - start)) return false;
  }
  return maps.eof();
}

/// Otherwise a connection that the parent closes would stay open.
void close_inherited_sockets() {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    if (entry.is_socket(error)) close(std::stoi(entry.path().filename()));
  }
}

void prepare_probe_child(pid_t parent) {
  close_inherited_sockets();
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent || !unshare_memory_files())
    exit_immediately(kProbeSetupFailedStatus);
  // The out-of-memory killer then selects the child.
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  CallScope::set_recorder([](const ApplicationCall* call) {
    if (call == nullptr) exit_immediately(kProbeReturnedStatus);
  });
}

Duration read_child_cpu_time(pid_t child) {
  clockid_t clock_id{};
  timespec time{};
  if (clock_getcpuclockid(child, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

ProbeResult wait_for_probe_child(pid_t child, Duration stall_timeout) {
  int status = 0;
  pid_t ended_pid = 0;
  // Counts polls instead of reading a clock, so that a suspension of the job does not expire the timeout.
  for (Duration cpu_time{}, stalled_time{}; (ended_pid = waitpid(child, &status, WNOHANG)) == 0;) {
    std::this_thread::sleep_for(kProbePollInterval);
    const Duration former_cpu_time = std::exchange(cpu_time, read_child_cpu_time(child));
    stalled_time = cpu_time == former_cpu_time ? stalled_time + kProbePollInterval : Duration{};
    if (stalled_time < stall_timeout) continue;
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    return ProbeResult::kInconclusive;
  }
  if (ended_pid != child) return ProbeResult::kInconclusive;
  if (WIFSIGNALED(status)) return WTERMSIG(status) == SIGKILL ? ProbeResult::kKilled : ProbeResult::kInconclusive;
  if (WEXITSTATUS(status) == kProbeSetupFailedStatus) return ProbeResult::kInconclusive;
  return WEXITSTATUS(status) == kProbeReturnedStatus ? ProbeResult::kReturned : ProbeResult::kKilled;
}

}  // namespace

ProbeResult probe_call_in_child(Duration stall_timeout) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return ProbeResult::kInconclusive;
  if (child > 0) return wait_for_probe_child(child, stall_timeout);
  prepare_probe_child(parent);
  return ProbeResult::kReturned;
}

}  // namespace nudge
