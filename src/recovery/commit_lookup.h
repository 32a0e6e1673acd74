// Reads single commits from the commit history, in either direction.
#pragma once

#include "membership/control_plane.h"

namespace nudge {

class CommitLookup {
 public:
  enum class Direction : std::uint8_t { kForward, kBackward };
  using Callback = std::function<void(const CommitRecord&)>;

  /// Reads ahead in `direction`. A commit that no member can read is requested again after `retry_interval`.
  CommitLookup(Clock& clock, ControlPlane& control, Direction direction, Duration retry_interval)
      : control_(control),
        direction_(direction),
        retry_interval_(retry_interval),
        timer_(clock, [this] { continue_lookup(); }) {}

  /// Passes the first commit or history gap at or after `step`, which is positive and not after the last commit.
  /// Replaces an unfinished lookup. The callback never runs inside this call.
  void find_commit(Step step, Callback callback);
  void cancel_lookup() { callback_ = nullptr; }
  [[nodiscard]] bool is_active() const { return callback_ != nullptr; }

 private:
  void continue_lookup();

  ControlPlane& control_;
  Direction direction_;
  Duration retry_interval_;
  Timer timer_;
  Step step_;
  Callback callback_;
  std::vector<CommitRecord> commits_;
  bool is_reading_ = false;
  bool has_missed_ = false;  ///< The last read has not reached step_.
};

}  // namespace nudge
