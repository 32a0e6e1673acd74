#include "consensus/run_origin.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/check.h"

namespace nudge {

std::string format_identity_differences(const RunIdentity& source_identity, const RunIdentity& identity) {
  const auto find_value = [](const RunIdentity& entries, const std::string& key) {
    return entries.contains(key) ? nlohmann::json(entries.at(key)) : nlohmann::json();
  };
  RunIdentity all_entries = identity;
  all_entries.insert(source_identity.begin(), source_identity.end());
  nlohmann::json differences = nlohmann::json::object();
  for (const auto& [key, value] : all_entries) {
    const nlohmann::json values{{"source", find_value(source_identity, key)}, {"run", find_value(identity, key)}};
    if (values["source"] != values["run"]) differences[key] = values;
  }
  return differences.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string format_run_origin(const RunOrigin& origin) {
  nlohmann::json json{{"directories", origin.directories},
                      {"step", origin.step.value},
                      {"digest", origin.digest},
                      {"differences", nlohmann::json::parse(origin.differences)}};
  if (!origin.archive_directory.empty()) json["archive_directory"] = origin.archive_directory;
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

RunOrigin parse_run_origin(const std::string& text) {
  const nlohmann::json json = nlohmann::json::parse(text);
  RunOrigin origin;
  json.at("directories").get_to(origin.directories);
  json.at("step").get_to(origin.step.value);
  json.at("digest").get_to(origin.digest);
  origin.archive_directory = json.value("archive_directory", "");
  origin.differences = json.value("differences", nlohmann::json::object()).dump();
  return origin;
}

std::optional<RunOrigin> find_run_origin(const Variables& variables) { return kOriginVariable.find_value(variables); }

std::string describe_run_origin(const std::optional<RunOrigin>& origin) {
  if (!origin) return "step 0";
  const std::vector<std::string> paths(origin->directories.begin(), origin->directories.end());
  return fmt::format("step {} of {}", origin->step, fmt::join(paths, ", "));
}

}  // namespace nudge
