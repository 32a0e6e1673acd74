#include "invocation/run_identity.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "base/hash.h"
#include "base/input_override_scope.h"
#include "client/stored_cluster.h"
#include "consensus/run_origin.h"
#include "invocation/loaded_objects.h"
#include "nudge/file_hash.h"

namespace nudge {
namespace {

constexpr const char* kScaleKey = "scale";
constexpr const char* kConfigurationPrefix = "workload ";

/// libm variants differ in about one result of a thousand, so a fingerprint needs many arguments.
constexpr std::uint64_t kFingerprintArgumentCount = 8192;

template <typename Real>
Hash128 hash_math_results() {
  std::vector<Real> results;
  for (std::uint64_t index = 0; index < kFingerprintArgumentCount; ++index) {
    const auto unit = static_cast<Real>(static_cast<double>(mix_bits(index + 1) >> 11U) * 0x1p-53);
    const Real x = unit * 20;
    results.insert(results.end(), {std::exp(x), std::log(x), std::pow(x, unit), std::sin(x), std::cos(x), std::tan(x),
                                   std::atan(x), std::atan2(x, unit + 1), std::asin(unit), std::tanh(unit),
                                   std::erf(unit), std::cbrt(x), std::log1p(unit), std::expm1(unit)});
  }
  // Zero if the process flushes subnormal numbers, as one linked with -ffast-math does.
  const volatile Real smallest_normal = std::numeric_limits<Real>::min();
  results.push_back(smallest_normal / 4);
  // Zero if it reads subnormal operands as zero.
  const volatile Real smallest_subnormal = std::numeric_limits<Real>::denorm_min();
  results.push_back(smallest_subnormal / smallest_normal);
  return hash_bytes(std::as_bytes(std::span(results)));
}

/// libm chooses its code by the CPU's features, so one binary can give different bits with and without FMA.
std::string compute_numerical_fingerprint() {
  Hash128 hash = hash_math_results<double>();
  hash += hash_math_results<float>();
  return format_hex(hash);
}

/// Numbers, booleans and the mesh library's own entries are not file names, even if a stray file has such a name.
bool is_text_parameter(const std::string& name, const std::string& value, const std::set<std::string>& text_keys) {
  if (name.starts_with("amr.")) return false;
  // The mesh library puts "input." before a key.
  if (text_keys.contains(name) || (name.starts_with("input.") && text_keys.contains(name.substr(name.find('.') + 1))))
    return true;
  double number = 0;
  return value != "true" && value != "false" && !absl::SimpleAtod(value, &number);
}

bool names_regular_file(const std::string& name, const std::string& value) {
  std::error_code error;
  const bool is_file = std::filesystem::is_regular_file(value, error);
  // The application cannot read an input in a directory without permission either.
  if (error && !proves_absence(error) && error != std::errc::permission_denied)
    throw_error("cannot tell whether {} = \"{}\" names an input file: {}", name, value, error.message());
  return is_file;
}

std::string describe_named_file(const std::string& name, const std::string& value) {
  return fmt::format("the file {} of {}", value, name);
}

RunIdentity hash_libraries(bool is_system_io) {
  RunIdentity hashes;
  for (const ApplicationLibrary& library : list_application_libraries()) {
    if (library.is_system_io == is_system_io) hashes["library " + library.name] += hash_file(library.path);
  }
  return hashes;
}

}  // namespace

RunIdentity build_run_identity(const Application& application, std::uint64_t scale) {
  RunIdentity identity = hash_libraries(false);
  identity["build id"] = read_build_id();
  identity["numerical fingerprint"] = compute_numerical_fingerprint();
  identity[kScaleKey] = std::to_string(scale);
  identity[kInitialPatchCountKey] = std::to_string(application.get_initial_patch_count());
  for (const auto& [name, value] : application.get_configuration()) identity[kConfigurationPrefix + name] = value;
  // The configuration may have only the hash of the input file.
  const InputUse input_use = get_input_use();
  for (const auto& [key, value] : input_use.overrides) {
    if (!identity.contains(kConfigurationPrefix + key)) identity["--set " + key] = value;
  }
  return identity;
}

NodeIdentity build_node_identity(const Application& application, std::uint64_t scale) {
  NodeIdentity identity{build_run_identity(application, scale), hash_libraries(true)};
  kInputFilesRecordedVariable.set_value(identity.input_file_variables);
  const InputUse input_use = get_input_use();
  for (const auto& [name, value] : application.get_configuration()) {
    if (!is_text_parameter(name, value, input_use.text_keys) || !names_regular_file(name, value)) continue;
    const std::string hash = hash_file(value);
    identity.invocation[describe_named_file(name, value)] = hash;
    kInputFileVariables[name].set_value(identity.input_file_variables, hash);
  }
  return identity;
}

std::string describe_input_file_difference(const RunIdentity& identity,
                                           const std::map<std::string, std::string>& variables) {
  RunIdentity stored;
  RunIdentity local;
  for (const auto& [name, value] : extract_configuration(identity)) {
    const std::optional<std::string> hash = kInputFileVariables[name].find_value(variables);
    if (name.empty() || !hash) continue;
    stored[describe_named_file(name, value)] = *hash;
    local[describe_named_file(name, value)] = names_regular_file(name, value) ? hash_file(value) : "absent";
  }
  return describe_identity_difference(stored, local);
}

void check_input_files(const std::filesystem::path& directory) {
  if (!std::filesystem::is_directory(directory)) return;
  const StoredCluster stored({directory});
  if (!stored.has_run()) return;
  const std::string difference = describe_input_file_difference(stored.get_run().identity, stored.get_run().variables);
  if (!difference.empty()) throw_error("cannot resume the stored run: {}. {}", difference, kContinuationAdvice);
}

std::map<std::string, std::string> extract_configuration(const RunIdentity& identity) {
  std::map<std::string, std::string> configuration;
  for (const auto& [name, value] : identity) {
    if (name.starts_with(kConfigurationPrefix)) configuration[name.substr(std::strlen(kConfigurationPrefix))] = value;
  }
  return configuration;
}

std::optional<std::uint64_t> find_scale(const RunIdentity& identity) {
  const auto entry = identity.find(kScaleKey);
  if (entry == identity.end()) return std::nullopt;
  return std::stoull(entry->second);
}

}  // namespace nudge
