// One worker's activations that can make progress, in the order in which they are visited.
#pragma once

#include <array>

#include "engine/activation.h"

namespace nudge {

struct VisitList {
  Activation* first = nullptr;
  Activation* last = nullptr;
  std::size_t size = 0;
};

enum class VisitKind : std::uint8_t {
  kShort,    ///< Of an activation that uses the ready queue. It changes stages and sends halos.
  kStart,    ///< Begins the step of a light activation, and runs no compute task either.
  kCompute,  ///< Of a light activation within a stage.
};

/// Short visits and start visits are in arrival order.
///
/// Among the compute visits, an activation that also has the messages of its next stage runs both stages in one visit,
/// so it comes first. Of the others, those with the fewest such messages come first, which lets the rest collect
/// theirs. On a grid with face neighbors this settles into red-black order. Among equals, border patches come first.
class VisitQueue {
 public:
  /// For an activation whose visit ended before a ready compute task. It is still in the cache, so it comes first.
  static constexpr std::uint8_t kInterruptedList = 2;

  /// The list in which the activation belongs now.
  [[nodiscard]] static std::uint8_t select_list(const Activation& activation);
  /// Moves the activation if it is queued already. Does nothing if it was popped, and its visit has yet to begin.
  void push_visit(Activation& activation, std::uint8_t list_index);
  /// Returns null if there is none.
  [[nodiscard]] Activation* pop_visit(VisitKind kind);

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::size_t count_visits(VisitKind kind) const {
    return kind == VisitKind::kCompute ? size_ - lists_[0].size - lists_[1].size
                                       : lists_[static_cast<std::size_t>(kind)].size;
  }

 private:
  Activation* remove_from_list(Activation& activation);

  std::size_t size_ = 0;
  std::array<VisitList, 11> lists_;  ///< By kind, and those of compute visits by priority.
};

}  // namespace nudge
