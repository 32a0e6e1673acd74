// Tells the root how long ago the members last verified their copies. Only later corruption can be unknown.
#pragma once

#include <optional>

#include "collective/tree_wave.h"
#include "storage/messages.h"
#include "storage/scrubber.h"

namespace nudge {

class ScrubSurvey {
 public:
  ScrubSurvey(StorageContext& context, const Scrubber& scrubber);

  void on_view();
  /// On the root. See Redundancy::verification_age.
  [[nodiscard]] std::optional<Duration> get_verification_age() const;

 private:
  struct VerificationAge {
    std::optional<Duration> max_age = Duration::zero();
    void merge_result(const VerificationAge& other);
    NUDGE_FIELDS(max_age)
  };

  void start_survey();
  [[nodiscard]] std::optional<Duration> compute_age(std::optional<TimePoint> time) const;

  StorageContext& context_;
  TreeWave<bool, VerificationAge, create_traits(StorageMessage::kScrubWave)> wave_;
  Timer survey_timer_;
  std::optional<TimePoint> verification_time_;
};

}  // namespace nudge
