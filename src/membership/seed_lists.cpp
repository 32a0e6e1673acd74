#include "membership/seed_lists.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "membership/join_list.h"

namespace nudge {
namespace {

/// Followed by the addresses, separated by commas.
constexpr std::string_view kSeedListVariablePrefix = "join_list/";
/// The coordinator contacts 2 addresses of each list on every tick.
constexpr std::size_t kMaxSeedListCount = 16;

SetVariable format_seed_list(const SeedList& seeds) {
  return {.key = fmt::format("{}{}", kSeedListVariablePrefix, fmt::join(seeds, ",")), .value = "true"};
}

}  // namespace

SeedList select_founding_seeds(const std::vector<Address>& join_addresses) {
  const auto count = static_cast<std::ptrdiff_t>(std::min(join_addresses.size(), JoinList::kMaxFoundingSeedCount));
  return {join_addresses.begin(), join_addresses.begin() + count};
}

std::set<SeedList> read_seed_lists(const std::map<std::string, std::string>& variables) {
  std::set<SeedList> lists;
  for (auto entry = variables.lower_bound(std::string(kSeedListVariablePrefix));
       entry != variables.end() && entry->first.starts_with(kSeedListVariablePrefix); ++entry) {
    const SeedList seeds = absl::StrSplit(entry->first.substr(kSeedListVariablePrefix.size()), ',');
    lists.insert(seeds);
  }
  return lists;
}

std::map<std::string, std::string> erase_seed_lists(std::map<std::string, std::string> variables) {
  std::erase_if(variables, [](const auto& entry) { return entry.first.starts_with(kSeedListVariablePrefix); });
  return variables;
}

std::set<SeedList> collect_seed_lists(const std::optional<ReplicatedState>& state,
                                      const std::vector<Address>& join_addresses) {
  std::set<SeedList> lists = state ? read_seed_lists(state->variables) : std::set<SeedList>{};
  if (!join_addresses.empty()) lists.insert(select_founding_seeds(join_addresses));
  return lists;
}

bool is_address_reused(const RunIdentity& identity, const SeedList& announced_list, const ControlOptions& receiver) {
  return !announced_list.empty() && identity != receiver.run_identity &&
         announced_list != select_founding_seeds(receiver.join_addresses);
}

void store_seed_list(const std::vector<Address>& join_addresses, bool keeps_former_lists, ReplicatedState& state) {
  std::size_t kept_count = 0;
  for (const SeedList& seeds : read_seed_lists(state.variables)) {
    if (!keeps_former_lists || ++kept_count >= kMaxSeedListCount) state.variables.erase(format_seed_list(seeds).key);
  }
  if (const auto command = create_seed_list_command(join_addresses, state))
    state.variables[command->key] = command->value;
}

std::optional<SetVariable> create_seed_list_command(const std::vector<Address>& join_addresses,
                                                    const ReplicatedState& state) {
  const SeedList seeds = select_founding_seeds(join_addresses);
  const std::set<SeedList> lists = read_seed_lists(state.variables);
  if (seeds.empty() || lists.contains(seeds) || lists.size() >= kMaxSeedListCount) return std::nullopt;
  return format_seed_list(seeds);
}

}  // namespace nudge
