#include "consensus/stored_settings.h"

#include <gtest/gtest.h>

#include "balancing/planner.h"

namespace nudge {
namespace {

TEST(StoredSettings, FormerNameOfTheDefaultPolicyStillOpens) {
  std::map<std::string, std::string> variables;
  write_stored_settings({{kPolicySetting, "brokered"}}, variables);
  EXPECT_EQ(read_stored_settings({}, variables).at(kPolicySetting), kDefaultPolicyName);
}

}  // namespace
}  // namespace nudge
