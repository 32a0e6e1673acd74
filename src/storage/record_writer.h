// Keeps this node's uncommitted records on 3 disks.
#pragma once

#include <atomic>
#include <map>

#include "storage/chunk_fetcher.h"
#include "storage/replicated_segment.h"

namespace nudge {

/// A segment refers only to its own chunks, and its replicas never change. When a replica fails, the records that
/// depend on it are written to a new segment, with their unchanged chunks read back from the old one.
class RecordWriter {
 public:
  /// `on_progress` is called when count_synced_domains may have changed.
  RecordWriter(StorageContext& context, std::function<void()> on_progress, ModifiedRecordHandler on_modified_record);

  void on_view();
  void on_commit();

  void add_record(PatchRecord record);
  /// Sends the buffered records of the steps up to `step`.
  void flush_records(Step step);

  /// Nothing until all added records of `step` are synced on 3 members. Then the fewest failure domains of any of them.
  [[nodiscard]] std::optional<std::uint32_t> count_synced_domains(Step step) const;
  [[nodiscard]] bool is_congested() const;
  /// See WriteLimits::flushes_large_steps.
  [[nodiscard]] bool is_flush_urgent(Step step) const;
  [[nodiscard]] std::uint64_t get_chunk_generation() const { return chunk_generation_; }

 private:
  using SegmentPointer = std::shared_ptr<ReplicatedSegment>;

  /// Records of one step that are appended together.
  struct RecordGroup {
    std::vector<PatchRecord> records;
    std::uint64_t data_bytes = 0;
    std::uint64_t block_bytes = 0;  ///< Uncompressed, and with the unchanged chunks.
    bool is_flushed = false;
    bool is_modified = false;  ///< The application has changed its bytes, so it is never stored.
    SegmentPointer segment;    ///< Null until the group is appended.
    std::uint64_t end_offset = 0;

    [[nodiscard]] bool is_synced() const { return segment && segment->get_synced_offset() >= end_offset; }
  };

  /// Over the groups of the oldest step.
  [[nodiscard]] std::uint64_t sum_oldest_step(std::uint64_t RecordGroup::*size_member) const;
  void free_durable_records();
  void send_flushed_groups();
  void append_flushed_groups();
  /// The segments share one window, in which the older ones come first.
  void send_appended_batches();
  /// Null if too few disks are writable.
  [[nodiscard]] SegmentPointer open_segment(Step step);
  /// An open segment may have no step yet, while the chunks of its first group are fetched.
  [[nodiscard]] bool is_open(const SegmentPointer& segment) const;
  void close_segment(const SegmentPointer& segment);
  /// True if `segment` is not null, and is full or can give way to one with the newly selected partners.
  [[nodiscard]] bool is_closing_due(const SegmentPointer& segment) const;
  void handle_writable_disk();
  /// Gives `group` the data of the chunks that `segment` lacks. Returns false if it must wait for some.
  [[nodiscard]] bool supply_missing_chunks(RecordGroup& group, const ReplicatedSegment& segment);
  void fetch_missing_chunks(RecordGroup& group, const ChunkMap& missing_chunks);

  void handle_reply(NodeId source, const AppendReply& reply);
  /// After a replica has found a batch corrupt. Returns false if the unsynced groups of `segment` are intact here.
  [[nodiscard]] bool withdraw_modified_groups(const ReplicatedSegment& segment);
  /// Its groups that are not synced, or all with `rewrites_synced_groups`, are appended again.
  void abandon_segment(const SegmentPointer& segment, bool rewrites_synced_groups);
  void schedule_progress_check();
  void check_progress();
  /// True if `segment` waits for a stalled disk, and is due to be replaced by one on other disks.
  [[nodiscard]] bool can_avoid_stalled_replica(const ReplicatedSegment& segment) const;
  /// Sets or clears the pause reason once all flushed groups are appended.
  void update_shortage_pause();
  /// Returns true if the selector now has replacements for replicas of `segment` that are slow or do not answer.
  [[nodiscard]] bool demote_slow_replicas(const ReplicatedSegment& segment);
  void set_pause_reason(const std::string& reason);
  [[nodiscard]] std::uint64_t count_unsynced_bytes() const;

  StorageContext& context_;
  std::function<void()> on_progress_;
  ModifiedRecordHandler on_modified_record_;
  ReplicaSelector selector_;
  ChunkFetcher fetcher_;
  std::multimap<Step, RecordGroup> groups_;  ///< Only the last group of a step can be unflushed.
  std::uint64_t held_bytes_ = 0;             ///< The data_bytes of all groups.
  std::uint64_t durable_step_block_bytes_ = 0;
  std::vector<std::vector<PatchRecord>> durable_records_;  ///< Until free_durable_records reaches them.
  /// By sequence: the open segments, and those with the last committed step or a later one.
  std::map<std::uint64_t, SegmentPointer> segments_;
  /// The steps that --keep-every selects get their own segments, so that no segment ever needs compaction.
  SegmentPointer periodic_segment_;
  SegmentPointer rolling_segment_;
  std::map<Step, SegmentPointer> checkpoint_segments_;  ///< Each is deleted as soon as a later step is durable.
  std::size_t prune_rule_count_ = 0;
  std::uint64_t last_sequence_ = 0;
  /// Retention may have deleted the newest segment with a chunk, so the next fetch asks for every segment with it.
  bool has_fetch_failed_ = false;
  ChunkMap fetched_chunks_;
  std::atomic<std::uint64_t> chunk_generation_{0};
  /// Set from a shortage of disks until a group is synced, because a probe can pass although batches fail.
  bool is_short_of_disks_ = false;
  /// Stalled replicas are replaced at doubling intervals until a commit, so that a write to slow disks can end.
  Duration stall_backoff_{};
  TimePoint stall_replacement_time_;
  std::string pause_reason_;
  Timer progress_timer_;
  Timer free_timer_;
};

}  // namespace nudge
