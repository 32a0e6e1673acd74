// What outages cost a simulated run: epochs, evictions and commit gaps.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulator/fault_injector.h"
#include "simulator/outage.h"
#include "simulator/simulated_cluster.h"

namespace nudge {

struct Disruptions {
  struct CommitGap {
    Step step;  ///< Whose commit ended the gap.
    Duration end_time{};
    Duration duration{};
  };

  Duration first_view_time{};
  std::uint64_t epoch_count = 0;
  std::uint64_t eviction_count = 0;
  /// With no outage of the machine, and no injected fault of any machine, at that time or in the 10 s before.
  std::uint64_t false_eviction_count = 0;
  std::uint64_t opened_link_count = 0;  ///< Attempts, each counted at the end that connects.
  std::vector<CommitGap> commit_gaps;   ///< In step order. The first begins with the first view.
};

/// One line, with the median commit gap and the longest ones.
[[nodiscard]] std::string format_disruptions(const Disruptions& disruptions);

class DisruptionRecorder final : public ClusterObserver {
 public:
  DisruptionRecorder(Simulator& simulator, const OutageScheduler& outages, const FaultInjector& injector)
      : simulator_(simulator), outages_(outages), injector_(injector) {}

  [[nodiscard]] Disruptions get_disruptions() const;

  void on_view(Machine& machine, const ViewPointer& view) override;
  void on_acknowledgement(Machine& machine, const CommitRecord& commit) override;

 private:
  Simulator& simulator_;
  const OutageScheduler& outages_;
  const FaultInjector& injector_;
  ViewPointer view_;
  Disruptions disruptions_;
};

}  // namespace nudge
