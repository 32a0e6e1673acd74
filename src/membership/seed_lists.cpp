#include "membership/seed_lists.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "membership/join_list.h"

namespace nudge {
namespace {

/// By the addresses, separated by commas.
constexpr VariableFamily<VariableFlag> kSeedListVariables{"join_list/"};
/// The coordinator contacts 2 addresses of each list on every tick.
constexpr std::size_t kMaxSeedListCount = 16;

SetVariable format_seed_list(const SeedList& seeds) {
  return kSeedListVariables[fmt::to_string(fmt::join(seeds, ","))].create_command({});
}

}  // namespace

SeedList select_founding_seeds(const std::vector<Address>& join_addresses) {
  const auto count = static_cast<std::ptrdiff_t>(std::min(join_addresses.size(), JoinList::kMaxFoundingSeedCount));
  return {join_addresses.begin(), join_addresses.begin() + count};
}

std::set<SeedList> read_seed_lists(const std::map<std::string, std::string>& variables) {
  std::set<SeedList> lists;
  for (const auto& [name, flag] : kSeedListVariables.list_values(variables)) {
    const SeedList seeds = absl::StrSplit(name, ',');
    lists.insert(seeds);
  }
  return lists;
}

std::map<std::string, std::string> erase_seed_lists(std::map<std::string, std::string> variables) {
  std::erase_if(variables, [](const auto& entry) { return kSeedListVariables.contains_key(entry.first); });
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
