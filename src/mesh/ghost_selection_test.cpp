// Kernels that read only some ghost layers or components.
#include <gmock/gmock.h>

#include <cmath>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

/// A program whose features depend on a seed.
class RandomSelection {
 public:
  explicit RandomSelection(int seed) : seed_(seed), dimension_count_(2 + draw_number(0, 2)) {
    for (int axis = 0; axis < dimension_count_; ++axis) widths_[axis] = draw_number(10 + axis, 3);
    for (int component = 0; component < kComponentCount; ++component) {
      if (draw_number(20 + component, 2) == 0) components_.push_back(component);
    }
  }

  [[nodiscard]] CommitRecord run_program(bool declares_selection) const {
    const bool has_twist = dimension_count_ == 3 && draw_number(1, 3) == 0;
    const bool has_corners = !has_twist && draw_number(2, 3) == 0;
    SimulationBase simulation(dimension_count_, create_options(has_twist));
    FieldOptions options{.halo_width = 2,
                         .corner_ghosts = has_corners,
                         .component_count = kComponentCount,
                         .prolongation = static_cast<Prolongation>(draw_number(3, 3))};
    if (draw_number(4, 4) == 0) options.face_axis = draw_number(5, dimension_count_);
    const Field source = simulation.add_field("source", options), result = simulation.add_field("result");
    simulation.set_initializer([=](Region& region) { write_noise(region, source, options.face_axis); });
    simulation.set_refinement_criterion(create_random_criterion(seed_));
    if (draw_number(6, 4) == 0) {
      simulation.set_boundary_kernel(source, 0, {}, [=](WallRegion& wall) {
        const InputView values = wall.read(source);
        const OutputView ghosts = wall.write_ghosts();
        wall.get_ghost_box().for_each_index([&](const Index& ghost) { ghosts(ghost, 0) += values(ghost, 2); });
      });
    }
    const auto add_sum = [&](bool selects) {
      KernelBuilder kernel = simulation.add_kernel(
          "sum", [=, this](Region& region) { sum_stencil(region, source, result, has_corners, selects); });
      selects ? kernel.reads(source, {widths_, components_}) : kernel.reads(source);
      kernel.reads_local(result).writes(result).set_interior_task_count(draw_number(7, 2));
    };
    // A selection before a full exchange must not be reused, and one after it reuses that.
    for (const bool selects : {true, false, true}) add_sum(selects && declares_selection);
    simulation.add_kernel("change", [=](Region& region) { write_noise(region, source, options.face_axis); })
        .writes(source);
    draw_number(8, 3) == 0 ? simulation.add_subcycle([&] { add_sum(declares_selection); })
                           : add_sum(declares_selection);
    return run_simulation(simulation, 3).back().commit;
  }

 private:
  static constexpr int kComponentCount = 3;

  [[nodiscard]] int draw_number(int key, int count) const {
    return static_cast<int>(hash_to_unit({seed_, key}) * count);
  }

  [[nodiscard]] MeshOptions create_options(bool has_twist) const {
    MeshOptions options{
        .root_patches = {2, 3, 1},
        .max_level = draw_number(30, 2),
        .boundaries = {static_cast<Boundary>(draw_number(31, 2)), static_cast<Boundary>(draw_number(32, 2))},
        .patch_shape = {10, 6, 4},
        .refined_axes = {true, true, false}};
    const TwistShift twist{2, [](const Point& point) { return point[0]; }};
    if (has_twist) options.connections = {{1, {{0, 2, 0}, {1, 3, 1}}, {0, 0, 0}, twist}};
    return options;
  }

  static void write_noise(Region& region, Field field, std::optional<int> face_axis) {
    const OutputView values = region.write(field);
    const auto key = static_cast<std::int64_t>(region.get_geometry().id.value + region.get_step().value);
    const auto write_values = [&](const Index& index) {
      for (int component = 0; component < kComponentCount; ++component) {
        values(index, component) = hash_to_unit({key, index[0], index[1], index[2], component});
      }
    };
    face_axis ? region.for_each_face(*face_axis, write_values) : region.for_each_cell(write_values);
  }

  /// If `is_selected`, also expects NaNs in the ghost cells that are not.
  void sum_stencil(Region& region, Field source, Field result, bool has_corners, bool is_selected) const {
    const InputView former_sums = region.read(result);
    const OutputView sums = region.write(result);
    region.for_each_cell([&](const Index& cell) { sums(cell) = 0.5 * former_sums(cell); });
    const Box stencil{{-widths_[0], -widths_[1], -widths_[2]}, {widths_[0] + 1, widths_[1] + 1, widths_[2] + 1}};
    for (int component = 0; component < kComponentCount; ++component) {
      const InputView values = region.read_component(source, component);
      const bool is_read = components_.empty() || std::ranges::count(components_, component) > 0;
      for (int axis = 0; axis < dimension_count_ && is_selected && region.get_task_index() == 0; ++axis) {
        for (int depth = is_read ? widths_[axis] + 1 : 1; depth <= 2; ++depth) {
          EXPECT_TRUE(std::isnan(*values.get_address(shift_index({}, axis, -depth)))) << "seed " << seed_;
        }
      }
      stencil.for_each_index([&](const Index& offset) {
        if (!is_read || (!has_corners && std::ranges::count(offset, 0) < 2)) return;
        region.for_each_cell([&](const Index& cell) {
          sums(cell) += values(cell[0] + offset[0], cell[1] + offset[1], cell[2] + offset[2]);
        });
      });
    }
  }

  int seed_;
  int dimension_count_;
  Index widths_{};
  std::vector<int> components_;
};

TEST(GhostSelection, ChangesNoResult) {
  for (int seed = 0; seed < 120; ++seed) {
    const RandomSelection program(seed);
    EXPECT_EQ(program.run_program(true).digest, program.run_program(false).digest) << "seed " << seed;
  }
}

/// Expects an error from a kernel that has the `ghosts` of a field with two components, and calls read_value.
template <typename Function>
void expect_selection_error(const GhostSelection& ghosts, const Function& read_value, const std::string& message) {
  Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 8});
  const Field source = simulation.add_field("source", {.halo_width = 2, .corner_ghosts = true, .component_count = 2});
  const Field result = simulation.add_field("result");
  simulation.set_initializer([](Region& /*region*/) {});
  const auto kernel = [=](Region& region) {
    const InputView all = region.read(source), first = region.read_component(source, 0);
    const OutputView output = region.write(result);
    region.for_each_cell([&](const Index& cell) { output(cell) = read_value(all, first, cell[0], cell[1]); });
  };
  simulation.add_kernel("read", kernel).reads(source, ghosts).writes(result);
  EXPECT_THAT([&] { return run_simulation(simulation, 1); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(message)));
}

TEST(GhostSelection, OtherGhostCellsAreRefused) {
  const auto read_all = [](const InputView& all, const InputView&, int i, int j) { return all(i, j + 2); };
  const auto read_first = [](const InputView&, const InputView& first, int i, int j) { return first(i - 1, j); };
  expect_selection_error({.widths = Index{2, 1}}, read_all, "needs a ghost width of 2 along axis 1, but the kernel's");
  expect_selection_error({.widths = Index{0, 2}}, read_first, "needs a ghost width of 1 along axis 0");
  expect_selection_error({.components = {0}}, read_all, "get its view from read_component");
  expect_selection_error({.components = {1}}, read_first, "list this one there");
  expect_selection_error(
      {}, [](const InputView&, const InputView& first, int i, int j) { return first(i, j, 0, 1); }, "only component 0");
  expect_selection_error({.widths = Index{3, 0}}, read_all, "is 3, but must be from 0 to 2");
  expect_selection_error({.components = {2}}, read_all, "is 2, but must be from 0 to 1");
}

std::vector<std::string> list_halo_warnings(const Index& root_patches, const GhostSelection& ghosts) {
  Simulation<3> simulation({.root_patches = root_patches, .patch_shape = {16, 4, 64}});
  const Field state = simulation.add_field("state", {.halo_width = 2});
  simulation.set_initializer([](Region& /*region*/) {});
  simulation.add_kernel("read", [](Region& /*region*/) {}).reads(state, ghosts);
  return simulation.list_warnings();
}

TEST(HaloWarning, NamesTheThinAxisOfAPatchThatReceivesMoreCellsThanItHas) {
  EXPECT_THAT(list_halo_warnings({2, 2, 1}, {}),
              testing::ElementsAre("the halos of field 'state' are 125% of its patch of 16 x 4 x 64 cells, because its "
                                   "halo_width is 2. The run is faster with more cells per patch along axis 1"));
  EXPECT_THAT(list_halo_warnings({2, 1, 2}, {}), testing::IsEmpty());
  EXPECT_THAT(list_halo_warnings({2, 2, 2}, {.widths = Index{2, 1, 2}}), testing::IsEmpty());
}

}  // namespace
}  // namespace nudge::mesh
