#include "collective/reducer.h"

#include <gtest/gtest.h>

#include "nudge/core.h"
#include "simulator/simulator.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr ReductionKey kReducedKey{Step{1}, 0};

struct ReducingMember final : LoadExchange {
  explicit ReducingMember(const Platform& platform)
      : messenger(platform.clock, platform.network, platform.process),
        spill_files(platform, [] {}),
        reducer(platform, messenger, spill_files, 1U << 20U,
                {.is_locally_complete = [](ReductionKey) { return true; },
                 .on_results = [] {},
                 .on_error = [](Step, const std::string& reason) { ADD_FAILURE() << reason; }}) {
    reducer.set_load_exchange(*this);
  }

  PredictedLoad predict_load() override { return {}; }
  void add_loads(const RankedLoads& /*loads*/, Step /*step*/, const TreePosition& /*tree*/) override {}
  RankedLoads take_unsent_loads() override { return {}; }
  void add_plans(MemberPlans& /*plans*/, Step /*step*/) override {}
  void apply_plan(const MemberPlans& /*plans*/) override {}

  Messenger messenger;
  SpillFiles spill_files;
  Reducer reducer;
};

/// Member 0 is the root, and the other three are its children.
class ReducerTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 4; ++index) {
      Machine& machine = simulator.add_machine();
      machine.start([](const Platform& platform) { return std::make_shared<ReducingMember>(platform); });
      const NodeId id = members.emplace_back(machine.get_program<ReducingMember>())->messenger.get_self();
      roster.push_back({.id = id, .name = machine.get_name(), .address = machine.get_address()});
    }
    start_epoch(Epoch{1});
  }
  void start_epoch(Epoch epoch) {
    const View view(epoch, Step{}, roster);
    for (ReducingMember* member : members) {
      member->messenger.set_address_resolver(
          [this](NodeId id) { return std::ranges::find(roster, id, &Member::id)->address; });
      member->messenger.begin_epoch(epoch, [&] { member->reducer.on_view(view); });
    }
    for (ReducingMember* member : members) member->reducer.forward_partials();
    simulator.run_for(1s);
  }
  void evict_last_member() {
    members.pop_back();
    roster.pop_back();
    simulator.get_machine(members.size()).kill();
    start_epoch(Epoch{2});
  }
  void contribute_value(std::size_t index, double value, const Token& token) {
    members[index]->reducer.add_contribution({.key = kReducedKey, .values = {value}}, token);
    members[index]->reducer.forward_partials();
    simulator.run_for(1s);
  }

  Simulator simulator;
  std::vector<ReducingMember*> members;
  std::vector<Member> roster;
};

TEST_F(ReducerTest, OpenSumCountsTheSurvivorsAndTheHeirOfALostMemberOnce) {
  constexpr Token kSurvivorToken{11, 12};
  constexpr Token kLostToken{21, 22};
  contribute_value(1, 1, kSurvivorToken);
  contribute_value(3, 10, kLostToken);
  evict_last_member();
  contribute_value(2, 10, kLostToken);
  ASSERT_FALSE(members[0]->reducer.has_result(kReducedKey));
  Token root_token = kTotalToken;
  root_token -= kSurvivorToken;
  root_token -= kLostToken;
  contribute_value(0, 100, root_token);
  for (const ReducingMember* member : members) {
    const ResolvedReduction* result = member->reducer.find_result(kReducedKey);
    ASSERT_NE(result, nullptr);
    EXPECT_EQ(view_as<double>(result->values.get_bytes())[0], 111);
  }
}

}  // namespace
}  // namespace nudge
