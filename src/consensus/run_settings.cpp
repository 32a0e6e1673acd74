#include "consensus/run_settings.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

namespace nudge {
namespace {

/// The first line of `value` that differs from `other`, so that a changed key of a long configuration stands out.
std::string quote_differing_line(const std::string& value, const std::string& other) {
  const auto offset = static_cast<std::size_t>(
      std::mismatch(value.begin(), value.end(), other.begin(), other.end()).first - value.begin());
  const std::size_t begin = offset == 0 ? 0 : value.rfind('\n', offset - 1) + 1;
  return fmt::format("'{}'", value.substr(begin, value.find('\n', offset) - begin));
}

}  // namespace

std::string describe_identity_difference(const RunIdentity& run, const RunIdentity& local) {
  std::vector<std::string> differences;
  for (const auto& [key, value] : run) {
    const auto found = local.find(key);
    if (found == local.end()) {
      differences.push_back(fmt::format("{} is '{}' in the run and unset on this node", key, value));
    } else if (found->second != value) {
      differences.push_back(fmt::format("{} is {} in the run and {} on this node", key,
                                        quote_differing_line(value, found->second),
                                        quote_differing_line(found->second, value)));
    }
  }
  for (const auto& [key, value] : local) {
    if (!run.contains(key))
      differences.push_back(fmt::format("{} is unset in the run and '{}' on this node", key, value));
  }
  return fmt::format("{}", fmt::join(differences, "; "));
}

}  // namespace nudge
