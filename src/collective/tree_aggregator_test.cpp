#include "collective/tree_aggregator.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct SumReport {
  int sum = 0;
  NUDGE_FIELDS(sum)

  void merge_result(const SumReport& other) { sum += other.sum; }
};

struct AggregatingMember {
  AggregatingMember(const Platform& platform, bool has_timeout)
      : messenger(platform.clock, platform.network, platform.process),
        aggregator(messenger, tree,
                   {.on_root_update = [this](int round) { totals.push_back(aggregator.merge_reports(round).sum); }},
                   has_timeout ? &platform.clock : nullptr) {}

  Messenger messenger;
  TreePosition tree;
  TreeAggregator<int, SumReport, MessageTraits{Protocol::kReduction, 1}> aggregator;
  std::vector<int> totals;
};

/// A chain of the root, an inner node and a leaf.
class TreeAggregatorTest : public testing::Test {
 protected:
  void start_members(bool has_timeout) {
    for (MachineIndex index = 0; index < 3; ++index) {
      Machine& machine = simulator.add_machine();
      machine.start(
          [=](const Platform& platform) { return std::make_shared<AggregatingMember>(platform, has_timeout); });
      AggregatingMember& member = *members.emplace_back(machine.get_program<AggregatingMember>());
      member.messenger.begin_epoch(Epoch{1}, [] {});
      if (index == 0) continue;
      member.tree.parent = members[index - 1]->messenger.get_self();
      members[index - 1]->tree.children = {member.messenger.get_self()};
      member.messenger.set_address_resolver(
          [=, this](NodeId) { return simulator.get_machine(index - 1).get_address(); });
    }
  }
  /// Returns the totals that the root gets within `duration`.
  std::vector<int> send_report(std::size_t index, int round, int sum, Duration duration = 5ms) {
    members[index]->aggregator.set_own_report(round, {sum});
    members[index]->aggregator.forward_reports();
    simulator.run_for(duration);
    return std::exchange(members[0]->totals, {});
  }

  Simulator simulator;
  std::vector<AggregatingMember*> members;
};

TEST_F(TreeAggregatorTest, AwaitsEveryMemberAndReplacesEarlierReports) {
  start_members(false);
  EXPECT_THAT(send_report(0, 1, 100), IsEmpty());
  EXPECT_THAT(send_report(1, 1, 10, 1s), IsEmpty());
  EXPECT_THAT(send_report(2, 2, 5), IsEmpty());
  EXPECT_THAT(send_report(2, 1, 1), ElementsAre(111));
  EXPECT_THAT(send_report(2, 1, 2), ElementsAre(112));
}

TEST_F(TreeAggregatorTest, AwaitsASilentMemberOnlyOnceUntilItReportsAgain) {
  start_members(true);
  EXPECT_THAT(send_report(1, 1, 10), IsEmpty());
  EXPECT_THAT(send_report(1, 1, 20, 1s), ElementsAre(20));
  members[1]->aggregator.close_round(1);
  EXPECT_THAT(send_report(1, 2, 30), ElementsAre(30));
  EXPECT_THAT(send_report(2, 2, 1), ElementsAre(31));
  EXPECT_THAT(send_report(1, 3, 40), IsEmpty());
}

}  // namespace
}  // namespace nudge
