// Reads and verifies saved steps without a cluster. Uses only the blocking methods of Disk.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/parallel.h"
#include "storage/repair_plan.h"
#include "storage/step_catalog.h"

namespace nudge {

struct StepVerification {
  /// The fewest disks that hold an intact copy of any record, or 0 if a record is lost. Directories with one disk id,
  /// such as a snapshot and its original, are one disk.
  std::uint32_t min_copies = 0;
  /// If the step has 3 copies, omits the batches that no disk has intact: a crash has torn them before their commit.
  std::uint64_t corrupt_copy_count = 0;
  /// Empty unless min_copies is 0. Names what is lost.
  std::string loss;
};

/// The records of one step. It must not outlive its OfflineReader.
class OfflineStep {
 public:
  explicit OfflineStep(std::vector<CatalogPointer> catalogs);

  /// In patch order, each patch once.
  [[nodiscard]] const std::vector<ListedRecord>& list_records() const { return listing_; }
  /// Nothing if no copy is intact.
  [[nodiscard]] std::optional<PatchRecord> read_record(const RecordSummary& summary,
                                                       const std::vector<BlockId>& blocks = {}) const;

 private:
  using Holder = std::pair<PatchId, const StepCatalog*>;

  std::vector<CatalogPointer> catalogs_;
  std::vector<ListedRecord> listing_;
  std::vector<Holder> holders_;  ///< By patch, then in the order of the catalogs.
};

/// Throws Error, naming what is lost, unless `records`, in patch order, are the whole step.
void check_listing(const std::vector<ListedRecord>& records, const CommitRecord& commit);

/// `disks` are data directories or archives, and must outlive it. Files that change after its construction may be
/// missed: read a running cluster with ClusterReader. Ask Retention first whether a step is saved.
class OfflineReader {
 public:
  /// Lists the segment files. The methods throw Error if those have a newer format. With a `thread_count` above 1,
  /// each disk must allow concurrent reads.
  explicit OfflineReader(const std::vector<Disk*>& disks, std::size_t thread_count = 1);
  OfflineReader(OfflineReader&&) noexcept;
  ~OfflineReader();

  /// Passes the verified records of the step in patch order, with all chunk data. See RecordPrefetcher for the
  /// memory. Throws Error, naming what is lost, if the intact records do not match `commit`.
  void read_step(const CommitRecord& commit, const std::function<void(const PatchRecord&)>& consume_record,
                 const RecordSelection& selection = {});
  /// Skips the parts of an archive that have no patch of `range`.
  [[nodiscard]] OfflineStep open_step(const CommitRecord& commit, const PatchRange& range);
  /// Reads every copy of the records in `shard`, and checks the listing of the whole step.
  [[nodiscard]] StepVerification verify_step(const CommitRecord& commit, const Shard& shard = {});
  /// As StepVerification::min_copies, from the checksummed listings alone, without reading any chunk.
  [[nodiscard]] std::uint32_t count_listed_copies(const CommitRecord& commit);
  /// The records of `step` whose chunks are intact on disks[disk_index], in patch order, each patch once.
  [[nodiscard]] std::vector<RecordSummary> list_intact_records(std::size_t disk_index, Step step);

 private:
  class Source;
  /// Over the distinct batches of one step that have an intact listing on some disk.
  struct BatchTally {
    RecordSum sum;
    std::uint32_t min_copies = std::numeric_limits<std::uint32_t>::max();
  };

  /// Returns false if all were indexed already.
  bool index_all_segments();
  /// For each source, the index of the first one with its disk id.
  [[nodiscard]] std::vector<std::uint32_t> identify_disks() const;
  /// Reads the segments with records of `step` that are not verified yet. Each is read once, however many steps refer
  /// to its chunks.
  void verify_segments(Step step, ThreadTeam& threads);
  /// The corrupt record copies of `step` in the batches of which some disk has an intact copy.
  [[nodiscard]] std::uint64_t count_repairable_corruption(Step step);
  [[nodiscard]] OfflineStep load_step(Step step, const PatchRange& range);
  [[nodiscard]] std::map<Step, BatchTally> tally_batches() const;

  std::size_t thread_count_;
  std::vector<std::unique_ptr<Source>> sources_;
  std::vector<std::uint32_t> disk_indices_;  ///< From identify_disks. Empty until copies are counted.
  std::optional<std::map<Step, BatchTally>> batch_tallies_;
};

}  // namespace nudge
