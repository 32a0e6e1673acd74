// Zeroed memory of which only the written pages are resident. On the heap, huge pages would make all of it resident.
// It is not part of the API: the mesh library and the runtime share only this directory.
#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <new>

namespace nudge {

class AnonymousMapping {
 public:
  /// Throws std::bad_alloc.
  explicit AnonymousMapping(std::size_t size_bytes)
      : address_(mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
        size_bytes_(size_bytes) {
    if (address_ == MAP_FAILED) throw std::bad_alloc();
    // Adjacent mappings merge, and could then get a huge page.
    madvise(address_, size_bytes_, MADV_NOHUGEPAGE);
  }
  AnonymousMapping(const AnonymousMapping&) = delete;
  AnonymousMapping& operator=(const AnonymousMapping&) = delete;
  ~AnonymousMapping() { munmap(address_, size_bytes_); }

  [[nodiscard]] void* get_address() const { return address_; }

 private:
  void* address_;
  std::size_t size_bytes_;
};

}  // namespace nudge
