#include "transport/host.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <csignal>
#include <fstream>
#include <latch>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/testing/temporary_directory.h"
#include "platform/cpu_clock.h"
#include "platform/crash_reporter.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Hands out `job_count` runs of `body`, and exits when all are complete.
class RepeatedJob final : public JobSource, private Job {
 public:
  RepeatedJob(Host& host, std::size_t job_count, std::function<void()> body)
      : host_(host), job_count_(job_count), body_(std::move(body)) {
    host.get_executor().set_job_source(*this);
    host.get_executor().wake_worker();
  }

  Job* acquire_job(std::size_t /*worker_index*/) override {
    if (started_count_ == job_count_) return nullptr;
    ++started_count_;
    host_.get_executor().wake_worker();
    return this;
  }
  void complete_job(std::size_t /*worker_index*/, Duration cpu_time) override {
    cpu_times.push_back(cpu_time);
    if (cpu_times.size() == job_count_) host_.get_process().exit(ExitCode::kResumable, "done");
  }
  Job* try_next_job(std::size_t /*worker_index*/, Duration /*cpu_time*/) override {
    return std::exchange(has_unlocked_job, false) ? this : nullptr;
  }

  static inline thread_local bool has_unlocked_job = false;
  std::vector<Duration> cpu_times;

 private:
  void run() override { body_(); }
  [[nodiscard]] bool is_measured() const override { return true; }

  Host& host_;
  std::size_t job_count_;
  std::size_t started_count_ = 0;
  std::function<void()> body_;
};

std::string read_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

TEST(Host, WorkersRunJobsInParallelAndCompleteEachOnce) {
  Host host({.secret = "secret", .worker_count = 4});
  std::latch first_jobs(4);
  std::atomic<std::size_t> run_count = 0;
  const RepeatedJob jobs(host, 20'000, [&] {
    if (run_count++ < 4) first_jobs.arrive_and_wait();
  });
  const HostOutcome outcome = host.run();
  EXPECT_EQ(run_count, 20'000U);
  EXPECT_EQ(outcome.exit_code, ExitCode::kResumable);
  EXPECT_EQ(outcome.reason, "done");
  EXPECT_FALSE(outcome.is_restart);
}

TEST(Host, WorkerStartsItsNextJobWhileTheNodeLockIsHeld) {
  Host host({.secret = "secret", .worker_count = 1});
  std::latch lock_taken(1);
  std::latch second_job_started(1);
  std::size_t run_count = 0;
  const RepeatedJob jobs(host, 1, [&] {
    if (++run_count == 2) return second_job_started.count_down();
    host.get_event_loop().post([&] {
      lock_taken.count_down();
      second_job_started.wait();
    });
    lock_taken.wait();
    RepeatedJob::has_unlocked_job = true;
  });
  std::ignore = host.run();
  EXPECT_EQ(run_count, 2U);
  EXPECT_EQ(jobs.cpu_times.size(), 1U);
}

TEST(Host, JobTimeIsCpuTimeAndExcludesSleep) {
  Host host({.secret = "secret", .worker_count = 1});
  Duration expected_time{};
  const RepeatedJob jobs(host, 1, [&] {
    const Duration start_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
    std::this_thread::sleep_for(100ms);
    while (expected_time < 10ms) expected_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID) - start_time;
  });
  std::ignore = host.run();
  EXPECT_GE(jobs.cpu_times.at(0), expected_time - ThreadCpuClock::kMaxExtrapolation);
  EXPECT_LT(jobs.cpu_times.at(0), expected_time + 50ms);
}

TEST(Host, RestartGivesANewIncarnationOnTheSameAddress) {
  HostOptions options{.listen_address = "127.0.0.1:0", .secret = "secret"};
  NodeId first_id;
  {
    Host host(options);
    first_id = host.get_process().get_node_id();
    options.listen_address = host.get_listen_address();
    host.set_signal_handler(SIGUSR1, [&] { host.get_process().restart(); });
    raise(SIGUSR1);
    EXPECT_TRUE(host.run().is_restart);
  }
  EXPECT_NE(Host(options).get_process().get_node_id(), first_id);
}

TEST(Host, LogsJsonLines) {
  const TemporaryDirectory directory;
  const std::filesystem::path log_file = directory.get_path() / "node.log";
  Host host({.secret = "secret", .log_file = log_file});
  host.get_process().log(LogLevel::kDebug, "below the level");
  host.get_process().log(LogLevel::kWarning, "a \"quoted\" {} %v\nline");
  const auto entry = nlohmann::json::parse(read_line(log_file));
  EXPECT_EQ(entry["message"], "a \"quoted\" {} %v\nline");
  EXPECT_EQ(entry["level"], "warning");
}

TEST(HostDeathTest, PinningConfinesTheWorkersInEveryIncarnation) {
  const auto count_worker_cores = [] {
    Host host({.secret = "secret", .worker_count = 1, .first_pinned_core = 1001});
    cpu_set_t cores{};
    const RepeatedJob jobs(host, 1, [&] { sched_getaffinity(0, sizeof(cores), &cores); });
    std::ignore = host.run();
    return CPU_COUNT(&cores);
  };
  EXPECT_EXIT(_exit(count_worker_cores() * 10 + count_worker_cores()), testing::ExitedWithCode(11), "");
}

TEST(HostDeathTest, LoopOutlivesAFatalSignalInApplicationCode) {
  const auto run_crashing_job = [] {
    Host host({.secret = "secret", .worker_count = 1});
    const CrashReporter reporter([&](const CallFault& fault) {
      host.get_event_loop().post([&] { host.get_process().exit(ExitCode::kFailed, fault.describe_cause()); });
    });
    const RepeatedJob jobs(host, 1, [] { std::thread(std::abort).join(); });
    const HostOutcome outcome = host.run();
    fmt::print(stderr, "{}\n", outcome.reason);
    _exit(outcome.has_abandoned_threads ? 3 : 4);
  };
  EXPECT_EXIT(run_crashing_job(), testing::ExitedWithCode(3), "raised SIGABRT");
}

TEST(HostDeathTest, FatalSignalInTheRuntimeEndsTheProcess) {
  const auto run_crashing_job = [] {
    Host host({.secret = "secret", .worker_count = 1});
    const CrashReporter reporter([](const CallFault&) {});
    const RepeatedJob jobs(host, 1, [] { std::abort(); });
    std::ignore = host.run();
  };
  EXPECT_EXIT(run_crashing_job(), testing::KilledBySignal(SIGABRT), "");
}

}  // namespace
}  // namespace nudge
