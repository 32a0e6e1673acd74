#include "particles/random_streams.h"

#include <Random123/philox.h>

namespace nudge::mesh {

void RandomStream::generate_words() {
  const r123::Philox4x64::ctr_type words =
      r123::Philox4x64()({{counter_[0], counter_[1], counter_[2], counter_[3]}}, {{key_[0], key_[1]}});
  words_ = {words[0], words[1], words[2], words[3]};
  ++counter_[3];
  used_count_ = 0;
}

RandomStream create_random_stream(const PatchStage& stage, int operation, const SpeciesData& species,
                                  StreamPurpose purpose, std::uint64_t owner, std::uint64_t sequence) {
  std::uint64_t origin = sequence << 8U | species.index;
  origin = (origin << kOperationBitCount | operation) << 2U | static_cast<std::uint64_t>(purpose);
  // A particle that changes its level in a subcycle meets each substep number again, but each time only once.
  const std::uint64_t execution = std::uint64_t{stage.get_cursor().branch_count} << 32U | stage.get_substep_time();
  return {{species.seed, origin}, {owner, stage.step.value, execution}};
}

}  // namespace nudge::mesh
