#include "simulator/hardware_profile.h"

#include "base/check.h"

namespace nudge {

HardwareProfile get_hardware_profile(const std::string& name) {
  HardwareProfile profile;
  if (name == "fast") return profile;
  if (name != "slow") throw_error("unknown network '{}': the valid names are fast and slow", name);
  profile.link_latency = std::chrono::microseconds(400);
  profile.link_bytes_per_second = 155e6;
  profile.packet_cpu_time = std::chrono::microseconds(85);
  profile.link_cpu_seconds_per_byte = 3e-9;
  profile.connect_time = std::chrono::milliseconds(5);
  profile.disk_bytes_per_second = 200e6;
  return profile;
}

}  // namespace nudge
