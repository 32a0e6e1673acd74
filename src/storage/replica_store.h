// The segment copies on this node's disk.
#pragma once

#include <functional>
#include <map>

#include "storage/context.h"
#include "storage/messages.h"

namespace nudge {

/// The batches that repair writes at a time start within this many bytes, so only so much of a copy can be torn.
inline constexpr std::uint64_t kRepairWindowBytes = 1 << 20;

/// Appends the batches that writers and repair send, and deletes the segments that retention has dropped.
/// A batch is acknowledged only after its hashes were verified.
class ReplicaStore {
 public:
  /// Indexes the segment files. `on_corruption` is called when a read finds a segment corrupt.
  ReplicaStore(StorageContext& context, StepCatalog::CorruptionHandler on_corruption);

  [[nodiscard]] const std::map<SegmentId, SegmentIndex>& get_segments() const { return segments_; }
  /// Null if this disk has no batch of it.
  [[nodiscard]] const SegmentIndex* find_segment(const SegmentId& id) const;
  /// False if the disk is nearly full, or its last write failed.
  [[nodiscard]] bool is_writable() const;

  /// The callback may run inside the call.
  void open_catalog(Step step, std::function<void(CatalogPointer)> callback);
  /// Passes the bytes of the batch. If they are corrupt, records that and passes none.
  void read_verified_batch(const SegmentId& id, const BatchLocation& batch, std::function<void(Buffer)> callback);
  void delete_dropped_segments();
  /// Protects the file that is being written from deletion: its indexed part may hold only dropped steps.
  void set_compaction_output(std::optional<SegmentId> id) { compaction_output_ = id; }
  /// Indexes the synced file of `compacted`, and deletes `source`. Returns false instead if `source` has changed.
  bool replace_segment(const SegmentIndex& source, const SegmentIndex& compacted);
  /// Deletes the file of `id`, unless it is indexed or being appended to.
  void remove_unindexed_file(const SegmentId& id);

 private:
  struct Requester {
    NodeId id;
    bool is_repair = false;
    friend bool operator==(const Requester&, const Requester&) = default;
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
  /// After another process has deleted one of the files.
  void check_all_segments();
  void send_append_reply(const Requester& requester, const BatchHeader& header, const std::string& disk_error,
                         bool is_corrupt = false);
  void remove_file(const std::string& name);
  void probe_disk(NodeId source, std::uint64_t size_bytes);
  /// Empty if the disk has space for `size_bytes`.
  [[nodiscard]] std::string explain_missing_space(std::uint64_t size_bytes) const;
  [[nodiscard]] bool has_unfinished_append(const SegmentId& id) const;
  [[nodiscard]] bool is_deletable(const SegmentIndex& segment) const;

  StorageContext& context_;
  Disk& disk_;
  StepCatalog::CorruptionHandler on_corruption_;
  std::map<SegmentId, SegmentIndex> segments_;
  std::map<std::pair<SegmentId, std::uint64_t>, std::vector<Requester>> unfinished_appends_;  ///< By batch offset.
  std::uint64_t unfinished_bytes_ = 0;
  /// A copy under repair may hold only dropped steps so far, and is not deleted before this time.
  std::map<SegmentId, TimePoint> repair_deadlines_;
  std::optional<SegmentId> compaction_output_;
  std::optional<TimePoint> last_failure_time_;
  std::vector<std::shared_ptr<CachedCatalog>> catalogs_;  ///< Oldest first.
};

}  // namespace nudge
