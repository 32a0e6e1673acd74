#include "storage/placement_rotator.h"

namespace nudge {
namespace {

constexpr Variable<std::uint64_t> kPlacementSeedVariable{"storage/placement_seed"};
constexpr Duration kSeedCheckInterval = std::chrono::milliseconds(250);
/// A seed lasts until it has placed this much on a disk, and 1 / kSeedsPerDisk of all that the disk holds. A change
/// opens two links per node, so changes get rarer as a campaign goes on.
constexpr std::uint64_t kMinBytesPerSeed = 64 << 20;
constexpr std::uint64_t kSeedsPerDisk = 32;
/// Data that retention drops within this many commits needs no fast repair, and causes no change.
constexpr std::uint64_t kMinRetainedCommitCount = 8;

}  // namespace

std::uint64_t get_placement_seed(const Variables& variables) { return kPlacementSeedVariable.get_value(variables); }

PlacementRotator::PlacementRotator(StorageContext& context, const ReplicaStore& store)
    : context_(context), store_(store), check_timer_(context.platform.clock, [this] { change_seed_if_due(); }) {}

void PlacementRotator::on_commit() {
  if (context_.is_root() && context_.view->get_size() > kReplicaCount) {
    check_timer_.start_unless_pending(kSeedCheckInterval);
  }
}

void PlacementRotator::change_seed_if_due() {
  const Step seed_step{get_placement_seed(context_.control.get_variables())};
  const std::uint64_t min_age_steps = kMinRetainedCommitCount * context_.control.get_settings().commit_interval;
  std::uint64_t total_bytes = 0;
  std::uint64_t seed_bytes = 0;
  for (const auto& [id, segment] : store_.get_segments()) {
    const Step first_step = segment.get_batches().front().step;
    const std::uint64_t size_bytes = segment.get_batches().back().get_end_offset();
    total_bytes += size_bytes;
    if (first_step > seed_step && first_step + min_age_steps <= context_.committed_step &&
        context_.retention.is_saved(first_step)) {
      seed_bytes += size_bytes;
    }
  }
  if (!context_.is_root() || seed_bytes < std::max(kMinBytesPerSeed, total_bytes / kSeedsPerDisk)) return;
  context_.control.submit_variable(
      kPlacementSeedVariable.create_command(context_.committed_step.value, context_.view->get_epoch()));
}

}  // namespace nudge
