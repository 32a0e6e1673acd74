#include "client/client_cache.h"

#include <fmt/format.h>
#include <unistd.h>
#include <utime.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

namespace nudge {
namespace {

constexpr const char* kClientCacheVariable = "NUDGE_CLIENT_CACHE";

}  // namespace

ClientCache read_client_cache() {
  const char* path = std::getenv(kClientCacheVariable);
  if (path == nullptr) return {};
  try {
    const auto json = nlohmann::json::parse(std::ifstream(path));
    return {{{json.at("key_hash").get<std::uint64_t>()},
             {json.at("run_id").get<std::uint64_t>()},
             {json.at("campaign_id").get<std::uint64_t>()}},
            json.at("addresses").get<std::vector<Address>>()};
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
                         {"addresses", cache.addresses}};
  file.close();
  std::error_code ignored_error;
  if (file) std::filesystem::rename(partial_path, path, ignored_error);
}

void report_reader_progress() {
  if (const char* path = std::getenv(kClientCacheVariable)) ::utime(path, nullptr);
}

std::filesystem::file_time_type get_reader_progress_time() {
  const char* path = std::getenv(kClientCacheVariable);
  std::error_code ignored_error;
  return std::filesystem::last_write_time(path != nullptr ? path : "", ignored_error);
}

}  // namespace nudge
