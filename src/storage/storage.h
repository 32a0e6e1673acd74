// The records of one node: replication to 3 disks, completion reports, retention, repair and the archive.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/commit_record.h"
#include "base/counters.h"
#include "base/patch_record.h"
#include "base/step_summary.h"
#include "membership/control_plane.h"
#include "storage/checkpoint.h"

namespace nudge {

struct RecordSummary {
  PatchId patch;
  Token token;
  Hash128 hash;
  /// 0 on the disk of the node that computed the record, and higher on other copies. The lowest is read.
  std::uint8_t copy_index = 0;
  std::uint64_t size_bytes = 0;  ///< Of the blocks, for recovery. Not encoded.
  NUDGE_FIELDS(patch, token, hash, copy_index)
};

/// One of `count` equal parts of a step's records.
struct RecordShare {
  std::uint32_t index = 0;
  std::uint32_t count = 1;

  /// The begin and the end of this share of `item_count` items.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> find_indices(std::uint64_t item_count) const {
    return {item_count * index / count, item_count * (index + 1) / count};
  }
};

struct RecordFilter {
  /// Leaves out the records on the disk that a current member computed. If that is all, the disk is not read.
  bool excludes_member_writers = false;
  std::optional<RecordShare> archive_share;  ///< Nothing is listed from the archive without it.
  bool excludes_disk = false;
  /// For the search of an older step: a stalled disk and an unreadable source of --from have no records.
  bool skips_failed_sources = false;
};

/// What some activations of one commit's steps have done.
struct FinishedWork {
  /// By step, since a later keep_step may divide the commit.
  std::map<Step, AppliedWork> applied;
  /// The commit waits until all are complete. That includes the activations that leave no record.
  StepSummaries summaries;
};

/// Adds the work of the steps up to `last_step` to `target`, and removes it from `source`.
inline void move_work_through(Step last_step, std::map<Step, AppliedWork>& source,
                              std::map<Step, AppliedWork>& target) {
  for (auto entry = source.begin(); entry != source.end() && entry->first <= last_step; entry = source.erase(entry))
    target[entry->first] += entry->second;
}

/// Lower bounds over all commits and all records of saved steps, at most 3, as far as the members have detected their
/// failures.
struct Redundancy {
  std::uint32_t min_copies = 0;
  std::uint32_t min_failure_domains = 0;
  std::vector<std::string> warnings;
  /// Every counted copy was written or read back at most this long ago. Nothing while some are from an earlier process.
  std::optional<Duration> verification_age;
};

/// A block of a record, or else its descriptor, has changed since it was hashed. The record's step never commits.
using ModifiedRecordHandler = std::function<void(ActivationId, std::optional<BlockId>)>;

class WaitObserver {
 public:
  /// For a batch that has just been synced on this node's disk.
  virtual void on_write(TimePoint start_time, std::uint64_t size_bytes) = 0;

 protected:
  ~WaitObserver() = default;
};

/// Returns the values of an uncommitted persistent reduction, or null if this node does not know them.
using ReductionFinder = std::function<const Buffer*(ReductionKey)>;

/// Returns the owner of the id's tile in an uncommitted step, or nothing while this epoch's owners of the step are
/// unknown. All members get the same result within an epoch.
using OwnerFinder = std::function<std::optional<NodeId>(ActivationId)>;

/// For traces: this node's records are synced on all replicas.
struct SyncCallbacks {
  std::function<void(Step, TimePoint send_time)> on_batch = [](Step, TimePoint) {};
  std::function<void(Step)> on_step = [](Step) {};
};

struct StorageCallbacks {
  /// Storage::is_congested changed.
  std::function<void()> on_congestion_change;
  ModifiedRecordHandler on_modified_record;
  WaitObserver* wait_observer = nullptr;  ///< Optional.
  /// For the archive's compression.
  std::function<BlockLayout(BlockId)> get_block_layout = [](BlockId) { return BlockLayout{}; };
  ReductionFinder find_reduction;
  OwnerFinder find_owner;
  /// On the root, for each step of a recomputation in order, with all its reductions since the previous stored step.
  /// Without `is_stored` the records wait for Storage::release_recomputed_step, and another call follows.
  std::function<void(CommitRecord, bool is_stored)> on_recomputed_step;
  SyncCallbacks sync;
};

/// Proposes a step's commit from the tree root once its records, with complete tokens, are synced on 3 members.
class Storage {
 public:
  virtual ~Storage() = default;

  virtual void on_view(const ViewPointer& view) = 0;
  virtual void on_commit(const CommitRecord& commit) = 0;
  /// A logged checkpoint takes the place of a commit in the contracts below, but not for retention or the archive.
  virtual void on_checkpoint(const CommitRecord& checkpoint) = 0;
  /// Before any other call. Until on_checkpoint has reached the last commit, commits release no records.
  virtual void begin_recomputation(const Recomputation& recomputation) = 0;
  /// On the root: `step` has its committed digest, so the members may store it.
  virtual void release_recomputed_step(Step step) = 0;
  virtual void on_status_change() = 0;
  /// Valid from the first view. Within an epoch only add_stored_step adds to them.
  [[nodiscard]] virtual StoredSteps get_stored_steps() const = 0;
  /// For an uncommitted `step`. Call it before write_record and finish_step for that step. Work up to it that was
  /// passed with a later commit step moves to this one.
  virtual void add_stored_step(Step step, StoredStepKind kind) = 0;

  /// Takes a record that this incarnation computed, once. Storage replicates and reports it, again in every new
  /// epoch, until its step commits. The records of a patch may come in any order.
  virtual void write_record(PatchRecord record) = 0;
  /// This node has no unfinished activation up to the commit step `step`, so batches should be flushed now. It may
  /// steal more of the step, and then calls again. `work` is what it finished since its previous call. `reductions`
  /// are the step's persistent results: the step is not proposed before some node has passed them.
  virtual void finish_step(Step step, FinishedWork work, std::optional<std::vector<ReductionResult>> reductions) = 0;
  /// When this changes, the next record of every patch must carry all of its chunks. May be called by any thread.
  [[nodiscard]] virtual std::uint64_t get_chunk_generation() const = 0;
  /// True while too many bytes are unreplicated. Only the oldest uncommitted step is then computed.
  [[nodiscard]] virtual bool is_congested() const = 0;

  /// Lists the records of the committed `step` on this node's disk, and in the archive.
  virtual void list_records(Step step, const RecordFilter& filter,
                            std::function<void(std::vector<RecordSummary>)> callback) = 0;
  /// Passes a listed record with all its chunks verified, from another copy if this one is corrupt, or nothing if no
  /// reachable copy is intact.
  virtual void read_record(Step step, PatchId patch, std::function<void(std::optional<PatchRecord>)> callback) = 0;
  /// Empty unless one of the two methods above has failed to read the archive since the last call. What it has not
  /// found may then exist.
  [[nodiscard]] virtual std::string take_archive_read_error() = 0;

  /// On the tree root, once the copies have been counted after the last membership change or corruption.
  [[nodiscard]] virtual std::optional<Redundancy> get_redundancy() const = 0;
  /// Once the run has ended, a failing archive is retried until `deadline`, or for 30 s if that is later.
  virtual void set_archive_deadline(TimePoint deadline) = 0;
  /// For --wall-time: an archive that fails or hangs at `time_limit` is abandoned, however briefly it was retried.
  virtual void set_archive_time_limit(TimePoint time_limit) = 0;
  /// After the run has finished, stopped or failed: calls back when this node may exit, with the archive complete and,
  /// after the final step, the copies repaired.
  virtual void prepare_exit(std::function<void()> callback) = 0;
};

}  // namespace nudge
