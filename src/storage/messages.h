// The messages that more than one part of storage handles, and the indices of all storage messages.
#pragma once

#include <string>
#include <vector>

#include "consensus/run_key.h"
#include "storage/step_catalog.h"

namespace nudge {

enum class StorageMessage : std::uint8_t {
  kAppendBatches,
  kAppendReply,
  kRepairReply,
  kProbeDisk,
  kProbeReply,
  kReadExtent,
  kExtentReply,
  kStepReport,
  kListRecords,
  kListReply,
  kReadRecords,
  kRecordsReply,
  kAuditRequest,
  kInventory,
  kInventoryReply,
  kCopySegment,
  kInventoryRequest,
  kInventoryWaveReply,
  kEvaluationRequest,
  kEvaluationWaveReply,
  kArchiveRequest,
  kArchiveWaveReply,
  kArchiveFileRequest,
  kArchiveFileReply,
  kPeerArchiveRequest,
  kPeerArchiveReply,
  kListingRequest,
  kListingWaveReply,
  kLookupRequest,
  kLookupReply,
  kForwardedIds,
  kScrubRequest,
  kScrubWaveReply,
  kDiscardSegment,
  kDiskForecast,
  kFinalProbeRequest,
  kFinalProbeWaveReply,
  kDeleteCompactedSegment,
  kFindRecord,
  kFindRecordReply,
};

[[nodiscard]] constexpr MessageTraits create_traits(StorageMessage index, Lane lane = Lane::kControl,
                                                    MessageScope scope = MessageScope::kEpoch) {
  return {Protocol::kStorage, static_cast<std::uint8_t>(index), lane, scope};
}

/// False if `name`, from a peer's request, could leave the directory in which it is opened.
[[nodiscard]] inline bool is_relative_file_name(const std::string& name) {
  return !name.starts_with('/') && name.find("..") == std::string::npos;
}

/// A chain that is encoded as one Buffer, and decoded without a copy.
struct ByteString {
  BufferChain pieces;

  void save(Encoder& encoder) const {
    encoder(static_cast<std::uint64_t>(get_size_bytes(pieces)));
    for (const Buffer& piece : pieces) encoder.write_buffer(piece);
  }
  void load(Decoder& decoder) {
    std::uint64_t size_bytes = 0;
    decoder(size_bytes);
    pieces = decoder.read_chain(size_bytes);
  }
};

/// Idempotent. Each batch is answered by AppendReply, or by RepairReply if it is a repair.
struct AppendBatches {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kAppendBatches, Lane::kBulk);
  std::optional<Step> repaired_step;  ///< For a repair: the newest saved step that the complete copy will have.
  ByteString batches;  ///< Concatenated, and the last field, so that the transport delivers them page-aligned.
  NUDGE_FIELDS(repaired_step, batches)
};

struct AppendReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kAppendReply);
  SegmentId segment;
  std::uint64_t end_offset = 0;
  bool is_stored = false;   ///< Everything before end_offset is synced, and none of it is known to be corrupt.
  std::string disk_error;   ///< Set if the disk is full or failing.
  bool is_corrupt = false;  ///< The batch does not match its hashes, as disk_error says.
  bool is_stalled = false;  ///< The disk hangs. A second reply follows if the write ends.
  std::uint64_t free_bytes = 0;
  NUDGE_FIELDS(segment, end_offset, is_stored, disk_error, is_corrupt, is_stalled, free_bytes)
};

/// From the writer of an abandoned segment on which no commit can depend. It has the lane of the batches, to follow
/// them.
struct DiscardSegment {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kDiscardSegment, Lane::kBulk);
  std::uint64_t sequence = 0;
  NUDGE_FIELDS(sequence)
};

struct RepairReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kRepairReply);
  bool is_stored = false;
  NUDGE_FIELDS(is_stored)
};

/// Asks whether a disk that was full or failing can take `size_bytes` now.
struct ProbeDisk {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kProbeDisk);
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(size_bytes)
};

struct DiskProbeReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kProbeReply);
  std::string disk_error;
  NUDGE_FIELDS(disk_error)
};

struct ReadExtent {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kReadExtent);
  std::uint64_t request_id = 0;
  SegmentId segment;
  Extent extent;
  NUDGE_FIELDS(request_id, segment, extent)
};

struct ExtentReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kExtentReply, Lane::kBulk);
  std::uint64_t request_id = 0;
  Buffer bytes;  ///< Unverified.
  NUDGE_FIELDS(request_id, bytes)
};

struct ListRecords {
  static constexpr MessageTraits kTraits =
      create_traits(StorageMessage::kListRecords, Lane::kControl, MessageScope::kAlways);
  std::uint64_t request_id = 0;
  Step step;
  bool needs_member_addresses = false;
  RunTag run;                    ///< A node of another run sends an empty reply.
  std::uint8_t reset_count = 0;  ///< See kMaxReadResetCount.
  NUDGE_FIELDS(request_id, step, needs_member_addresses, run, reset_count)
};

struct ListReply {
  static constexpr MessageTraits kTraits =
      create_traits(StorageMessage::kListReply, Lane::kBulk, MessageScope::kAlways);
  std::uint64_t request_id = 0;
  std::optional<std::string> drop_reason;
  std::vector<ListedRecord> records;
  std::vector<Address> member_addresses;
  NUDGE_FIELDS(request_id, drop_reason, records, member_addresses)
};

struct ReadRecords {
  static constexpr MessageTraits kTraits =
      create_traits(StorageMessage::kReadRecords, Lane::kControl, MessageScope::kAlways);
  std::uint64_t request_id = 0;
  Step step;
  std::vector<PatchId> patches;
  std::vector<BlockId> blocks;   ///< See RecordSelection.
  std::uint8_t reset_count = 0;  ///< See kMaxReadResetCount.
  NUDGE_FIELDS(request_id, step, patches, blocks, reset_count)
};

struct RecordsReply {
  static constexpr MessageTraits kTraits =
      create_traits(StorageMessage::kRecordsReply, Lane::kBulk, MessageScope::kAlways);
  std::uint64_t request_id = 0;
  std::optional<std::string> drop_reason;
  std::vector<PatchRecord> records;  ///< Those that are intact, verified.
  bool is_partial = false;           ///< More replies follow. Without records, it is a keepalive, also for ListRecords.
  NUDGE_FIELDS(request_id, drop_reason, records, is_partial)
};

/// A client repeats its requests until the link to a node has been reset this often since that node's last record.
inline constexpr std::uint8_t kMaxReadResetCount = 8;
/// Counted for each record of a read in addition to its blocks.
inline constexpr std::uint64_t kRecordOverheadBytes = 1024;

}  // namespace nudge
