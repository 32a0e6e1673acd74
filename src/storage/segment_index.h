// The batches that one copy of a segment holds.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "platform/disk.h"
#include "storage/segment_format.h"

namespace nudge {

/// Offsets from `begin` up to, but without, `end`.
struct Extent {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  NUDGE_FIELDS(begin, end)
};

/// `extents` are sorted, and neither overlap nor touch.
[[nodiscard]] bool covers_extent(const std::vector<Extent>& extents, const Extent& extent);

/// The union of `extents`, cut off at `end`, in that form.
[[nodiscard]] std::vector<Extent> merge_extents(std::vector<Extent> extents, std::uint64_t end);
/// Both lists are in that form.
[[nodiscard]] std::uint64_t count_common_bytes(const std::vector<Extent>& left, const std::vector<Extent>& right);

/// One entry per batch. Records are indexed only while a step is being read.
class SegmentIndex {
 public:
  SegmentIndex(std::string file_name, const BatchHeader& header)
      : file_name_(std::move(file_name)), id_(header.segment), replicas_(header.replicas) {}

  /// Replaces a corrupt batch at the same offset.
  void add_batch(const BatchLocation& batch);
  /// Reads the metadata of every batch, and sets its digest or marks it. Blocks.
  void read_digests(Disk& disk);
  /// The batch stays listed, because other records in it may be intact.
  void mark_corrupt(std::uint64_t offset);
  /// After a read error. The batch counts as corrupt, but a later read may show that it is intact. Does nothing if it
  /// is marked already: after a failed sync, the page cache has bytes that the disk lacks.
  void mark_unreadable(std::uint64_t offset);
  /// For a batch whose read has returned `bytes`, which are empty after an error, and do not match their hashes.
  void mark_failed_read(std::uint64_t offset, const Buffer& bytes);
  [[nodiscard]] bool has_unreadable_batch() const { return !unreadable_offsets_.empty(); }
  /// True if the batch at `offset` is not listed, or is marked unreadable.
  [[nodiscard]] bool is_unread(std::uint64_t offset) const;

  [[nodiscard]] const std::string& get_file_name() const { return file_name_; }
  [[nodiscard]] const SegmentId& get_id() const { return id_; }
  [[nodiscard]] const ReplicaDisks& get_replicas() const { return replicas_; }
  /// By offset.
  [[nodiscard]] const std::vector<BatchLocation>& get_batches() const { return batches_; }
  /// The first batch at or after `offset` that is not known to be corrupt.
  [[nodiscard]] std::optional<BatchLocation> find_intact_batch(std::uint64_t offset) const;
  [[nodiscard]] const std::vector<Extent>& get_intact_extents() const { return intact_extents_; }
  [[nodiscard]] std::uint64_t count_largest_step_bytes() const;
  /// The position of `disk` among the replicas, or kReplicaCount for a copy made by repair.
  [[nodiscard]] std::uint8_t get_copy_index(DiskId disk) const;

 private:
  void append_intact_extent(const BatchLocation& batch);
  void rebuild_intact_extents();

  std::string file_name_;
  SegmentId id_;
  ReplicaDisks replicas_;
  std::vector<BatchLocation> batches_;
  std::set<std::uint64_t> corrupt_offsets_;
  std::set<std::uint64_t> unreadable_offsets_;  ///< A subset of corrupt_offsets_.
  std::vector<Extent> intact_extents_;
};

/// Returns nothing unless `bytes` are an intact header that belongs at `offset` of the file `file_name`.
[[nodiscard]] std::optional<BatchHeader> decode_header_at(const std::string& file_name, std::uint64_t offset,
                                                          const Buffer& bytes);

/// Reads the batch headers of `file`, and skips corrupt regions. Blocks. Returns nothing if no header is intact. Also
/// skips a region that it cannot read, and then calls `on_read_error`. Throws Error for another format version.
[[nodiscard]] std::optional<SegmentIndex> scan_segment(Disk& disk, const FileInfo& file,
                                                       const std::function<void()>& on_read_error = {});

/// For a file without a batch. Returns the id in its name if the file is empty, or still starts with a batch of the
/// segment whose file it reuses. Blocks.
[[nodiscard]] std::optional<SegmentId> find_unwritten_segment(Disk& disk, const FileInfo& file);

/// Reads the batch and checks it with is_batch_intact. Blocks.
[[nodiscard]] bool verify_batch(Disk& disk, const SegmentIndex& segment, const BatchLocation& batch);

/// As Disk::read_blocking, but returns no bytes on an error.
[[nodiscard]] Buffer read_or_return_empty(Disk& disk, const std::string& name, std::uint64_t offset,
                                          std::uint64_t size_bytes);

}  // namespace nudge
