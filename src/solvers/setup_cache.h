// Keeps the setups of a program's solves between tasks and steps, within one process. See journal/solver-speed.md.
//
// A setup is a pure function of its key, which a task builds from its own inputs, and keys are compared byte for byte.
// So a hit changes no output, and a task that runs on another node or after a recovery just computes the setup again.
// Patches and operations with equal keys share one setup.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "mesh/patch_stage.h"
#include "solvers/packed_arrays.h"

namespace nudge::mesh {

/// Each kind has one type of setup.
enum class SetupKind : std::uint8_t { kFourierModes, kOperator, kFineLevel, kCoarseLevels, kHierarchy, kGatheredLevel };

template <typename Setup>
struct CachedSetup {
  const Setup* operator->() const { return setup.get(); }
  const Setup& operator*() const { return *setup; }

  std::shared_ptr<const Setup> setup;
  /// Stands for this setup's key in the keys of those that are derived from it. It must reach no output.
  std::uint64_t serial_number = 0;
};

/// Thread-safe. It holds at most one setup of each kind for each operation and patch that ran here in recent steps.
class SetupCache {
 public:
  /// Returns the result of compute_setup(), which is called only if no setup of `kind` has `key`.
  template <typename Function>
  [[nodiscard]] auto get_setup(const PatchStage& stage, SetupKind kind, const ArrayPacker& key,
                               const Function& compute_setup) {
    using Setup = decltype(compute_setup());
    const std::shared_ptr<const Entry> entry =
        get_entry(stage, kind, key.get_bytes(), [&] { return std::make_shared<const Setup>(compute_setup()); });
    return CachedSetup<Setup>{std::static_pointer_cast<const Setup>(entry->setup), entry->serial_number};
  }
  /// For the last task of a solve. Of the setups whose keys change in every solve, the patch keeps only the latest,
  /// which its next operation may share.
  void end_solve(const PatchStage& stage);

  [[nodiscard]] std::size_t count_setups() const;

 private:
  struct Entry {
    SetupKind kind{};
    std::vector<std::byte> key;
    std::shared_ptr<const void> setup;
    std::uint64_t serial_number = 0;
  };
  struct Slot {
    std::shared_ptr<const Entry> entry;
    std::uint64_t key_hash = 0;  ///< Outlives `entry`, to find out when the key stops changing.
    bool has_changed = false;    ///< In the current solve.
    bool had_changed = false;    ///< In the previous solve.
  };
  struct PatchSlots {
    std::array<Slot, static_cast<std::size_t>(SetupKind::kGatheredLevel) + 1> slots;
    Step last_step;
  };

  [[nodiscard]] std::shared_ptr<const Entry> get_entry(const PatchStage& stage, SetupKind kind, ConstBytes key,
                                                       const std::function<std::shared_ptr<const void>()>& compute);
  /// Needs the lock. Also drops the slots that recent steps have not used.
  [[nodiscard]] PatchSlots& open_slots(const PatchStage& stage);

  mutable std::mutex mutex_;
  std::map<std::pair<PatchId, int>, PatchSlots> patches_;  ///< By patch and operation.
  std::unordered_map<std::uint64_t, std::weak_ptr<const Entry>> entries_by_hash_;
  std::uint64_t entry_count_ = 0;
  Step swept_step_;
};

}  // namespace nudge::mesh
