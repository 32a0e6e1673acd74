// The diagnosis of array indices that are out of range.
#define NUDGE_CHECK_INDICES
#include <gmock/gmock.h>

#include "mesh/testing/snapshot.h"
#include "nudge/mesh.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Runs a kernel that reads each cell at `offset`, in a field of two components with one layer of ghost cells.
template <int DimensionCount>
void read_at_offset(Index offset, int component, bool reads_ghosts = true) {
  Simulation<DimensionCount> simulation({.root_patches = {2, 2, DimensionCount - 1}, .patch_cells = 8});
  const Field field = simulation.add_field("field", {.halo_width = 1, .component_count = 2});
  simulation.set_initializer([](Region&) {});
  KernelBuilder kernel = simulation.add_kernel("shift", [=](Region& region) {
    region.for_each_cell([&](const Index& cell) {
      region.write(field)(cell, 1) =
          region.read(field)(cell[0] + offset[0], cell[1] + offset[1], cell[2] + offset[2], component);
    });
  });
  (reads_ghosts ? kernel.reads(field) : kernel.reads_local(field)).writes(field);
  static_cast<void>(run_simulation(simulation, 1, true));
}

TEST(IndexCheckTest, AcceptsDeclaredGhostCells) {
  EXPECT_NO_THROW(read_at_offset<2>({-1, 0, 0}, 1));
  EXPECT_NO_THROW(read_at_offset<2>({0, 1, 0}, 0));
  EXPECT_NO_THROW(read_at_offset<3>({0, 0, -1}, 1));
}

TEST(IndexCheckTest, NamesTheIndexAndItsRange) {
  EXPECT_THAT([] { read_at_offset<2>({2, 0, 0}, 0); }, ThrowsMessage<Error>(HasSubstr("along axis 0 is outside")));
  EXPECT_THAT(
      [] {
        read_at_offset<2>({0, -1, 0}, 0, false);
      },
      ThrowsMessage<Error>(HasSubstr("index -1 along axis 1 is outside 0 to 7")));
  EXPECT_THAT([] { read_at_offset<2>({0, 0, 1}, 0); }, ThrowsMessage<Error>(HasSubstr("axis 2 is outside 0 to 0")));
  EXPECT_THAT([] { read_at_offset<3>({}, 2); }, ThrowsMessage<Error>(HasSubstr("component 2 is outside 0 to 1")));
}

}  // namespace
}  // namespace nudge::mesh
