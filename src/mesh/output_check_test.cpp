// Values that a kernel or a flux function leaves unwritten.
#include <gmock/gmock.h>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;

class OutputCheck : public testing::Test {
 protected:
  using CellWriter = std::function<void(Region&, const OutputView&, const Index&)>;

  OutputCheck() {
    simulation.set_initializer([](Region& region) {
      if (region.get_geometry().level == 0) region.create_payload(sizeof(double));
    });
  }

  KernelBuilder add_writer(Field field, const CellWriter& write_cell) {
    const auto write_cells = [=](Region& region) {
      const OutputView output = region.write(field);
      region.for_each_cell([&](const Index& cell) { write_cell(region, output, cell); });
    };
    return simulation.add_kernel("update", write_cells).writes(field);
  }

  /// Skips one cell wherever `skips` holds.
  KernelBuilder add_partial_writer(Field field, const std::function<bool(const Region&)>& skips) {
    return add_writer(field, [=](Region& region, const OutputView& output, const Index& cell) {
      if (cell != Index{3, 4, 0} || !skips(region)) output(cell) = 0;
    });
  }

  [[nodiscard]] std::string get_error() const {
    try {
      static_cast<void>(run_simulation(simulation, 4));
    } catch (const Error& error) {
      return error.what();
    }
    return {};
  }

  static bool is_always(const Region& /*region*/) { return true; }

  Simulation<2> simulation{{.root_patches = {3, 1}, .patch_cells = 10, .max_level = 1, .regrid_interval = 2}};
  Field state = simulation.add_field("u", {.halo_width = 1});
};

constexpr const char* kSkippedCellError = "field 'u' only in part, so it became zero at cell (3, 4)";

TEST_F(OutputCheck, CoversEveryPatchOfTheFirstExecution) {
  add_partial_writer(state, [](const Region& region) { return region.get_geometry().position[0] == 1; });
  EXPECT_THAT(get_error(), testing::AllOf(HasSubstr("step 1"), HasSubstr(kSkippedCellError)));
}

TEST_F(OutputCheck, CoversAKernelThatFirstRunsInALaterStep) {
  simulation.add_while([](Control& control) { return control.get_step() == Step{3} && control.get_iteration() == 0; },
                       [&] { add_partial_writer(state, is_always); });
  EXPECT_THAT(get_error(), testing::AllOf(HasSubstr("step 3"), HasSubstr(kSkippedCellError)));
}

TEST_F(OutputCheck, CoversTheFirstExecutionOnEachLevel) {
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.1));
  simulation.add_subcycle(
      [&] { add_partial_writer(state, [](const Region& region) { return region.get_geometry().level == 1; }); });
  EXPECT_THAT(get_error(), testing::AllOf(HasSubstr("step 3"), HasSubstr(kSkippedCellError)));
}

TEST_F(OutputCheck, CoversALaterOmissionInAnUpdateInPlace) {
  add_writer(state, [this](Region& region, const OutputView& output, const Index& cell) {
    const double value = region.read(state)(cell);
    if (value < 2 || cell != Index{3, 4, 0}) output(cell) = value + 1;
  }).reads_local(state);
  EXPECT_THAT(get_error(), testing::AllOf(HasSubstr("step 3"), HasSubstr(kSkippedCellError)));
}

TEST_F(OutputCheck, AcceptsAZeroThatAnUpdateInPlaceAssigns) {
  add_writer(state, [this](Region& region, const OutputView& output,
                           const Index& cell) { output(cell) = 1 - region.read(state)(cell); })
      .reads_local(state)
      .set_interior_task_count(2);
  EXPECT_EQ(get_error(), "");
}

TEST_F(OutputCheck, CoversInteriorTasks) {
  add_writer(state,
             [](Region& region, const OutputView& output, const Index& cell) {
               if (region.get_task_index() != 2) output(cell) = 1;
             })
      .reads(state)
      .set_interior_task_count(2);
  EXPECT_THAT(get_error(), testing::AllOf(HasSubstr("update(2)"), HasSubstr("only in part")));
}

TEST_F(OutputCheck, CoversLaterExecutionsInCheckMode) {
  add_partial_writer(state, [](const Region& region) { return region.get_step() == Step{3}; });
  EXPECT_THAT([&] { return run_simulation(simulation, 4, true); },
              testing::ThrowsMessage<Error>(HasSubstr(kSkippedCellError)));
}

TEST_F(OutputCheck, NamesAnEarlyReturnInAnyStep) {
  const auto write_at_first = [&](Region& region) {
    if (region.get_step() < Step{4}) std::fill_n(region.write_array(state), 100, 1.0);
  };
  simulation.add_kernel("update", write_at_first).writes(state);
  EXPECT_THAT(get_error(), testing::AllOf(HasSubstr("step 4"), HasSubstr("field 'u' only in part")));
}

TEST_F(OutputCheck, AcceptsAKernelThatAccumulatesAndReadsItsOutput) {
  const Reduction total = simulation.add_reduction("total", Sum{});
  add_writer(state, [=](Region& region, const OutputView& output, const Index& cell) {
    output(cell) += -0.0 * cell[0];
    if (output(cell) != 0) throw Error("the output did not start as zero");
    region.contribute(total, 1);
  }).contributes(total);
  EXPECT_EQ(run_simulation(simulation, 1).back().commit.reductions.at(0).values[0], 300);
}

TEST_F(OutputCheck, AcceptsAKernelThatValidatesASubnormalInput) {
  simulation.set_initializer(create_profile_kernel(state, [](const Point&) { return 1e-310; }));
  add_writer(simulation.add_field("sum"), [this](Region& region, const OutputView& output, const Index& cell) {
    if (!(region.read(state)(cell) > 0)) throw Error("the state is not positive");
    output(cell) += 0.0 * cell[0];
  }).reads_local(state);
  EXPECT_EQ(get_error(), "");
}

TEST_F(OutputCheck, AcceptsARunningMaximumOrMinimumFromZero) {
  for (const double sign : {1.0, -1.0}) {
    add_writer(state, [=](Region&, const OutputView& output, const Index& cell) {
      const double value = cell[0] - 4.5;
      if (sign * value > sign * output(cell)) output(cell) = value;
    });
  }
  EXPECT_EQ(get_error(), "");
}

/// Its loop is inlined, so that the compiler can vectorize it, and omit the stores that change nothing.
KernelFunction create_self_assigning_kernel(Field field, int component_count) {
  return [=](Region& region) {
    const OutputView output = region.write(field);
    for (int component = 0; component < component_count; ++component) {
      region.for_each_cell(
          [&](const Index& cell) { output(cell, component) = cell[0] > 4 ? 1 : output(cell, component); });
    }
  };
}

TEST_F(OutputCheck, AcceptsAValueThatIsAssignedToItself) {
  const Field pair = simulation.add_field("pair", {.component_count = 2});
  simulation.add_kernel("single", create_self_assigning_kernel(state, 1))
      .reads(state)
      .writes(state)
      .set_interior_task_count(2);
  simulation.add_kernel("pair", create_self_assigning_kernel(pair, 2)).writes(pair);
  simulation.add_flux_update("flux", state, 0.0, [](Region& region, auto axis, const OutputView& flux) {
    region.for_each_face(axis, [&](const Index& face) { flux(face) = face[0] > 4 ? 1 : flux(face); });
  });
  EXPECT_EQ(std::ranges::count(list_field_values(run_simulation(simulation, 2).back(), pair), 1), 300);
}

TEST_F(OutputCheck, NamesASkippedComponentBesideOneThatIsAssignedToItself) {
  const Field pair = simulation.add_field("pair", {.component_count = 2});
  simulation.add_kernel("pair", create_self_assigning_kernel(pair, 1)).writes(pair);
  EXPECT_THAT(get_error(), testing::AllOf(HasSubstr("field 'pair' only in part"), HasSubstr("component 1")));
}

TEST_F(OutputCheck, NamesAnUnusedReferenceInCheckMode) {
  add_writer(state, [](Region&, const OutputView& output, const Index& cell) {
    double& value = output(cell);
    if (cell != Index{3, 4, 0}) value = 1;
  });
  EXPECT_THAT([&] { return run_simulation(simulation, 1, true); },
              testing::ThrowsMessage<Error>(HasSubstr(kSkippedCellError)));
}

TEST_F(OutputCheck, CoversAPayloadKernelAndChangesItsPayloadOnce) {
  bool skips_cell = false;
  const auto count_step = [&](Region& region) {
    const double count = ++view_as<double>(region.write_payload({0, sizeof(double)}))[0];
    std::fill_n(region.write_array(state), skips_cell ? 99 : 100, count == 1 ? 0 : count);
  };
  simulation.add_kernel("count", count_step).writes(state).writes_payload([](Step, std::uint64_t size_bytes) {
    return ByteRange{0, size_bytes};
  });
  EXPECT_THAT(list_field_values(run_simulation(simulation, 2).back(), state), testing::Each(2));
  skips_cell = true;
  EXPECT_THAT(get_error(), HasSubstr("only in part, so it became zero at cell (9, 9)"));
}

TEST_F(OutputCheck, AcceptsASparseTemporaryFieldUnlessItReplacesValues) {
  const Field source = simulation.add_field("source", {.lifetime = Lifetime::kStep});
  add_partial_writer(source, is_always);
  add_partial_writer(source, is_always).reads_local(state);
  EXPECT_THAT(get_error(), testing::AllOf(HasSubstr("stage 1"), HasSubstr("field 'source' only in part")));
}

TEST_F(OutputCheck, NamesASkippedComponentOfATemporaryField) {
  add_writer(simulation.add_field("stage", {.component_count = 2, .lifetime = Lifetime::kStep}),
             [](Region&, const OutputView& output, const Index& cell) { output(cell) = 1; });
  EXPECT_THAT(get_error(), HasSubstr("field 'stage' only in part, so it became zero at component 1 of cell (0, 0)"));
}

TEST_F(OutputCheck, NamesACellLoopOverATemporaryFaceField) {
  add_writer(simulation.add_field("flux", {.face_axis = 1, .lifetime = Lifetime::kStep}),
             [](Region&, const OutputView& output, const Index& cell) { output(cell) = 0; });
  EXPECT_THAT(get_error(), HasSubstr("field 'flux' only in part, so it became zero at face (0, 10)"));
}

TEST_F(OutputCheck, AcceptsASparseTemporaryFaceFieldFromAFaceLoop) {
  const Field flux = simulation.add_field("flux", {.component_count = 2, .face_axis = 1, .lifetime = Lifetime::kStep});
  const auto write_faces = [=](Region& region) {
    region.for_each_face(1, [&](const Index& face) { region.write(flux)(face, face[1] == 10 ? 1 : 0) = 1; });
  };
  simulation.add_kernel("update", write_faces).writes(flux);
  EXPECT_EQ(get_error(), "");
}

TEST_F(OutputCheck, NamesACellLoopOverAFaceFieldInTheInitializer) {
  const Field velocity = simulation.add_field("velocity", {.face_axis = 0});
  bool writes_upper_faces = true;
  simulation.set_initializer([&](Region& region) {
    const OutputView output = region.write(velocity);
    region.for_each_cell([&](const Index& cell) {
      region.write(state)(cell) += 1;
      output(cell) += 1;
      if (writes_upper_faces && cell[0] == 9) output(10, cell[1]) = 0;
    });
  });
  simulation.add_kernel("idle", [](Region&) {});
  const StepSnapshot step = run_simulation(simulation, 1).back();
  EXPECT_THAT(list_field_values(step, state), testing::Each(1));
  EXPECT_EQ(integrate_field(step, velocity, 2), 300);
  writes_upper_faces = false;
  EXPECT_THAT(get_error(), HasSubstr("face field 'velocity' only in part, so it stayed zero at face (10, 0)"));
}

TEST(FluxOutputCheck, AcceptsSkippedFacesOnlyAtWalls) {
  const auto run_step = [](Boundary boundary) {
    Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 4, .boundaries = {boundary, boundary}});
    simulation.set_initializer([](Region&) {});
    simulation.add_flux_update("advect", simulation.add_field("u"), 0.1,
                               [](Region& region, int axis, const OutputView& flux) {
                                 region.for_each_face(axis, [&](const Index& face) {
                                   if (face[axis] % 4 != 0) flux(face) = 1;
                                 });
                               });
    return run_simulation(simulation, 1);
  };
  EXPECT_NO_THROW(run_step(Boundary::kWall));
  EXPECT_THAT([&] { return run_step(Boundary::kPeriodic); }, testing::ThrowsMessage<Error>(HasSubstr("only in part")));
}

TEST(FluxOutputCheck, NamesACellLoopWhateverTheAxisTilesAndTasks) {
  for (const int wrong_axis : {0, 1, 2, -1}) {
    for (const int task_count : {0, 2}) {
      Simulation<3> simulation({.root_patches = {1, 1, 1}, .patch_shape = {6, 22, 18}});
      simulation.set_initializer([](Region&) {});
      const Field state = simulation.add_field("u", {.halo_width = 1, .component_count = 12});
      const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
        const auto set_flux = [&](const Index& face) { flux(face, 5) = 0; };
        axis == wrong_axis ? region.for_each_cell(set_flux) : region.for_each_face(axis, set_flux);
      };
      simulation.add_flux_update("advect", state, 0.1, compute_flux).set_interior_task_count(task_count);
      const auto run_step = [&] { return run_simulation(simulation, 1); };
      if (wrong_axis < 0) {
        EXPECT_NO_THROW(run_step());
      } else {
        EXPECT_THAT(run_step, testing::ThrowsMessage<Error>(HasSubstr(fmt::format(
                                  "flux along axis {} only in part, so it became zero at component 5", wrong_axis))));
      }
    }
  }
}

}  // namespace
}  // namespace nudge::mesh
