#include "mesh/plotfile.h"

#include <gmock/gmock.h>

#include "base/testing/temporary_directory.h"
#include "graph/patch_state.h"

namespace nudge::mesh {
namespace {

TEST(PlotfileWriter, AveragesFaceFieldsAndKeepsNamesOnOneLine) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 2});
  const Field field = simulation.add_field("y\nflux", {.face_axis = 1});
  simulation.set_initializer([=](Region& region) {
    region.for_each_face(1, [&](const Index& face) { region.write(field)(face) = face[0] + 10 * face[1]; });
  });
  simulation.add_kernel("nothing", [](Region&) {});
  const PatchRecord record = PatchState::create_initial(simulation, 0).create_record(Step{1});
  const TemporaryDirectory directory;
  PlotfileWriter writer(simulation.get_configuration(), Step{1}, directory.get_path());
  writer.add_patch(record.descriptor.get_bytes(), join_blocks(record));
  writer.write_headers();

  std::string header;
  std::getline(std::ifstream(directory.get_path() / "Header"), header, '\0');
  EXPECT_THAT(header, testing::StartsWith("HyperCLaw-V1.1\n1\ny_flux\n2\n"));
  std::ifstream data_file(directory.get_path() / "Level_0/Cell_D_00000");
  std::getline(data_file, header);
  std::array<double, 4> values{};
  data_file.read(reinterpret_cast<char*>(values.data()), sizeof(values));
  EXPECT_THAT(values, testing::ElementsAre(5, 6, 15, 16));
  EXPECT_THROW(writer.add_patch(record.descriptor.get_bytes(), {}), Error);
  EXPECT_THROW(writer.add_patch(record.descriptor.get_bytes().first(80), join_blocks(record)), Error);
}

TEST(PlotfileWriter, RefusesARunWithoutAMesh) {
  EXPECT_THAT(
      [] {
        PlotfileWriter({{"particles", "100"}}, Step{1}, "unused");
      },
      testing::ThrowsMessage<Error>(testing::HasSubstr("use --format raw")));
}

}  // namespace
}  // namespace nudge::mesh
