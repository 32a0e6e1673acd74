#include "simulator/heap_account.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <utility>

namespace nudge {
namespace {

thread_local HeapAccount* current_heap_account = nullptr;

}  // namespace

HeapAccount::Scope::Scope(HeapAccount* account) : outer_account_(std::exchange(current_heap_account, account)) {}

HeapAccount::Scope::~Scope() { current_heap_account = outer_account_; }

HeapAccount& HeapAccount::create_account() {
  static std::mutex mutex;
  static auto& accounts = *new std::deque<HeapAccount>;
  const std::scoped_lock lock(mutex);
  return accounts.emplace_back();
}

HeapAccount* HeapAccount::find_current() { return current_heap_account; }

void HeapAccount::record_allocation(std::uint64_t size_bytes) {
  peak_bytes_ = std::max(peak_bytes_, live_bytes_.fetch_add(size_bytes, std::memory_order_relaxed) + size_bytes);
}

}  // namespace nudge
