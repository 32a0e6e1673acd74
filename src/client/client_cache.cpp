#include "client/client_cache.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

namespace nudge {
namespace {

constexpr const char* kClientCacheVariable = "NUDGE_CLIENT_CACHE";

/// Empty without the variable.
std::string get_progress_path() {
  const char* path = std::getenv(kClientCacheVariable);
  return path != nullptr ? fmt::format("{}.progress", path) : "";
}

}  // namespace

ClientCache read_client_cache() {
  const char* path = std::getenv(kClientCacheVariable);
  if (path == nullptr) return {};
  try {
    const auto json = nlohmann::json::parse(std::ifstream(path));
    return {{{json.at("key_hash").get<std::uint64_t>()},
             {json.at("run_id").get<std::uint64_t>()},
             {json.at("campaign_id").get<std::uint64_t>()}},
            json.at("addresses").get<std::vector<Address>>(),
            absl::HexStringToBytes(json.at("secret_file").get<std::string>()),
            {absl::HexStringToBytes(json.at("archive").get<std::string>()),
             {json.at("min_end_step").get<std::uint64_t>()}}};
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

void write_client_cache(const ClientCache& cache) {
  const char* path = std::getenv(kClientCacheVariable);
  if (path == nullptr) return;
  const std::string partial_path = fmt::format("{}.{}", path, ::getpid());
  std::ofstream file(partial_path);
  file << nlohmann::json{{"key_hash", cache.run.key_hash.value},
                         {"run_id", cache.run.run_id.value},
                         {"campaign_id", cache.run.campaign_id.value},
                         {"addresses", cache.addresses},
                         // A path need not be UTF-8.
                         {"secret_file", absl::BytesToHexString(cache.secret_file.native())},
                         {"archive", absl::BytesToHexString(cache.archive.directory.native())},
                         {"min_end_step", cache.archive.min_end_step.value}};
  file.close();
  std::error_code ignored_error;
  if (file) std::filesystem::rename(partial_path, path, ignored_error);
}

void report_reader_progress() {
  const int descriptor = ::open(get_progress_path().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return;
  ::futimens(descriptor, nullptr);
  ::close(descriptor);
}

std::filesystem::file_time_type get_reader_progress_time() {
  std::error_code ignored_error;
  return std::filesystem::last_write_time(get_progress_path(), ignored_error);
}

}  // namespace nudge
