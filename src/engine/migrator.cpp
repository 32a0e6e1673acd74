#include "engine/migrator.h"

#include <algorithm>

namespace nudge {
namespace {

/// A larger migration goes in a lower lane, where it cannot delay a halo.
constexpr std::uint64_t kMaxHaloLaneBytes = 2 * 1024 * 1024;
/// A migration is split into transfers of about this size, so the thief starts before its last patch has arrived.
constexpr std::uint64_t kTransferTargetBytes = 256 * 1024;

}  // namespace

struct Migrator::Transfer {
  static constexpr MessageTraits kTraits{Protocol::kMigration, 1, Lane::kHalo};
  std::vector<BufferChain> encoded_states;
  std::vector<PatchLocation> neighbor_locations;  ///< In the first transfer of a migration.
  // These are set in the last one.
  std::optional<std::uint64_t> ticket;
  std::uint64_t total_patch_count = 0;
  NUDGE_FIELDS(encoded_states, neighbor_locations, ticket, total_patch_count)
};

Migrator::Migrator(const EngineContext& context, Engine& engine, const Dispatcher& dispatcher)
    : context_(context), engine_(engine), dispatcher_(dispatcher), copier_(context, engine) {
  context.messenger.subscribe<Transfer>(
      [this](NodeId victim, const Transfer& transfer) { receive_transfer(victim, transfer); });
}

std::vector<LocalPatch> Migrator::list_patches() {
  std::vector<LocalPatch> patches;
  patches.reserve(engine_.get_table().get_live().size());
  engine_.get_table().visit_live([&](Activation& live) {
    if (copier_.is_copying(live.id.patch)) return;
    patches.push_back({.id = live.id.patch,
                       .step = live.id.step,
                       .is_movable = live.is_movable(),
                       .is_on_border = live.is_on_border,
                       .size_bytes = live.size_bytes,
                       .unchanged_bytes = live.unchanged_bytes,
                       .cost = &live.cost});
  });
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
  std::vector<Transfer> transfers(1);
  std::vector<ActivationId> neighbors;
  std::uint64_t patch_count = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t transfer_bytes = 0;
  for (const LocalPatch& patch : patches) {
    Activation& activation = get_activation(patch);
    if (copier_.is_copy_needed(activation)) {
      copier_.start_copy(patch.id, thief);
      continue;
    }
    for (const PatchId neighbor : activation.neighbors) neighbors.push_back({neighbor, patch.step});
    BufferChain encoded_state = engine_.remove_activation(activation, thief);
    if (transfer_bytes >= kTransferTargetBytes) {
      transfers.emplace_back();
      transfer_bytes = 0;
    }
    ++patch_count;
    size_bytes += get_size_bytes(encoded_state);
    transfer_bytes += get_size_bytes(encoded_state);
    transfers.back().encoded_states.push_back(std::move(encoded_state));
  }
  for (const ActivationId neighbor : neighbors) {
    const auto location = engine_.get_router().find_location(neighbor);
    if (location && location->node != thief) transfers.front().neighbor_locations.push_back(*location);
  }
  transfers.back().ticket = ticket;
  transfers.back().total_patch_count = patch_count;
  context_.counters.migrations += patch_count;
  context_.counters.migrated_bytes += size_bytes;
  const Lane lane = size_bytes > kMaxHaloLaneBytes ? Lane::kMigration : Lane::kHalo;
  for (const Transfer& transfer : transfers) context_.messenger.send(thief, transfer, lane);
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
  if (StealingPolicy* policy = engine_.get_policy(); policy != nullptr && transfer.ticket) {
    policy->on_patches_arrived(victim, *transfer.ticket, transfer.total_patch_count);
  }
}

}  // namespace nudge
