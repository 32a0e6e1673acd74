#include "membership/seed_survey.h"

#include <algorithm>

namespace nudge {
namespace {

/// The list may name every node of a large cluster.
constexpr std::size_t kMaxSurveyedSeedCount = 16;

}  // namespace

SeedSurvey::SeedSurvey(Messenger& messenger, const std::vector<Address>& seeds, std::function<bool()> has_run)
    : messenger_(messenger),
      seeds_(seeds),
      answers_(std::min(seeds.size(), kMaxSurveyedSeedCount), Result::kIncomplete) {
  messenger.subscribe<SeedQuery>([this, has_run = std::move(has_run)](NodeId source, SeedQuery query) {
    messenger_.send(source, SeedAnswer{query.seed_index, has_run()});
  });
  messenger.subscribe<SeedAnswer>([this](NodeId /*source*/, SeedAnswer answer) {
    if (answer.seed_index < answers_.size())
      answers_[answer.seed_index] = answer.has_run ? Result::kRunExists : Result::kNoRun;
  });
}

SeedSurvey::Result SeedSurvey::poll_seeds(const JoinerTable& joiners) {
  Result result = Result::kNoRun;
  for (std::uint32_t index = 1; index < answers_.size(); ++index) {
    if (answers_[index] == Result::kNoRun || joiners.has_address(seeds_[index])) continue;
    messenger_.send_to_address(seeds_[index], SeedQuery{index});
    result = std::max(result, answers_[index]);
  }
  return result;
}

}  // namespace nudge
