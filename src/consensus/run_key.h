// What data directories, archives and clients compare to tell runs apart.
#pragma once

#include "consensus/run_origin.h"

namespace nudge {

/// Runs with equal keys commit equal steps. Unlike the RunId, the key survives a resume from the archive.
struct RunKey {
  RunIdentity identity;
  Step origin_step;           ///< Zero without --from.
  std::string origin_digest;  ///< Empty without --from.
  /// Of the files that string parameters named at the founding, by parameter.
  std::map<std::string, std::string> input_file_hashes;

  friend bool operator==(const RunKey&, const RunKey&) = default;
  NUDGE_FIELDS(identity, origin_step, origin_digest, input_file_hashes)
};

using RunKeyHash = Identifier<struct RunKeyHashTag>;
/// The RunId of a campaign's first job, which later jobs inherit through the archive. Independent runs with equal keys
/// differ in it.
using CampaignId = Identifier<struct CampaignIdTag>;

inline constexpr Variable<CampaignId> kCampaignVariable{"campaign"};

/// Names a run in the messages between clients and nodes. A field is zero while it is unknown.
struct RunTag {
  RunKeyHash key_hash;
  RunId run_id;
  CampaignId campaign_id;

  /// True if a field is known in both tags, and differs.
  [[nodiscard]] bool conflicts_with(const RunTag& other) const;
  friend bool operator==(const RunTag&, const RunTag&) = default;
  NUDGE_FIELDS(key_hash, run_id, campaign_id)
};

/// Zero if kCampaignVariable is absent or malformed.
[[nodiscard]] CampaignId find_campaign_id(const std::map<std::string, std::string>& variables);
/// Nonzero.
[[nodiscard]] RunKeyHash hash_run_key(const RunKey& key);
/// Takes the origin and the file hashes from the control variables. Throws Error if the origin is malformed.
[[nodiscard]] RunKey create_run_key(const RunIdentity& identity, const std::map<std::string, std::string>& variables);
/// As describe_identity_difference, and also names differing files and origins. Empty if the keys are equal.
[[nodiscard]] std::string describe_key_difference(const RunKey& run, const RunKey& local);

}  // namespace nudge
