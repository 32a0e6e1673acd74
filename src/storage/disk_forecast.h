// Predicts from the first steps whether a node's disk will last until the final step.
#pragma once

#include <optional>
#include <string>

#include "storage/context.h"

namespace nudge {

/// Left free for the control log.
inline constexpr std::uint64_t kReservedDiskBytes = 8 << 20;

/// The members with the host of `member` in their addresses. They are assumed to share its file system.
[[nodiscard]] std::uint64_t count_members_on_host(const View& view, const Member& member);

struct DiskUsage {
  Step step;
  std::uint64_t free_bytes = 0;  ///< This node's share of the file system.
  double written_bytes_per_step = 0;
  double state_bytes = 0;  ///< This node's share of the 3 copies of one whole step.
  Duration step_time{};
  bool has_archive = false;
  std::string node_name;
  double marked_fraction = 0;  ///< Of the steps, by keep_step.
};

/// Says when the disk will be full and which option to set, or nothing if it lasts.
[[nodiscard]] std::optional<std::string> forecast_full_disk(const DiskUsage& usage, const RunSettings& settings);

/// Measures the first commits of an invocation on every node, and again at each marked step until it has warned. The
/// tree root logs the forecasts.
class DiskForecaster {
 public:
  explicit DiskForecaster(const StorageContext& context);

  void on_commit(const CommitRecord& commit);

 private:
  const StorageContext& context_;
  std::optional<std::uint64_t> logged_free_bytes_;  ///< Of the disk with the last logged forecast.
  std::uint64_t commit_count_ = 0;
  bool is_complete_ = false;
  bool has_warned_ = false;
  Step start_step_;
  TimePoint start_time_;
  std::uint64_t start_stored_bytes_ = 0;
};

}  // namespace nudge
