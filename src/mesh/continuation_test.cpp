// State and overrides that a subclass adds to a simulation are never dropped silently.
#include <gmock/gmock.h>

#include <array>

#include "graph/patch_state.h"
#include "mesh/testing/profiles.h"
#include "reference/reference.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr BlockId kParticleBlock = 200;

class ParticleSimulation : public Simulation<2> {
 public:
  explicit ParticleSimulation(int max_level = 0) : Simulation({.root_patches = {1, 1}, .max_level = max_level}) {
    add_field("density");
    set_initializer([](Region&) {});
    add_kernel("idle", [](Region&) {});
  }

  void initialize_patch(PatchEditor& patch) const override {
    Simulation::initialize_patch(patch);
    std::ranges::fill(view_as<double>(patch.resize_block(kParticleBlock, 64, Lifetime::kPersistent)), 0.5);
  }
};

TEST(MeshContinuation, RefusesToDropABlockOfASubclass) {
  for (const int max_level : {0, 1}) {
    const ParticleSimulation simulation(max_level);
    const Continuation continuation = simulation.plan_continuation(simulation.get_configuration());
    PatchState former = PatchState::create_initial(simulation, 0);
    PatchState patch(former.get_id(), {});
    EXPECT_THAT([&] { continuation.convert_patch(former, patch); },
                ThrowsMessage<Error>(HasSubstr("block 200 of the source has 64 bytes")));
    patch.move_block(kParticleBlock, Lifetime::kPersistent, former, kParticleBlock);
    continuation.convert_patch(former, patch);
    EXPECT_EQ(patch.read_block(kParticleBlock).size(), 64);
  }
}

TEST(MeshContinuation, DropsAGatherTreeThatAnEarlyVersionDidNotName) {
  const ParticleSimulation simulation(1);
  PatchState former = PatchState::create_initial(simulation, 0);
  const std::array<std::uint64_t, 3> tree{4, 1, former.get_id().value};
  std::ranges::copy(as_bytes(std::span(tree)),
                    former.resize_block(kParticleBlock, sizeof(tree), Lifetime::kPersistent).begin());
  PatchState patch(former.get_id(), {});
  simulation.plan_continuation(simulation.get_configuration()).convert_patch(former, patch);
  EXPECT_TRUE(patch.read_block(kParticleBlock).empty());
}

TEST(MeshContinuation, KeepsTheReductionsOfASubclass) {
  const ParticleSimulation simulation;
  const Continuation::Reductions reductions{{1000, {2.5}}};
  EXPECT_EQ(simulation.plan_continuation(simulation.get_configuration()).convert_reductions(reductions), reductions);
}

TEST(MeshContinuation, RefusesSetupStepsAfterAnotherInitialState) {
  const auto create_simulation = [](bool refines_initial_state, bool has_criterion = true) {
    Simulation<2> simulation(
        {.root_patches = {2, 1}, .patch_cells = 2, .max_level = 2, .refine_initial_state = refines_initial_state});
    simulation.set_initializer([](Region&) {});
    if (has_criterion) simulation.set_refinement_criterion(create_half_space_criterion(0, 0.1));
    simulation.add_kernel("idle", [](Region&) {});
    return simulation;
  };
  const Simulation<2> target = create_simulation(true);
  const auto continue_from = [&](const SimulationBase& source, Step step) {
    ReferenceStart start{step};
    const auto convert_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& records) {
      for (const PatchRecord& record : std::span(records).first(commit.step == step ? records.size() : 0)) {
        PatchState former(record);
        target.plan_continuation(source.get_configuration())
            .convert_patch(former, start.patches.emplace_back(record.patch, record.token));
      }
    };
    run_reference(source, {.final_step = step, .needs_records = [](Step) { return true; }, .on_step = convert_step});
    run_reference(target, {.final_step = Step{4}}, std::move(start));
  };
  for (const Simulation<2>& source : {create_simulation(false), create_simulation(true, false)}) {
    EXPECT_THAT([&] { continue_from(source, Step{1}); }, ThrowsMessage<Error>(HasSubstr("--from-step of at least 2")));
    EXPECT_NO_THROW(continue_from(source, Step{2}));
  }
  EXPECT_NO_THROW(continue_from(target, Step{1}));
}

TEST(SimulationCopy, IsRefusedIfItHasLostTheTypeOfASubclass) {
  const ParticleSimulation simulation;
  EXPECT_NO_THROW(static_cast<void>(ParticleSimulation(simulation).get_configuration()));
  const SimulationBase sliced = Simulation<2>(simulation);  // NOLINT(cppcoreguidelines-slicing)
  EXPECT_THAT([&] { return sliced.get_configuration(); }, ThrowsMessage<Error>(HasSubstr("copied to its base class")));
}

}  // namespace
}  // namespace nudge::mesh
