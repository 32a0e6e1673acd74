#include "client/protocol.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "storage/retention.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxConsumerNameLength = 64;

}  // namespace

std::map<std::string, std::uint64_t> list_consumers(const std::map<std::string, std::string>& variables) {
  std::map<std::string, std::uint64_t> consumers;
  for (const auto& [name, step] : kConsumerVariables.list_values(variables)) consumers[name] = step.value;
  return consumers;
}

bool is_consumer_name(const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").find(character) != std::string_view::npos;
  };
  return !name.empty() && name.size() <= kMaxConsumerNameLength && std::ranges::all_of(name, is_allowed);
}

void check_consumer_name(const std::string& name) {
  if (!is_consumer_name(name)) {
    throw_error("the consumer name '{}' must have 1 to {} letters, digits, '.', '_' or '-'", name,
                kMaxConsumerNameLength);
  }
}

}  // namespace nudge
