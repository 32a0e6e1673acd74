// Asks the --join addresses whether they hold a run, before a new one is founded.
#pragma once

#include <functional>
#include <vector>

#include "membership/joiner_table.h"

namespace nudge {

/// True if `present_count` empty disks show that none of `total_count` nodes holds a run. The nodes that founded a run
/// were such a quorum too, and two quorums share 3 nodes, of which at most 2 have lost their disks since.
[[nodiscard]] constexpr bool is_founding_quorum(std::size_t present_count, std::size_t total_count) {
  return present_count >= total_count || 2 * present_count >= total_count + kMinNodeCount;
}

class SeedProber {
 public:
  /// `has_run` answers for this node.
  SeedProber(Messenger& messenger, const std::vector<Address>& seeds, std::function<bool()> has_run);

  /// Asks the seeds that are not among `joiners`.
  void poll_seeds(const JoinerTable& joiners);

  /// Only the first seeds of a long list are surveyed.
  [[nodiscard]] std::size_t get_seed_count() const { return answers_.size(); }
  [[nodiscard]] std::vector<Address> list_missing_seeds(const JoinerTable& joiners) const;
  /// A seed that has answered that it holds a run, and is not among `joiners`.
  [[nodiscard]] std::optional<Address> find_run_holder(const JoinerTable& joiners) const;

 private:
  struct Answer {
    NodeId id;  ///< Identifies a seed that advertises another address.
    bool has_run = false;
  };

  [[nodiscard]] bool has_joined(std::size_t index, const JoinerTable& joiners) const;

  Messenger& messenger_;
  const std::vector<Address>& seeds_;
  std::vector<Answer> answers_;  ///< By seed.
};

}  // namespace nudge
