// Keeps a client with the run that it has met first, when other runs reuse its addresses or directories.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "consensus/run_key.h"
#include "platform/network.h"

namespace nudge {

class RunPin {
 public:
  struct Responder {
    Address address;
    RunTag run;
  };

  /// `query_known_nodes` blocks, and returns the tags of the known nodes that answer.
  explicit RunPin(std::function<std::vector<RunTag>()> query_known_nodes)
      : query_known_nodes_(std::move(query_known_nodes)) {}

  /// Replies that conflict with it are of another run.
  [[nodiscard]] const RunTag& get_tag() const { return tag_; }
  /// The addresses of --connect, or those of the processes that use --data-dir.
  void set_configured_addresses(const std::vector<Address>& addresses) {
    configured_addresses_ = {addresses.begin(), addresses.end()};
  }
  void set_tag(const RunTag& tag) { tag_ = tag; }
  /// Returns false if another key or campaign is pinned. `campaign_id` may be zero.
  [[nodiscard]] bool pin_key(RunKeyHash key_hash, CampaignId campaign_id);
  /// Completes the tag from the most frequent among the `responders` to one request. A resume from the archive has a
  /// new run id in the same campaign, which is accepted from a configured address if no node of the pinned one answers.
  void update_tag(const std::vector<Responder>& responders);

 private:
  std::function<std::vector<RunTag>()> query_known_nodes_;
  std::set<Address> configured_addresses_;
  RunTag tag_;
};

}  // namespace nudge
