// The segment copies on this node's disk.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "storage/context.h"
#include "storage/messages.h"
#include "storage/segment_rescanner.h"

namespace nudge {

/// The batches that repair writes at a time start within this many bytes, so only so much of a copy can be torn.
inline constexpr std::uint64_t kRepairWindowBytes = 1 << 20;

/// True if the last commit is a kept step, which has a segment of its own, and `step` is the commit before it. The
/// segment that ends with `step` then stays open and on its replicas until the next commit, even if `step` is dropped.
[[nodiscard]] bool precedes_last_kept_commit(const StorageContext& context, Step step);

/// Appends the batches that writers and repair send, and deletes the segments that retention has dropped.
/// A batch is acknowledged only after its hashes were verified.
class ReplicaStore {
 public:
  struct Callbacks {
    /// A read or a write suggests that the segment is corrupt.
    StepCatalog::CorruptionHandler on_suspect_segment;
    /// After a device error, or after another process has deleted a file.
    std::function<void()> on_suspect_disk;
    /// The disk's state has changed, or a copy counts again or has ceased to count.
    std::function<void(bool has_lost_copy)> on_copy_count_change;
    /// Records of the step that a read error had hidden are readable.
    std::function<void(Step)> on_restored_step;
  };

  /// Indexes the segment files.
  ReplicaStore(StorageContext& context, Callbacks callbacks);

  [[nodiscard]] const std::map<SegmentId, SegmentIndex>& get_segments() const { return segments_; }
  /// Null if this disk has no batch of it.
  [[nodiscard]] const SegmentIndex* find_segment(const SegmentId& id) const;
  /// False if the disk is nearly full or has a problem, or a recent write failed.
  [[nodiscard]] bool is_writable() const;
  /// Empty unless the disk is stalled or has failed. Its segments then count as no copies.
  [[nodiscard]] std::string get_disk_problem() const { return monitor_.get_problem(); }
  [[nodiscard]] bool is_disk_stalled() const { return monitor_.is_stalled(); }
  /// Probes the disk. Calls back when it has answered, or is stalled.
  void update_disk_problem(const std::function<void()>& callback) const {
    monitor_.probe_disk([callback](const std::string& /*error*/) { callback(); });
  }
  /// False while the index of `segment` may lack batches because of a read error.
  [[nodiscard]] bool is_fully_indexed(const SegmentIndex& segment) const;

  /// See DiskMonitor::read_with_retries and DiskMonitor::read_unless_stalled.
  [[nodiscard]] ReadFunction create_read_function(bool fails_if_stalled = false) const;
  /// The callback may run inside the call.
  void open_catalog(Step step, std::function<void(CatalogPointer)> callback);
  /// Passes the bytes of the batch. If they are corrupt or unreadable, passes none, and marks the batch unless the
  /// whole disk has failed.
  void read_verified_batch(const SegmentId& id, const BatchLocation& batch, std::function<void(Buffer)> callback);
  void delete_dropped_segments();
  /// True if a recomputation may continue from a step of `segment`, whatever retention and `prune` say of that step.
  [[nodiscard]] bool has_recomputation_base(const SegmentIndex& segment) const;
  /// Only dropped steps before this one are deleted.
  [[nodiscard]] Step get_deletion_limit() const { return deletion_limit_; }
  void raise_deletion_limit(Step step) { deletion_limit_ = std::max(deletion_limit_, step); }
  /// Protects the file that is being written from deletion: its indexed part may hold only dropped steps.
  void set_compaction_output(std::optional<SegmentId> id) { compaction_output_ = id; }
  /// Indexes the synced file of `compacted`, and deletes `source`. Returns false instead if `source` has changed.
  bool replace_segment(const SegmentIndex& source, const SegmentIndex& compacted);
  /// Deletes `source`, whose saved records another segment has. Returns false instead if `source` has changed.
  bool remove_compacted_source(const SegmentIndex& source);
  /// Deletes the file of `id`, unless it is indexed or being appended to.
  void remove_unindexed_file(const SegmentId& id);

 private:
  struct Requester {
    NodeId id;
    std::optional<Step> repaired_step;  ///< See AppendBatches.

    [[nodiscard]] bool is_repair() const { return repaired_step.has_value(); }
    friend bool operator==(const Requester&, const Requester&) = default;
  };
  struct RunningRepair {
    Step step;  ///< See AppendBatches::repaired_step.
    TimePoint deadline;
  };
  struct CachedCatalog {
    Step step;
    CatalogPointer catalog;  ///< Null while it is being loaded.
    std::vector<std::function<void(CatalogPointer)>> waiters;
  };

  void index_file(const FileInfo& file);
  void append_batches(const Requester& requester, const BufferChain& batches);
  void append_batch(const Requester& requester, const BatchHeader& header, BufferChain bytes);
  void finish_append(const BatchHeader& header, std::error_code error, bool is_own);
  void index_written_batch(const BatchHeader& header, std::error_code error);
  /// True if the batch is not listed, and has failed or follows one that is missing. No writer counts on it.
  [[nodiscard]] bool is_useless_append(const BatchHeader& header, std::error_code error) const;
  /// Readers would take the batch for a corrupt copy, which repair cannot complete on a full disk.
  void erase_useless_batch(const BatchHeader& header);
  void report_write_error(std::error_code error);
  void mark_failed_batch(const SegmentId& id, const BatchLocation& batch, std::error_code error);
  [[nodiscard]] bool needs_rescanned_batch(const BatchHeader& header) const;
  void index_rescanned_batch(const BatchHeader& header, bool is_intact);
  /// Lists the batch as intact.
  SegmentIndex& index_batch(const BatchHeader& header);
  void handle_disk_change();
  /// Returns true if `requester` still awaits the end of the write.
  bool report_stall(const Requester& requester, const SegmentId& id);
  void send_append_reply(const Requester& requester, const BatchHeader& header, const std::string& disk_error,
                         bool is_corrupt = false);
  void discard_segment(const SegmentId& id);
  void remove_file(const SegmentId& id, bool allows_reuse = true);
  void retry_deletions();
  void probe_disk(NodeId source, std::uint64_t size_bytes);
  /// Empty if the disk has space for `size_bytes`.
  [[nodiscard]] std::string explain_missing_space(std::uint64_t size_bytes) const;
  /// What a batch of `requester` must leave free for the commits that let retention delete its segment.
  [[nodiscard]] std::uint64_t count_reserved_bytes(const Requester& requester, const SegmentId& id) const;
  /// Adds to unlogged_segments_ if the log has had a forced restart that this node has not seen yet.
  void update_unlogged_segments();
  /// True if `segment` has only uncommitted steps, which are stored again because its writer or this replica was lost.
  [[nodiscard]] bool is_orphaned(const SegmentIndex& segment) const;
  /// See precedes_last_kept_commit. False if the disk may need the space.
  [[nodiscard]] bool may_be_continued(const SegmentIndex& segment) const;
  [[nodiscard]] bool has_unfinished_append(const SegmentId& id) const;
  [[nodiscard]] bool is_deletable(const SegmentIndex& segment) const;

  StorageContext& context_;
  Disk& disk_;
  Step deletion_limit_;
  Callbacks callbacks_;
  mutable DiskMonitor monitor_;  ///< Reads report their errors to it.
  SegmentRescanner rescanner_;
  std::map<SegmentId, SegmentIndex> segments_;
  std::map<std::pair<SegmentId, std::uint64_t>, std::vector<Requester>> unfinished_appends_;  ///< By batch offset.
  std::uint64_t unfinished_bytes_ = 0;
  /// A copy under repair may hold only dropped steps so far. It stays until its deadline, or until its step is dropped.
  std::map<SegmentId, RunningRepair> running_repairs_;
  std::set<SegmentId> inherited_segments_;  ///< Found at start-up. Empty after the first view.
  /// Their steps may be acknowledged although the log lacks them, since a forced restart need not have all commits.
  std::set<SegmentId> unlogged_segments_;
  std::uint64_t forced_restart_count_ = 0;  ///< At the last update_unlogged_segments.
  std::vector<SegmentId> batchless_files_;  ///< Found at start-up, and deleted in the first view.
  std::optional<SegmentId> compaction_output_;
  std::set<std::string> partly_indexed_names_;  ///< Their scan at start-up had a read error.
  std::set<SegmentId> discarded_segments_;      ///< Deleted after their unfinished appends.
  std::set<SegmentId> failed_deletions_;
  /// Until this time, the rest of a repair that began before a compaction does not create the segment again.
  std::map<SegmentId, TimePoint> replacement_deadlines_;
  std::optional<TimePoint> last_failure_time_;
  std::uint64_t max_batch_bytes_ = kBatchTargetBytes;     ///< Of all that this disk was asked to store.
  std::vector<std::shared_ptr<CachedCatalog>> catalogs_;  ///< Oldest first.
  Timer deletion_timer_;
  Timer repair_timer_;
};

}  // namespace nudge
