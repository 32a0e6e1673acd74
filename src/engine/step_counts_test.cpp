// The counts when workers apply their changes in another order than that in which they made them.
#include "engine/step_counts.h"

#include <gtest/gtest.h>

namespace nudge {
namespace {

bool add_patches(StepCounts& counts, Step step, int patch_count) {
  StepCounts::Changes changes;
  for (int index = 0; index < patch_count; ++index) changes.add_activation(step);
  return counts.apply_changes(changes);
}

bool advance_patch(StepCounts& counts, Step step) {
  StepCounts::Changes changes;
  changes.remove_activation(step, true);
  changes.add_activation(step + 1);
  return counts.apply_changes(changes);
}

TEST(StepCountsTest, StepStaysOpenWhileAnEarlierChangeOfAPatchIsMissing) {
  StepCounts counts;
  add_patches(counts, Step{1}, 2);
  EXPECT_FALSE(advance_patch(counts, Step{1}));
  // The second patch leaves step 2 before it has entered it, so the count of step 2 is zero.
  EXPECT_FALSE(advance_patch(counts, Step{2}));
  EXPECT_EQ(counts.get_oldest_step(), Step{1});
  EXPECT_TRUE(advance_patch(counts, Step{1}));
  EXPECT_EQ(counts.get_oldest_step(), Step{2});
  EXPECT_TRUE(advance_patch(counts, Step{2}));
  EXPECT_EQ(counts.get_oldest_step(), Step{3});
}

TEST(StepCountsTest, OnlyTheLastContributionChangesTheVersion) {
  StepCounts counts;
  add_patches(counts, Step{1}, 2);
  const ReductionKey key{Step{1}, 7};
  const std::uint64_t version = counts.get_progress().version;
  for (const bool is_last : {false, true}) {
    StepCounts::Changes changes;
    changes.add_contribution(key);
    EXPECT_EQ(counts.apply_changes(changes), is_last);
    EXPECT_EQ(counts.have_all_contributed(key), is_last);
    EXPECT_EQ(counts.get_progress().version != version, is_last);
    if (!is_last) advance_patch(counts, Step{1});
  }
}

}  // namespace
}  // namespace nudge
