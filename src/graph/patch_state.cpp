#include "graph/patch_state.h"

#include <algorithm>
#include <atomic>

#include "base/buffer_packer.h"
#include "graph/application_call.h"
#include "graph/application_scope.h"

namespace nudge {
namespace {

/// Hashing speed that the simulator charges.
constexpr std::uint64_t kHashedBytesPerNanosecond = 20;

std::atomic<std::uint64_t> last_chunk_serial = 0;

void unshare_buffer(Buffer& buffer) {
  if (buffer.is_shared()) buffer = Buffer::copy_from(buffer.get_bytes());
}

/// Only a lattice uses the tiles to find the initial patches, but the error must not depend on the placement.
void validate_tile(const Application& application, PatchId patch) {
  const TilePosition position = application.get_tile_position(patch);
  if (std::ranges::equal(position, application.get_tile_grid(), std::less())) {
    const PatchRange tile = application.get_tile_patches(position);
    if (tile.first <= patch && patch <= tile.last) return;
  }
  // The default tiles need increasing ids, and that rule has an error of its own.
  for (std::uint64_t index = 1; index < application.get_initial_patch_count(); ++index) {
    if (application.get_initial_patch_id(index - 1) >= application.get_initial_patch_id(index)) return;
  }
  throw Error(kPatchWithoutTileError);
}

}  // namespace

std::uint64_t count_initial_patches(const Application& application) {
  const std::uint64_t patch_count = application.get_initial_patch_count();
  if (patch_count == 0) throw_error("the application has no initial patch");
  return patch_count;
}

ByteRange resolve_range(BlockId block, ByteRange range, std::uint64_t size_bytes) {
  if (range.size == ByteRange{}.size && range.offset <= size_bytes) range.size = size_bytes - range.offset;
  if (range.offset > size_bytes || range.size > size_bytes - range.offset) {
    throw_error("the range at offset {} with size {} exceeds the {} bytes of block {}", range.offset, range.size,
                size_bytes, block);
  }
  return range;
}

PatchState::PatchState(const PatchRecord& record)
    : id_(record.patch), token_(record.token), descriptor_(Buffer::copy_from(record.descriptor.get_bytes())) {
  auto chunk = record.chunks.begin();
  for (const std::uint64_t size_bytes : record.block_sizes) {
    Block& block = blocks_.emplace_back(Block{.data = Buffer::allocate(size_bytes)});
    for (std::uint64_t offset = 0; offset < size_bytes; offset += kChunkSizeBytes, ++chunk) {
      NUDGE_CHECK(chunk != record.chunks.end() && chunk->data.size() == std::min(kChunkSizeBytes, size_bytes - offset));
      std::copy_n(chunk->data.data(), chunk->data.size(), block.data.get_mutable_bytes().data() + offset);
      block.chunks.push_back({chunk->hash, ChunkStatus::kHashed});
    }
  }
}

PatchState PatchState::create_initial(const Application& application, std::uint64_t index) {
  PatchState state(application.get_initial_patch_id(index),
                   compute_initial_token(index, application.get_initial_patch_count()));
  try {
    if (index > 0 && application.get_initial_patch_id(index - 1) >= state.id_) {
      throw_error("get_initial_patch_id does not increase at index {}", index);
    }
    validate_tile(application, state.id_);
    const ApplicationCall call{"initialize_patch", state};
    const CallScope call_scope(call);
    const ApplicationScope scope;
    application.initialize_patch(state);
  } catch (...) {
    rethrow_application_error(fmt::format("the initialization of patch {}", state.id_));
  }
  state.discard_step_blocks();
  return state;
}

void PatchState::set_descriptor(ConstBytes descriptor) {
  if (descriptor.size() == descriptor_.size() && !descriptor_.is_shared() && !descriptor.empty()) {
    std::memmove(descriptor_.get_mutable_bytes().data(), descriptor.data(), descriptor.size());
  } else {
    descriptor_ = Buffer::copy_from(descriptor);
  }
}

void PatchState::unshare_descriptor() { unshare_buffer(descriptor_); }

ConstBytes PatchState::read_block(BlockId block) const {
  if (block < blocks_.size()) unshare_buffer(blocks_[block].data);
  return get_block_bytes(block);
}

MutableBytes PatchState::write_block(BlockId block, ByteRange range) {
  prepare_write(block, range);
  return get_prepared_bytes(block, range);
}

MutableBytes PatchState::resize_block(BlockId block_id, std::uint64_t size_bytes, Lifetime lifetime) {
  reserve_block(block_id);
  Block& block = blocks_[block_id];
  const std::uint64_t former_bytes = block.data.size();
  // A block that shrinks a little keeps its allocation.
  if (size_bytes < former_bytes && size_bytes > former_bytes - former_bytes / 4 && !block.data.is_shared()) {
    block.data = block.data.slice(0, size_bytes);
  } else if (size_bytes != former_bytes || block.data.is_shared()) {
    Buffer resized = Buffer::allocate(size_bytes);
    const MutableBytes bytes = resized.get_mutable_bytes();
    std::byte* const prefix_end = std::copy_n(block.data.data(), std::min(size_bytes, block.data.size()), bytes.data());
    std::fill(prefix_end, bytes.data() + size_bytes, std::byte{0});
    block.data = std::move(resized);
  }
  block.lifetime = lifetime;
  block.chunks.clear();
  return block.data.get_mutable_bytes();
}

void PatchState::move_block(BlockId block, Lifetime lifetime, PatchEditor& source, BlockId source_block) {
  auto& source_state = static_cast<PatchState&>(source);
  reserve_block(block);
  source_state.reserve_block(source_block);
  if (&source_state != this || source_block != block) {
    std::swap(blocks_[block], source_state.blocks_[source_block]);
    source_state.clear_block(source_block);
  }
  blocks_[block].lifetime = lifetime;
}

std::uint64_t PatchState::get_size_bytes() const {
  std::uint64_t size_bytes = descriptor_.size();
  for (const Block& block : blocks_) size_bytes += block.data.size();
  return size_bytes;
}

void PatchState::add_blocks_through(BlockId block) {
  if (block >= kMaxBlockCount) throw_error("block id {} is not below kMaxBlockCount, {}", block, kMaxBlockCount);
  blocks_.resize(block + 1);
}

void PatchState::prepare_write(BlockId block_id, ByteRange range) {
  reserve_block(block_id);
  Block& block = blocks_[block_id];
  if (range.offset >= block.data.size() || range.size == 0) return;
  unshare_buffer(block.data);
  const std::uint64_t end = range.offset + std::min(range.size, block.data.size() - range.offset);
  const std::uint64_t end_index = std::min(count_chunks(end), block.chunks.size());
  for (std::uint64_t index = range.offset / kChunkSizeBytes; index < end_index; ++index) {
    block.chunks[index].status = ChunkStatus::kChanged;
  }
}

MutableBytes PatchState::get_prepared_bytes(BlockId block, ByteRange range) {
  const MutableBytes bytes = blocks_[block].data.get_mutable_bytes();
  range = resolve_range(block, range, bytes.size());
  return bytes.subspan(range.offset, range.size);
}

void PatchState::clear_block(BlockId block) {
  blocks_[block].data = {};
  erase_all(blocks_[block].chunks);
}

void PatchState::discard_step_blocks() {
  for (BlockId block = 0; block < blocks_.size(); ++block) {
    if (blocks_[block].lifetime == Lifetime::kStep) clear_block(block);
  }
}

std::optional<std::uint64_t> PatchState::verify_unchanged_chunks(BlockId block_id, std::uint64_t max_chunk_count,
                                                                 std::uint64_t seed) const {
  const Block& block = blocks_[block_id];
  const std::uint64_t chunk_count = std::min(max_chunk_count, block.chunks.size());
  std::uint64_t hashed_bytes = 0;
  for (std::uint64_t count = 0; count < chunk_count; ++count) {
    const std::uint64_t index = (seed % block.chunks.size() * chunk_count + count) % block.chunks.size();
    if (block.chunks[index].status == ChunkStatus::kChanged) continue;
    const ConstBytes bytes = get_chunk_bytes(block.data.get_bytes(), index);
    if (hash_bytes(bytes) != block.chunks[index].hash) return std::nullopt;
    hashed_bytes += bytes.size();
  }
  return hashed_bytes;
}

void PatchState::adopt_decoded() {
  descriptor_ = Buffer::copy_from(descriptor_.get_bytes());
  for (Block& block : blocks_) {
    // A small slice must not keep a whole frame alive.
    if (block.data.size() <= kChunkSizeBytes) block.data = Buffer::copy_from(block.data.get_bytes());
    align_buffer(block.data, Buffer::kDefaultAlignment);
  }
  forget_stored_chunks();
}

void PatchState::forget_stored_chunks() {
  for (Block& block : blocks_) {
    for (ChunkState& chunk : block.chunks) chunk.status = std::min(chunk.status, ChunkStatus::kHashed);
  }
}

PatchRecord PatchState::create_record(Step step) {
  PatchRecord record{.step = step, .patch = id_, .token = token_, .descriptor = descriptor_};
  std::size_t block_count = blocks_.size();
  while (block_count > 0 && blocks_[block_count - 1].data.empty()) --block_count;
  record.block_sizes.reserve(block_count);
  for (Block& block : std::span(blocks_.data(), block_count)) {
    record.block_sizes.push_back(block.data.size());
    append_chunks(block, record.chunks);
  }
  record.hash = compute_patch_hash(record);
  return record;
}

void PatchState::append_chunks(Block& block, std::vector<Chunk>& chunks) {
  block.chunks.resize(count_chunks(block.data.size()));
  // Sharing a few chunks would make the next write copy the whole block.
  const bool shares_block = std::ranges::count(block.chunks, ChunkStatus::kStored, &ChunkState::status) == 0;
  std::uint64_t offset = 0;
  for (ChunkState& state : block.chunks) {
    Chunk& chunk = chunks.emplace_back();
    if (state.status != ChunkStatus::kStored)
      chunk.data = block.data.slice(offset, std::min(kChunkSizeBytes, block.data.size() - offset));
    if (state.status == ChunkStatus::kChanged) {
      state.hash = hash_bytes(chunk.data.get_bytes());
      charge_simulated_time(Duration(chunk.data.size() / kHashedBytesPerNanosecond));
    }
    if (state.status == ChunkStatus::kChanged || state.serial == 0) state.serial = ++last_chunk_serial;
    state.status = ChunkStatus::kStored;
    chunk.serial = state.serial;
    chunk.hash = state.hash;
    offset += kChunkSizeBytes;
  }
  if (shares_block) return;
  BufferPacker packer;
  for (Chunk& chunk : std::span(chunks).last(block.chunks.size())) packer.add_buffer(chunk.data);
  packer.finish_packing();
}

}  // namespace nudge
