#include "simulator/hardware_profile.h"

#include <cmath>

#include "base/check.h"
#include "simulator/host_stalls.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Hosts with links of 50 Gbit/s, and data directories in RAM.
HardwareProfile get_diskless_profile() {
  HardwareProfile profile;
  profile.link_bytes_per_second = 6.25e9;
  profile.sync_latency = profile.read_latency = 10us;
  profile.disk_bytes_per_second = 20e9;
  profile.disk_cpu_seconds_per_byte = 0.6e-9;
  return profile;
}

/// What a process on the slow machines measures of itself, without the hypervisor's and the tunnel's share.
HardwareProfile get_medium_profile() {
  HardwareProfile profile;
  profile.link_latency = 400us;
  profile.link_bytes_per_second = 155e6;
  profile.packet_cpu_time = 85us;
  profile.link_cpu_seconds_per_byte = 3e-9;
  profile.measurable_link_cpu_fraction = 1;
  profile.disk_cpu_seconds_per_byte = 0.2e-9;
  profile.connect_time = 5ms;
  profile.disk_bytes_per_second = 200e6;
  return profile;
}

HardwareProfile get_slow_profile(std::size_t machine_count) {
  HardwareProfile profile = get_medium_profile();
  profile.packet_cpu_time = 350us;
  profile.link_cpu_seconds_per_byte = 7.5e-9;
  profile.measurable_link_cpu_fraction = 0.3;
  profile.cold_link_loss_probability = 0.004;
  profile.late_packet_probability = 0.05;
  profile.max_packet_delay = 20ms;
  if (machine_count > 256) {
    profile.tunnels.emplace();
    profile.late_packet_probability = 0.1;
    profile.max_packet_delay = 30ms;
  }
  profile.speed_variation = 0.05;
  profile.speed_ratio = 1.35;
  profile.task_slowdown = 1.09;
  profile.stalls.count_per_second = 17;
  profile.sync_cpu_time = 800us;
  profile.disk_cpu_seconds_per_byte = 1.2e-9;
  profile.background_cpu_fraction = 0.015;
  return profile;
}

/// `slow`, with uneven stalls instead of the even ones and of most late packets.
HardwareProfile get_stalling_profile(std::size_t machine_count) {
  HardwareProfile profile = get_slow_profile(machine_count);
  profile.packet_cpu_time = 550us;
  profile.stalls = {};
  profile.host_stalls.emplace();
  profile.late_packet_probability = 0.05;
  profile.max_packet_delay = 10ms;
  return profile;
}

/// The same machines on another day: fewer of them stall, in bursts of short stalls.
HardwareProfile get_mildly_stalling_profile(std::size_t machine_count) {
  HardwareProfile profile = get_stalling_profile(machine_count);
  profile.packet_cpu_time = 450us;
  profile.late_packet_probability = 0.01;
  profile.host_stalls = HostStallProfile{.median_ratio = 0.008,
                                         .ratio_sigma = 1.4,
                                         .correlation_times = {5s, 200s},
                                         .median_duration = 4ms,
                                         .duration_exponent = 0.1};
  return profile;
}

/// Virtual machines of 8 cores on the same hosts.
HardwareProfile get_stalling_multicore_profile() {
  HardwareProfile profile = get_medium_profile();
  profile.link_bytes_per_second = 294e6;
  profile.link_cpu_seconds_per_byte = 2e-9;
  profile.host_stalls = HostStallProfile{.median_ratio = 0.09, .ratio_sigma = 1.35};
  return profile;
}

}  // namespace

double HardwareProfile::compute_available_fraction() const {
  const double min_s = to_seconds(stalls.min_duration);
  const double exponent = stalls.tail_exponent - 1;
  const double mean_stall_s =
      min_s * (1 + (1 - std::pow(min_s / to_seconds(stalls.max_duration), exponent)) / exponent);
  const double stolen_fraction = host_stalls ? compute_mean_stolen_fraction(*host_stalls) : 0;
  return (1 - background_cpu_fraction) * (1 - stolen_fraction) / (1 + stalls.count_per_second * mean_stall_s);
}

HardwareProfile get_hardware_profile(const std::string& name, std::size_t machine_count) {
  if (name == "fast") return {};
  if (name == "diskless") return get_diskless_profile();
  if (name == "medium") return get_medium_profile();
  if (name == "slow") return get_slow_profile(machine_count);
  if (name == "stalling") return get_stalling_profile(machine_count);
  if (name == "stalling-mild") return get_mildly_stalling_profile(machine_count);
  if (name == "stalling-multicore") return get_stalling_multicore_profile();
  throw_error(
      "unknown network '{}': the valid names are fast, diskless, medium, slow, stalling, stalling-mild and "
      "stalling-multicore",
      name);
}

}  // namespace nudge
