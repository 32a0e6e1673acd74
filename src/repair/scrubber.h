// Reads this node's segments in the background, to find corruption before a second copy fails.
#pragma once

#include <map>

#include "storage/replica_store.h"

namespace nudge {

class Scrubber {
 public:
  Scrubber(Clock& clock, ReplicaStore& store);

  /// Checks the segment next, and faster, because a read of it has failed.
  void prioritize_segment(const SegmentId& id);
  /// The same for all segments, unless such a check is still running.
  void prioritize_all_segments();
  /// From now on, reads the prioritized segments without pauses.
  void remove_rate_limit() { is_rate_limited_ = false; }
  /// What remains to be read of the prioritized segments.
  [[nodiscard]] std::uint64_t count_suspect_bytes() const;
  /// Every batch has been verified at or after this time: when it was written, or by a pass. Nothing until a pass has
  /// read the segments that the disk had at the start.
  [[nodiscard]] std::optional<TimePoint> get_verification_time() const { return verification_time_; }

 private:
  /// The offset at which the check of each segment continues.
  using Queue = std::map<SegmentId, std::uint64_t>;

  void start_pass();
  void check_next_batch();

  Clock& clock_;
  ReplicaStore& store_;
  Queue suspects_;
  Queue pass_;
  /// Where the pass begins. It is pseudorandom, so that invocations shorter than a pass do not all read the same part.
  SegmentId first_segment_;
  double pass_bytes_per_second_ = 0;
  /// A pass takes the segments that existed before the previous one, and so skips those that retention drops soon.
  Queue next_pass_;
  /// When the segments of the next and of the current pass were listed.
  TimePoint next_listing_time_;
  std::optional<TimePoint> listing_time_;
  std::optional<TimePoint> verification_time_;
  bool is_reading_ = false;
  bool is_checking_all_segments_ = false;
  bool is_rate_limited_ = true;
  Timer batch_timer_;
  Timer pass_timer_;
};

}  // namespace nudge
