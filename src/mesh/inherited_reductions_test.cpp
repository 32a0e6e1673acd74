// A lagged timestep stays valid when a continued run regrids on another schedule.
#include <gmock/gmock.h>

#include "mesh/testing/profiles.h"
#include "reference/reference.h"

namespace nudge::mesh {
namespace {

struct RunSegment {
  std::uint64_t final_step;
  int regrid_interval;  ///< 0 for a program without a criterion.
  ReductionOptions options;
  bool awaits_first = false;       ///< A control awaits the lagged result before the kernel contributes to it.
  bool records_allowances = true;  ///< False for the configuration that 48feb99 stores.
  std::optional<ReductionOptions> source_options;
};

/// Each regrid refines all patches. Scalar 0 is the lagged smallest cell size over the current one.
SimulationBase create_courant_simulation(const RunSegment& segment) {
  SimulationBase simulation(2, {.root_patches = {1, 1},
                                .patch_cells = 2,
                                .max_level = 3,
                                .regrid_interval = std::max(segment.regrid_interval, 1)});
  simulation.set_initializer([](Region&) {});
  if (segment.regrid_interval > 0) simulation.set_refinement_criterion(create_half_space_criterion(0, 1));
  const Reduction lagged = simulation.add_reduction("lagged", Min{}, segment.options);
  if (segment.source_options) simulation.set_source_options(lagged, *segment.source_options);
  const Reduction current = simulation.add_reduction("current", Min{});
  const Scalar ratio = simulation.add_scalar("courant_number");
  if (segment.awaits_first) simulation.add_control([](Control&) {}).awaits(lagged);
  for (const Reduction reduction : {lagged, current}) {
    simulation
        .add_kernel("limit", [=](Region& region) { region.contribute(reduction, region.get_geometry().cell_size[0]); })
        .contributes(reduction);
  }
  const auto set_ratio = [=](Control& control) {
    control.set_scalar(ratio, control.get_reduction(lagged) / control.get_reduction(current));
  };
  simulation.add_control(set_ratio).awaits(lagged).awaits(current);
  return simulation;
}

/// Continues each segment from the one before it. Returns the Courant numbers of the last.
std::vector<double> list_courant_numbers(const std::vector<RunSegment>& segments) {
  Step step;
  std::map<std::string, std::string> configuration;
  std::vector<PatchRecord> records;
  std::vector<ReductionResult> reductions;
  std::vector<double> courant_numbers;
  const auto save_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& step_records) {
    step = commit.step;
    records = step_records;
    std::ranges::copy(commit.reductions, std::back_inserter(reductions));
    courant_numbers.push_back(Descriptor(records[0].descriptor.get_bytes()).scalars[0]);
  };
  for (const RunSegment& segment : segments) {
    const SimulationBase simulation = create_courant_simulation(segment);
    ReferenceStart start{step, {}, reductions};
    for (const PatchRecord& record : records) {
      PatchState former(record);
      simulation.plan_continuation(configuration)
          .convert_patch(former, start.patches.emplace_back(record.patch, record.token));
    }
    courant_numbers.clear();
    run_reference(
        simulation,
        {.final_step = {segment.final_step}, .needs_records = [](Step) { return true; }, .on_step = save_step},
        std::move(start));
    configuration = simulation.get_configuration();
    std::erase_if(configuration, [&](const auto& entry) {
      return !segment.records_allowances && (entry.first.ends_with("_allowance") || entry.first.ends_with("_exponent"));
    });
  }
  return courant_numbers;
}

TEST(InheritedReductions, AreRefreshedAfterARegridOfTheSource) {
  for (const int interval : {0, 4, 10}) {
    for (const int lag : {1, 3}) {
      EXPECT_EQ(list_courant_numbers({{4, 4, {.lag = lag}}, {7, interval, {.lag = lag}}}), std::vector(3, 1.0))
          << interval << ", " << lag;
    }
  }
}

TEST(InheritedReductions, AreRefreshedAfterTwoContinuations) {
  EXPECT_EQ(list_courant_numbers({{4, 4, {.lag = 3}}, {5, 10, {.lag = 3}}, {8, 10, {.lag = 3}}}), std::vector(3, 1.0));
}

TEST(InheritedReductions, AreScaledForTheRegridsThatTheSourceDidNotPlan) {
  const ReductionOptions options{.lag = 3, .cell_size_exponent = 1};
  EXPECT_EQ(list_courant_numbers({{4, 10, options}, {9, 1, options}}), std::vector(5, 1.0));
  EXPECT_EQ(list_courant_numbers({{4, 0, options}, {9, 1, options}}), std::vector(5, 1.0));
  EXPECT_EQ(list_courant_numbers({{4, 4, {.lag = 1, .cell_size_exponent = 1}}, {9, 4, options}}), std::vector(5, 1.0));
}

TEST(InheritedReductions, AreScaledIfTheSourceHadNoLagOrExponent) {
  const ReductionOptions options{.lag = 1, .cell_size_exponent = 1};
  for (const ReductionOptions& former :
       {ReductionOptions{}, {.cell_size_exponent = 1}, {.lag = 1, .cell_size_exponent = 0}}) {
    EXPECT_EQ(list_courant_numbers({{4, 4, former}, {9, 4, options}}), std::vector(5, 1.0));
  }
}

TEST(InheritedReductions, AreScaledIfTheSourceHadAnotherExponent) {
  const std::vector<double> courant_numbers =
      list_courant_numbers({{4, 4, {.lag = 1, .cell_size_exponent = 1}}, {5, 4, {.lag = 1, .cell_size_exponent = 2}}});
  EXPECT_LE(courant_numbers.at(0), 0.5);
}

TEST(InheritedReductions, NeedTheOptionsOfAnOlderSourceOnlyWithARegridWithinTheLag) {
  const ReductionOptions options{.lag = 2, .cell_size_exponent = 1};
  const auto continue_from_step = [&](std::uint64_t step) {
    return list_courant_numbers({{step, 8, {}, false, false}, {step + 2, 8, options}});
  };
  for (const std::uint64_t step : {7, 8, 9}) {
    EXPECT_THAT([&] { return continue_from_step(step); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("pass the source's options to set_source_options")));
  }
  for (const std::uint64_t step : {6, 10}) EXPECT_EQ(continue_from_step(step), std::vector(2, 1.0));
}

TEST(InheritedReductions, AreScaledByTheGivenOptionsOfAnOlderSource) {
  const ReductionOptions options{.lag = 1, .cell_size_exponent = 1};
  for (const ReductionOptions& former : {ReductionOptions{}, {.lag = 1}, options}) {
    EXPECT_EQ(list_courant_numbers({{4, 4, former, false, false}, {9, 4, options, false, true, former}}),
              std::vector(5, 1.0));
  }
}

TEST(InheritedReductions, NeedAnExponentIfTheyCannotBeRefreshed) {
  const auto continue_from_step = [](std::uint64_t step) {
    return list_courant_numbers({{step, 4, {.lag = 1}}, {7, 0, {.lag = 1}, true}});
  };
  EXPECT_THAT([&] { return continue_from_step(4); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("set its cell_size_exponent")));
  EXPECT_EQ(continue_from_step(5), std::vector(2, 1.0));
}

/// Returns the lagged result over the current one, in the step after a refinement.
double compute_lagged_ratio(ReductionOperator op, int exponent, double sign, int power) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 2, .max_level = 1, .regrid_interval = 2});
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(create_half_space_criterion(0, 1));
  const Reduction limit = simulation.add_reduction("limit", op, {.lag = 1, .cell_size_exponent = exponent});
  const Scalar lagged = simulation.add_scalar("lagged");
  const auto get_limit = [=](double cell_size) { return sign * std::pow(cell_size, power); };
  simulation.add_control([=](Control& control) { control.set_scalar(lagged, control.get_reduction(limit)); })
      .awaits(limit);
  simulation
      .add_kernel("limit",
                  [=](Region& region) { region.contribute(limit, get_limit(region.get_geometry().cell_size[0])); })
      .contributes(limit);
  return run_simulation(simulation, 3).back().patches.front().descriptor.scalars[0] / get_limit(0.25);
}

TEST(LaggedReduction, RefusesAnExponentWithoutEffect) {
  EXPECT_THAT([] { return compute_lagged_ratio(Max{}, 1, 1, -1); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("set it to -1 for a rate")));
  EXPECT_THAT([] { return compute_lagged_ratio(Min{}, -1, 1, 1); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("set it to 1 for a CFL timestep")));
  EXPECT_EQ(compute_lagged_ratio(Max{}, -1, 1, -1), 1);
  EXPECT_EQ(compute_lagged_ratio(Min{}, 2, 1, 2), 1);
  EXPECT_EQ(compute_lagged_ratio(Max{}, 1, -1, 1), 1);
  EXPECT_EQ(compute_lagged_ratio(Min{}, -1, -1, -1), 1);
}

}  // namespace
}  // namespace nudge::mesh
