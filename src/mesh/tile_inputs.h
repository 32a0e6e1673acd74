// Gives a kernel its fields with ghost cells for one tile of the patch at a time, so that the copy stays in the cache.
#pragma once

#include <span>
#include <vector>

#include "mesh/halo.h"

namespace nudge::mesh {

/// Collects the memory that the next unordered loops of this thread prefetch.
class PrefetchList {
 public:
  /// `box` has whole rows of `view`.
  void add_values(const FieldSpec& field, const InputView& view, const Box& box);
  /// Spreads the prefetches over `row_count` rows.
  void start_prefetching(int row_count) const;
  /// Also stops the prefetching.
  void clear();

 private:
  std::vector<const std::byte*> segments_;
};

class TileInputs {
 public:
  /// True if all ghost values of the stage's kernel are copies of received ones. Others are computed from the whole
  /// patch.
  [[nodiscard]] static bool supports_stage(const PatchStage& stage);

  /// No tile of the task exceeds `tile_shape`.
  void begin_task(const PatchStage& stage, const TaskContext& task, const HaloExchange& exchange,
                  const Index& tile_shape);
  /// Returns a view of each halo field, with the values within its halo_width of `tile`. Valid until the next call.
  [[nodiscard]] std::span<const InputView> copy_tile(const Box& tile);
  /// Adds what copy_tile will read.
  void add_prefetches(const Box& tile, PrefetchList& prefetches) const;

 private:
  struct Source {
    std::size_t slot = 0;
    const FieldSpec* field = nullptr;
    InputView values;
    Box box;
  };

  void add_corner_sources(std::size_t slot, const FieldSpec& field);

  std::vector<Source> sources_;     ///< Where two overlap, the later one counts.
  std::vector<OutputView> arrays_;  ///< By slot. Index 0 is a tile's lower corner.
  std::vector<InputView> views_;
};

}  // namespace nudge::mesh
