#include "solvers/setup_cache.h"

#include <xxhash.h>

#include <cstring>

namespace nudge::mesh {
namespace {

/// A patch that has not run here for this many steps has moved, or has ended in a regrid.
constexpr std::uint64_t kMaxUnusedStepCount = 4;

bool are_distant(Step first, Step second) {
  return std::max(first.value, second.value) - std::min(first.value, second.value) > kMaxUnusedStepCount;
}

}  // namespace

std::shared_ptr<const SetupCache::Entry> SetupCache::get_entry(
    const PatchStage& stage, SetupKind kind, ConstBytes key,
    const std::function<std::shared_ptr<const void>()>& compute) {
  const auto is_match = [&](const std::shared_ptr<const Entry>& entry) {
    return entry && entry->kind == kind && entry->key.size() == key.size() &&
           std::memcmp(entry->key.data(), key.data(), key.size()) == 0;
  };
  const auto kind_index = static_cast<std::size_t>(kind);
  std::unique_lock lock(mutex_);
  std::shared_ptr<const Entry> former_entry = open_slots(stage).slots[kind_index].entry;
  lock.unlock();
  if (is_match(former_entry)) return former_entry;

  const std::uint64_t key_hash = XXH3_64bits_withSeed(key.data(), key.size(), kind_index);
  lock.lock();
  std::shared_ptr<const Entry> entry = entries_by_hash_[key_hash].lock();
  const std::uint64_t serial_number = ++entry_count_;
  lock.unlock();
  if (!is_match(entry)) {
    entry = std::make_shared<const Entry>(Entry{kind, {key.begin(), key.end()}, compute(), serial_number});
  }
  lock.lock();
  entries_by_hash_[key_hash] = entry;
  Slot& slot = open_slots(stage).slots[kind_index];
  slot.entry = entry;
  slot.has_changed |= std::exchange(slot.key_hash, key_hash) != key_hash;
  return entry;
}

void SetupCache::end_solve(const PatchStage& stage) {
  std::vector<std::shared_ptr<const Entry>> dropped_entries;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  for (Slot& slot : open_slots(stage).slots) {
    if (slot.entry && slot.has_changed && slot.had_changed) {
      PatchSlots& latest = patches_[{stage.id, kNoOperation}];
      latest.last_step = stage.step;
      std::swap(latest.slots[static_cast<std::size_t>(slot.entry->kind)].entry, slot.entry);
      dropped_entries.push_back(std::move(slot.entry));
    }
    slot.had_changed = std::exchange(slot.has_changed, false);
  }
}

std::size_t SetupCache::count_setups() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(entries_by_hash_, [](const auto& item) { return !item.second.expired(); });
}

SetupCache::PatchSlots& SetupCache::open_slots(const PatchStage& stage) {
  if (stage.step > swept_step_ || are_distant(stage.step, swept_step_)) {
    swept_step_ = stage.step;
    std::erase_if(patches_, [&](const auto& item) { return are_distant(item.second.last_step, stage.step); });
    std::erase_if(entries_by_hash_, [](const auto& item) { return item.second.expired(); });
  }
  PatchSlots& slots = patches_[{stage.id, stage.get_cursor().operation}];
  slots.last_step = stage.step;
  return slots;
}

}  // namespace nudge::mesh
