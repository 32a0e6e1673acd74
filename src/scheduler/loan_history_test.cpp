#include "scheduler/loan_history.h"

#include <gtest/gtest.h>

namespace nudge {
namespace {

constexpr NodeId kOtherThief{7};

LoanKey create_loan_key(std::uint64_t argument) { return {0, {0, argument}}; }

TEST(LoanHistory, LossesWhoseTasksReturnRestrictNoLoan) {
  LoanHistory history;
  for (Step step{1}; step < Step{20}; step = step + 2) {
    EXPECT_TRUE(history.add_loss(create_loan_key(0), step));
    EXPECT_FALSE(history.add_loss(create_loan_key(0), step));
    EXPECT_FALSE(history.may_lend(create_loan_key(0), step));
    EXPECT_TRUE(history.may_lend(create_loan_key(0), step + 1));
    history.add_return(create_loan_key(0), kOtherThief);
    EXPECT_TRUE(history.is_empty());
  }
}

TEST(LoanHistory, AfterTwoOpenLossesOnlyReturnedTasksAreLent) {
  LoanHistory history;
  history.add_loss(create_loan_key(0), Step{1});
  history.add_loss(create_loan_key(1), Step{1});
  history.add_return(create_loan_key(1), kOtherThief);
  history.add_return(create_loan_key(2), kOtherThief);
  history.add_loss(create_loan_key(2), Step{3});
  history.add_loss(create_loan_key(3), Step{3});
  for (std::uint64_t argument = 0; argument < 5; ++argument)
    EXPECT_EQ(history.may_lend(create_loan_key(argument), Step{4}), argument == 1 || argument == 2) << argument;
  history.add_loss(create_loan_key(2), Step{4});
  EXPECT_FALSE(history.may_lend(create_loan_key(2), Step{5}));
}

TEST(LoanHistory, ResultOfAFormerOwnerClosesNoLoss) {
  LoanHistory history;
  history.add_loss(create_loan_key(0), Step{1});
  history.add_former_owner(kOtherThief);
  history.add_return(create_loan_key(0), kOtherThief);
  EXPECT_EQ(history.get_open_loss_count(), 1U);
}

}  // namespace
}  // namespace nudge
