#include "mesh/padded_array.h"

#include <algorithm>
#include <limits>
#include <mutex>
#include <thread>
#include <tuple>
#include <vector>

namespace nudge::mesh {
namespace {

using Shape = std::tuple<Box, int, int, bool, std::array<bool, 3>, ArrayLayout, std::optional<GhostSubset>>;

struct PaddedArray {
  PaddedArray(const FieldSpec& field, ArrayLayout layout, Shape array_shape) : shape(std::move(array_shape)) {
    Box box = field.grow_box(field.owned_box, field.exchange_width);
    if (layout == ArrayLayout::kAlignedRows) box.upper[0] += -box.get_extent(0) & (kCacheLineValueCount - 1);
    // A speculative loop may read this far beyond the box.
    const std::size_t layer_size = get_layer(box, field.dimension_count - 1, 0).count_indices();
    const std::size_t margin = (detail::kMaxConstantOffset + 1) * layer_size + kCacheLineValueCount;
    values.assign(field.count_values(box) + 2 * margin, std::numeric_limits<double>::quiet_NaN());
    view = make_view(values.data() + margin, box, field.component_count);
    view.origin = align_down(view.origin);
  }

  Shape shape;
  std::vector<double> values;
  OutputView view;
  std::thread::id last_thread;
};

/// Beyond this, the number of arrays follows the concurrent tasks instead of the workers.
constexpr std::size_t kMaxThreadArrayBytes = 2 << 20;

thread_local std::vector<PaddedArray> thread_arrays;
thread_local std::size_t thread_array_bytes = 0;

class SharedArrayPool {
 public:
  void add_arrays(std::vector<PaddedArray>& arrays) {
    const std::lock_guard guard(mutex_);
    for (PaddedArray& array : arrays) arrays_.emplace_back(std::move(array)).last_thread = std::this_thread::get_id();
  }

  /// Prefers an array that may still be in this thread's cache.
  std::optional<PaddedArray> take_array(const Shape& shape) {
    const std::lock_guard guard(mutex_);
    auto found = std::ranges::find_if(arrays_, [&, thread = std::this_thread::get_id()](const PaddedArray& array) {
      return array.last_thread == thread && array.shape == shape;
    });
    if (found == arrays_.end()) found = std::ranges::find(arrays_, shape, &PaddedArray::shape);
    if (found == arrays_.end()) return std::nullopt;
    std::swap(*found, arrays_.back());
    PaddedArray array = std::move(arrays_.back());
    arrays_.pop_back();
    return array;
  }

 private:
  std::mutex mutex_;
  std::vector<PaddedArray> arrays_;
};

SharedArrayPool& get_shared_array_pool() {
  // Never destroyed, because a worker may still run when the process exits.
  static auto* const pool = new SharedArrayPool;
  return *pool;
}

}  // namespace

OutputView acquire_padded_array(const FieldSpec& field, ArrayLayout layout, std::span<const InputView> in_use) {
  const Shape shape{field.owned_box,     field.exchange_width, field.component_count,
                    field.corner_ghosts, field.corner_axes,    layout,
                    field.read_ghosts};
  for (const PaddedArray& array : thread_arrays) {
    if (array.shape == shape && std::ranges::count(in_use, array.view.origin, &InputView::origin) == 0)
      return array.view;
  }
  std::optional<PaddedArray> shared = get_shared_array_pool().take_array(shape);
  const PaddedArray& array =
      thread_arrays.emplace_back(shared ? std::move(*shared) : PaddedArray(field, layout, shape));
  thread_array_bytes += array.values.size() * sizeof(double);
  return array.view;
}

void release_padded_arrays() {
  if (thread_array_bytes <= kMaxThreadArrayBytes) return;
  get_shared_array_pool().add_arrays(thread_arrays);
  thread_arrays.clear();
  thread_array_bytes = 0;
}

}  // namespace nudge::mesh
