// Asks the --join addresses whether they hold a run, before the founder starts a new one.
#pragma once

#include <functional>
#include <vector>

#include "membership/joiner_table.h"

namespace nudge {

class SeedSurvey {
 public:
  enum class Result : std::uint8_t { kNoRun, kIncomplete, kRunExists };

  /// `has_run` answers for this node.
  SeedSurvey(Messenger& messenger, const std::vector<Address>& seeds, std::function<bool()> has_run);

  /// Asks the seeds that have neither joined nor answered that they are empty, and returns what is known so far.
  [[nodiscard]] Result poll_seeds(const JoinerTable& joiners);

 private:
  Messenger& messenger_;
  const std::vector<Address>& seeds_;
  std::vector<Result> answers_;  ///< By seed.
};

}  // namespace nudge
