#include "mesh/plotfile.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <cmath>
#include <cstring>
#include <locale>

#include "base/testing/temporary_directory.h"
#include "graph/patch_state.h"
#include "mesh/descriptor.h"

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

/// Three patches of 2 x 2 cells in a row.
class PlotfileTest : public testing::Test {
 protected:
  PlotfileTest() {
    simulation.add_field("density");
    simulation.add_field("pressure");
    simulation.add_scalar("time", NAN);
    simulation.set_initializer([](Region&) {});
    simulation.add_kernel("nothing", [](Region&) {});
    configuration = simulation.get_configuration();
  }

  void write_plotfile(std::streamoff data_file_bytes = PlotfileWriter::kDataFileBytes) {
    PlotfileWriter writer(configuration, Step{7}, directory.get_path(), data_file_bytes);
    for (std::uint64_t index = 0; index < 3; ++index) {
      const PatchRecord record = PatchState::create_initial(simulation, index).create_record(Step{7});
      writer.add_patch(record.descriptor.get_bytes(), join_blocks(record));
    }
    writer.write_headers();
  }

  [[nodiscard]] std::string read_file(const std::string& name) const {
    std::string text;
    std::getline(std::ifstream(directory.get_path() / name), text, '\0');
    return text;
  }

  Simulation<2> simulation{{.root_patches = {3, 1}, .patch_cells = 2, .upper = {1.125, 0.5}}};
  std::map<std::string, std::string> configuration;
  TemporaryDirectory directory;
};

TEST_F(PlotfileTest, IgnoresTheGlobalLocale) {
  class GermanPunctuation final : public std::numpunct<char> {
    [[nodiscard]] char do_decimal_point() const override { return ','; }
    [[nodiscard]] char do_thousands_sep() const override { return '.'; }
    [[nodiscard]] std::string do_grouping() const override { return "\3"; }
  };
  const std::locale previous_locale = std::locale::global({std::locale::classic(), new GermanPunctuation});
  const absl::Cleanup restore_locale = [&] { std::locale::global(previous_locale); };
  write_plotfile();
  EXPECT_THAT(read_file("Header"), testing::HasSubstr("\n0 0\n1.125 0.5\n"));
}

TEST_F(PlotfileTest, RenamesTheAmbiguousFieldsOfAStoredRun) {
  configuration["amr.field.0.name"] = configuration["amr.field.1.name"] = "";
  write_plotfile();
  EXPECT_THAT(read_file("Header"), testing::StartsWith("HyperCLaw-V1.1\n2\nunnamed\nunnamed_2\n"));
}

TEST_F(PlotfileTest, WritesTheStepInsteadOfANonFiniteTime) {
  write_plotfile();
  EXPECT_THAT(read_file("Header"), testing::HasSubstr("\npressure\n2\n7\n"));
}

TEST_F(PlotfileTest, ContinuesAFullDataFileInANewOne) {
  // A grid has 64 bytes of values and a header of 80.
  write_plotfile(/*data_file_bytes=*/200);
  EXPECT_THAT(
      read_file("Level_0/Cell_H"),
      testing::HasSubstr("FabOnDisk: Cell_D_00000 0\nFabOnDisk: Cell_D_00000 144\nFabOnDisk: Cell_D_00001 0\n"));
  EXPECT_THAT(read_file("Level_0/Cell_D_00001"), testing::HasSubstr("((4,0) (5,1) (0,0)) 2\n"));
}

TEST_F(PlotfileTest, RefusesALevelWhoseCellIndicesOverflow) {
  configuration["amr.root_patches"] = "1024 1";
  configuration["amr.patch_cells"] = "64";
  configuration["amr.max_level"] = "15";
  PlotfileWriter writer(configuration, Step{1}, directory.get_path());
  const PatchRecord record = PatchState::create_initial(simulation, 0).create_record(Step{1});
  Descriptor descriptor(record.descriptor.get_bytes());
  descriptor.header.location.level = 15;
  Buffer bytes = Buffer::copy_from(record.descriptor.get_bytes());
  std::memcpy(bytes.get_mutable_bytes().data(), &descriptor.header, sizeof(descriptor.header));
  EXPECT_THAT([&] { writer.add_patch(bytes.get_bytes(), {}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("level 15 along axis 0 is 2147483648")));
}

TEST_F(PlotfileTest, RefusesAPatchWhoseCellCountOverflows) {
  configuration["amr.root_patches"] = "1 1 1";
  configuration["amr.patch_cells"] = "2048";
  EXPECT_THAT([&] { write_plotfile(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("patch is 8589934592")));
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
