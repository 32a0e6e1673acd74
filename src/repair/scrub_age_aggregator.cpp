#include "repair/scrub_age_aggregator.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr Duration kScrubAgeAggregatorInterval = std::chrono::seconds(10);

}  // namespace

void ScrubAgeAggregator::VerificationAge::merge_result(const VerificationAge& other) {
  max_age = max_age && other.max_age ? std::max(max_age, other.max_age) : std::nullopt;
}

ScrubAgeAggregator::ScrubAgeAggregator(StorageContext& context, const Scrubber& scrubber)
    : context_(context),
      wave_(context.messenger, context.tree,
            [this, &scrubber](bool /*request*/, auto callback) {
              VerificationAge age{compute_age(scrubber.get_verification_time())};
              age.merge_result({compute_age(context_.control.get_history_verification_time())});
              callback(age);
            }),
      survey_timer_(context.platform.clock, [this] { start_survey(); }) {}

void ScrubAgeAggregator::on_view() {
  verification_time_.reset();
  survey_timer_.cancel();
  if (context_.is_root()) start_survey();
}

std::optional<Duration> ScrubAgeAggregator::get_verification_age() const { return compute_age(verification_time_); }

void ScrubAgeAggregator::start_survey() {
  wave_.send_request({}, [this, start_time = context_.platform.clock.get_time()](const VerificationAge& result) {
    if (result.max_age) verification_time_ = start_time - *result.max_age;
    survey_timer_.start(kScrubAgeAggregatorInterval);
  });
}

std::optional<Duration> ScrubAgeAggregator::compute_age(std::optional<TimePoint> time) const {
  return time ? std::optional(context_.platform.clock.get_time() - *time) : std::nullopt;
}

}  // namespace nudge
