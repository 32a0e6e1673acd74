// The messages of the census, in the order of its phases.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/activation_table.h"
#include "storage/patch_gaps.h"
#include "transport/messenger.h"

namespace nudge {

/// What a node has of an activation, best first.
enum class Evidence : std::uint8_t {
  kLive,      ///< It runs there.
  kFinished,  ///< It has finished there.
  kSnapshot,  ///< It migrated away from there.
  kRecord,    ///< The base step's record, from which it starts.
  kInitial,   ///< It is an initial patch of the node's range, and no step is committed.
};

struct CensusEntry {
  ActivationSummary summary;
  Evidence evidence = Evidence::kLive;
  /// Ranks equal evidence, lowest first. For kLive it is the move count, and for kInitial the patch's index.
  std::uint64_t rank = 0;

  [[nodiscard]] bool is_held() const { return evidence <= Evidence::kFinished; }
  NUDGE_FIELDS(summary, evidence, rank)
};

/// What `source` has of the patches in the range of one home.
struct CensusReport {
  NodeId source;
  Rank home = 0;
  std::vector<CensusEntry> entries;
  NUDGE_FIELDS(source, home, entries)
};

struct CensusExtent {
  Step last_step;              ///< Of any entry.
  bool has_survivors = false;  ///< False when a run starts or resumes.

  void merge_extent(const CensusExtent& other) {
    last_step = std::max(last_step, other.last_step);
    has_survivors |= other.has_survivors;
  }
  NUDGE_FIELDS(last_step, has_survivors)
};

/// Up the tree, once per member: the reports of its subtree for the homes outside it.
struct OutboundReports {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 3, Lane::kHalo};
  CensusExtent extent;
  std::vector<CensusReport> reports;
  NUDGE_FIELDS(extent, reports)
};

/// Down the tree, once per member: the reports from outside its subtree for the homes in it.
struct InboundReports {
  CensusExtent extent;  ///< Of the whole cluster.
  std::vector<CensusReport> reports;
  NUDGE_FIELDS(extent, reports)
};

/// From a home to the node with the best evidence of activations that nobody holds.
struct RerunOrder {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 6};
  std::vector<CensusEntry> entries;
  bool has_survivors = false;
  NUDGE_FIELDS(entries, has_survivors)
};

/// Answers a RerunOrder once its activations are live.
struct RerunAcknowledgement {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 2};
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

/// Sums over the activations of the base step's successor.
struct CensusTally {
  std::uint64_t patch_count = 0;
  Token token_sum;
  Hash128 input_digest;
  std::vector<PatchGap> gaps;  ///< Of the homes whose tokens are incomplete.

  void merge_result(const CensusTally& other) {
    patch_count += other.patch_count;
    token_sum += other.token_sum;
    input_digest += other.input_digest;
    gaps.insert(gaps.end(), other.gaps.begin(), other.gaps.end());
  }
  NUDGE_FIELDS(patch_count, token_sum, input_digest, gaps)
};

/// Down the tree: every activation has a holder.
struct CensusComplete {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 7};
  Epoch epoch;
  NUDGE_FIELDS(epoch)
};

/// To a home: may the sender start these successors of re-run activations?
struct ClaimRequest {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 8};
  std::vector<ActivationSummary> claims;
  NUDGE_FIELDS(claims)
};

struct ClaimReply {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 9};
  std::vector<ActivationId> granted;
  std::vector<ActivationId> refused;
  NUDGE_FIELDS(granted, refused)
};

}  // namespace nudge
