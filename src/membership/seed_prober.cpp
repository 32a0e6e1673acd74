#include "membership/seed_prober.h"

#include <algorithm>

#include "membership/join_list.h"

namespace nudge {

SeedProber::SeedProber(Messenger& messenger, const std::vector<Address>& seeds, std::function<bool()> has_run)
    : messenger_(messenger), seeds_(seeds), answers_(std::min(seeds.size(), JoinList::kMaxFoundingSeedCount)) {
  messenger.subscribe<SeedQuery>([this, has_run = std::move(has_run)](NodeId source, SeedQuery query) {
    messenger_.send(source, SeedAnswer{query.seed_index, has_run()});
  });
  messenger.subscribe<SeedAnswer>([this](NodeId source, SeedAnswer answer) {
    if (answer.seed_index < answers_.size()) answers_[answer.seed_index] = {source, answer.has_run};
  });
}

bool SeedProber::has_joined(std::size_t index, const JoinerTable& joiners) const {
  return joiners.has_address(seeds_[index]) || joiners.find_joiner(answers_[index].id) != nullptr;
}

void SeedProber::poll_seeds(const JoinerTable& joiners) {
  for (std::uint32_t index = 0; index < answers_.size(); ++index) {
    if (!has_joined(index, joiners)) messenger_.send_to_address(seeds_[index], SeedQuery{index});
  }
}

std::vector<Address> SeedProber::list_missing_seeds(const JoinerTable& joiners) const {
  std::vector<Address> addresses;
  for (std::size_t index = 0; index < answers_.size(); ++index) {
    if (!has_joined(index, joiners)) addresses.push_back(seeds_[index]);
  }
  return addresses;
}

std::optional<Address> SeedProber::find_run_holder(const JoinerTable& joiners) const {
  for (std::size_t index = 0; index < answers_.size(); ++index) {
    if (answers_[index].has_run && !has_joined(index, joiners)) return seeds_[index];
  }
  return std::nullopt;
}

}  // namespace nudge
