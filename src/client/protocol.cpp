#include "client/protocol.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "storage/retention.h"

namespace nudge {

std::map<std::string, std::uint64_t> list_consumers(const std::map<std::string, std::string>& variables) {
  const std::string_view prefix = kConsumerVariablePrefix;
  std::map<std::string, std::uint64_t> consumers;
  for (const auto& [key, value] : variables) {
    std::uint64_t step = 0;
    if (key.starts_with(prefix) && absl::SimpleAtoi(value, &step)) {
      consumers[key.substr(prefix.size())] = step;
    }
  }
  return consumers;
}

void check_consumer_name(const std::string& name) {
  constexpr std::size_t kMaxLength = 64;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxLength || !std::ranges::all_of(name, is_allowed)) {
    throw_error("the consumer name '{}' must have 1 to {} letters, digits, '.', '_' or '-'", name, kMaxLength);
  }
}

}  // namespace nudge
