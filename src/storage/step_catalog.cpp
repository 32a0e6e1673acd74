#include "storage/step_catalog.h"

#include <algorithm>
#include <numeric>

#include "storage/chunk_codec.h"
#include "storage/join.h"

namespace nudge {
namespace {

/// Each run is decompressed in its own callback. More of them would be queued before the event loop's timers.
constexpr std::size_t kMaxRunningReadsPerRecord = 8;

/// As split_into_runs, for the chunks of `blocks`.
std::vector<std::span<const ChunkExtent>> select_runs(const StoredRecord& record, const std::vector<BlockId>& blocks) {
  if (blocks.empty()) return split_into_runs(record.chunks);
  std::vector<std::span<const ChunkExtent>> runs;
  std::span<const ChunkExtent> chunks = record.chunks;
  for (BlockId block = 0; block < record.block_sizes.size(); ++block) {
    const std::size_t chunk_count = std::min(count_chunks(record.block_sizes[block]), chunks.size());
    if (is_block_selected(blocks, block))
      std::ranges::copy(split_into_runs(chunks.first(chunk_count)), std::back_inserter(runs));
    chunks = chunks.subspan(chunk_count);
  }
  return runs;
}

std::uint64_t sum_block_sizes(const StoredRecord& record) {
  return std::reduce(record.block_sizes.begin(), record.block_sizes.end());
}

bool is_record_intact(const PatchRecord& record, std::ptrdiff_t read_chunk_count) {
  return std::ranges::count_if(record.chunks, [](const Chunk& chunk) { return !chunk.data.empty(); }) ==
             read_chunk_count &&
         compute_patch_hash(record) == record.hash;
}

}  // namespace

std::optional<SegmentFile> select_step_batches(const SegmentIndex& index, Step step, DiskId disk) {
  std::vector<BatchLocation> batches;
  std::ranges::copy_if(index.get_batches(), std::back_inserter(batches),
                       [&](const BatchLocation& batch) { return batch.step == step && batch.record_count > 0; });
  if (batches.empty()) return std::nullopt;
  return SegmentFile{index.get_file_name(), index.get_id(), index.get_copy_index(disk), std::move(batches)};
}

ReadFunction create_blocking_read_function(Disk& disk) {
  return [&disk](const std::string& name, std::uint64_t offset, std::uint64_t size_bytes, const auto& callback) {
    callback(read_or_return_empty(disk, name, offset, size_bytes));
  };
}

std::vector<std::span<const ChunkExtent>> split_into_runs(std::span<const ChunkExtent> chunks) {
  std::vector<std::span<const ChunkExtent>> runs;
  std::size_t begin = 0;
  std::uint64_t content_bytes = 0;
  for (std::size_t end = 1; end <= chunks.size(); ++end) {
    const ChunkExtent& last = chunks[end - 1];
    content_bytes += last.is_compressed ? kChunkSizeBytes : last.size_bytes;
    if (end < chunks.size() && chunks[end].offset == last.offset + last.size_bytes && content_bytes < kBatchTargetBytes)
      continue;
    runs.push_back(chunks.subspan(begin, end - begin));
    begin = end;
    content_bytes = 0;
  }
  return runs;
}

Extent get_run_extent(std::span<const ChunkExtent> run) {
  return {run.front().offset, run.back().offset + run.back().size_bytes};
}

Buffer extract_stored_chunk(const Buffer& run_bytes, std::uint64_t run_offset, const ChunkExtent& chunk) {
  if (chunk.offset - run_offset + chunk.size_bytes > run_bytes.size()) return {};
  Buffer data = run_bytes.slice(chunk.offset - run_offset, chunk.size_bytes);
  return chunk.matches_bytes(data.get_bytes()) ? data : Buffer();
}

StepCatalog::StepCatalog(Step step, std::vector<SegmentFile> files, ReadFunction read, CorruptionHandler on_corruption,
                         bool keeps_frames)
    : step_(step),
      files_(std::move(files)),
      read_(std::move(read)),
      on_corruption_(std::move(on_corruption)),
      keeps_frames_(keeps_frames) {}

void StepCatalog::load_catalog(std::shared_ptr<StepCatalog> catalog, std::function<void(CatalogPointer)> callback) {
  std::size_t batch_count = 0;
  for (const SegmentFile& file : catalog->files_) batch_count += file.batches.size();
  StepCatalog& self = *catalog;
  const auto join = create_join(batch_count, [catalog = std::move(catalog), callback = std::move(callback)] {
    std::ranges::stable_sort(catalog->entries_, {},
                             [](const Entry& entry) { return std::pair(entry.record.patch, entry.file->copy_index); });
    callback(catalog);
  });
  for (const SegmentFile& file : self.files_) {
    for (const BatchLocation& batch : file.batches) {
      self.read_(file.name, batch.get_metadata_offset(), batch.metadata_bytes,
                 [&self, &file, &batch, join](const Buffer& bytes) {
                   self.add_batch(file, batch, bytes);
                   join();
                 });
    }
  }
}

void StepCatalog::add_batch(const SegmentFile& file, const BatchLocation& batch, const Buffer& metadata_bytes) {
  std::optional<BatchMetadata> metadata = decode_batch_metadata(file.id, batch, metadata_bytes);
  has_read_error_ |= metadata_bytes.empty();
  if (!metadata) return on_corruption_(file.id);
  for (StoredRecord& record : metadata->records) entries_.push_back({std::move(record), &file});
}

std::vector<ListedRecord> StepCatalog::list_records(const std::function<bool(NodeId)>& is_listed) const {
  std::vector<ListedRecord> records;
  for (const auto& [record, file] : entries_) {
    if (is_listed && !is_listed(file->id.writer)) continue;
    if (!records.empty() && records.back().summary.patch == record.patch) continue;
    const std::uint64_t size_bytes = sum_block_sizes(record);
    records.push_back({{record.patch, record.token, record.hash, file->copy_index, size_bytes}, size_bytes});
  }
  return records;
}

std::size_t StepCatalog::find_entry(PatchId patch) const {
  return std::ranges::lower_bound(entries_, patch, {}, [](const Entry& entry) { return entry.record.patch; }) -
         entries_.begin();
}

std::uint64_t StepCatalog::get_record_bytes(PatchId patch) const {
  const std::size_t index = find_entry(patch);
  return index < entries_.size() && entries_[index].record.patch == patch ? sum_block_sizes(entries_[index].record) : 0;
}

void StepCatalog::read_record(PatchId patch, RecordCallback callback, const std::vector<BlockId>& blocks) const {
  read_entry(find_entry(patch), patch, std::move(callback), blocks);
}

void StepCatalog::read_records(const std::vector<PatchId>& patches,
                               std::function<void(std::vector<PatchRecord>)> callback,
                               const std::vector<BlockId>& blocks) const {
  const auto results = std::make_shared<std::vector<std::optional<PatchRecord>>>(patches.size());
  const auto join = create_join(patches.size(), [results, callback = std::move(callback)] {
    std::vector<PatchRecord> records;
    for (std::optional<PatchRecord>& result : *results) {
      if (result) records.push_back(std::move(*result));
    }
    callback(std::move(records));
  });
  for (std::size_t index = 0; index < patches.size(); ++index) {
    read_record(
        patches[index],
        [results, index, join](std::optional<PatchRecord> record) {
          (*results)[index] = std::move(record);
          join();
        },
        blocks);
  }
}

/// Reads the runs of one entry, a few at a time, and passes on to the next entry if that is corrupt.
class StepCatalog::RecordRead : public std::enable_shared_from_this<RecordRead> {
 public:
  RecordRead(CatalogPointer catalog, std::size_t index, RecordCallback callback, std::vector<BlockId> blocks)
      : catalog_(std::move(catalog)),
        index_(index),
        callback_(std::move(callback)),
        blocks_(std::move(blocks)),
        runs_(select_runs(get_entry().record, blocks_)),
        record_{catalog_->step_} {
    get_entry().record.copy_to(record_);
  }

  void start_reads() {
    // A read may call back inside the call.
    if (std::exchange(is_starting_, true)) return;
    while (started_count_ < runs_.size() && started_count_ < finished_count_ + kMaxRunningReadsPerRecord) {
      const std::span<const ChunkExtent> run = runs_[started_count_++];
      const Extent extent = get_run_extent(run);
      catalog_->read_(get_entry().file->name, extent.begin, extent.end - extent.begin,
                      [self = shared_from_this(), run](const Buffer& bytes) { self->finish_read(run, bytes); });
    }
    is_starting_ = false;
    if (finished_count_ < runs_.size()) return;
    if (is_record_intact(record_, read_chunk_count_)) return callback_(std::move(record_));
    record_.chunks = {};
    catalog_->on_corruption_(get_entry().file->id);
    catalog_->read_entry(index_ + 1, record_.patch, callback_, blocks_);
  }

 private:
  [[nodiscard]] const Entry& get_entry() const { return catalog_->entries_[index_]; }

  void finish_read(std::span<const ChunkExtent> run, const Buffer& bytes) {
    for (const ChunkExtent& extent : run) {
      Chunk& chunk = record_.chunks[&extent - get_entry().record.chunks.data()];
      chunk.data = extract_stored_chunk(bytes, run.front().offset, extent);
      chunk.is_compressed = extent.is_compressed && catalog_->keeps_frames_;
      if (extent.is_compressed && !chunk.is_compressed)
        chunk.data = decompress_chunk(chunk.data.get_bytes(), chunk.hash);
    }
    read_chunk_count_ += std::ssize(run);
    ++finished_count_;
    start_reads();
  }

  CatalogPointer catalog_;
  std::size_t index_;
  RecordCallback callback_;
  std::vector<BlockId> blocks_;
  std::vector<std::span<const ChunkExtent>> runs_;
  PatchRecord record_;
  std::size_t started_count_ = 0;
  std::size_t finished_count_ = 0;
  std::ptrdiff_t read_chunk_count_ = 0;
  bool is_starting_ = false;
};

void StepCatalog::read_entry(std::size_t index, PatchId patch, RecordCallback callback,
                             const std::vector<BlockId>& blocks) const {
  if (index == entries_.size() || entries_[index].record.patch != patch) return callback(std::nullopt);
  std::make_shared<RecordRead>(shared_from_this(), index, std::move(callback), blocks)->start_reads();
}

}  // namespace nudge
