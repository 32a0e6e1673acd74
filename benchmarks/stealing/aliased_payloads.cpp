// Lets `nudge_aliased_payloads simulate` run heavy_patch.toml on 2,000 nodes, whose payloads would take 1 TB. All
// buffers of 64 MiB map the same physical pages. Sizes, messages and costs are those of `nudge simulate`, but the
// payloads' contents are undefined, so the digests mean nothing. See journal/simulated-comparison.md.
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <mutex>
#include <new>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/patch_record.h"

namespace {

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kPayloadBytes = 64 << 20;
/// Buffer::allocate puts its reference count before the data.
constexpr std::size_t kBufferHeaderBytes = 16;
constexpr std::size_t kSlotBytes = kPageBytes + kPayloadBytes;
constexpr std::size_t kMaxSlotCount = 30'000;
/// Slots map the shared pages at different offsets, so that two payloads rarely write and store the same window.
constexpr std::size_t kOffsetCount = 61;
constexpr std::size_t kOffsetStepBytes = 128 << 10;

/// One range of addresses, divided into slots. A slot is a private page for the header, then the shared pages.
class AliasedHeap {
 public:
  AliasedHeap()
      : descriptor_(memfd_create("payload", MFD_CLOEXEC)),
        begin_(map_pages(nullptr, kMaxSlotCount * kSlotBytes, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
    NUDGE_CHECK(ftruncate(descriptor_, kPayloadBytes + kOffsetCount * kOffsetStepBytes) == 0);
  }

  [[nodiscard]] bool contains_address(const void* address) const {
    return address >= begin_ && address < begin_ + kMaxSlotCount * kSlotBytes;
  }

  [[nodiscard]] void* allocate_slot() {
    std::unique_lock lock(mutex_);
    if (!free_slots_.empty()) {
      void* slot = free_slots_.back();
      free_slots_.pop_back();
      return slot;
    }
    const std::size_t index = slot_count_++;
    lock.unlock();
    NUDGE_CHECK(index < kMaxSlotCount);
    return map_pages(begin_ + index * kSlotBytes + kPageBytes, kPayloadBytes, MAP_SHARED | MAP_FIXED | MAP_POPULATE,
                     descriptor_, static_cast<off_t>(index % kOffsetCount * kOffsetStepBytes)) -
           kBufferHeaderBytes;
  }

  void release_slot(void* slot) {
    const std::scoped_lock lock(mutex_);
    free_slots_.push_back(slot);
  }

 private:
  static std::byte* map_pages(void* address, std::size_t size_bytes, int flags, int descriptor, off_t offset) {
    void* pages = mmap(address, size_bytes, PROT_READ | PROT_WRITE, flags, descriptor, offset);
    NUDGE_CHECK(pages != MAP_FAILED);
    return static_cast<std::byte*>(pages);
  }

  int descriptor_;
  std::byte* begin_;
  std::mutex mutex_;
  std::size_t slot_count_ = 0;
  std::vector<void*> free_slots_;
};

/// Never destroyed, because operator delete needs it until the process ends.
AliasedHeap& get_heap() {
  static AliasedHeap& heap = *new AliasedHeap;
  return heap;
}

/// Full chunks have the placeholder hash of `seed` 1.
nudge::Hash128 create_placeholder_hash(std::uint64_t seed) { return {seed, ~nudge::mix_bits(seed ^ kPayloadBytes)}; }

/// Gives each placeholder hash in `bytes` a seed that depends on its offset if `is_distinct`, and otherwise seed 1.
void replace_placeholder_hashes(std::span<char> bytes, bool is_distinct) {
  nudge::Hash128 hash;
  for (std::size_t offset = 0; offset + sizeof hash <= bytes.size(); ++offset) {
    std::memcpy(&hash, &bytes[offset], sizeof hash);
    if (hash != create_placeholder_hash(hash.high)) continue;
    hash = create_placeholder_hash(is_distinct ? nudge::mix_bits(offset) : 1);
    std::memcpy(&bytes[offset], &hash, sizeof hash);
  }
}

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t size_bytes) {
  if (size_bytes == nudge::Buffer::kDefaultAlignment + kPayloadBytes) return get_heap().allocate_slot();
  void* memory = std::malloc(size_bytes);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

[[gnu::noinline]] void operator delete(void* memory) noexcept {
  get_heap().contains_address(memory) ? get_heap().release_slot(memory) : std::free(memory);
}

void operator delete(void* memory, std::size_t /*size_bytes*/) noexcept { operator delete(memory); }

// The linker's --wrap option redirects the calls of nudge::hash_bytes to hash_aliased_bytes.
nudge::Hash128 hash_real_bytes(nudge::ConstBytes bytes, std::uint64_t seed) asm("__real_" HASH_BYTES_SYMBOL);
nudge::Hash128 hash_aliased_bytes(nudge::ConstBytes bytes, std::uint64_t seed) asm("__wrap_" HASH_BYTES_SYMBOL);

/// Gives all full chunks one hash, so that a payload's chunks pass verification although other payloads overwrite them.
nudge::Hash128 hash_aliased_bytes(nudge::ConstBytes bytes, std::uint64_t seed) {
  return bytes.size() == nudge::kChunkSizeBytes ? create_placeholder_hash(1) : hash_real_bytes(bytes, seed);
}

int compress_real_bytes(const char* input, char* output, int size_bytes,
                        int capacity_bytes) asm("__real_LZ4_compress_default");
int compress_aliased_bytes(const char* input, char* output, int size_bytes,
                           int capacity_bytes) asm("__wrap_LZ4_compress_default");
int decompress_real_bytes(const char* input, char* output, int size_bytes,
                          int capacity_bytes) asm("__real_LZ4_decompress_safe");
int decompress_aliased_bytes(const char* input, char* output, int size_bytes,
                             int capacity_bytes) asm("__wrap_LZ4_decompress_safe");

/// Makes the placeholder hashes in a batch's metadata as incompressible as real hashes.
int compress_aliased_bytes(const char* input, char* output, int size_bytes, int capacity_bytes) {
  std::vector<char> bytes(input, input + size_bytes);
  replace_placeholder_hashes(bytes, true);
  return compress_real_bytes(bytes.data(), output, size_bytes, capacity_bytes);
}

int decompress_aliased_bytes(const char* input, char* output, int size_bytes, int capacity_bytes) {
  const int output_bytes = decompress_real_bytes(input, output, size_bytes, capacity_bytes);
  if (output_bytes > 0) replace_placeholder_hashes({output, output + output_bytes}, false);
  return output_bytes;
}

/// Replaces InputGuard::verify_inputs, because tasks on other simulator threads write to the shared pages. A unity
/// build keeps the original, and needs `--threads 1`.
void skip_input_verification() asm("__wrap_" VERIFY_INPUTS_SYMBOL);
void skip_input_verification() {}
