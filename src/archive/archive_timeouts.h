// Every duration of the archive's writers. They affect progress, not safety, and the fault campaign varies them.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/ids.h"
#include "platform/disk.h"

namespace nudge {

struct ArchiveTimeouts {
  /// For the shared file system to finish any operation.
  Duration operation = kArchiveTimeout;
  /// Between the attempts after the end of the run. Before the end, it grows with the number of failures.
  Duration retry_interval = std::chrono::seconds(1);
  /// See get_probe_interval.
  Duration min_probe_interval = std::chrono::seconds(5);
  Duration probe_interval_per_member = std::chrono::milliseconds(20);
  /// For which a cluster retries after the end of the run.
  Duration min_final_retry_time = std::chrono::seconds(30);
  /// The same if records are missing. Evicted nodes may hold them, whose links must time out and open again.
  Duration missing_records_retry_time = std::chrono::seconds(90);
  /// The time limit ends no audit after the final step sooner, so that a run that finishes late can still succeed.
  Duration min_final_audit = std::chrono::seconds(15);
  /// A lasting failure is logged this often. Its text changes with every kept step.
  Duration warning_interval = std::chrono::seconds(60);
  /// `status` warns of a kept step that has waited this long for its write.
  Duration backlog_warning_delay = std::chrono::seconds(60);
  /// Bounds the share of the time that listings take, whatever the size of the directory.
  Duration listing_lifetime_per_entry = std::chrono::microseconds(50);
  /// Between the writes of a consumer's advancing position.
  Duration position_interval = std::chrono::seconds(5);
  /// Replaces `operation` for the positions after the end of the run, and so bounds the delay of a node's exit.
  Duration final_position = std::chrono::seconds(5);

  /// Between the probes of all mounts. Longer in a large cluster, which bounds the load on the file server.
  [[nodiscard]] Duration get_probe_interval(std::size_t member_count) const {
    return std::max<Duration>(min_probe_interval, probe_interval_per_member * member_count);
  }
};

}  // namespace nudge
