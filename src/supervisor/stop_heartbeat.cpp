#include "supervisor/stop_heartbeat.h"

#include <cstdlib>
#include <fstream>
#include <random>
#include <thread>
#include <utility>

#include "base/detached_thread.h"
#include "platform/blocking_call.h"

namespace nudge {
namespace {

constexpr std::chrono::seconds kUpdateInterval{2};
/// Far above two kUpdateInterval, for a loaded file server and for nodes that receive the stop signal late.
constexpr std::chrono::seconds kHeartbeatTimeout{20};
constexpr std::chrono::seconds kReadTimeout{60};
constexpr const char* kRunningSuffix = "-running";
constexpr const char* kPausedSuffix = "-paused";
constexpr const char* kExpiredSuffix = "-expired";

/// Opening the file refreshes the cache of an NFS client. On a full file system only the modification time changes.
std::string read_heartbeat(const std::filesystem::path& path) {
  std::string value;
  std::ifstream(path) >> value;
  std::error_code ignored_error;
  return value + std::to_string(std::filesystem::last_write_time(path, ignored_error).time_since_epoch().count());
}

/// Skips the write if another node has made one since `last_value`, which bounds the write rate of a large job.
void write_if_unchanged(const std::filesystem::path& path, std::string& last_value) {
  if (read_heartbeat(path) == last_value) std::ofstream(path) << std::to_string(std::random_device()());
  last_value = read_heartbeat(path);
}

void update_heartbeat(const std::filesystem::path& path, const std::stop_token& stop_token) {
  std::string last_value = read_heartbeat({});  // That of a missing file.
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kUpdateInterval))
    write_if_unchanged(path, last_value);
}

std::string read_with_timeout(const std::string& path) {
  return call_with_timeout(path, kReadTimeout, [path] { return read_heartbeat(path); });
}

}  // namespace

StopHeartbeat::StopHeartbeat() {
  if (const char* path = std::getenv("NUDGE_HEARTBEAT_FILE")) path_ = path;
}

void StopHeartbeat::report_activity(bool is_paused) {
  const char* suffix = is_paused ? kPausedSuffix : kRunningSuffix;
  if (pending_suffix_) return pending_suffix_->store(suffix);
  pending_suffix_ = std::make_shared<std::atomic<const char*>>(suffix);
  start_detached_thread(
      [path = path_.string(), pending_suffix = pending_suffix_, stop_token = stop_source_.get_token()] {
        for (std::string last_value; !stop_token.stop_requested(); std::this_thread::sleep_for(kUpdateInterval)) {
          if (const char* due_suffix = pending_suffix->exchange(nullptr))
            write_if_unchanged(path + due_suffix, last_value);
        }
      });
}

void StopHeartbeat::report_expired_pause() const {
  if (!path_.empty()) start_detached_thread([path = path_.string() + kExpiredSuffix] { std::ofstream{path}; });
}

void StopHeartbeat::start_updates() {
  if (path_.empty() || std::exchange(is_started_, true)) return;
  // Detached, so that a hung file system does not block the exit.
  start_detached_thread([path = path_, stop_token = stop_source_.get_token()] { update_heartbeat(path, stop_token); });
}

bool StopHeartbeat::wait_for_other_nodes() {
  if (path_.empty()) return false;
  stop_source_.request_stop();
  const std::string path = path_.string();
  std::string last_stop_value;
  std::string last_activity_value;
  std::chrono::seconds stop_age{};
  std::chrono::seconds activity_age{};
  while (true) {
    const std::string stop_value = read_with_timeout(path);
    if (std::exchange(last_stop_value, stop_value) != stop_value) stop_age = {};
    const std::string activity_value =
        read_with_timeout(path + kRunningSuffix) + read_with_timeout(path + kPausedSuffix);
    if (std::exchange(last_activity_value, activity_value) != activity_value) {
      if (stop_age >= kHeartbeatTimeout) return false;
      activity_age = {};
    }
    if (stop_age >= kHeartbeatTimeout && activity_age >= kHeartbeatTimeout) return true;
    std::this_thread::sleep_for(kUpdateInterval);
    stop_age += kUpdateInterval;
    activity_age += kUpdateInterval;
  }
}

}  // namespace nudge
