#include "transport/silence_detector.h"

#include <gtest/gtest.h>

namespace nudge {
namespace {

using namespace std::chrono_literals;

class SilenceDetectorTest : public testing::Test {
 protected:
  /// Records a sample at `time`, and returns whether a silence timeout of 7 s has expired.
  bool check_sample(Duration time, int retry_count, Duration answer_time = {}) {
    const TimePoint now = TimePoint{} + time;
    detector_.record_status({.is_unanswered = retry_count > 1,
                             .is_retrying = retry_count > 0,
                             .time_since_acknowledgement = time - answer_time},
                            now);
    return detector_.has_timed_out(now, 7s, 100ms);
  }

 private:
  SilenceDetector detector_;
};

TEST_F(SilenceDetectorTest, ProbeWhoseAnswerIsInFlightIsNoTimeout) {
  EXPECT_FALSE(check_sample(13s, 1));
  EXPECT_FALSE(check_sample(38s, 1));
  EXPECT_FALSE(check_sample(39s, 2));
  EXPECT_FALSE(check_sample(39s + 90ms, 2));
  EXPECT_FALSE(check_sample(40s, 0, 39s + 100ms));
}

TEST_F(SilenceDetectorTest, SecondUnansweredProbeIsATimeout) {
  EXPECT_FALSE(check_sample(13s, 1));
  EXPECT_FALSE(check_sample(39s, 2));
  EXPECT_TRUE(check_sample(39s + 500ms, 2));
}

TEST_F(SilenceDetectorTest, UnansweredRetransmissionsTimeOutWithoutAFurtherDelay) {
  EXPECT_FALSE(check_sample(500ms, 1));
  EXPECT_FALSE(check_sample(1s, 2));
  EXPECT_FALSE(check_sample(7s, 5));
  EXPECT_TRUE(check_sample(7500ms, 5));
}

}  // namespace
}  // namespace nudge
