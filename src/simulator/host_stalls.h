// The stalls that an overcommitted host causes on one virtual machine.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "simulator/hardware_profile.h"
#include "simulator/random.h"

namespace nudge {

struct HostStall {
  Duration start_time{};
  Duration duration{};
  std::size_t core_index = 0;
};

/// An endless sequence of stalls, in the order of their start times. Those of one core do not overlap.
class HostStallSequence {
 public:
  HostStallSequence(const HostStallProfile& profile, std::size_t core_count, std::uint64_t seed);

  /// Removes and returns the next stall, if it starts at or before `time`.
  [[nodiscard]] std::optional<HostStall> take_stall(Duration time);

 private:
  /// Advances the host's load by one period, and draws the stalls that start in that period.
  void draw_period();

  HostStallProfile profile_;
  SeededRandom random_;
  std::array<double, 2> load_components_{};  ///< Standard normal variables, one for each of the correlation times.
  Duration period_end_time_{};
  std::vector<Duration> stall_end_times_;  ///< Of the last drawn stall of each core.
  std::vector<HostStall> pending_stalls_;  ///< The latest first.
};

/// The mean share of a core that the stalls take, over all machines and times.
[[nodiscard]] double compute_mean_stolen_fraction(const HostStallProfile& profile);

}  // namespace nudge
