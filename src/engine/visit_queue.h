// The order in which a shard visits its patches that can run.
#pragma once

#include <array>

#include "engine/shard_patch.h"

namespace nudge {

/// A patch that also has the messages of its next stage runs both stages in one visit, so it comes first. Of the
/// others, those with the fewest such messages come first, which lets the rest collect theirs. On a grid with face
/// neighbors this settles into red-black order. Within a class, border patches come first, and then the order is that
/// of arrival.
class VisitQueue {
 public:
  /// Moves the patch if it is queued already and its class has changed.
  void push_patch(ShardPatch& patch);
  /// These two return null if the queue is empty.
  [[nodiscard]] ShardPatch* pop_first();
  [[nodiscard]] ShardPatch* pop_last();
  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  struct List {
    ShardPatch* first = nullptr;
    ShardPatch* last = nullptr;
  };

  ShardPatch* remove_patch(ShardPatch& patch);

  std::array<List, 8> lists_;  ///< By class.
  std::size_t size_ = 0;
};

}  // namespace nudge
