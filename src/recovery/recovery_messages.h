// The messages of recovery, in the order of its phases.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "balancing/placement_benchmark.h"
#include "routing/router.h"
#include "transport/messenger.h"

namespace nudge {

/// From what an activation of the base step's successor can start, best first.
enum class Evidence : std::uint8_t {
  kState,    ///< The holder has its state in memory, and sends it to the owner by itself.
  kRecord,   ///< The holder has the base step's record.
  kInitial,  ///< It is an initial patch, and no step is committed.
};

struct RecoveryEntry {
  ActivationSummary summary;
  NodeId holder;
  Evidence evidence = Evidence::kState;
  /// Ranks equal evidence, lowest first. For kInitial it is the patch's index.
  std::uint64_t rank = 0;
  std::uint64_t size_bytes = 0;  ///< Of the record. Zero for other evidence.
  NUDGE_FIELDS(summary, holder, evidence, rank, size_bytes)
};

struct SizedPatch {
  PatchRange ids;  ///< From the patch up to the next one. The others are those of its descendants.
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(ids, size_bytes)
};

/// The patches that still need memory, and the members' memory for them.
struct BudgetReport {
  std::vector<SizedPatch> patches;
  std::map<NodeId, std::uint64_t> spare_bytes;  ///< What each member's other patches leave of its memory budget.
  NUDGE_FIELDS(patches, spare_bytes)

  void merge_result(const BudgetReport& other) {
    patches.insert(patches.end(), other.patches.begin(), other.patches.end());
    spare_bytes.insert(other.spare_bytes.begin(), other.spare_bytes.end());
  }
};

/// Up the tree, once per member, for its subtree. It omits the activations that their owners hold.
struct RecoveryReport {
  TileTable table;   ///< The newest.
  Step newest_step;  ///< Of any activation. Zero when a run starts or resumes.
  std::vector<RecoveryEntry> entries;
  BenchmarkResult benchmark;
  std::map<NodeId, std::uint64_t> spare_bytes;  ///< What each member's patches leave of its memory budget.
  TileTable proposed_table;  ///< The newest for which initial patches were created, if no table has followed it.
  std::vector<Rank> unlisted_ranks;  ///< Of the members that cannot read their share of the origin.
  /// The size of the patches of each member that was degraded in the previous epoch too, and still has some.
  std::map<NodeId, std::uint64_t> overdue_bytes;
  Token held_token_sum;  ///< Of the omitted activations.
  NUDGE_FIELDS(held_token_sum, table, newest_step, entries, benchmark, spare_bytes, proposed_table, unlisted_ranks,
               overdue_bytes)

  void merge_result(const RecoveryReport& other) {
    if (other.table.is_newer_than(table)) table = other.table;
    if (other.proposed_table.is_newer_than(proposed_table)) proposed_table = other.proposed_table;
    held_token_sum += other.held_token_sum;
    newest_step = std::max(newest_step, other.newest_step);
    entries.insert(entries.end(), other.entries.begin(), other.entries.end());
    benchmark.merge_result(other.benchmark);
    overdue_bytes.insert(other.overdue_bytes.begin(), other.overdue_bytes.end());
    unlisted_ranks.insert(unlisted_ranks.end(), other.unlisted_ranks.begin(), other.unlisted_ranks.end());
    spare_bytes.insert(other.spare_bytes.begin(), other.spare_bytes.end());
  }
};

/// Down the tree, once per member, for its subtree.
struct RecoveryResult {
  TileTable table;
  bool has_survivors = false;
  std::map<Rank, std::vector<RecoveryEntry>> entries;  ///< By owner, the best one of each activation.
  NUDGE_FIELDS(table, has_survivors, entries)
};

/// From the owner of activations that it lacks to their holder, which may be itself.
struct RerunOrder {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 6};
  std::vector<RecoveryEntry> entries;
  bool has_survivors = false;
  NUDGE_FIELDS(entries, has_survivors)
};

/// Answers a RerunOrder once its activations are live on the owner.
struct RerunAcknowledgement {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 2};
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

/// From a holder to the root: a record of the base step has no reachable intact copy.
struct UnreadableRecord {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 32};
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

/// Sums over the activations of the base step's successor.
struct RecoveryTally {
  std::uint64_t patch_count = 0;
  Token token_sum;
  Hash128 input_digest;

  void merge_result(const RecoveryTally& other) {
    patch_count += other.patch_count;
    token_sum += other.token_sum;
    input_digest += other.input_digest;
  }
  NUDGE_FIELDS(patch_count, token_sum, input_digest)
};

/// The activations behind an incomplete tally, from which the root names the missing ones.
struct RecoveryListing {
  std::vector<ActivationSummary> activations;

  void merge_result(const RecoveryListing& other) {
    activations.insert(activations.end(), other.activations.begin(), other.activations.end());
  }
  NUDGE_FIELDS(activations)
};

/// Down the tree: every activation is with its owner, or on its way there.
struct RecoveryComplete {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 7};
  Epoch epoch;
  NUDGE_FIELDS(epoch)
};

}  // namespace nudge
