// Keeps the chunks of large records out of the workers' malloc arenas, each of which would retain its own peak.
// See journal/bugs/storage/memory-of-large-records.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/buffer.h"

namespace nudge {

/// Copies small buffers into slabs from the LargeBlockPool, so that they no longer refer to their former allocations.
/// A slab is freed with the last of its buffers, so they should have one lifetime.
class BufferPacker {
 public:
  /// A huge page.
  static constexpr std::size_t kSlabBytes = std::size_t{2} << 20U;

  /// `buffer` has at most kSlabBytes, and must keep its address until finish_packing.
  void add_buffer(Buffer& buffer);
  /// The last buffers do not fill a slab. Each of them gets an allocation of its own, unless it has one.
  void finish_packing();

 private:
  void pack_pending_buffers();

  absl::InlinedVector<Buffer*, 32> pending_buffers_;
  std::size_t pending_bytes_ = 0;  ///< With their padding.
};

}  // namespace nudge
