#include "storage/placement.h"

#include <gmock/gmock.h>

#include <set>

#include "simulator/volume_reader.h"
#include "storage/segment_index.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// With `domain_sizes[i]` members in the failure domain i.
View create_view_with_domains(const std::vector<Rank>& domain_sizes) {
  std::vector<Member> members;
  for (std::size_t domain_index = 0; domain_index < domain_sizes.size(); ++domain_index) {
    for (Rank count = 0; count < domain_sizes[domain_index]; ++count) {
      const std::uint64_t id = members.size() + 1;
      members.push_back({{id}, {id}, fmt::format("n{}", id), "", fmt::format("rack{}", domain_index)});
    }
  }
  return {Epoch{1}, Step{}, members};
}

/// Returns the number of writers per member, and expects every writer's replicas in `expected_domain_count` domains.
std::vector<int> count_writers_per_member(const View& view, std::uint64_t seed, std::uint32_t expected_domain_count) {
  const PlacementRing ring(view, seed);
  std::vector<int> writer_counts(view.get_size());
  for (Rank origin = 0; origin < view.get_size(); ++origin) {
    const std::vector<Rank> replicas = ring.choose_replicas(
        {ring.list_triple(origin), ring.find_position(origin), [](Rank) { return Suitability::kPreferred; }});
    EXPECT_EQ(std::set(replicas.begin(), replicas.end()).size(), 3);
    EXPECT_EQ(replicas.front(), origin);
    EXPECT_EQ(count_failure_domains(view, replicas), expected_domain_count);
    for (const Rank rank : replicas) ++writer_counts[rank];
  }
  return writer_counts;
}

std::vector<SegmentIndex> scan_machine_segments(Machine& machine) {
  VolumeReader disk(machine.get_volume());
  std::vector<SegmentIndex> segments;
  for (const FileInfo& file : disk.list_files()) {
    if (std::optional<SegmentIndex> segment = scan_segment(disk, file)) segments.push_back(std::move(*segment));
  }
  return segments;
}

/// Expects the whole `step` on the disks of the nodes `indices` alone.
void expect_step_on_nodes(StorageCluster& cluster, Step step, const std::vector<std::size_t>& indices) {
  std::vector<Disk*> disks(indices.size());
  std::ranges::transform(indices, disks.begin(),
                         [&](std::size_t index) { return cluster.list_running_disks()[index]; });
  EXPECT_EQ(cluster.export_from_disks(disks, step), cluster.get_expected_export(step));
}

TEST(Placement, TriplesSpanFailureDomainsAndShareLoadEvenly) {
  for (const std::vector<Rank>& domain_sizes : std::vector<std::vector<Rank>>{
           {1, 1, 1}, {2, 2, 2, 2}, {3, 3, 3, 1}, {6, 6, 6, 6}, {7, 6, 6, 6}, {8, 8, 8}, {25, 25, 25, 25}}) {
    for (const std::uint64_t seed : {0, 1, 2}) {
      EXPECT_THAT(count_writers_per_member(create_view_with_domains(domain_sizes), seed, 3), testing::Each(3));
    }
  }
}

TEST(Placement, UsesAllOfUnevenOrFewFailureDomains) {
  const std::vector<int> writer_counts = count_writers_per_member(create_view_with_domains({16, 4, 4}), 0, 3);
  EXPECT_LE(std::ranges::max(writer_counts), 7) << "4 members share 24 writers";
  EXPECT_THAT(count_writers_per_member(create_view_with_domains({6, 6}), 0, 2), testing::Each(3));
  EXPECT_THAT(count_writers_per_member(create_view_with_domains({7}), 0, 1), testing::Each(3));
}

TEST(Placement, CommitsToAReturnedFailureDomainAndSpreadsOldSteps) {
  for (const std::size_t remaining_domain_count : {1, 2}) {
    StorageCluster cluster(9, {.patch_count = 9, .static_chunk_count = 4});
    cluster.set_failure_domains({"a", "a", "a", "b", "b", "b", "c", "c", "c"});
    for (std::size_t index = 3 * remaining_domain_count; index < 9; ++index) cluster.get_machine(index).kill();
    cluster.start_epoch();
    ASSERT_TRUE(cluster.commit_steps(3));
    ASSERT_TRUE(cluster.wait_for_min_failure_domains(remaining_domain_count));

    for (std::size_t index = 3 * remaining_domain_count; index < 9; ++index) cluster.restart_node(index);
    cluster.start_epoch();
    ASSERT_TRUE(cluster.commit_steps(1));
    const std::vector<std::vector<std::size_t>> domains{{0, 1, 2}, {3, 4, 5}, {6, 7, 8}};
    for (const auto& indices : domains) expect_step_on_nodes(cluster, {4}, indices);
    ASSERT_TRUE(cluster.wait_for_min_failure_domains(3));
    for (const auto& indices : domains) expect_step_on_nodes(cluster, {1}, indices);
  }
}

TEST(Placement, WaitsForTheSlowDiskOfAThirdFailureDomain) {
  StorageCluster cluster(4);
  cluster.set_failure_domains({"a", "a", "b", "c"});
  cluster.start_epoch();
  cluster.get_machine(3).get_volume().slowdown = to_seconds(3s) / to_seconds(HardwareProfile{}.sync_latency);
  ASSERT_TRUE(cluster.commit_steps(2));
  expect_step_on_nodes(cluster, {2}, {3});
}

TEST(Placement, ReportsAFailureDomainWithoutAWritableDiskAndReturnsToIt) {
  for (const Volume& condition : {Volume{.capacity_bytes = 0}, Volume{.is_failing = true}, Volume{.slowdown = 4e4}}) {
    StorageCluster cluster(4);
    cluster.set_failure_domains({"a", "a", "b", "c"});
    cluster.start_epoch();
    ASSERT_TRUE(cluster.wait_for_min_failure_domains(3));
    Volume& volume = cluster.get_machine(3).get_volume() = condition;
    cluster.compute_step({1});
    ASSERT_TRUE(cluster.wait_for_commit({1}));
    const Redundancy redundancy = cluster.get_redundancy().value_or(Redundancy{});
    EXPECT_EQ(redundancy.min_failure_domains, 2);
    EXPECT_THAT(redundancy.warnings, testing::Contains(testing::HasSubstr("only 2 failure domain")));

    cluster.get_simulator().run_for(10s);
    volume = {.files = std::move(volume.files)};
    ASSERT_TRUE(cluster.wait_for_min_failure_domains(3));
    expect_step_on_nodes(cluster, {1}, {3});
    ASSERT_TRUE(cluster.commit_steps(1));
    expect_step_on_nodes(cluster, {2}, {3});
  }
}

TEST(Placement, EveryDiskServesThreeWritersAgainAfterRestarts) {
  constexpr std::size_t kNodeCount = 49;
  StorageCluster cluster(kNodeCount, {.patch_count = kNodeCount});
  for (std::size_t index = 1; index <= 16; ++index) {
    ASSERT_TRUE(cluster.commit_steps(1));
    cluster.get_machine(3 * index).kill();
    cluster.start_epoch();
    for (std::size_t other = 0; other < kNodeCount; ++other) {
      if (other == 3 * index) continue;
      // A record without a token makes the writer select its partners in this epoch.
      PatchRecord record{.step = {index + 1}, .patch = {10 * other + 1}};
      record.hash = compute_patch_hash(record);
      cluster.get_storage(other).write_record(record);
      cluster.get_storage(other).finish_step({index + 1}, {}, std::nullopt);
    }
    cluster.get_simulator().run_for(1ms);
    cluster.restart_node(3 * index);
    cluster.start_epoch();
  }
  const auto count_writers_of_next_step = [&] {
    EXPECT_TRUE(cluster.commit_steps(1));
    std::vector<std::ptrdiff_t> writer_counts(kNodeCount);
    for (std::size_t index = 0; index < kNodeCount; ++index) {
      writer_counts[index] =
          std::ranges::count(scan_machine_segments(cluster.get_machine(index)), cluster.get_log().commits.back().step,
                             [](const SegmentIndex& segment) { return segment.get_batches().back().step; });
    }
    return writer_counts;
  };
  ASSERT_THAT(count_writers_of_next_step(), testing::Not(testing::Each(3)));
  cluster.get_simulator().run_for(15s);
  ASSERT_TRUE(cluster.commit_steps(4));
  EXPECT_THAT(count_writers_of_next_step(), testing::Each(3));
}

TEST(Placement, ChangesPartnersOnlyAsSavedDataAccumulates) {
  for (const std::uint64_t keep_last : {0, 2}) {
    StorageCluster cluster(24, {.patch_count = 1, .rewritten_bytes = 2 << 20}, {.keep_last = keep_last});
    ASSERT_TRUE(cluster.commit_steps(120));
    std::set<DiskId> disks;
    for (const SegmentIndex& segment : scan_machine_segments(cluster.get_machine(0))) {
      disks.insert(segment.get_replicas().begin(), segment.get_replicas().end());
    }
    if (keep_last == 0) {
      EXPECT_GE(disks.size(), 5);
    } else {
      EXPECT_THAT(disks, testing::ElementsAre(DiskId{1}, DiskId{9}, DiskId{17}));
    }
  }
}

}  // namespace
}  // namespace nudge
