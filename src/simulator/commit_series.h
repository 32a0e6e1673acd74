// How locality and the nodes' resources change from commit to commit.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "simulator/simulated_cluster.h"

namespace nudge {

/// Samples each node when it learns of a commit.
class CommitSeries final : public ClusterObserver {
 public:
  void on_commit(Machine& machine, const CommitRecord& commit) override;

  /// One object per commit, in step order.
  [[nodiscard]] nlohmann::ordered_json build_report() const;

 private:
  struct Statistics {
    std::uint64_t count = 0;
    std::uint64_t sum = 0;
    std::uint64_t maximum = 0;

    void add_value(std::uint64_t value);
    [[nodiscard]] nlohmann::ordered_json build_report() const;
  };
  struct Sample {
    Duration time = Duration::max();  ///< When the first node learned of the commit.
    AppliedWork work;
    Statistics peer_count;
    Statistics peak_heap_bytes;
    // Each node's, up to this commit.
    Statistics sent_bytes;
    Statistics runtime_cpu_us;
    Statistics longest_callback_us;
    Statistics longest_recent_callback_us;  ///< Since the previous commit.
  };

  std::map<Step, Sample> samples_;
};

}  // namespace nudge
