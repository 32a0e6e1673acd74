#include "health/sample_filter.h"

#include <gmock/gmock.h>

#include "base/hash.h"
#include "health/wait_analysis.h"

namespace nudge {
namespace {

TEST(SampleFilterTest, KeepsFewSamplesOfALargeClusterAndAllSlowNodes) {
  constexpr std::uint64_t kMemberCount = 4096;
  constexpr std::uint64_t kSlowCount = 40;
  std::vector<Member> members;
  std::map<NodeId, WaitSample> samples;
  for (std::uint64_t id = 1; id <= kMemberCount; ++id) {
    members.push_back({.id = {id}, .name = std::to_string(id)});
    const float noise = 1 + static_cast<float>(mix_bits(id + kMemberCount) % 1000) / 2000;
    samples[{id}] = {.node = {id},
                     .idle_fraction = id <= kSlowCount ? 0 : 0.5F,
                     .task_fraction = 0.3F,
                     .cpu = id <= kSlowCount ? Wait{6, 0.85F} : Wait{0.3F * noise, 0.13F},
                     .disk = {1e-3F * noise, 0.08F},
                     .received_units_per_second = 100 * noise,
                     .median_link_delay = 5e-3F,
                     .slowest_links = {{NodeId{id % kMemberCount + 1}, {8e-3F * noise, 0.2F}}}};
  }
  members[100].slow_resource = Resource::kDisk;
  remove_ordinary_samples(samples, View(Epoch{1}, Step{}, members));
  EXPECT_LT(samples.size(), 250);
  // The degraded member, and the one that receives its probes.
  EXPECT_TRUE(samples.contains({101}) && samples.contains({100}));

  WaitAnalyzer analyzer;
  analyzer.set_member_count(kMemberCount);
  std::vector<Suspect> suspects;
  for (int round = 0; round < 6; ++round) suspects = analyzer.add_round(samples, 0.5);
  EXPECT_EQ(suspects.size(), kSlowCount);
}

}  // namespace
}  // namespace nudge
