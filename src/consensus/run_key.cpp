#include "consensus/run_key.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace nudge {
namespace {

std::string describe_key_origin(const RunKey& key) {
  return key.origin_digest.empty() ? "step 0"
                                   : fmt::format("step {} with digest {}", key.origin_step, key.origin_digest);
}

RunIdentity merge_file_hashes(const RunKey& key) {
  RunIdentity identity = key.identity;
  for (const auto& [name, hash] : key.input_file_hashes) identity["the file of " + name] = hash;
  return identity;
}

}  // namespace

bool RunTag::conflicts_with(const RunTag& other) const {
  const auto is_conflict = [](auto left, auto right) { return left.value != 0 && right.value != 0 && left != right; };
  return is_conflict(key_hash, other.key_hash) || is_conflict(run_id, other.run_id) ||
         is_conflict(campaign_id, other.campaign_id);
}

CampaignId find_campaign_id(const std::map<std::string, std::string>& variables) {
  return kCampaignVariable.get_value(variables);
}

RunKeyHash hash_run_key(const RunKey& key) { return {hash_bytes(flatten_chain(encode(key)).get_bytes()).low | 1U}; }

RunKey create_run_key(const RunIdentity& identity, const std::map<std::string, std::string>& variables) {
  const RunOrigin origin = find_run_origin(variables).value_or(RunOrigin{});
  RunKey key{identity, origin.step, origin.digest};
  key.input_file_hashes = kInputFileVariables.list_values(variables);
  key.input_file_hashes.erase("");
  return key;
}

std::string describe_key_difference(const RunKey& run, const RunKey& local) {
  std::string difference = describe_identity_difference(merge_file_hashes(run), merge_file_hashes(local));
  if (run.origin_step == local.origin_step && run.origin_digest == local.origin_digest) return difference;
  return fmt::format("{}{}the origin (--from) is {} in the run and {} on this node", difference,
                     difference.empty() ? "" : "; ", describe_key_origin(run), describe_key_origin(local));
}

}  // namespace nudge
