// Assembles a step in the archive from the disks of stopped nodes, each of which holds only some of its records.
#pragma once

#include "archive/archive_source.h"

namespace nudge {

/// A *contribution* is a manifest with one part, which has the records of one segment. Its name is derived from those
/// records, so the 3 holders of a segment write it once. The nodes may run in any order and at any time: the last one
/// sees all contributions. After an error, `on_error` is called in place of a method's `callback`.
class Contributions {
 public:
  using PartWriteFunction = std::function<void(Step, CatalogPointer, const std::function<void(WrittenPart)>&)>;

  /// `write_part` passes no error: it calls `on_error` too. The references must stay valid.
  Contributions(Disk& archive, ArchiveSource& source, PartWriteFunction write_part, ArchiveErrorHandler on_error)
      : archive_(archive), source_(source), write_part_(std::move(write_part)), on_error_(std::move(on_error)) {}

  /// Writes the contribution of each of `segments` that the archive lacks.
  void add_segments(Step step, std::vector<CatalogPointer> segments, std::function<void()> callback);
  /// After add_segments. Passes the parts of all contributions, or nothing if those lack records of the step.
  void collect_parts(const CommitRecord& commit, const std::function<void(std::optional<StepParts>)>& callback);

 private:
  struct LoadedContribution {
    std::optional<ArchivePart> part;  ///< Nothing if a file is absent, truncated, corrupt, or of another run.
    bool is_absent = false;           ///< The contribution itself.
    std::string read_error;
  };

  void add_next_segment();
  void write_contribution(const WrittenPart& written);
  /// An outage may have left one of the two files in the mount point.
  void confirm_contribution(const std::string& name, const ArchivePart& own_part, bool is_replaced);
  void load_contribution(const std::string& name, const std::function<void(const LoadedContribution&)>& callback);
  void combine_contributions(const CommitRecord& commit, const std::vector<std::string>& names,
                             const std::function<void(std::optional<StepParts>)>& callback);
  [[nodiscard]] BufferChain encode_contribution(const ArchivePart& part) const;

  Disk& archive_;
  ArchiveSource& source_;
  PartWriteFunction write_part_;
  ArchiveErrorHandler on_error_;

  // Of the last add_segments.
  Step step_;
  std::vector<CatalogPointer> segments_;
  std::size_t next_index_ = 0;
  std::vector<std::string> own_names_;  ///< Of the contributions that have the records of `segments_`.
  std::function<void()> on_added_;
};

}  // namespace nudge
