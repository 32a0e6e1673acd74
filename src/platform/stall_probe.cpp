#include "platform/stall_probe.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <sstream>
#include <string>
#include <system_error>
#include <utility>

#include "platform/cpu_clock.h"
#include "platform/process_tuning.h"

namespace nudge {
namespace {

constexpr Duration kStallProbeInterval = std::chrono::milliseconds(10);
/// A wake-up may wait for the time slice of another thread.
constexpr Duration kMinWakeUpDelay = std::chrono::milliseconds(3);
constexpr std::size_t kMaxRecordedStallCount = 1024;
/// A hypervisor takes a core mostly for a few milliseconds, which the wake-ups miss. The kernel counts that time. Such
/// stalls come in bursts, so their sum varies like that of stalls of kShortStallDuration.
constexpr Duration kStealReadingInterval = std::chrono::milliseconds(500);
constexpr Duration kShortStallDuration = std::chrono::milliseconds(10);

}  // namespace

Duration parse_steal_time(std::istream& statistics, const cpu_set_t& cores) {
  double tick_count = 0;
  std::string line;
  std::getline(statistics, line);  // The sum over all cores.
  while (std::getline(statistics, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    std::array<std::uint64_t, 9> values{};  // The core's index, and its counters up to the stolen ticks.
    for (std::uint64_t& value : values) fields >> value;
    if (CPU_ISSET(values.front(), &cores)) tick_count += static_cast<double>(values.back());
  }
  return from_seconds(tick_count / static_cast<double>(sysconf(_SC_CLK_TCK) * CPU_COUNT(&cores)));
}

Duration read_steal_time() {
  cpu_set_t cores;
  if (sched_getaffinity(getpid(), sizeof(cores), &cores) != 0) return {};
  std::ifstream file("/proc/stat");
  return parse_steal_time(file, cores);
}

StallProbe::StallProbe() {
  // The thread inherits the mask, so that it handles no signal.
  sigset_t all_signals;
  sigset_t former_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &former_signals);
  try {
    thread_ = std::jthread([this](const std::stop_token& stop_token) { record_stalls(stop_token); });
    pthread_setname_np(thread_.native_handle(), "nudge-stalls");
  } catch (const std::system_error&) {
    thread_ = {};
  }
  pthread_sigmask(SIG_SETMASK, &former_signals, nullptr);
}

std::vector<Duration> StallProbe::take_stalls() {
  const std::lock_guard guard(mutex_);
  return std::exchange(stalls_, {});
}

void StallProbe::record_stalls(const std::stop_token& stop_token) {
  const auto core_count = static_cast<Duration::rep>(count_allowed_cores());
  TimePoint time = std::chrono::steady_clock::now();
  Duration cpu_time = read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID);
  TimePoint steal_reading_time = time;
  Duration steal_time = read_steal_time();
  Duration found_time{};  // Of the stalls since `steal_time` was read.
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kStallProbeInterval);
    const TimePoint previous_time = std::exchange(time, std::chrono::steady_clock::now());
    const Duration previous_cpu_time = std::exchange(cpu_time, read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID));
    const Duration interval = time - previous_time;
    // The time in which the process's own threads occupied all cores is no stall.
    const Duration delay =
        std::min(interval - kStallProbeInterval, core_count * interval - (cpu_time - previous_cpu_time));
    if (delay >= kMinWakeUpDelay) {
      // On average, a stall begins in the middle of the sleep.
      const Duration duration = delay + kStallProbeInterval / 2;
      add_stalls(duration, 1);
      found_time += duration;
    }
    if (time - steal_reading_time < kStealReadingInterval) continue;
    const Duration previous_steal_time = std::exchange(steal_time, read_steal_time());
    const Duration stolen_time = std::min(steal_time - previous_steal_time, time - steal_reading_time);
    add_stalls(kShortStallDuration, (stolen_time - std::exchange(found_time, {})) / kShortStallDuration);
    steal_reading_time = time;
    time = std::chrono::steady_clock::now();
  }
}

void StallProbe::add_stalls(Duration duration, std::int64_t count) {
  const std::lock_guard guard(mutex_);
  for (std::int64_t index = 0; index < count && stalls_.size() < kMaxRecordedStallCount; ++index)
    stalls_.push_back(duration);
}

}  // namespace nudge
