// The memory ranges of a scatter or gather operation that may take several system calls.
#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

namespace nudge {

class IovecQueue {
 public:
  void add_range(const void* data, std::size_t size_bytes) {
    if (size_bytes == 0) return;
    ranges_.push_back({const_cast<void*>(data), size_bytes});
    remaining_bytes_ += size_bytes;
  }
  /// Removes bytes from the front.
  void consume_bytes(std::size_t size_bytes) {
    remaining_bytes_ -= size_bytes;
    if (remaining_bytes_ == 0) {
      ranges_.clear();
      first_index_ = 0;
      return;
    }
    while (size_bytes >= ranges_[first_index_].iov_len) size_bytes -= ranges_[first_index_++].iov_len;
    iovec& range = ranges_[first_index_];
    range = {static_cast<std::byte*>(range.iov_base) + size_bytes, range.iov_len - size_bytes};
  }

  [[nodiscard]] std::span<const iovec> get_ranges() const { return std::span(ranges_).subspan(first_index_); }
  [[nodiscard]] std::size_t get_remaining_bytes() const { return remaining_bytes_; }

 private:
  std::vector<iovec> ranges_;
  std::size_t first_index_ = 0;
  std::size_t remaining_bytes_ = 0;
};

}  // namespace nudge
