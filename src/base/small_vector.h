// A vector whose first elements lie inside the object, so that reading them follows no pointer.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/codec.h"

namespace nudge {

template <typename T, std::size_t kInlineCount>
using SmallVector = absl::InlinedVector<T, kInlineCount>;

/// Encoded as a std::vector is.
template <typename T, std::size_t kInlineCount>
void save(Encoder& encoder, const SmallVector<T, kInlineCount>& elements) {
  encoder(cereal::make_size_tag(static_cast<cereal::size_type>(elements.size())));
  for (const T& element : elements) encoder(element);
}

template <typename T, std::size_t kInlineCount>
void load(Decoder& decoder, SmallVector<T, kInlineCount>& elements) {
  cereal::size_type count = 0;
  decoder(cereal::make_size_tag(count));
  elements.resize(count);
  for (T& element : elements) decoder(element);
}

/// Unlike clear, keeps a heap allocation for reuse.
template <typename T, std::size_t kInlineCount>
void erase_all(SmallVector<T, kInlineCount>& elements) {
  if (!elements.empty()) elements.erase(elements.begin(), elements.end());
}

}  // namespace nudge
