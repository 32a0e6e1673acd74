#include "consensus/variable.h"

#include <gmock/gmock.h>

#include "consensus/prune_rule.h"
#include "consensus/run_origin.h"

namespace nudge {
namespace {

TEST(Variable, KeepsTheStoredText) {
  const Variables stored{{"consumer/a", "7"},
                         {"consumer/b", "0"},
                         {"origin", R"({"differences":{"x":1},"digest":"ab","directories":["/run"],"step":4})"},
                         {"prune/9-2-0", "true"}};
  Variables variables;
  for (const auto& [name, step] : kConsumerVariables.list_values(stored))
    kConsumerVariables[name].set_value(variables, step);
  kOriginVariable.set_value(variables, kOriginVariable.get_value(stored));
  kPruneVariables["9-2-0"].set_value(variables);
  EXPECT_EQ(variables, stored);
  EXPECT_EQ(kConsumerVariables["a"].find_value(stored), Step{7});
  EXPECT_EQ(kConsumerVariables["c"].find_value(stored), std::nullopt);
}

TEST(Variable, MalformedRecordIsNamed) {
  const auto read_origin = [] { return kOriginVariable.get_value({{"origin", "{"}}); };
  EXPECT_THAT(read_origin, testing::ThrowsMessage<Error>(testing::HasSubstr("variable origin is malformed")));
}

}  // namespace
}  // namespace nudge
