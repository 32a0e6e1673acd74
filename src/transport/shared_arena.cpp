#include "transport/shared_arena.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "platform/memory_file.h"

namespace nudge {
namespace {

/// A smaller message is cheaper in the socket write that is needed anyway.
constexpr std::size_t kMinSharedMessageBytes = 4096;
/// Bounds the time for which one copy blocks the event loop.
constexpr std::size_t kMaxSharedMessageBytes = kArenaBytes / 4;
/// Bounds the search for a free range.
constexpr std::size_t kMaxBlockCount = 1024;
/// A block's flag has the cache line before the message to itself.
constexpr std::size_t kFlagLineBytes = 64;

std::size_t round_up(std::size_t value, std::size_t multiple) { return (value + multiple - 1) / multiple * multiple; }

std::size_t get_flag_offset(std::size_t message_offset) {
  return (message_offset / kFlagLineBytes - 1) * kFlagLineBytes;
}

/// Holds the message's size while the block is in use, and zero afterwards.
std::atomic_ref<std::size_t> get_flag(const std::shared_ptr<std::byte>& mapping, std::size_t flag_offset) {
  return std::atomic_ref(*reinterpret_cast<std::size_t*>(mapping.get() + flag_offset));
}

/// Returns null on failure.
std::shared_ptr<std::byte> map_arena(int descriptor) {
  void* address = mmap(nullptr, kArenaBytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return nullptr;
  // A core dump would allocate every page.
  madvise(address, kArenaBytes, MADV_DONTDUMP);
  return {static_cast<std::byte*>(address), [](std::byte* start) { munmap(start, kArenaBytes); }};
}

}  // namespace

ArenaWriter::~ArenaWriter() { close_descriptor(); }

void ArenaWriter::close_descriptor() {
  if (const std::optional<int> descriptor = std::exchange(descriptor_, std::nullopt)) close(*descriptor);
}

bool ArenaWriter::create_arena() {
  descriptor_ = create_memory_file("nudge-link", kArenaBytes, MFD_CLOEXEC);
  if (descriptor_) mapping_ = map_arena(*descriptor_);
  if (!mapping_) close_descriptor();
  return mapping_ != nullptr;
}

void ArenaWriter::remove_released_blocks() {
  std::erase_if(blocks_, [this](const Block& block) {
    return get_flag(mapping_, block.flag_offset).load(std::memory_order_acquire) == 0;
  });
}

std::optional<std::size_t> ArenaWriter::store_message(const BufferChain& payload, std::size_t end_alignment) {
  const std::size_t size_bytes = get_size_bytes(payload);
  if (size_bytes < kMinSharedMessageBytes || size_bytes > kMaxSharedMessageBytes) return std::nullopt;
  if (!mapping_ && !create_arena()) return std::nullopt;
  remove_released_blocks();

  // The first fit reuses the pages that are resident and cached.
  const auto compute_end = [&](std::size_t free_offset) {
    return round_up(round_up(free_offset, kFlagLineBytes) + kFlagLineBytes + size_bytes, end_alignment);
  };
  std::size_t end_offset = compute_end(0);
  auto next = blocks_.begin();
  for (; next != blocks_.end() && end_offset > next->flag_offset; ++next) end_offset = compute_end(next->end_offset);
  if (end_offset > kArenaBytes || blocks_.size() == kMaxBlockCount) return std::nullopt;

  const std::size_t offset = end_offset - size_bytes;
  blocks_.insert(next, {get_flag_offset(offset), end_offset});
  recently_used_bytes_ = std::max(recently_used_bytes_, end_offset);
  std::byte* output = mapping_.get() + offset;
  for (const Buffer& piece : payload) output = std::copy_n(piece.data(), piece.size(), output);
  get_flag(mapping_, get_flag_offset(offset)).store(size_bytes, std::memory_order_release);
  return offset;
}

void ArenaWriter::release_unused_pages() {
  const std::size_t used_bytes = round_up(recently_used_bytes_, static_cast<std::size_t>(getpagesize()));
  if (used_bytes < resident_bytes_) madvise(mapping_.get() + used_bytes, resident_bytes_ - used_bytes, MADV_REMOVE);
  resident_bytes_ = used_bytes;
  remove_released_blocks();
  recently_used_bytes_ = blocks_.empty() ? 0 : blocks_.back().end_offset;
}

void ArenaReader::attach_arena(int descriptor) {
  const off_t size_bytes = lseek(descriptor, 0, SEEK_END);
  mapping_ = size_bytes == kArenaBytes ? map_arena(descriptor) : nullptr;
  close(descriptor);
  if (!mapping_) throw_error("cannot map {} bytes of the peer's shared memory, which has {}", kArenaBytes, size_bytes);
}

Buffer ArenaReader::get_message(std::size_t offset, std::size_t size_bytes) const {
  if (!mapping_ || size_bytes == 0 || offset < kFlagLineBytes || offset > kArenaBytes ||
      size_bytes > kArenaBytes - offset ||
      get_flag(mapping_, get_flag_offset(offset)).load(std::memory_order_acquire) != size_bytes) {
    throw_error("the link's shared memory has no message of {} bytes at offset {}", size_bytes, offset);
  }
  return Buffer::wrap({mapping_.get() + offset, size_bytes}, [mapping = mapping_, offset] {
    get_flag(mapping, get_flag_offset(offset)).store(0, std::memory_order_release);
  });
}

}  // namespace nudge
