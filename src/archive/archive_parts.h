// The operations on the part files of one step.
#pragma once

#include "archive/archive_format.h"
#include "platform/clock.h"
#include "storage/record_tally.h"

namespace nudge {

/// Per node, while the run goes on. Its inverse is also the time that compression may spend to save an archived byte.
inline constexpr double kPartWriteBytesPerSecond = 32 << 20;

/// How thoroughly an archived step is inspected.
enum class InspectionDepth : std::uint8_t {
  kSample,    ///< The manifest is intact, and a few random parts have their size. Recalls no part from tape.
  kMetadata,  ///< The same for every part.
  kSizes,     ///< The manifest is intact and has the committed digest, and every part has its full size.
  kContents,  ///< Also, every byte of every part is intact.
};
/// `defect` is empty if the check has passed.
using DefectCallback = std::function<void(const std::string& defect)>;
using NodeErrors = std::map<NodeId, std::string>;

struct PartExtent {
  SegmentId segment;
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(segment, size_bytes)
};
[[nodiscard]] std::vector<PartExtent> list_part_extents(const std::vector<ArchivePart>& parts);

/// The references must outlive the transfer.
struct PartTransfer {
  Clock& clock;
  Disk& archive;
  Step step;
  /// Asked between batches, as is the next.
  std::function<bool()> is_cancelled = [] { return false; };
  std::function<bool()> is_rate_limited = [] { return false; };
  std::function<BlockLayout(BlockId)> get_block_layout = [](BlockId) { return BlockLayout{}; };
};

struct WrittenPart {
  ArchivePart part;   ///< Has no file if `tally` is empty.
  RecordTally tally;  ///< Of the records that were intact in the catalog.
  std::string error;
};

/// Writes the records of `catalog` as the part `segment`, and reads every batch back. Deletes the part after an error
/// or a cancellation.
void write_part(PartTransfer transfer, const SegmentId& segment, CatalogPointer catalog,
                std::function<void(WrittenPart)> callback);
/// Checks every byte of `parts`. A cancellation is a defect.
void verify_parts(PartTransfer transfer, std::vector<PartExtent> parts, DefectCallback callback);

/// Passes the parts that are unreadable or truncated, by writer.
void find_missing_parts(Disk& archive, const std::vector<ArchivePart>& parts, InspectionDepth depth,
                        const std::function<void(const NodeErrors&)>& callback);
[[nodiscard]] RecordTally tally_records(const StepCatalog& catalog);
/// `parts` may have a record more than once. Passes an empty `loss` if they are the whole step of `commit`. After a
/// `read_error`, the loss may be only apparent.
void find_missing_records(Disk& archive, const CommitRecord& commit, std::vector<ArchivePart> parts,
                          const std::function<void(const std::string& loss, const std::string& read_error)>& callback);
/// Ignores errors: a part that no manifest names is never read.
void delete_parts(Disk& archive, const std::vector<ArchivePart>& parts);
/// After the write of the manifest `name` has failed with `error`: deletes its `parts`, unless it is in place or may
/// still be. Otherwise each retry would leave a copy of them.
void delete_parts_of_failed_write(Disk& archive, const std::string& name, std::error_code error,
                                  const std::vector<ArchivePart>& parts, const std::function<void()>& callback);

}  // namespace nudge
