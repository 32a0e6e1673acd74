#include "stencil/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "nudge/types.h"
#include "stencil/workload_keys.h"

namespace nudge::stencil {
namespace {

constexpr double kMaxRootPatchCount = 1e9;

/// Passes each key that is set, and its value in TOML syntax, to `emit`.
struct ValueFormatter {
  std::function<void(std::string_view key, std::string value)> emit;

  void operator()(std::string_view key, const auto& value, auto /*range*/) const {
    emit(key, fmt::format("{}", value));
  }
  template <typename Number>
  void operator()(std::string_view key, const std::optional<Number>& value, auto range) const {
    if (value) (*this)(key, *value, range);
  }
  void operator()(std::string_view key, const std::array<int, 2>& pair, IntegerRange /*range*/) const {
    emit(key, fmt::format("[{}, {}]", pair[0], pair[1]));
  }
  void operator()(std::string_view key, DtReduction value) const {
    emit(key, fmt::format("\"{}\"", kDtReductionNames.at(static_cast<std::size_t>(value))));
  }
};

/// Calls begin_table(header, key_prefix) before the keys of each table.
void visit_values(Workload workload, const auto& begin_table, ValueFormatter formatter) {
  visit_keys(workload, formatter);
  visit_tables(workload, [&](std::string_view name, auto& settings) {
    begin_table(fmt::format("[{}]", name), fmt::format("{}.", name));
    visit_keys(settings, formatter);
  });
  for (std::size_t index = 0; index < workload.flares.size(); ++index) {
    begin_table("[[flares]]", fmt::format("flares[{}].", index));
    visit_keys(workload.flares[index], formatter);
  }
}

}  // namespace

std::string format_workload(const Workload& workload) {
  std::string text;
  visit_values(workload,
               [&](const std::string& header, const std::string& /*key_prefix*/) { text += "\n" + header + "\n"; },
               {[&](std::string_view key, const std::string& value) { text += fmt::format("{} = {}\n", key, value); }});
  return text;
}

std::map<std::string, std::string> list_settings(const Workload& workload) {
  std::map<std::string, std::string> settings;
  std::string prefix;
  visit_values(
      workload, [&](const std::string& /*header*/, const std::string& key_prefix) { prefix = key_prefix; },
      {[&](std::string_view key, std::string value) { settings[prefix + std::string(key)] = std::move(value); }});
  return settings;
}

int compute_root_side(const MeshSettings& mesh, std::uint64_t scale) {
  const double patch_count = mesh.patches_per_node * static_cast<double>(scale);
  if (patch_count > kMaxRootPatchCount) {
    throw Error(fmt::format("mesh.patches_per_node = {} at scale {} makes {} root patches; allowed: up to {}",
                            mesh.patches_per_node, scale, patch_count, kMaxRootPatchCount));
  }
  const double side = mesh.dimensions == 2 ? std::sqrt(patch_count) : std::cbrt(patch_count);
  return std::max(1, static_cast<int>(std::lround(side)));
}

int compute_max_level(const Workload& workload) {
  int max_level = 0;
  for (const FlareSettings& flare : workload.flares) max_level = std::max(max_level, flare.refine_levels);
  return max_level;
}

}  // namespace nudge::stencil
