// Makes `nudge_heap_accounting simulate` report each node's peak heap, by replacing operator new. A byte counts for the
// node that allocated it until it is freed, even if it is then in a peer's memory or on a simulated disk.
#include <cstddef>
#include <cstdlib>
#include <new>

#include "base/large_block_pool.h"
#include "simulator/heap_account.h"

namespace {

struct alignas(std::max_align_t) AllocationHeader {
  nudge::HeapAccount* account;
  std::size_t size_bytes;
};

}  // namespace

void* operator new(std::size_t size_bytes) {
  void* memory = std::malloc(sizeof(AllocationHeader) + size_bytes);
  if (memory == nullptr) throw std::bad_alloc();
  auto* header = new (memory) AllocationHeader{nudge::HeapAccount::find_current(), size_bytes};
  if (header->account != nullptr) header->account->record_allocation(size_bytes);
  return header + 1;
}

void operator delete(void* memory) noexcept {
  if (memory == nullptr) return;
  AllocationHeader* header = static_cast<AllocationHeader*>(memory) - 1;
  if (header->account != nullptr) header->account->record_release(header->size_bytes);
  std::free(header);
}

void operator delete(void* memory, std::size_t /*size_bytes*/) noexcept { operator delete(memory); }

void* nudge::allocate_large_block(std::size_t size_bytes) { return ::operator new(size_bytes); }

void nudge::release_large_block(void* memory, std::size_t /*size_bytes*/) noexcept { ::operator delete(memory); }
