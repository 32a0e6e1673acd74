#include "mesh/plotfile_names.h"

#include <gmock/gmock.h>

namespace nudge::mesh {
namespace {

using testing::ElementsAre;

std::vector<FieldSpec> create_named_fields(std::initializer_list<std::string> names) {
  std::vector<FieldSpec> fields;
  for (const std::string& name : names) fields.emplace_back().name = name;
  return fields;
}

void expect_names_refused(const std::vector<FieldSpec>& fields, const std::string& expected_message) {
  EXPECT_THAT([&] { check_variable_names(fields); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(expected_message)));
}

TEST(PlotfileNames, AreSingleWordsOfValidUtf8) {
  const auto fields = create_named_fields({"ion density", {"a\0b", 3}, "\u03c1", "T\u00a0", "Gr\xf6sse"});
  check_variable_names(fields);
  EXPECT_THAT(list_variable_names(fields), ElementsAre("ion_density", "a_b", "\u03c1", "T_", "Gr\ufffdsse"));
}

TEST(PlotfileNames, GhostArrayNameOfVtkIsEscaped) {
  EXPECT_THAT(list_variable_names(create_named_fields({"vtkGhostType"})), ElementsAre("vtkGhostType_"));
}

TEST(PlotfileNames, AmbiguousOnesAreRefused) {
  expect_names_refused(create_named_fields({"u", ""}), "index 1 has an empty name");
  expect_names_refused(create_named_fields({"a b", "a_b"}), "'a b' and 'a_b' both give the plotfile variable 'a_b'");
  auto fields = create_named_fields({"u", "u_1"});
  fields[0].component_count = 2;
  expect_names_refused(fields, "'u' and 'u_1'");
}

TEST(PlotfileNames, TemporaryFieldsAreIgnored) {
  auto fields = create_named_fields({"u", "u", ""});
  fields[1].lifetime = fields[2].lifetime = Lifetime::kStep;
  check_variable_names(fields);
  EXPECT_THAT(list_variable_names(fields), ElementsAre("u"));
}

TEST(PlotfileNames, ASuffixNeverTakesTheNameOfAnotherField) {
  EXPECT_THAT(list_variable_names(create_named_fields({"u", "u", "u_2", "u"})), ElementsAre("u", "u_3", "u_2", "u_4"));
}

TEST(PlotfileNames, OnlyACompleteVectorHasTheVectorSyntaxOfVtk) {
  EXPECT_THAT(list_variable_names(create_named_fields({"B_y", "amrexvec_u", "amrexvec_E_x", "x"})),
              ElementsAre("B_y_", "_amrexvec_u", "_amrexvec_E_x_", "x"));
  auto fields = create_named_fields({"amrexvec_B_x", "amrexvec_B_y", "amrexvec_B_z"});
  EXPECT_THAT(list_variable_names(fields), ElementsAre("amrexvec_B_x", "amrexvec_B_y", "amrexvec_B_z"));
  fields.emplace_back().name = "B";
  EXPECT_THAT(list_variable_names(fields), ElementsAre("_amrexvec_B_x_", "_amrexvec_B_y_", "_amrexvec_B_z_", "B"));
}

}  // namespace
}  // namespace nudge::mesh
