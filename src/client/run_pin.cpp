#include "client/run_pin.h"

#include <algorithm>
#include <map>

namespace nudge {
namespace {

/// Sets `tag.*field`, if it is zero, to the most frequent nonzero value among the responders that match `tag`.
template <typename Value>
void complete_tag(RunTag& tag, Value RunTag::*field, const std::vector<RunPin::Responder>& responders) {
  if (tag.*field != Value{}) return;
  std::map<Value, std::size_t> counts;
  Value most_frequent;
  for (const auto& [address, run] : responders) {
    if (run.*field == Value{} || run.conflicts_with(tag)) continue;
    const std::size_t count = ++counts[run.*field];
    if (count > counts[most_frequent]) most_frequent = run.*field;
  }
  tag.*field = most_frequent;
}

}  // namespace

bool RunPin::pin_key(RunKeyHash key_hash, CampaignId campaign_id) {
  if (tag_.conflicts_with({.key_hash = key_hash, .campaign_id = campaign_id})) return false;
  tag_.key_hash = key_hash;
  if (campaign_id != CampaignId{}) tag_.campaign_id = campaign_id;
  return true;
}

void RunPin::update_tag(const std::vector<Responder>& responders) {
  complete_tag(tag_, &RunTag::key_hash, responders);
  complete_tag(tag_, &RunTag::campaign_id, responders);
  complete_tag(tag_, &RunTag::run_id, responders);
  const auto successor = std::ranges::find_if(responders, [this](const Responder& responder) {
    return responder.run.key_hash == tag_.key_hash && responder.run.campaign_id == tag_.campaign_id &&
           responder.run.conflicts_with(tag_) && configured_addresses_.contains(responder.address);
  });
  if (successor == responders.end() || std::ranges::count(responders, tag_, &Responder::run) > 0) return;
  if (std::ranges::count(query_known_nodes_(), tag_) == 0) tag_ = successor->run;
}

}  // namespace nudge
