#include "consensus/confirmed_step.h"

#include <algorithm>
#include <functional>

#include "consensus/replicated_state.h"

namespace nudge {
namespace {

/// True if no commit that `run` lacks can have been acknowledged with the help of its disk.
bool is_current_voter_log(const StoredRun& run, const StoredRun& latest, Step acknowledged_step) {
  return run.is_log_intact && run.position.generation == latest.position.generation &&
         run.committed_step >= acknowledged_step && std::ranges::any_of(run.servers, [&](const Server& server) {
           return server.is_voter && server.disk == run.disk;
         });
}

}  // namespace

Step find_confirmed_step(const std::vector<StoredRun>& runs, const StoredRun& latest) {
  const Step acknowledged_step = find_acknowledged_step(runs);
  std::vector<Step> steps;
  for (const Server& server : latest.servers) {
    if (!server.is_voter) continue;
    std::optional<Step> step;
    for (const StoredRun& run : runs) {
      if (run.disk == server.disk && is_current_voter_log(run, latest, acknowledged_step))
        step = std::max(step, std::optional(run.committed_step));
    }
    steps.push_back(step.value_or(latest.committed_step));
  }
  if (steps.size() < kMinNodeCount) return latest.committed_step;
  std::ranges::sort(steps, std::greater());
  return std::min(steps[kMinNodeCount - 1], latest.committed_step);
}

Step find_acknowledged_step(const std::vector<StoredRun>& runs) {
  return std::ranges::max_element(runs, {}, &StoredRun::acknowledged_step)->acknowledged_step;
}

}  // namespace nudge
