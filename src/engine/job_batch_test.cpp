// How ready work is divided into batches. src/node tests them in whole runs.
#include "engine/job_batch.h"

#include <gmock/gmock.h>

#include <array>

#include "graph/testing/ring_application.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class JobBatchTest : public testing::Test {
 protected:
  /// Queues task 0 of the activation at `index`, which is also its order.
  void push_task(std::uint32_t index, float estimated_seconds, bool unblocks_remote_send = false) {
    Activation& activation = activations_.at(index);
    activation.id = {{index}, {1}};
    activation.tasks.resize(1);
    queue_.push_compute_task(activation, 0, {unblocks_remote_send ? 0 : kInteriorPriority, index}, estimated_seconds);
  }
  bool remove_task(std::uint32_t index) { return queue_.remove_compute_task(activations_.at(index), 0); }

  std::vector<std::uint64_t> pop_patch_ids(std::size_t max_count) {
    std::vector<ReadyWork> batch;
    queue_.pop_compute_tasks(max_count, 1, batch);
    std::vector<std::uint64_t> ids(batch.size());
    std::ranges::transform(batch, ids.begin(), [](const ReadyWork& work) { return work.activation->id.patch.value; });
    return ids;
  }

  Activation& get_activation(std::size_t index) { return activations_.at(index); }

 private:
  std::array<Activation, 8> activations_;
  ReadyQueue queue_;
};

TEST_F(JobBatchTest, ComputeBatchIsLimitedByCountAndEstimatedTime) {
  for (std::uint32_t index = 0; index < 8; ++index) push_task(index, index == 6 ? 5 : 0.3F);
  EXPECT_THAT(pop_patch_ids(0), ElementsAre(0));
  EXPECT_THAT(pop_patch_ids(8), ElementsAre(1, 2, 3));
  EXPECT_THAT(pop_patch_ids(8), ElementsAre(4, 5));
  EXPECT_THAT(pop_patch_ids(8), ElementsAre(6));
  EXPECT_THAT(pop_patch_ids(8), ElementsAre(7));
  EXPECT_THAT(pop_patch_ids(8), IsEmpty());
}

TEST_F(JobBatchTest, InteriorTasksDoNotDelayTheCompletionOfUrgentOnes) {
  for (std::uint32_t index = 0; index < 4; ++index) push_task(index, 0.01F, index >= 2);
  EXPECT_THAT(pop_patch_ids(8), ElementsAre(2, 3));
  EXPECT_THAT(pop_patch_ids(8), ElementsAre(0, 1));
}

TEST_F(JobBatchTest, SkipsReplacedAndRemovedEntries) {
  for (const std::uint32_t index : {0, 1, 2, 2}) push_task(index, 0.01F);
  EXPECT_TRUE(remove_task(1));
  EXPECT_TRUE(remove_task(0));
  EXPECT_THAT(pop_patch_ids(2), ElementsAre(2));
  EXPECT_THAT(pop_patch_ids(2), IsEmpty());
}

TEST_F(JobBatchTest, PoppedTaskThatHasNotStartedIsNotQueuedAgain) {
  push_task(0, 0.01F);
  EXPECT_THAT(pop_patch_ids(1), ElementsAre(0));
  push_task(1, 0.01F);
  push_task(0, 0.02F);
  EXPECT_FALSE(remove_task(0));
  EXPECT_THAT(pop_patch_ids(2), ElementsAre(1));
  EXPECT_THAT(pop_patch_ids(2), IsEmpty());
}

TEST_F(JobBatchTest, EndsEarlyIfTasksTakeMuchLongerThanEstimated) {
  const RingApplication application({});
  JobBatch batch(application);
  batch.assign_work(std::vector(4, ReadyWork{.activation = &get_activation(0), .task = 0}));
  EXPECT_TRUE(batch.advance(200us));
  EXPECT_FALSE(batch.advance(20ms));
  ASSERT_EQ(batch.get_finished_items().size(), 2U);
  EXPECT_EQ(batch.get_finished_items().back().cpu_time, 20ms);
}

}  // namespace
}  // namespace nudge
