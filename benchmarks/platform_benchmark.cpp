// Measures the executor and the TCP network on loopback, without the rest of the node.
#include <algorithm>
#include <cstring>
#include <thread>

#include "platform/cpu_clock.h"
#include "transport/host.h"
#include "transport/testing/test_endpoint.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

TimePoint get_time() { return std::chrono::steady_clock::now(); }
double get_process_cpu_seconds() { return to_seconds(read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID)); }

Buffer create_payload(std::size_t size_bytes) {
  Buffer buffer = Buffer::allocate(size_bytes);
  std::memset(buffer.get_mutable_bytes().data(), 1, size_bytes);
  return buffer;
}

/// Jobs that spin for `job_time`. Completing one spins for `completion_time` under the node lock.
struct SpinningJobs final : JobSource, Job {
  SpinningJobs(Host& job_host, std::size_t count) : host(job_host), remaining_count(count) {}

  static void spin_for(Duration duration) {
    if (duration == Duration{}) return;
    for (const TimePoint deadline = get_time() + duration; get_time() < deadline;) continue;
  }
  Job* acquire_job(std::size_t /*worker_index*/) override { return this; }
  void complete_job(std::size_t /*worker_index*/, Duration /*cpu_time*/) override {
    spin_for(completion_time);
    if (--remaining_count == 0) host.get_process().exit(ExitCode::kFinished, "");
  }
  void run() override { spin_for(job_time); }
  [[nodiscard]] bool is_measured() const override { return true; }

  Host& host;
  std::size_t remaining_count;
  Duration job_time{};
  Duration completion_time{};
};

void measure_executor(std::size_t worker_count, Duration job_time, Duration completion_time) {
  const std::size_t job_count = worker_count * (500ms / (job_time + 200ns));
  Host host({.secret = "secret", .worker_count = worker_count});
  SpinningJobs jobs(host, job_count);
  jobs.job_time = job_time;
  jobs.completion_time = completion_time;
  host.get_executor().set_job_source(jobs);
  for (std::size_t index = 0; index < worker_count; ++index) host.get_executor().wake_worker();
  const TimePoint start_time = get_time();
  std::ignore = host.run();
  const Duration overhead = (get_time() - start_time) * worker_count / job_count - job_time - completion_time;
  fmt::print("{} workers, jobs of {} us, {} us under the lock: {} ns lost per job\n", worker_count, job_time / 1us,
             completion_time / 1us, overhead.count());
}

/// Times the round trips of 2 KiB halos while the same link carries `bulk_count` messages of `bulk_bytes`.
void measure_network(std::size_t bulk_bytes, std::size_t bulk_count) {
  constexpr std::size_t kMinRoundTripCount = 300;
  TestEndpoint sender({.self = NodeId{1}, .listen_address = "127.0.0.1:0", .secret = "secret"});
  TestEndpoint receiver({.self = NodeId{2}, .listen_address = "127.0.0.1:0", .secret = "secret"});
  sender.add_peer(receiver);
  const Buffer halo = create_payload(2048);
  const Buffer bulk = create_payload(bulk_bytes);
  std::vector<Duration> round_trips;
  std::size_t received_count = 0;
  TimePoint send_time;
  TimePoint bulk_end_time;
  receiver.message_hook = [&](const TestEndpoint::Message& message) {
    if (message.type == 0) receiver.network->send(sender.id, Lane::kHalo, 0, {halo});
    if (message.type == 1 && ++received_count == bulk_count) bulk_end_time = get_time();
    receiver.messages.clear();
  };
  sender.message_hook = [&](const TestEndpoint::Message& /*message*/) {
    round_trips.push_back(get_time() - std::exchange(send_time, get_time()));
    sender.network->send(receiver.id, Lane::kHalo, 0, {halo});
    sender.messages.clear();
  };

  const double start_cpu_seconds = get_process_cpu_seconds();
  const TimePoint start_time = send_time = get_time();
  sender.send(receiver.id, Lane::kHalo, 0, halo);
  for (std::size_t index = 0; index < bulk_count; ++index) sender.send(receiver.id, Lane::kBulk, 1, bulk);
  std::ignore = receiver.wait_until([&] { return received_count == bulk_count; });
  std::ignore = sender.wait_until([&] { return round_trips.size() >= kMinRoundTripCount; });
  sender.stop_loop();
  receiver.stop_loop();
  const double cpu_seconds = get_process_cpu_seconds() - start_cpu_seconds;

  std::ranges::sort(round_trips);
  fmt::print("{} x {} KiB of bulk: halo round trip p50 {} us, p99 {} us; ", bulk_count, bulk_bytes >> 10U,
             round_trips[round_trips.size() / 2] / 1us, round_trips[round_trips.size() * 99 / 100] / 1us);
  if (const auto total_bytes = static_cast<double>(bulk_bytes * bulk_count); total_bytes > 0) {
    fmt::print("{:.2f} GB/s, {:.2f} ns of CPU per byte and end\n",
               total_bytes / to_seconds(bulk_end_time - start_time) / 1e9, cpu_seconds / total_bytes / 2 * 1e9);
  } else {
    fmt::print("{:.1f} us of CPU per message and end\n",
               cpu_seconds / static_cast<double>(round_trips.size()) / 4 * 1e6);
  }
}

}  // namespace
}  // namespace nudge

int main() {
  using namespace std::chrono_literals;
  nudge::measure_executor(1, 0us, 0us);
  nudge::measure_executor(1, 200us, 0us);
  nudge::measure_executor(std::min(8U, std::thread::hardware_concurrency()), 200us, 5us);
  nudge::measure_executor(std::min(8U, std::thread::hardware_concurrency()), 20us, 1us);
  nudge::measure_network(0, 0);
  nudge::measure_network(std::size_t{32} << 10U, 32'768);
  nudge::measure_network(std::size_t{1} << 20U, 1024);
  nudge::measure_network(std::size_t{64} << 20U, 16);
}
