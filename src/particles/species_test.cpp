// The structs, ids, positions, random numbers and scalars that particle kernels see.
#include <gmock/gmock.h>

#include <complex>
#include <cstring>
#include <set>

#include "graph/patch_state.h"
#include "particles/species.h"
#include "particles/testing/stored_species.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

template <typename Member>
struct Holder {
  std::array<double, 2> position{};
  ParticleId id = 0;
  Member member{};
};
using Marker = Holder<double>;

#if __has_builtin(__builtin_clear_padding)
struct NonLiteralVector {
  NonLiteralVector() {}
  double x = 0;
};
union Number {
  int integer;
  double real;
};
static_assert(detail::has_determinate_bytes<Holder<NonLiteralVector>>());
struct LongHistory {
  NonLiteralVector velocity;
  double energies[detail::kMaxInspectedMemberCount]{};
};
static_assert(detail::has_determinate_bytes<Holder<LongHistory>>());
static_assert(detail::has_determinate_bytes<Holder<std::complex<double>>>());
static_assert(detail::has_determinate_bytes<Holder<std::variant<std::int64_t, double>>>());
static_assert(!detail::has_determinate_bytes<Holder<std::variant<int, double>>>());
static_assert(!detail::has_determinate_bytes<Holder<std::array<std::optional<double>, 2>>>());
static_assert(!detail::has_determinate_bytes<Holder<std::optional<double>>>());
static_assert(!detail::has_determinate_bytes<Holder<Holder<Number>>>());
static_assert(!detail::has_determinate_bytes<Holder<const double*>>());
#endif

TEST(Species, StoreZerosBesideABitField) {
  struct Flags {
    unsigned cell : 20;
  };
  const auto compute_digest = [](int stack_byte) {
    Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 2});
    const auto ions = simulation.add_particles<Holder<Flags>>("ions");
    simulation.set_initializer([](Region&) {});
    const auto create = [=](ParticleRegion& region) {
      Holder<Flags> ion;
      std::memset(&ion.member, stack_byte, sizeof(Flags));
      ion.member.cell = 5;
      region.create_particle(ions, ion);
    };
    simulation.add_particle_kernel("create", create).writes(ions);
    return run_simulation(simulation, 1).back().commit.digest;
  };
  EXPECT_TRUE(compute_digest(0) == compute_digest(0xff));
}

template <typename Type>
Simulation<2> create_idle_simulation(const ParticleOptions<Type>& options) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 2});
  simulation.add_particles<Type>("ions", options);
  simulation.set_initializer([](Region&) {});
  simulation.add_kernel("idle", [](Region&) {});
  return simulation;
}

TEST(Species, AreNotContinuedWithOtherMembers) {
  using Pair = Holder<std::array<float, 2>>;
  const Configuration named = create_idle_simulation<Marker>({{{"mass", &Marker::member}}}).get_configuration();
  const Configuration unnamed = create_idle_simulation<Marker>({}).get_configuration();
  Configuration without_types = named;
  ASSERT_EQ(std::erase_if(without_types, [](const auto& entry) { return entry.first.ends_with("member_types"); }), 1);
  const auto expect_refusal = [](const SimulationBase& simulation, const Configuration& source) {
    EXPECT_THAT([&] { return simulation.plan_continuation(source); },
                ThrowsMessage<Error>(HasSubstr("Rename the species")));
  };
  expect_refusal(create_idle_simulation<Pair>({{{"weights", &Pair::member}}}), without_types);
  expect_refusal(create_idle_simulation<Marker>({{{"energy", &Marker::member}}}), named);
  expect_refusal(create_idle_simulation<Pair>({}), unnamed);
  for (const Configuration& source : {named, unnamed, without_types}) {
    EXPECT_NO_THROW(std::ignore = create_idle_simulation<Marker>({}).plan_continuation(source));
    EXPECT_NO_THROW(std::ignore =
                        create_idle_simulation<Marker>({{{"mass", &Marker::member}}}).plan_continuation(source));
  }
}

TEST(Species, AndFieldsThatAContinuationAddsSeeTheScalarsOfTheSource) {
  const MeshOptions options{.root_patches = {1, 1}, .patch_cells = 2};
  Simulation<2> source(options);
  Simulation<2> target(options);
  source.add_scalar("time", 5);
  source.set_initializer([](Region&) {});
  const Scalar time = target.add_scalar("time");
  std::vector<double> times;
  target.add_field("added");
  target.set_initializer([&](Region& region) { times.push_back(region.get_scalar(time)); });
  target.set_particle_initializer(target.add_particles<Marker>("markers"),
                                  [&](ParticleRegion& region) { times.push_back(region.get_scalar(time)); });
  for (SimulationBase* simulation : {&source, &target}) simulation->add_kernel("idle", [](Region&) {});
  PatchState former = PatchState::create_initial(source, 0);
  PatchState patch(former.get_id(), {});
  target.plan_continuation(source.get_configuration()).convert_patch(former, patch);
  EXPECT_THAT(times, testing::ElementsAre(5, 5));
}

TEST(Species, HaveUniqueIdsForASourceOnAMeshOfManyLevels) {
  // The finest level could have 2^46 patches, which leaves 65,536 counters.
  const Program program(2, {.root_patches = {256, 256}, .patch_cells = 2, .max_level = 15});
  std::set<ParticleId> ids;
  std::size_t id_count = 0;
  std::uint64_t counter = 0;
  const auto run_kernel = [&](const PatchLocation& location, std::uint64_t first_counter) {
    const PatchStage stage(program, {}, location);
    for (int task_index = 0; task_index < 256; ++task_index) {
      ParticleIdSource source(stage, first_counter, task_index, 256);
      for (int count = 0; count < (task_index == 0 ? 2000 : 3); ++count, ++id_count) ids.insert(source.issue_id());
      counter = std::max(counter, source.get_end_counter());
    }
  };
  for (int step = 0; step < 40; ++step) {
    // The root patch, and then two of its descendants.
    run_kernel({}, counter);
    const std::uint64_t inherited_counter = counter;
    for (const int position : {0, 1}) run_kernel({12, {position, 0, 0}}, inherited_counter);
  }
  EXPECT_EQ(ids.size(), id_count);
  EXPECT_LT(*ids.rbegin(), ParticleId{1} << 62U);
}

TEST(ParticleKernel, DrawsTheSameNumbersWhateverTheFlightsOfOtherParticles) {
  const auto list_draws = [](double tracer_distance) {
    Simulation<2> simulation({.root_patches = {16, 1}, .patch_cells = 2, .boundaries = {Boundary::kWall}});
    const auto reflect = [](Marker& marker, const FaceCrossing& wall) {
      wall.reflect_position(marker);
      marker.member += wall.random.draw_uniform();
      return ParticleFate::kKeep;
    };
    const auto neutrals = simulation.add_particles<Marker>("neutrals", {.wall = reflect});
    const auto tracers = simulation.add_particles<Marker>("tracers", {.wall = reflect});
    simulation.set_initializer([](Region&) {});
    const auto fly = [=](ParticleRegion& region) {
      if (!region.contains_position(std::array{0.01, 0.5})) return;
      region.create_particle(neutrals, {{2.5, 0.5}});
      region.create_particle(tracers, {{tracer_distance, 0.5}});
    };
    const auto collide = [=](ParticleRegion& region) {
      region.update_particles(neutrals,
                              [](Marker& neutral, RandomStream& random) { neutral.member += random.draw_uniform(); });
    };
    simulation.add_particle_kernel("fly", fly).moves(neutrals).moves(tracers);
    simulation.add_particle_kernel("collide", collide).writes(neutrals);
    return list_particles<Marker>(simulation, run_simulation(simulation, 1).back(), "neutrals").at(0).member;
  };
  EXPECT_EQ(list_draws(0.02), list_draws(9));
}

TEST(ParticleKernel, FindsAPositionOnAnInnerWallInOnePatch) {
  Simulation<2> simulation({.root_patches = {2, 3},
                            .patch_cells = 2,
                            .boundaries = {Boundary::kWall, Boundary::kWall},
                            .upper = {2, 3},
                            .connections = {{.axis = 1, .from = {{1, 2, 0}, {2, 3, 1}}, .to = {1, 1, 0}}}});
  const auto markers = simulation.add_particles<Marker>("markers");
  simulation.set_initializer([](Region&) {});
  const auto create = [=](ParticleRegion& region) {
    for (const double y : {0.0, 1.0, 3.0}) {
      if (region.contains_position(std::array{y == 1 ? 1.5 : 0.5, y}))
        region.create_particle(markers, {{y == 1 ? 1.5 : 0.5, y}});
    }
  };
  simulation.add_particle_kernel("create", create).writes(markers);
  EXPECT_EQ(list_particles<Marker>(simulation, run_simulation(simulation, 1).back(), "markers").size(), 3);
}

TEST(ParticleKernel, RefusesAPositionOfTwoCoordinatesOnAMeshOfThreeAxes) {
  constexpr std::array kPosition{0.5, 0.5};
  constexpr Field kInput{0};
  constexpr Field kOutput{1};
  const std::array<ParticleFunction, 4> kernels{
      [&](ParticleRegion& region) { std::ignore = region.interpolate(kInput)(kPosition); },
      [&](ParticleRegion& region) { region.deposit(kOutput).add(kPosition, 1); },
      [&](ParticleRegion& region) { std::ignore = region.find_cell(kPosition); },
      [&](ParticleRegion& region) { std::ignore = region.contains_position(kPosition); }};
  for (const ParticleFunction& kernel : kernels) {
    Simulation<3> simulation({.root_patches = {1, 1, 1}, .patch_cells = 2});
    simulation.add_field("input", {.halo_width = 1});
    simulation.add_field("output");
    simulation.set_initializer([](Region&) {});
    simulation.add_particle_kernel("access", kernel).reads(kInput).writes(kOutput);
    EXPECT_THAT([&] { return run_simulation(simulation, 1); }, ThrowsMessage<Error>(HasSubstr("2 coordinates")));
  }
}

TEST(ParticleKernel, LetsTheCriterionSeeTheScalarsOfTheStartOfTheStep) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 2, .max_level = 1});
  const auto markers = simulation.add_particles<Marker>("markers");
  const Scalar time = simulation.add_scalar("time");
  simulation.set_initializer([](Region&) {});
  std::vector<double> times;
  simulation.set_refinement_criterion([&](const Region& region) {
    times.push_back(region.get_scalar(time));
    return Refinement::kKeep;
  });
  simulation.add_particle_kernel("idle", [](ParticleRegion&) {}).moves(markers);
  simulation.add_control([=](Control& control) { control.set_scalar(time, control.get_scalar(time) + 1); });
  std::ignore = run_simulation(simulation, 2);
  EXPECT_THAT(times, testing::ElementsAre(0, 1));
}

}  // namespace
}  // namespace nudge::mesh
