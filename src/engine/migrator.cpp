#include "engine/migrator.h"

#include <algorithm>

namespace nudge {
namespace {

/// A larger transfer goes in the bulk lane, where it cannot delay a halo.
constexpr std::uint64_t kMaxHaloLaneBytes = 2 * 1024 * 1024;

std::uint64_t count_transfer_bytes(const Activation& activation) {
  std::uint64_t size_bytes =
      activation.execution.get_state().get_size_bytes() + activation.execution.count_input_bytes();
  for (const PatchMessage& message : activation.inbox) size_bytes += message.payload.size();
  for (const PatchMessage& message : activation.outputs.messages) size_bytes += message.payload.size();
  return size_bytes;
}

}  // namespace

struct Migrator::Transfer {
  static constexpr MessageTraits kTraits{Protocol::kMigration, 1, Lane::kHalo};
  std::uint64_t ticket = 0;
  std::vector<BufferChain> encoded_states;
  std::vector<PatchLocation> neighbor_locations;
  NUDGE_FIELDS(ticket, encoded_states, neighbor_locations)
};

Migrator::Migrator(const EngineContext& context, Engine& engine, const Dispatcher& dispatcher)
    : context_(context), engine_(engine), dispatcher_(dispatcher), copier_(context, engine) {
  context.messenger.subscribe<Transfer>(
      [this](NodeId victim, const Transfer& transfer) { receive_transfer(victim, transfer); });
}

std::vector<LocalPatch> Migrator::list_patches() {
  std::vector<LocalPatch> patches;
  patches.reserve(engine_.get_table().get_live().size());
  for (Activation* live : engine_.get_table().get_live()) {
    if (copier_.is_copying(live->id.patch)) continue;
    LocalPatch& patch =
        patches.emplace_back(LocalPatch{.id = live->id.patch, .step = live->id.step, .cost = &live->cost});
    // A worker may be changing the state of an activation that is not movable.
    patch.is_movable = live->is_movable();
    if (!patch.is_movable) continue;
    patch.size_bytes = count_transfer_bytes(*live);
    patch.unchanged_bytes = live->execution.get_state().count_stored_bytes();
  }
  return patches;
}

std::vector<NeighborLocation> Migrator::list_neighbors(const LocalPatch& patch) const {
  std::vector<NeighborLocation> neighbors;
  for (const PatchId neighbor : get_activation(patch).neighbors) {
    const auto location = engine_.get_router().find_location({neighbor, patch.step});
    neighbors.push_back({neighbor, location ? location->node : NodeId{}});
  }
  return neighbors;
}

void Migrator::migrate_patches(const std::vector<LocalPatch>& patches, NodeId thief, std::uint64_t ticket) {
  NUDGE_CHECK(thief != context_.messenger.get_self());
  Transfer transfer{.ticket = ticket};
  std::vector<ActivationId> neighbors;
  std::uint64_t size_bytes = 0;
  for (const LocalPatch& patch : patches) {
    Activation& activation = get_activation(patch);
    if (copier_.is_worthwhile(activation)) {
      copier_.start_copy(patch.id, thief);
      continue;
    }
    for (const PatchId neighbor : activation.neighbors) neighbors.push_back({neighbor, patch.step});
    size_bytes += get_size_bytes(transfer.encoded_states.emplace_back(engine_.remove_activation(activation, thief)));
  }
  for (const ActivationId neighbor : neighbors) {
    const auto location = engine_.get_router().find_location(neighbor);
    if (location && location->node != thief) transfer.neighbor_locations.push_back(*location);
  }
  context_.counters.migrations += transfer.encoded_states.size();
  context_.counters.migrated_bytes += size_bytes;
  context_.messenger.send(thief, transfer, size_bytes > kMaxHaloLaneBytes ? Lane::kBulk : Lane::kHalo);
}

Activation& Migrator::get_activation(const LocalPatch& patch) const {
  Activation* activation = engine_.get_table().find_live({patch.id, patch.step});
  NUDGE_CHECK(activation != nullptr);
  return *activation;
}

void Migrator::receive_transfer(NodeId victim, const Transfer& transfer) {
  for (const PatchLocation& location : transfer.neighbor_locations) engine_.get_router().learn_location(location);
  try {
    for (const BufferChain& encoded : transfer.encoded_states) engine_.admit_activation(engine_.decode_state(encoded));
  } catch (const Error& error) {
    return engine_.fail_run(error.what());
  }
  engine_.get_router().flush();
  if (StealingPolicy* policy = engine_.get_policy()) {
    policy->on_patches_arrived(victim, transfer.ticket, transfer.encoded_states.size());
  }
}

}  // namespace nudge
