#include "storage/step_catalog.h"

#include <algorithm>
#include <numeric>

#include "storage/chunk_codec.h"
#include "storage/join.h"

namespace nudge {
namespace {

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
  for (std::size_t end = 1; end <= chunks.size(); ++end) {
    const Extent extent = get_run_extent(chunks.subspan(begin, end - begin));
    if (end < chunks.size() && chunks[end].offset == extent.end && extent.end - extent.begin < kBatchTargetBytes) {
      continue;
    }
    runs.push_back(chunks.subspan(begin, end - begin));
    begin = end;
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

Buffer extract_verified_chunk(const Buffer& run_bytes, std::uint64_t run_offset, const ChunkExtent& chunk) {
  const Buffer data = extract_stored_chunk(run_bytes, run_offset, chunk);
  return chunk.is_compressed ? decompress_chunk(data.get_bytes(), chunk.hash) : data;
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

void StepCatalog::read_entry(std::size_t index, PatchId patch, RecordCallback callback,
                             const std::vector<BlockId>& blocks) const {
  if (index == entries_.size() || entries_[index].record.patch != patch) return callback(std::nullopt);
  const Entry& entry = entries_[index];
  const auto record = std::make_shared<PatchRecord>(PatchRecord{step_});
  entry.record.copy_to(*record);
  const auto runs = select_runs(entry.record, blocks);
  std::ptrdiff_t chunk_count = 0;
  for (const std::span<const ChunkExtent> run : runs) chunk_count += std::ssize(run);
  const auto join = create_join(
      runs.size(), [self = shared_from_this(), record, index, chunk_count, blocks, callback = std::move(callback)] {
        if (is_record_intact(*record, chunk_count)) return callback(std::move(*record));
        self->on_corruption_(self->entries_[index].file->id);
        self->read_entry(index + 1, record->patch, callback, blocks);
      });
  for (const std::span<const ChunkExtent> run : runs) {
    const Extent extent = get_run_extent(run);
    Chunk* const outputs = record->chunks.data() + (run.data() - entry.record.chunks.data());
    read_(entry.file->name, extent.begin, extent.end - extent.begin, [this, run, outputs, join](const Buffer& bytes) {
      for (std::size_t i = 0; i < run.size(); ++i) {
        outputs[i].data = (keeps_frames_ ? extract_stored_chunk : extract_verified_chunk)(bytes, run[0].offset, run[i]);
        outputs[i].is_compressed = keeps_frames_ && run[i].is_compressed;
      }
      join();
    });
  }
}

}  // namespace nudge
