#include "archive/offline_reader.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <limits>
#include <mutex>
#include <numeric>
#include <set>
#include <thread>

#include "archive/archive_format.h"
#include "archive/record_prefetcher.h"
#include "consensus/disk_label.h"
#include "platform/directory.h"
#include "storage/record_tally.h"

namespace nudge {
namespace {

/// For a smaller step, starting threads costs more than it saves.
constexpr std::uint64_t kMinParallelBytes = 1 << 20;

std::optional<PatchRecord> read_record_blocking(const StepCatalog& catalog, PatchId patch,
                                                const std::vector<BlockId>& blocks = {}) {
  std::optional<PatchRecord> result;
  catalog.read_record(
      patch, [&](std::optional<PatchRecord> record) { result = std::move(record); }, blocks);
  return result;
}

PatchId get_listed_patch(const ListedRecord& record) { return record.summary.patch; }

/// The records that any of `catalogs` lists, each patch once, in patch order.
std::vector<ListedRecord> merge_listings(const std::vector<CatalogPointer>& catalogs) {
  std::vector<ListedRecord> records;
  for (const CatalogPointer& catalog : catalogs)
    std::ranges::copy(catalog->list_records(), std::back_inserter(records));
  if (!std::ranges::is_sorted(records, {}, get_listed_patch)) std::ranges::stable_sort(records, {}, get_listed_patch);
  records.erase(std::ranges::unique(records, {}, get_listed_patch).begin(), records.end());
  return records;
}

bool matches_commit(const std::vector<ListedRecord>& records, const CommitRecord& commit) {
  RecordTally tally;
  for (const ListedRecord& record : records) tally.add_record(record);
  return tally.matches_commit(commit);
}

struct RecordCopy {
  std::size_t source_index = 0;
  RecordSummary summary;
  bool is_intact = false;
};

/// Sets `is_intact` of each copy. `catalogs` is indexed by source.
void read_copies(const std::vector<CatalogPointer>& catalogs, std::span<RecordCopy> copies, ThreadTeam& threads) {
  constexpr std::size_t kMaxJobCount = 1024;
  const std::size_t job_count = std::min(copies.size(), kMaxJobCount);
  threads.run_loop(job_count, [&](std::size_t job) {
    const OpenFileScope open_file;
    for (std::size_t index = copies.size() * job / job_count; index < copies.size() * (job + 1) / job_count; ++index) {
      RecordCopy& copy = copies[index];
      copy.is_intact = read_record_blocking(*catalogs[copy.source_index], copy.summary.patch).has_value();
    }
  });
}

/// The distinct disks that hold something. Each is named by the index of its first source.
class HolderSet {
 public:
  void add_holder(std::uint32_t disk_index) {
    if (std::ranges::count(disk_indices_, disk_index) == 0) disk_indices_.push_back(disk_index);
  }
  [[nodiscard]] std::uint32_t get_copy_count() const { return static_cast<std::uint32_t>(disk_indices_.size()); }

 private:
  SmallVector<std::uint32_t, kReplicaCount> disk_indices_;
};

}  // namespace

OfflineStep::OfflineStep(std::vector<CatalogPointer> catalogs)
    : catalogs_(std::move(catalogs)), listing_(merge_listings(catalogs_)) {
  for (const CatalogPointer& catalog : catalogs_) {
    for (const ListedRecord& record : catalog->list_records())
      holders_.emplace_back(record.summary.patch, catalog.get());
  }
  std::ranges::stable_sort(holders_, {}, &Holder::first);
}

std::optional<PatchRecord> OfflineStep::read_record(const RecordSummary& summary,
                                                    const std::vector<BlockId>& blocks) const {
  for (const auto& [patch, catalog] : std::ranges::equal_range(holders_, summary.patch, {}, &Holder::first)) {
    std::optional<PatchRecord> record = read_record_blocking(*catalog, patch, blocks);
    if (record && record->hash == summary.hash) return record;
  }
  return std::nullopt;
}

void check_listing(const std::vector<ListedRecord>& records, const CommitRecord& commit) {
  if (!matches_commit(records, commit)) throw Error(describe_loss(commit, list_summaries(records), {}));
}

/// One data directory or archive.
class OfflineReader::Source {
 public:
  explicit Source(Disk& disk) : disk_(disk), archived_steps_(list_archived_steps(disk)) {
    segment_files_ = disk.list_matching_files(
        [](const std::string& name) { return is_segment_name(name) && name.find('/') == std::string::npos; });
    unindexed_files_ = segment_files_;
  }

  [[nodiscard]] Disk& get_disk() const { return disk_; }
  /// Nothing for an archive, or if the label is missing or unreadable.
  [[nodiscard]] std::optional<DiskId> read_disk_id() const {
    try {
      const std::optional<DiskLabel> label = segment_files_.empty() ? std::nullopt : read_disk_label(disk_);
      return label ? std::optional(label->id) : std::nullopt;
    } catch (const Error&) {
      return std::nullopt;
    }
  }
  [[nodiscard]] const std::vector<FileInfo>& get_segment_files() const { return segment_files_; }

  /// Returns false if all were indexed already.
  bool index_all_segments() {
    return index_segments([](const FileInfo&) { return true; });
  }

  /// Indexes the last segment of each writer that begins before `step`, and those that begin with it. That takes one
  /// read of each other segment, and rarely misses a record.
  void index_likely_segments(Step step) {
    std::set<std::string> names;
    std::map<NodeId, std::pair<Step, std::string>> predecessors;
    for (const FileInfo& file : unindexed_files_) {
      const auto header = decode_batch_header({read_or_return_empty(disk_, file.name, 0, kBatchHeaderBytes)});
      if (!header || header->location.step == step) {
        names.insert(file.name);
      } else if (header->location.step < step) {
        auto& predecessor = predecessors[header->segment.writer];
        predecessor = std::max(predecessor, {header->location.step, file.name});
      }
    }
    for (const auto& [writer, predecessor] : predecessors) names.insert(predecessor.second);
    index_segments([&](const FileInfo& file) { return names.contains(file.name); });
  }

  /// The catalog adds the corrupt copies that it finds to take_corruption_count().
  [[nodiscard]] CatalogPointer load_catalog(Step step, const PatchRange& range = kAllPatches) {
    std::vector<SegmentFile> files;
    try {
      if (has_archived_step(step)) {
        files = select_parts(read_manifest(disk_, step), range);
      }
    } catch (const Error&) {
      // The nodes' disks may have the step too.
      ++corruption_count_;
    }
    for (const IndexedBatch& batch : std::ranges::equal_range(batches_, step, {}, &IndexedBatch::get_step)) {
      const SegmentIndex& segment = segments_[batch.segment_index];
      files.push_back({segment.get_file_name(), segment.get_id(), 0, {batch.location}});
    }
    return load_files(step, std::move(files));
  }

  /// The corrupt copies in each batch with records of `step`, by file name and offset.
  [[nodiscard]] std::map<std::pair<std::string, std::uint64_t>, std::uint64_t> count_corruption_by_batch(Step step) {
    std::map<std::pair<std::string, std::uint64_t>, std::uint64_t> counts;
    for (const IndexedBatch& batch : std::ranges::equal_range(batches_, step, {}, &IndexedBatch::get_step)) {
      const SegmentIndex& segment = segments_[batch.segment_index];
      const CatalogPointer catalog =
          load_files(step, {{segment.get_file_name(), segment.get_id(), 0, {batch.location}}});
      for (const ListedRecord& listed : catalog->list_records())
        std::ignore = read_record_blocking(*catalog, listed.summary.patch);
      counts[{segment.get_file_name(), batch.location.offset}] = take_corruption_count();
    }
    return counts;
  }
  [[nodiscard]] bool has_archived_step(Step step) const { return std::ranges::binary_search(archived_steps_, step); }

  /// Appends the checks of the batches of each segment that has records of `step` and is not verified yet. They may run
  /// concurrently.
  void append_segment_checks(Step step, std::vector<std::function<void()>>& checks) {
    if (has_archived_step(step)) return;
    for (const IndexedBatch& indexed : std::ranges::equal_range(batches_, step, {}, &IndexedBatch::get_step)) {
      const SegmentIndex& segment = segments_[indexed.segment_index];
      const auto [entry, is_new] = is_intact_by_segment_.try_emplace(indexed.segment_index);
      if (!is_new) continue;
      std::atomic<bool>& is_intact = entry->second;
      is_intact = covers_extent(segment.get_intact_extents(), {0, segment.get_batches().back().get_end_offset()});
      for (const BatchLocation& batch : segment.get_batches()) {
        checks.emplace_back([this, &segment, &batch, &is_intact] {
          if (is_intact && !verify_batch(disk_, segment, batch)) is_intact = false;
        });
      }
    }
  }
  /// True if those checks have found no corrupt or missing batch, so that the records of `step` need no reading.
  [[nodiscard]] bool has_intact_segments(Step step) const {
    const auto is_intact = [this](const IndexedBatch& batch) {
      const auto entry = is_intact_by_segment_.find(batch.segment_index);
      return entry != is_intact_by_segment_.end() && entry->second;
    };
    return !has_archived_step(step) &&
           std::ranges::all_of(std::ranges::equal_range(batches_, step, {}, &IndexedBatch::get_step), is_intact);
  }

  [[nodiscard]] std::uint64_t take_corruption_count() { return corruption_count_.exchange(0); }

 private:
  struct IndexedBatch {
    std::size_t segment_index;
    BatchLocation location;
    [[nodiscard]] Step get_step() const { return location.step; }
  };

  [[nodiscard]] CatalogPointer load_files(Step step, std::vector<SegmentFile> files) {
    CatalogPointer result;
    StepCatalog::load_catalog(
        std::make_shared<StepCatalog>(step, std::move(files), create_blocking_read_function(disk_),
                                      [this](const SegmentId&) { ++corruption_count_; }),
        [&](CatalogPointer catalog) { result = std::move(catalog); });
    return result;
  }

  bool index_segments(const std::function<bool(const FileInfo&)>& is_selected) {
    for (const FileInfo& file : unindexed_files_) {
      std::optional<SegmentIndex> index = is_selected(file) ? scan_segment(disk_, file) : std::nullopt;
      if (!index) continue;
      for (const BatchLocation& batch : index->get_batches()) batches_.push_back({segments_.size(), batch});
      segments_.push_back(std::move(*index));
    }
    if (std::erase_if(unindexed_files_, is_selected) == 0) return false;
    std::ranges::stable_sort(batches_, {}, &IndexedBatch::get_step);
    return true;
  }

  Disk& disk_;
  std::vector<Step> archived_steps_;
  std::vector<FileInfo> segment_files_;
  std::vector<FileInfo> unindexed_files_;
  std::vector<SegmentIndex> segments_;
  std::map<std::size_t, std::atomic<bool>> is_intact_by_segment_;
  std::vector<IndexedBatch> batches_;  ///< By step.
  std::atomic<std::uint64_t> corruption_count_ = 0;
};

OfflineReader::OfflineReader(const std::vector<Disk*>& disks, std::size_t thread_count) : thread_count_(thread_count) {
  for (Disk* disk : disks) sources_.push_back(std::make_unique<Source>(*disk));
}

OfflineReader::OfflineReader(OfflineReader&&) noexcept = default;
OfflineReader::~OfflineReader() = default;

std::vector<std::uint32_t> OfflineReader::identify_disks() const {
  std::map<DiskId, std::uint32_t> first_indices;
  std::vector<std::uint32_t> disk_indices;
  for (std::uint32_t index = 0; index < sources_.size(); ++index) {
    const std::optional<DiskId> id = sources_[index]->read_disk_id();
    disk_indices.push_back(id ? first_indices.try_emplace(*id, index).first->second : index);
  }
  return disk_indices;
}

std::uint64_t OfflineReader::count_repairable_corruption(Step step) {
  std::map<std::pair<std::string, std::uint64_t>, std::vector<std::uint64_t>> counts_by_batch;
  for (const auto& source : sources_) {
    for (const auto& [batch, count] : source->count_corruption_by_batch(step)) counts_by_batch[batch].push_back(count);
  }
  std::uint64_t total_count = 0;
  for (const auto& [batch, counts] : counts_by_batch) {
    if (std::ranges::min(counts) == 0) total_count += std::reduce(counts.begin(), counts.end());
  }
  return total_count;
}

bool OfflineReader::index_all_segments() { return std::ranges::count_if(sources_, &Source::index_all_segments) > 0; }

OfflineStep OfflineReader::open_step(const CommitRecord& commit, const PatchRange& range) {
  for (const auto& source : sources_) source->index_likely_segments(commit.step);
  OfflineStep step = load_step(commit.step, range);
  if (matches_commit(step.list_records(), commit) || !index_all_segments()) return step;
  return load_step(commit.step, range);
}

OfflineStep OfflineReader::load_step(Step step, const PatchRange& range) {
  std::vector<CatalogPointer> catalogs;
  while (catalogs.size() < sources_.size()) {
    std::vector<std::future<CatalogPointer>> loads;
    for (std::size_t index = catalogs.size(); index < sources_.size() && loads.size() < thread_count_; ++index) {
      // A load for which no thread can start runs in this one.
      const auto policy = loads.empty() ? std::launch::deferred : std::launch::async | std::launch::deferred;
      loads.push_back(std::async(policy, &Source::load_catalog, sources_[index].get(), step, range));
    }
    for (std::future<CatalogPointer>& load : loads) catalogs.push_back(load.get());
  }
  return OfflineStep(std::move(catalogs));
}

void OfflineReader::read_step(const CommitRecord& commit, const std::function<void(const PatchRecord&)>& consume_record,
                              const RecordSelection& selection) {
  const OfflineStep step = open_step(commit, kAllPatches);
  const std::vector<ListedRecord>& listing = step.list_records();
  check_listing(listing, commit);

  std::vector<ListedRecord> selected = listing;
  selection.select_entries(selected, get_listed_patch);
  RecordPrefetcher prefetcher(
      selected, [&](const RecordSummary& summary) { return step.read_record(summary, selection.blocks); },
      thread_count_);
  std::optional<OfflineStep> complete_step;  // From all segments, once a record is not in the likely ones.
  std::vector<PatchId> corrupt_patches;
  for (const ListedRecord& listed : selected) {
    std::optional<PatchRecord> record = prefetcher.take_record();
    if (!record && !complete_step && index_all_segments()) complete_step = load_step(commit.step, kAllPatches);
    if (!record && complete_step) record = complete_step->read_record(listed.summary, selection.blocks);
    if (!record) corrupt_patches.push_back(listed.summary.patch);
    if (corrupt_patches.empty()) consume_record(*record);
  }
  if (!corrupt_patches.empty()) throw Error(describe_loss(commit, list_summaries(listing), corrupt_patches));
}

void OfflineReader::verify_segments(Step step, ThreadTeam& threads) {
  std::vector<std::function<void()>> checks;
  for (const auto& source : sources_) source->append_segment_checks(step, checks);
  threads.run_loop(checks.size(), [&](std::size_t index) { checks[index](); });
}

StepVerification OfflineReader::verify_step(const CommitRecord& commit, const Shard& shard) {
  index_all_segments();
  ThreadTeam threads(std::clamp<std::size_t>(commit.size_bytes / kMinParallelBytes, 1, thread_count_));
  std::vector<CatalogPointer> catalogs(sources_.size());
  threads.run_loop(sources_.size(), [&](std::size_t index) {
    static_cast<void>(sources_[index]->take_corruption_count());
    catalogs[index] = sources_[index]->load_catalog(commit.step);
  });
  const std::vector<ListedRecord> listing = merge_listings(catalogs);
  std::vector<ListedRecord> selected = listing;
  RecordSelection{.shard = shard}.select_entries(selected, get_listed_patch);
  if (shard.count == 1) verify_segments(commit.step, threads);

  if (disk_indices_.empty()) disk_indices_ = identify_disks();
  absl::flat_hash_map<Hash128, HolderSet> holders;  // By record hash.
  std::vector<RecordCopy> unread_copies;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const bool is_intact = sources_[index]->has_intact_segments(commit.step);
    for (const auto& [summary, size_bytes] : catalogs[index]->list_records()) {
      if (is_intact) {
        holders[summary.hash].add_holder(disk_indices_[index]);
      } else if (std::ranges::binary_search(selected, summary.patch, {}, get_listed_patch)) {
        unread_copies.push_back({index, summary});
      }
    }
  }
  read_copies(catalogs, unread_copies, threads);
  for (const RecordCopy& copy : unread_copies) {
    if (copy.is_intact) holders[copy.summary.hash].add_holder(disk_indices_[copy.source_index]);
  }

  // An empty shard has no record with too few copies.
  StepVerification verification{.min_copies = selected.empty() ? std::uint32_t{kReplicaCount}
                                                               : std::numeric_limits<std::uint32_t>::max()};
  for (const auto& source : sources_) verification.corrupt_copy_count += source->take_corruption_count();
  std::vector<PatchId> corrupt_patches;
  for (const ListedRecord& listed : selected) {
    const std::uint32_t copy_count = holders[listed.summary.hash].get_copy_count();
    verification.min_copies = std::min(verification.min_copies, copy_count);
    if (copy_count == 0) corrupt_patches.push_back(listed.summary.patch);
  }
  if (!corrupt_patches.empty() || !matches_commit(listing, commit)) {
    verification.min_copies = 0;
    verification.loss = describe_loss(commit, list_summaries(listing), corrupt_patches);
  }
  const auto is_archive = [&](const auto& source) { return source->has_archived_step(commit.step); };
  if (verification.corrupt_copy_count > 0 && verification.min_copies >= kReplicaCount &&
      std::ranges::none_of(sources_, is_archive)) {
    verification.corrupt_copy_count = count_repairable_corruption(commit.step);
  }
  return verification;
}

std::map<Step, OfflineReader::BatchTally> OfflineReader::tally_batches() const {
  using SegmentCopies = std::vector<std::pair<std::size_t, FileInfo>>;  // With the index of each source.
  std::map<std::string, SegmentCopies> copies_by_name;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    for (const FileInfo& file : sources_[index]->get_segment_files())
      copies_by_name[file.name].emplace_back(index, file);
  }
  const std::vector<std::pair<std::string, SegmentCopies>> segments(copies_by_name.begin(), copies_by_name.end());
  std::map<Step, BatchTally> tallies;
  std::mutex mutex;
  run_in_parallel(std::thread::hardware_concurrency(), segments.size(), [&](std::size_t segment_index) {
    std::map<std::tuple<std::uint64_t, Step, RecordSum>, HolderSet> holders;  // By batch.
    for (const auto& [source_index, file] : segments[segment_index].second) {
      Disk& disk = sources_[source_index]->get_disk();
      std::optional<SegmentIndex> index = scan_segment(disk, file);
      if (!index) continue;
      index->read_digests(disk);
      for (const BatchLocation& batch : index->get_batches()) {
        if (batch.record_count > 0 &&
            covers_extent(index->get_intact_extents(), {batch.offset, batch.get_end_offset()}))
          holders[{batch.offset, batch.step, {batch.record_count, batch.digest}}].add_holder(
              disk_indices_[source_index]);
      }
    }
    const std::scoped_lock lock(mutex);
    for (const auto& [batch, batch_holders] : holders) {
      BatchTally& tally = tallies[std::get<Step>(batch)];
      tally.sum += std::get<RecordSum>(batch);
      tally.min_copies = std::min(tally.min_copies, batch_holders.get_copy_count());
    }
  });
  return tallies;
}

std::uint32_t OfflineReader::count_listed_copies(const CommitRecord& commit) {
  if (disk_indices_.empty()) disk_indices_ = identify_disks();
  if (!batch_tallies_) batch_tallies_ = tally_batches();
  const BatchTally& tally = (*batch_tallies_)[commit.step];
  if (tally.sum == RecordSum{commit.patch_count, commit.digest.low}) return tally.min_copies;
  // Records are missing, were computed twice or are in an archive.
  index_all_segments();
  std::vector<CatalogPointer> catalogs;
  absl::flat_hash_map<Hash128, HolderSet> holders;  // By record hash.
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const CatalogPointer& catalog = catalogs.emplace_back(sources_[index]->load_catalog(commit.step));
    for (const ListedRecord& listed : catalog->list_records())
      holders[listed.summary.hash].add_holder(disk_indices_[index]);
  }
  const std::vector<ListedRecord> listing = merge_listings(catalogs);
  if (listing.empty() || !matches_commit(listing, commit)) return 0;
  std::uint32_t min_copies = std::numeric_limits<std::uint32_t>::max();
  for (const ListedRecord& listed : listing)
    min_copies = std::min(min_copies, holders[listed.summary.hash].get_copy_count());
  return min_copies;
}

std::vector<RecordSummary> OfflineReader::list_intact_records(std::size_t disk_index, Step step) {
  index_all_segments();
  const CatalogPointer catalog = sources_.at(disk_index)->load_catalog(step);
  std::vector<RecordSummary> summaries;
  for (const ListedRecord& listed : catalog->list_records()) {
    if (const auto record = read_record_blocking(*catalog, listed.summary.patch)) {
      summaries.push_back(summarize_record(*record).summary);
    }
  }
  return summaries;
}

}  // namespace nudge
