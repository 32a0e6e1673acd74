// The extra incompressible block that some patches own.
#pragma once

#include <array>
#include <cstdint>

#include "nudge/core.h"
#include "nudge/mesh_types.h"
#include "stencil/random.h"
#include "stencil/workload.h"

namespace nudge::stencil {

class PayloadModel {
 public:
  PayloadModel(const Workload& workload, int root_side);

  [[nodiscard]] bool has_owners() const { return has_owners_; }
  /// True for a seeded choice of round(patch_fraction x root patch count) root patches.
  [[nodiscard]] bool is_owner(const mesh::Index& root_position) const;
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  /// The bytes that `step` rewrites. The second range is empty unless the window wraps around the end.
  [[nodiscard]] std::array<ByteRange, 2> get_window(Step step) const;

  /// Returns a key that depends on `key` and on a sample of `payload`, including the window of the previous step.
  [[nodiscard]] RandomKey sample_bytes(RandomKey key, ConstBytes payload, Step step) const;
  /// Adds a pseudorandom number to each word of `bytes`, the part of a patch's payload from `offset`. So doing it twice
  /// differs from doing it once. Step 0 fills a new payload.
  void scramble_range(int level, const mesh::Index& position, Step step, std::uint64_t offset,
                      MutableBytes bytes) const;

 private:
  RandomKey data_key_;
  RandomKey owner_key_;
  bool has_owners_ = false;
  std::uint64_t max_owner_rank_ = 0;
  std::uint64_t size_bytes_;
  std::uint64_t window_bytes_;
};

}  // namespace nudge::stencil
