#include "recovery/recovery_plan.h"

#include <gmock/gmock.h>

#include <random>

#include "stencil/application.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPatchesPerNode = 96;
constexpr Step kBaseStep{10};

/// Nodes 1 to `node_count` have owned the patches, and the nodes in `lost_ids` have left.
class LostNodes {
 public:
  LostNodes(std::uint64_t node_count, const std::set<std::uint64_t>& lost_ids, bool uses_lattice = false)
      : application(stencil::create_application({.mesh = {.patches_per_node = kPatchesPerNode}}, node_count)) {
    for (std::uint64_t id = 1; id <= node_count; ++id) {
      former_owners.push_back({id});
      if (lost_ids.contains(id)) continue;
      members.push_back({.id = {id}, .name = std::to_string(id)});
      report.spare_bytes[{id}] = 1'000'000;
    }
    const TileMap map = uses_lattice
                            ? TileMap(choose_lattice(application->get_tile_grid(), node_count, 1), former_owners)
                            : TileMap::create_compact(*application, former_owners);
    report.table = {Epoch{1}, kBaseStep + 9, {{Step{1}, map}}};
    report.newest_step = kBaseStep + 8;
    for (const PatchId patch : list_patches()) {
      const NodeId owner = map.find_owner(*application, patch);
      for (std::uint64_t copy = 1; copy <= 2 && lost_ids.contains(owner.value); ++copy) {
        const NodeId holder = members[(owner.value + copy) % members.size()].id;
        report.entries.push_back({{{patch, kBaseStep + 1}}, holder, Evidence::kRecord, copy, 1000});
      }
    }
  }

  [[nodiscard]] std::vector<PatchId> list_patches() const {
    std::vector<PatchId> patches(application->get_initial_patch_count());
    for (std::size_t index = 0; index < patches.size(); ++index)
      patches[index] = application->get_initial_patch_id(index);
    return patches;
  }

  [[nodiscard]] RecoveryResult create_plan() const {
    return plan_recovery(
        {*application, View(Epoch{2}, base_step, members), base_step, report, {}, patch_step_time, 50us});
  }

  /// By heir. Checks that the survivors keep their patches.
  [[nodiscard]] std::map<NodeId, std::size_t> count_inherited_patches(Step step = kBaseStep + 1) const {
    const View view(Epoch{2}, base_step, members);
    const TileTable table = create_plan().table;
    std::map<NodeId, std::size_t> counts;
    for (const PatchId patch : list_patches()) {
      const NodeId former_owner = report.table.get_map(step).find_owner(*application, patch);
      const NodeId owner = table.get_map(step).find_owner(*application, patch);
      EXPECT_TRUE(view.find_rank(owner));
      EXPECT_EQ(owner == former_owner, view.find_rank(former_owner).has_value());
      if (owner != former_owner) ++counts[owner];
    }
    return counts;
  }

  std::shared_ptr<const Application> application;
  std::vector<NodeId> former_owners;
  std::vector<Member> members;
  RecoveryReport report;
  Step base_step = kBaseStep;
  Duration patch_step_time = 1ms;
};

auto has_equal_shares(std::size_t heir_count, std::size_t max_patch_count) {
  return testing::AllOf(testing::SizeIs(heir_count),
                        testing::Each(testing::Pair(testing::_, testing::Le(max_patch_count))));
}

TEST(RecoveryPlan, AllSurvivorsInheritEqualShares) {
  for (const bool uses_lattice : {false, true}) {
    EXPECT_THAT(LostNodes(16, {5}, uses_lattice).count_inherited_patches(), has_equal_shares(15, 7));
    EXPECT_THAT(LostNodes(16, {1, 2, 9, 16}, uses_lattice).count_inherited_patches(), has_equal_shares(12, 34));
  }
}

TEST(RecoveryPlan, EachLostNodeHasAtMost64Heirs) {
  EXPECT_THAT(LostNodes(256, {5}).count_inherited_patches(), has_equal_shares(64, 2));
  EXPECT_THAT(LostNodes(256, {5, 6}).count_inherited_patches(), has_equal_shares(128, 2));
}

TEST(RecoveryPlan, WorkThatIsWorthFewMessagesStaysOnTwoNodes) {
  LostNodes nodes(16, {5});
  nodes.patch_step_time = 1us;
  EXPECT_THAT(nodes.count_inherited_patches(), has_equal_shares(2, 50));
}

TEST(RecoveryPlan, SharesFollowTheWorkersOfTheActiveMembers) {
  LostNodes nodes(5, {5});
  nodes.members[0].worker_count = 3;
  nodes.members[2].is_draining = true;
  nodes.members[3].slow_resource = Resource::kCpu;
  const auto counts = nodes.count_inherited_patches();
  ASSERT_EQ(counts.size(), 2);
  EXPECT_NEAR(static_cast<double>(counts.at({1})) / static_cast<double>(counts.at({2})), 3, 0.2);
}

TEST(RecoveryPlan, SpreadsTheTilesThatHaveNoRecord) {
  LostNodes nodes(16, {5});
  std::ranges::reverse(nodes.former_owners);
  nodes.report.table.maps[kBaseStep + 4] = TileMap::create_compact(*nodes.application, nodes.former_owners);
  EXPECT_GE(nodes.count_inherited_patches(kBaseStep + 4).size(), 7);

  LostNodes before_first_commit(16, {5});
  before_first_commit.base_step = {};
  before_first_commit.report.entries.clear();
  EXPECT_THAT(before_first_commit.count_inherited_patches(), has_equal_shares(15, 7));
}

TEST(RecoveryPlan, SparesTheHolderOfALastCopyThatAlsoHasTheState) {
  LostNodes nodes(16, {5});
  const NodeId holder = nodes.report.entries.front().holder;
  std::erase_if(nodes.report.entries, [&](const RecoveryEntry& entry) { return entry.holder != holder; });
  for (const RecoveryEntry& entry : std::vector(nodes.report.entries))
    nodes.report.entries.push_back({entry.summary, holder, Evidence::kState});
  EXPECT_FALSE(nodes.count_inherited_patches().contains(holder));
}

TEST(RecoveryPlan, KeepsMemoryBudgets) {
  LostNodes nodes(16, {5});
  nodes.report.spare_bytes[{3}] = 2000;
  EXPECT_EQ(nodes.count_inherited_patches().at({3}), 2);
}

TEST(RecoveryPlan, DoesNotDependOnTheOrderOfTheEntries) {
  LostNodes nodes(16, {3, 4, 12}, true);
  const Buffer expected = flatten_chain(encode(nodes.create_plan()));
  std::ranges::shuffle(nodes.report.entries, std::mt19937(1));
  EXPECT_TRUE(std::ranges::equal(flatten_chain(encode(nodes.create_plan())).get_bytes(), expected.get_bytes()));
}

}  // namespace
}  // namespace nudge
