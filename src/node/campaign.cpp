#include "node/campaign.h"

#include "archive/archive_owner.h"
#include "archive/consumer_positions.h"

namespace nudge {

void assign_campaign(Disk* archive, ReplicatedState& state) {
  if (kCampaignVariable.is_set(state.variables)) return;
  kCampaignVariable.set_value(state.variables, {state.run_id.value});
  if (archive == nullptr || state.epoch != Epoch{}) return;
  if (const std::optional<ArchiveManifest> owner = find_owner_manifest(*archive)) {
    if (!describe_owner_difference(*owner, create_run_key(state.identity, state.variables)).empty()) return;
    if (const auto campaign = kCampaignVariable.find_value(owner->variables))
      kCampaignVariable.set_value(state.variables, *campaign);
  }
  add_unknown_consumers(read_consumer_positions(*archive, state.identity, state.committed_step), state.variables);
}

}  // namespace nudge
