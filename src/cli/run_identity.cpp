#include "cli/run_identity.h"

#include <fmt/format.h>
#include <link.h>

#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "base/check.h"
#include "base/hash.h"

namespace nudge {
namespace {

constexpr const char* kScaleKey = "scale";
constexpr const char* kConfigurationPrefix = "workload ";

/// libm variants differ in about one result of a thousand, so a fingerprint needs many arguments.
constexpr std::uint64_t kFingerprintArgumentCount = 8192;

std::string find_build_id_note(const std::byte* notes, std::size_t size_bytes) {
  const auto align = [](std::size_t size) { return (size + 3) / 4 * 4; };
  for (std::size_t offset = 0; offset + sizeof(ElfW(Nhdr)) <= size_bytes;) {
    ElfW(Nhdr) header;
    std::memcpy(&header, notes + offset, sizeof(header));
    const auto* value = reinterpret_cast<const std::uint8_t*>(notes + offset + sizeof(header) + align(header.n_namesz));
    if (header.n_type == NT_GNU_BUILD_ID) return fmt::format("{:02x}", fmt::join(value, value + header.n_descsz, ""));
    offset += sizeof(header) + align(header.n_namesz) + align(header.n_descsz);
  }
  return {};
}

std::string read_build_id() {
  std::string build_id;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* output) {
        std::string& result = *static_cast<std::string*>(output);
        for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type != PT_NOTE || !result.empty()) continue;
          result =
              find_build_id_note(reinterpret_cast<std::byte*>(object->dlpi_addr + segment.p_vaddr), segment.p_memsz);
        }
        return 1;  // The first object is the executable.
      },
      &build_id);
  if (build_id.empty()) throw_error("the executable has no GNU build id: link it with -Wl,--build-id");
  return build_id;
}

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
  return hash_bytes(std::as_bytes(std::span(results)));
}

/// libm chooses its code by the CPU's features, so one binary can give different bits with and without FMA.
std::string compute_numerical_fingerprint() {
  Hash128 hash = hash_math_results<double>();
  hash += hash_math_results<float>();
  return format_hex(hash);
}

}  // namespace

RunIdentity build_run_identity(const Application& application, std::uint64_t scale) {
  static const RunIdentity kProcessIdentity{{"build id", read_build_id()},
                                            {"numerical fingerprint", compute_numerical_fingerprint()}};
  RunIdentity identity = kProcessIdentity;
  identity[kScaleKey] = std::to_string(scale);
  for (const auto& [name, value] : application.get_configuration()) identity[kConfigurationPrefix + name] = value;
  return identity;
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
