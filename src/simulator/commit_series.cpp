#include "simulator/commit_series.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace nudge {

using namespace std::chrono_literals;

void CommitSeries::Statistics::add_value(std::uint64_t value) {
  ++count;
  sum += value;
  maximum = std::max(maximum, value);
}

nlohmann::ordered_json CommitSeries::Statistics::build_report() const {
  return {{"mean", static_cast<double>(sum) / static_cast<double>(count)}, {"max", maximum}};
}

void CommitSeries::on_commit(Machine& machine, const CommitRecord& commit) {
  if (!machine.is_running()) return;
  Sample& sample = samples_[commit.step];
  sample.time = std::min(sample.time, machine.get_time());
  sample.work = commit.work;
  sample.peer_count.add_value(machine.get_platform().network.get_peer_count());
  sample.peak_heap_bytes.add_value(machine.get_platform().process.get_peak_rss_bytes());
  std::uint64_t sent_bytes = 0;
  for (const ProtocolTraffic& traffic : machine.get_traffic()) sent_bytes += traffic.sent_bytes;
  sample.sent_bytes.add_value(sent_bytes);
  sample.runtime_cpu_us.add_value(machine.get_runtime_cpu_time() / 1us);
  sample.longest_callback_us.add_value(machine.get_longest_callback_time() / 1us);
  sample.longest_recent_callback_us.add_value(machine.take_longest_recent_callback_time() / 1us);
}

nlohmann::ordered_json CommitSeries::build_report() const {
  auto report = nlohmann::ordered_json::array();
  for (const auto& [step, sample] : samples_) {
    report.push_back({{"step", step.value},
                      {"time_s", to_seconds(sample.time)},
                      {"task_cpu_s", to_seconds(sample.work.task_cpu_time)},
                      {"halo_bytes", sample.work.halo_bytes},
                      {"remote_halo_bytes", sample.work.remote_halo_bytes},
                      {"peer_count", sample.peer_count.build_report()},
                      {"peak_heap_bytes", sample.peak_heap_bytes.build_report()},
                      {"sent_bytes", sample.sent_bytes.build_report()},
                      {"runtime_cpu_us", sample.runtime_cpu_us.build_report()},
                      {"longest_callback_us", sample.longest_callback_us.build_report()},
                      {"longest_recent_callback_us", sample.longest_recent_callback_us.build_report()}});
  }
  return report;
}

}  // namespace nudge
