// Attributes the simulator's heap to the simulated processes.
#pragma once

#include <atomic>
#include <cstdint>

namespace nudge {

/// What one simulated process has allocated and nobody has freed yet. It stays zero unless the program's operator new
/// reports to it, as that of benchmarks/stealing/heap_accounting.cpp does.
class HeapAccount {
 public:
  /// While it exists, `account` is the current one of this thread. Null is for the simulator's own allocations.
  class Scope {
   public:
    explicit Scope(HeapAccount* account);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    HeapAccount* outer_account_;
  };

  /// The account is never destroyed, because shared buffers can outlive the process that allocated them.
  [[nodiscard]] static HeapAccount& create_account();
  /// Null outside any Scope.
  [[nodiscard]] static HeapAccount* find_current();

  /// Only within a Scope of this account.
  void record_allocation(std::uint64_t size_bytes);
  /// From any thread.
  void record_release(std::uint64_t size_bytes) { live_bytes_.fetch_sub(size_bytes, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t get_peak_bytes() const { return peak_bytes_; }

 private:
  std::atomic<std::uint64_t> live_bytes_ = 0;
  std::uint64_t peak_bytes_ = 0;
};

}  // namespace nudge
