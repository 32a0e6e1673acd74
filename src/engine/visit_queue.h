// The activations that can make progress, in the order in which workers visit them.
#pragma once

#include <array>
#include <vector>

#include "engine/activation.h"

namespace nudge {

struct VisitList {
  Activation* first = nullptr;
  Activation* last = nullptr;
  std::size_t size = 0;
};

/// A *short* visit runs no compute task: it changes stages and sends halos. All workers take these, in arrival order.
///
/// A *compute* visit of a light activation waits for its own worker, unless another one has none. An
/// activation that also has the messages of its next stage runs both stages in one visit, so it comes first. Of the
/// others, those with the fewest such messages come first, which lets the rest collect theirs. On a grid with face
/// neighbors this settles into red-black order. Among equals, border patches come first.
class VisitQueue {
 public:
  explicit VisitQueue(std::size_t worker_count) : worker_lists_(worker_count) {}

  /// These three move the activation if it is queued already.
  void push_short_visit(Activation& activation) { move_to_list(activation, short_list_); }
  void push_compute_visit(Activation& activation);
  /// For an activation whose visit ended before a ready compute task. It is still in the cache, so it comes first.
  void push_interrupted_visit(Activation& activation) {
    move_to_list(activation, worker_lists_[activation.worker_index].front());
  }

  /// Returns null if there is none.
  [[nodiscard]] Activation* pop_short_visit();
  /// Takes one of those that wait for `worker_index`. Returns null if there is none.
  [[nodiscard]] Activation* pop_compute_visit(std::size_t worker_index);

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::size_t get_short_visit_count() const { return short_list_.size; }
  [[nodiscard]] std::size_t count_compute_visits(std::size_t worker_index) const;
  /// `worker_index` if a compute visit waits for it, and else the worker with the most.
  [[nodiscard]] std::size_t find_source_worker(std::size_t worker_index) const;

 private:
  void move_to_list(Activation& activation, VisitList& list);
  Activation* remove_from_list(Activation& activation);

  VisitList short_list_;
  std::vector<std::array<VisitList, 9>> worker_lists_;  ///< By worker and priority.
  std::size_t size_ = 0;
};

}  // namespace nudge
