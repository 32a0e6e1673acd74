// The records of one step in a set of segment files, and verified reads of them.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "storage/record_selection.h"
#include "storage/segment_index.h"
#include "storage/storage.h"

namespace nudge {

struct SegmentFile {
  std::string name;
  SegmentId id;
  std::uint8_t copy_index = 0;
  std::vector<BatchLocation> batches;  ///< Those with records of the step.
};

/// Returns nothing if `index` has no record of `step`.
[[nodiscard]] std::optional<SegmentFile> select_step_batches(const SegmentIndex& index, Step step, DiskId disk);

/// The callback may run inside the call. A failed read passes no bytes.
using ReadFunction = std::function<void(const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                                        std::function<void(Buffer)> callback)>;
[[nodiscard]] ReadFunction create_blocking_read_function(Disk& disk);

/// Splits `chunks` into runs that are contiguous in the segment and fit one read, also when decompressed.
[[nodiscard]] std::vector<std::span<const ChunkExtent>> split_into_runs(std::span<const ChunkExtent> chunks);
[[nodiscard]] Extent get_run_extent(std::span<const ChunkExtent> run);
/// Returns the part of `run_bytes`, which start at `run_offset`, that is `chunk`, as it is stored. Returns no bytes if
/// it is corrupt.
[[nodiscard]] Buffer extract_stored_chunk(const Buffer& run_bytes, std::uint64_t run_offset, const ChunkExtent& chunk);

struct ListedRecord {
  RecordSummary summary;
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(summary, size_bytes)
};

class StepCatalog;
using CatalogPointer = std::shared_ptr<const StepCatalog>;

class StepCatalog : public std::enable_shared_from_this<StepCatalog> {
 public:
  using CorruptionHandler = std::function<void(const SegmentId&)>;
  using RecordCallback = std::function<void(std::optional<PatchRecord>)>;

  /// With `keeps_frames`, the records have their chunks as they are stored, for another segment.
  StepCatalog(Step step, std::vector<SegmentFile> files, ReadFunction read, CorruptionHandler on_corruption,
              bool keeps_frames = false);

  /// Reads the metadata of the batches. Those that are corrupt are left out.
  static void load_catalog(std::shared_ptr<StepCatalog> catalog, std::function<void(CatalogPointer)> callback);

  /// True if a batch was left out because its read failed. Another load may then find more records.
  [[nodiscard]] bool has_read_error() const { return has_read_error_; }
  /// In patch order, each patch once. With `is_listed`, only from the segments whose writers it accepts.
  [[nodiscard]] std::vector<ListedRecord> list_records(const std::function<bool(NodeId)>& is_listed = {}) const;
  /// The size of the record's blocks, or zero if there is no record of `patch`.
  [[nodiscard]] std::uint64_t get_record_bytes(PatchId patch) const;
  /// Passes the record with every chunk verified, or nothing if no listed copy is intact. `blocks` is as in
  /// RecordSelection.
  void read_record(PatchId patch, RecordCallback callback, const std::vector<BlockId>& blocks = {}) const;
  /// Passes those of the records that are intact, in the order of `patches`.
  void read_records(const std::vector<PatchId>& patches, std::function<void(std::vector<PatchRecord>)> callback,
                    const std::vector<BlockId>& blocks = {}) const;

 private:
  struct Entry {
    StoredRecord record;
    const SegmentFile* file;
  };

  class RecordRead;

  /// The index of the first entry that does not precede `patch`.
  [[nodiscard]] std::size_t find_entry(PatchId patch) const;
  void add_batch(const SegmentFile& file, const BatchLocation& batch, const Buffer& metadata_bytes);
  void read_entry(std::size_t index, PatchId patch, RecordCallback callback, const std::vector<BlockId>& blocks) const;

  Step step_;
  std::vector<SegmentFile> files_;
  ReadFunction read_;
  CorruptionHandler on_corruption_;
  bool keeps_frames_;
  bool has_read_error_ = false;
  std::vector<Entry> entries_;  ///< By patch, then by copy index.
};

}  // namespace nudge
