// A sequence that takes constant memory while it repeats itself, as the iterations of a solver do.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/codec.h"

namespace nudge {

/// An element repeats an earlier one if they differ only in their member `kKey`, by a constant stride.
template <typename Element, std::uint64_t Element::*kKey>
class PeriodicSequence {
 public:
  [[nodiscard]] std::uint64_t size() const { return segments_.empty() ? 0 : segments_.back().end_index; }

  [[nodiscard]] Element operator[](std::uint64_t index) const {
    return std::ranges::upper_bound(segments_, index, {}, &Segment::end_index)->get_element(index);
  }

  /// The index of the first element for which `predicate` is false. It must be false for all later ones too.
  template <typename Predicate>
  [[nodiscard]] std::uint64_t find_partition_point(const Predicate& predicate) const {
    std::uint64_t begin = 0;
    std::uint64_t end = size();
    if (end > 0 && predicate((*this)[end - 1])) return end;
    while (begin < end) {
      const std::uint64_t middle = begin + (end - begin) / 2;
      predicate((*this)[middle]) ? begin = middle + 1 : end = middle;
    }
    return begin;
  }

  void push_back(const Element& element) {
    if (segments_.empty() || (segments_.back().is_periodic() && segments_.back().get_element(size()) != element))
      segments_.push_back({.begin_index = size(), .end_index = size()});
    Segment& last = segments_.back();
    ++last.end_index;
    if (last.is_periodic()) return;
    last.elements.push_back(element);
    if (last.elements.size() >= kMinSearchLength && std::has_single_bit(last.elements.size())) compress_last_segment();
  }

  /// Keeps the first `element_count` elements.
  void truncate_to(std::uint64_t element_count) {
    while (!segments_.empty() && segments_.back().begin_index >= element_count) segments_.pop_back();
    if (size() <= element_count) return;
    Segment& last = segments_.back();
    last.end_index = element_count;
    if (!last.is_periodic()) last.elements.resize(element_count - last.begin_index);
  }

  NUDGE_FIELDS(segments_)

 private:
  static constexpr std::size_t kMinSearchLength = 32;

  struct Segment {
    [[nodiscard]] bool is_periodic() const { return key_stride != 0; }
    [[nodiscard]] Element get_element(std::uint64_t index) const {
      Element element = elements[(index - begin_index) % elements.size()];
      element.*kKey += (index - begin_index) / elements.size() * key_stride;
      return element;
    }

    std::uint64_t begin_index = 0;
    std::uint64_t end_index = 0;
    std::uint64_t key_stride = 0;
    std::vector<Element> elements;  ///< The first period if is_periodic, and otherwise all.
    NUDGE_FIELDS(begin_index, end_index, key_stride, elements)
  };

  /// Makes the second half of the last segment a periodic one, if it has at least two periods.
  void compress_last_segment() {
    const std::span<const Element> elements = segments_.back().elements;
    const std::span<const Element> half = elements.last(elements.size() / 2);
    for (std::size_t period = 1; period <= half.size() / 2; ++period) {
      const std::uint64_t key_stride = half[period].*kKey - half[0].*kKey;
      const auto is_repetition = [key_stride](Element earlier, const Element& later) {
        earlier.*kKey += key_stride;
        return earlier == later;
      };
      if (key_stride == 0 || !std::ranges::equal(half.first(half.size() - period), half.subspan(period), is_repetition))
        continue;
      Segment segment{size() - half.size(), size(), key_stride, {half.begin(), half.first(period).end()}};
      truncate_to(segment.begin_index);
      segments_.back().elements.shrink_to_fit();
      return segments_.push_back(std::move(segment));
    }
  }

  std::vector<Segment> segments_;  ///< None is empty.
};

}  // namespace nudge
