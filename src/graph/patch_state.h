// A patch's descriptor and blocks, with the change tracking that keeps records small.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/patch_record.h"
#include "base/small_vector.h"
#include "nudge/core.h"

namespace nudge {

inline constexpr const char* kPatchWithoutTileError =
    "an initial patch is in no tile: get_tile_patches must return the ids for which get_tile_position returns that "
    "position, within get_tile_grid";

/// Blocks are copy-on-write: records and migrations share their bytes.
class PatchState final : public PatchEditor {
 public:
  PatchState() = default;
  PatchState(PatchId id, const Token& token) : id_(id), token_(token) {}
  /// Every chunk of `record` has its data.
  explicit PatchState(const PatchRecord& record);

  /// Runs the application's initializer for the initial patch `index`.
  [[nodiscard]] static PatchState create_initial(const Application& application, std::uint64_t index);

  [[nodiscard]] PatchId get_id() const override { return id_; }
  void set_descriptor(ConstBytes descriptor) override;
  /// Unshares the block, so that the result aliases a later write whether or not a record still holds the bytes.
  [[nodiscard]] ConstBytes read_block(BlockId block) const override;
  [[nodiscard]] std::uint64_t get_block_size(BlockId block) const override { return get_block_bytes(block).size(); }
  [[nodiscard]] MutableBytes write_block(BlockId block, ByteRange range) override;
  MutableBytes resize_block(BlockId block, std::uint64_t size_bytes, Lifetime lifetime) override;
  void move_block(BlockId block, Lifetime lifetime, PatchEditor& source, BlockId source_block) override;

  [[nodiscard]] const Token& get_token() const { return token_; }
  void set_token(const Token& token) { token_ = token; }
  [[nodiscard]] ConstBytes get_descriptor() const override { return descriptor_.get_bytes(); }
  [[nodiscard]] std::uint64_t get_size_bytes() const;
  /// Changes nothing, so tasks may call it concurrently. prepare_write invalidates the result.
  [[nodiscard]] ConstBytes get_block_bytes(BlockId block) const {
    return block < blocks_.size() ? blocks_[block].data.get_bytes() : ConstBytes{};
  }
  [[nodiscard]] const Buffer& get_block_data(BlockId block) const { return blocks_[block].data; }
  /// After this, set_descriptor overwrites a descriptor of the same size in place.
  void unshare_descriptor();

  /// After this, tasks may use different blocks up to `block` concurrently.
  void reserve_block(BlockId block) {
    if (block >= blocks_.size()) add_blocks_through(block);
  }
  /// Unshares the block and marks the part of `range` that lies within it as changed.
  void prepare_write(BlockId block, ByteRange range);
  /// For a range on which prepare_write was called. Changes no bookkeeping, so tasks may call it concurrently.
  [[nodiscard]] MutableBytes get_prepared_bytes(BlockId block, ByteRange range);
  void clear_block(BlockId block);
  void discard_step_blocks();

  [[nodiscard]] Lifetime get_lifetime(BlockId block) const { return blocks_[block].lifetime; }
  [[nodiscard]] BlockId get_block_count() const { return static_cast<BlockId>(blocks_.size()); }
  /// Hashes up to `max_chunk_count` chunks of `block` again that no write was declared for since they were hashed.
  /// `seed` selects them. Returns how many bytes it hashed, or nothing if a hash differs.
  [[nodiscard]] std::optional<std::uint64_t> verify_unchanged_chunks(BlockId block, std::uint64_t max_chunk_count,
                                                                     std::uint64_t seed) const;
  /// Replaces the bytes of a block without marking any chunk as changed, and returns the old ones.
  Buffer exchange_block_data(BlockId block, Buffer data) {
    return std::exchange(blocks_.at(block).data, std::move(data));
  }

  /// Makes a decoded state usable on this node, whose disks have none of its chunks.
  void adopt_decoded();
  void forget_stored_chunks();
  /// Hashes the changed chunks. The record has the data of the chunks that are not stored, which then count as stored.
  [[nodiscard]] PatchRecord create_record(Step step);

  NUDGE_FIELDS(id_, token_, descriptor_, blocks_)

 private:
  enum class ChunkStatus : std::uint8_t { kChanged, kHashed, kStored };
  struct ChunkState {
    Hash128 hash;
    ChunkStatus status = ChunkStatus::kChanged;
    std::uint64_t serial = 0;  ///< See Chunk.
    NUDGE_FIELDS(hash, status)
  };
  struct Block {
    mutable Buffer data;  ///< read_block replaces it with a copy.
    Lifetime lifetime = Lifetime::kPersistent;
    SmallVector<ChunkState, 1> chunks;  ///< Empty if all have changed.
    NUDGE_FIELDS(data, lifetime, chunks)
  };

  void add_blocks_through(BlockId block);
  static void append_chunks(Block& block, std::vector<Chunk>& chunks);

  PatchId id_;
  Token token_;
  Buffer descriptor_;
  SmallVector<Block, 8> blocks_;
};

/// Throws Error if there is none.
[[nodiscard]] std::uint64_t count_initial_patches(const Application& application);

/// Throws Error if `range` exceeds a block of `size_bytes`. Resolves the default size.
[[nodiscard]] ByteRange resolve_range(BlockId block, ByteRange range, std::uint64_t size_bytes);

/// Copies `buffer` if its address is not a multiple of `alignment`.
inline void align_buffer(Buffer& buffer, std::size_t alignment) {
  if (reinterpret_cast<std::uintptr_t>(buffer.data()) % alignment != 0) buffer = Buffer::copy_from(buffer.get_bytes());
}

}  // namespace nudge
