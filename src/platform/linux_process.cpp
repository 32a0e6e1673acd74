#include "platform/linux_process.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <sys/resource.h>

#include <array>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "platform/cpu_clock.h"
#include "platform/directory.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxLogFileBytes = std::size_t{16} << 20U;
constexpr std::size_t kRotatedLogFileCount = 2;

std::mt19937_64 create_random_generator() {
  std::array<std::uint32_t, 4> words{};
  NUDGE_CHECK(getentropy(words.data(), sizeof(words)) == 0);
  std::seed_seq seeds(words.begin(), words.end());
  return std::mt19937_64(seeds);
}

std::shared_ptr<spdlog::logger> open_log(const std::filesystem::path& path, NodeId node_id) {
  // A full disk must not prevent the start.
  capture_error([&] { unshare_file(path); });
  try {
    auto sink = std::make_shared<spdlog::sinks::rotating_file_sink_st>(path, kMaxLogFileBytes, kRotatedLogFileCount);
    auto logger = std::make_shared<spdlog::logger>(fmt::format("{:x}", node_id), std::move(sink));
    logger->set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","node":"%n","message":%v})",
                        spdlog::pattern_time_type::utc);
    logger->set_level(spdlog::level::debug);
    logger->flush_on(spdlog::level::debug);
    return logger;
  } catch (const spdlog::spdlog_ex& error) {
    throw_error("cannot open the log file: {}", error.what());
  }
}

}  // namespace

LinuxProcess::LinuxProcess(EventLoop& loop, const std::filesystem::path& log_file, LogLevel log_level)
    : loop_(loop),
      random_generator_(create_random_generator()),
      node_id_{std::max<std::uint64_t>(random_generator_(), 1)},
      initial_cpu_time_(read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID)),
      log_file_(log_file),
      logger_(log_file.empty() ? nullptr : open_log(log_file, node_id_)),
      log_level_(log_level),
      stderr_rotator_(loop, log_file.parent_path()) {}

Duration LinuxProcess::get_cpu_time() const {
  return read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID) - initial_cpu_time_ - loop_.get_polling_time();
}

std::uint64_t LinuxProcess::get_peak_rss_bytes() const {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<std::uint64_t>(usage.ru_maxrss) * 1024;
}

std::vector<Duration> LinuxProcess::take_stalls() {
  if (!stall_probe_) stall_probe_.emplace();
  return stall_probe_->take_stalls();
}

void LinuxProcess::log(LogLevel level, const std::string& message) {
  if (logger_ == nullptr || level < log_level_) return;
  if (has_other_hard_link(log_file_)) unshare_log_file();
  stderr_rotator_.rotate_if_linked();
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  logger_->log(kLevels.at(static_cast<std::size_t>(level)),
               nlohmann::json(message).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  // The owner of a stopped loop prints the reason itself.
  if (level >= LogLevel::kWarning && !loop_.is_stopped()) std::fputs((kWarningPrefix + message + "\n").c_str(), stderr);
}

void LinuxProcess::unshare_log_file() {
  try {
    logger_ = open_log(log_file_, node_id_);
  } catch (const Error&) {
    // The former file stays in use until the next message.
    return;
  }
}

void LinuxProcess::restart() { stop_loop({.is_restart = true, .reason = "restarting as a new incarnation"}); }

void LinuxProcess::exit(ExitCode code, const std::string& reason) { stop_loop({.exit_code = code, .reason = reason}); }

void LinuxProcess::stop_loop(HostOutcome outcome) {
  if (loop_.is_stopped()) return;
  outcome_ = std::move(outcome);
  loop_.stop();
  log(outcome_.exit_code == ExitCode::kFailed ? LogLevel::kError : LogLevel::kInfo, "stopping: " + outcome_.reason);
}

}  // namespace nudge
