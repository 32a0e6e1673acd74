// What the ArchiveWriter needs of a run. A running cluster provides it, and so do the disks of stopped nodes.
#pragma once

#include "archive/archive_parts.h"

namespace nudge {

struct ArchiveError {
  enum class Kind : std::uint8_t {
    kUnavailable,     ///< Concerns the whole directory, and may end.
    kMissingRecords,  ///< The nodes lack records of one step.
    kForeignRun,
  };
  std::string message;
  Kind kind = Kind::kUnavailable;
};

using ArchiveErrorHandler = std::function<void(const ArchiveError&)>;

/// What a writer needs of its process, which may no longer be a node.
struct ArchiveEnvironment {
  Clock& clock;
  std::function<std::uint64_t()> generate_random;
  std::function<void(const std::string&)> log_warning;
};

/// `platform.process` must outlive the result.
[[nodiscard]] inline ArchiveEnvironment create_archive_environment(const Platform& platform) {
  return {platform.clock, std::bind_front(&Process::generate_random, &platform.process),
          std::bind_front(&Process::log, &platform.process, LogLevel::kWarning)};
}

/// The state of the log. The references are valid until the caller returns to the event loop.
struct ArchiveSourceState {
  const RunIdentity& identity;
  const Variables& variables;
  const RetentionState& retention;
  Step committed_step;
  Step final_step;
  RunId run_id;
  bool is_stopped = false;  ///< The state is from disks, which a later job may have left behind.
};

/// Together, they have every record of one step.
struct StepParts {
  std::vector<ArchivePart> parts;
  bool are_shared = false;  ///< Another writer may publish them too, so none may be deleted.
};

/// After an error, a method calls the ArchiveErrorHandler that it shares with the writer, in place of its `callback`.
class ArchiveSource {
 public:
  virtual ~ArchiveSource() = default;

  [[nodiscard]] virtual ArchiveSourceState get_state() const = 0;
  /// As ControlPlane::read_commits. Never calls the error handler.
  virtual void read_commits(Step first_step, std::size_t max_count,
                            const std::function<void(std::vector<CommitRecord>)>& callback) = 0;
  /// Checks that the directory which is mounted now is the run's archive.
  virtual void validate_directory(const std::function<void()>& callback) = 0;
  /// Puts all records of the step of `commit` into the archive.
  virtual void write_parts(const CommitRecord& commit, const std::function<void(StepParts)>& callback) = 0;
  /// Checks every byte of `parts`.
  virtual void verify_parts(Step step, std::vector<PartExtent> parts, const DefectCallback& callback) = 0;
  /// Does not call back if this run itself may have committed, and archived, steps after those of get_state.
  virtual void confirm_committed_step(const std::function<void()>& callback) = 0;
};

}  // namespace nudge
