#include "cli/stop_heartbeat.h"

#include <cstdlib>
#include <fstream>
#include <random>
#include <thread>
#include <utility>

namespace nudge {
namespace {

constexpr std::chrono::seconds kUpdateInterval{2};
/// Far above two kUpdateInterval, for a loaded file server and for nodes that receive the stop signal late.
constexpr std::chrono::seconds kHeartbeatTimeout{20};

/// Opening the file refreshes the cache of an NFS client.
std::string read_heartbeat(const std::filesystem::path& path) {
  std::string value;
  std::ifstream(path) >> value;
  return value;
}

/// Skips the write if another node has made one, which bounds the write rate of a large job.
void update_heartbeat(const std::filesystem::path& path, const std::stop_token& stop_token) {
  std::random_device random;
  std::string last_value;
  while (!stop_token.stop_requested()) {
    const std::string value = read_heartbeat(path);
    if (std::exchange(last_value, value) == value) {
      last_value = std::to_string(random());
      std::ofstream(path) << last_value;
    }
    std::this_thread::sleep_for(kUpdateInterval);
  }
}

}  // namespace

StopHeartbeat::StopHeartbeat() {
  if (const char* path = std::getenv("NUDGE_HEARTBEAT_FILE")) path_ = path;
}

void StopHeartbeat::start_updates() {
  if (path_.empty() || std::exchange(is_started_, true)) return;
  // Detached, so that a hung file system does not block the exit.
  std::thread(update_heartbeat, path_, stop_source_.get_token()).detach();
}

bool StopHeartbeat::wait_for_other_nodes() {
  if (path_.empty()) return false;
  stop_source_.request_stop();
  std::string last_value = read_heartbeat(path_);
  for (std::chrono::seconds unchanged_time{}; unchanged_time < kHeartbeatTimeout;) {
    std::this_thread::sleep_for(kUpdateInterval);
    const std::string value = read_heartbeat(path_);
    unchanged_time += kUpdateInterval;
    if (std::exchange(last_value, value) != value) unchanged_time = {};
  }
  return true;
}

}  // namespace nudge
