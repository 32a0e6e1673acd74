#include "node/campaign.h"

#include "archive/archive_owner.h"
#include "archive/consumer_positions.h"

namespace nudge {

void assign_campaign(Disk* archive, ReplicatedState& state) {
  const auto [campaign, is_new] = state.variables.emplace(kCampaignVariable, std::to_string(state.run_id.value));
  if (!is_new || archive == nullptr || state.epoch != Epoch{}) return;
  if (const std::optional<ArchiveManifest> owner = find_owner_manifest(*archive)) {
    if (!describe_owner_difference(*owner, create_run_key(state.identity, state.variables)).empty()) return;
    if (owner->variables.contains(kCampaignVariable)) campaign->second = owner->variables.at(kCampaignVariable);
  }
  add_unknown_consumers(read_consumer_positions(*archive, state.identity, state.committed_step), state.variables);
}

}  // namespace nudge
