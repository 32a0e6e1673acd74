#include "nudge/parameters.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/testing/temporary_directory.h"
#include "nudge/types.h"

namespace nudge {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Parameters parse_text(const std::string& text) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "input.toml") << text;
  return Parameters(directory.get_path() / "input.toml");
}

TEST(Parameters, ReturnsAndRecordsGivenAndDefaultValues) {
  Parameters parameters = parse_text("name = 'a'\n[blob]\nradius = 2\ncount = 3\nis_hot = true\n");
  EXPECT_EQ(parameters.get_string("name", ""), "a");
  EXPECT_EQ(parameters.get_number("blob.radius", 1), 2.0);
  EXPECT_EQ(parameters.get_integer("blob.count", 1), 3);
  EXPECT_TRUE(parameters.get_boolean("blob.is_hot", false));
  EXPECT_EQ(parameters.get_number("cfl", 0.1), 0.1);
  EXPECT_NO_THROW(parameters.refuse_unknown_keys());
  const std::map<std::string, std::string> expected{
      {"name", "a"}, {"blob.radius", "2"}, {"blob.count", "3"}, {"blob.is_hot", "true"}, {"cfl", "0.1"}};
  EXPECT_EQ(parameters.get_used_values(), expected);
}

TEST(Parameters, RefusesATableInPlaceOfAValue) {
  for (const char* text : {"g = {}", "[g]", "[g.h]"}) {
    EXPECT_THAT([&] { parse_text(text).get_number("g", 0, 0, 1); },
                ThrowsMessage<Error>(HasSubstr("line 1: g must be a number from 0 to 1, but is a table")));
  }
  EXPECT_EQ(parse_text("[blob]").get_number("blob.radius", 2), 2);
}

TEST(Parameters, RefusesBadValuesWithTheKeyLineAndRange) {
  Parameters parameters = parse_text("a = 1.5\nb = nan\nc = 5000000000\nd = true\n");
  EXPECT_THAT([&] { parameters.get_number("a", 0, 0, 1); },
              ThrowsMessage<Error>(HasSubstr("line 1: a must be a number from 0 to 1, but is 1.5")));
  EXPECT_THAT([] { parse_text("a = '4'").get_integer("a", 0); },
              ThrowsMessage<Error>(HasSubstr("is the string \"4\"")));
  EXPECT_THROW(parameters.get_integer("a", 0), Error);
  EXPECT_THROW(parameters.get_number("b", 0), Error);
  EXPECT_THROW(parameters.get_integer("c", 0), Error);
  EXPECT_THROW(parameters.get_number("d", 0), Error);
  EXPECT_THROW(parameters.get_string("d", ""), Error);
}

TEST(Parameters, AcceptsEveryNotationOfNumberInRange) {
  for (const std::string text : {"1000", "1000.0", "1e3", "+1E+03", "1_000", "0x3e8"}) {
    EXPECT_EQ(parse_text("a = " + text).get_integer("a", 0, 1, 1000), 1000) << text;
    EXPECT_EQ(parse_text("a = " + text).get_number("a", 0, 1, 1000), 1000) << text;
    EXPECT_THROW(parse_text("a = " + text).get_integer("a", 0, 1, 999), Error) << text;
  }
  EXPECT_EQ(parse_text("density = 3000000000000000001").get_number("density", 0), 3e18);
  for (const std::string text : {"1e-3", "3e9", "1e300", "inf", "nan", "true"}) {
    EXPECT_THROW(parse_text("a = " + text).get_integer("a", 0), Error) << text;
  }
}

TEST(Parameters, IdentifiesFileByContent) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "rates.dat";
  std::ofstream(path) << "abc";
  Parameters parameters = parse_text("rates = '" + path.string() + "'");
  EXPECT_EQ(parameters.get_file("rates", "unused.dat"), path);
  EXPECT_EQ(parameters.get_file("optional"), "");
  const std::map<std::string, std::string> expected{
      {"rates", "sha256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"}, {"optional", ""}};
  EXPECT_EQ(parameters.get_used_values(), expected);
  EXPECT_THAT([&] { parameters.get_file("grid", "missing.dat"); },
              ThrowsMessage<Error>(testing::AllOf(HasSubstr("grid"), HasSubstr("missing.dat: No such file"))));
  EXPECT_THROW(parameters.get_file("grid", directory.get_path()), Error);
}

TEST(Parameters, RefusesUnknownKeysAndInvalidFiles) {
  Parameters parameters = parse_text("[blob]\nradus = 2\n");
  parameters.get_number("blob.radius", 1);
  EXPECT_THAT([&] { parameters.refuse_unknown_keys(); },
              ThrowsMessage<Error>(HasSubstr("line 2: unknown key blob.radus; the keys are blob.radius")));
  EXPECT_THAT([] { parse_text("\na = = 1"); }, ThrowsMessage<Error>(HasSubstr("line 2")));
  EXPECT_THAT([] { Parameters("missing.toml"); }, ThrowsMessage<Error>(HasSubstr("missing.toml")));
}

}  // namespace
}  // namespace nudge
