// Tells the root how long ago the members last verified their copies. Only later corruption can be unknown.
#pragma once

#include <optional>

#include "collective/tree_request.h"
#include "repair/scrubber.h"
#include "storage/messages.h"

namespace nudge {

class ScrubAgeAggregator {
 public:
  ScrubAgeAggregator(StorageContext& context, const Scrubber& scrubber);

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
  TreeRequest<bool, VerificationAge, create_traits(StorageMessage::kScrubRequest)> wave_;
  Timer survey_timer_;
  std::optional<TimePoint> verification_time_;
};

}  // namespace nudge
