#include "archive/archive_writer.h"

#include <algorithm>

#include "archive/archive_files.h"
#include "archive/archive_outcome.h"
#include "archive/archive_owner.h"
#include "consensus/resume_point.h"

namespace nudge {
namespace {

constexpr std::size_t kSampledPartCount = 8;
constexpr std::size_t kManifestCommitsPerRead = 4096;

}  // namespace

void ArchiveWriter::read_commits(Step first_step, std::size_t max_count,
                                 const std::function<void(std::vector<CommitRecord>)>& callback) {
  source_.read_commits(first_step, max_count, [=, this](std::vector<CommitRecord> commits) {
    if (!commits.empty()) return callback(std::move(commits));
    fail_write({fmt::format("this node lacks the commit history from step {} on, or cannot read it", first_step)});
  });
}

void ArchiveWriter::load_manifest(Step step, const std::function<void(ArchiveManifest, const std::string&)>& callback) {
  const std::string name = format_manifest_name(step);
  archive_.read(name, 0, kMaxManifestBytes, [=, this](std::error_code error, const Buffer& file) {
    if (error) return callback({}, describe_read_error(name, error));
    ArchiveManifest manifest;
    try {
      manifest = decode_manifest(name, file);
    } catch (const Error& decode_error) {
      return callback({}, decode_error.what());
    }
    const ArchiveSourceState state = source_.get_state();
    if (manifest.commits.empty() || manifest.commits.back().step != step ||
        !describe_owner_difference(manifest, create_run_key(state.identity, state.variables)).empty()) {
      return callback({}, name + " is of another run or step");
    }
    callback(std::move(manifest), "");
  });
}

void ArchiveWriter::inspect_step(Step step, InspectionDepth depth, const DefectCallback& callback) {
  load_manifest(step, [=, this](const ArchiveManifest& manifest, const std::string& defect) {
    if (!defect.empty()) return callback(defect);
    if (depth <= InspectionDepth::kMetadata) return inspect_parts(step, manifest.parts, depth, callback);
    const auto on_commits = [=, this](const std::vector<CommitRecord>& commits) {
      const std::string difference =
          commits.empty() ? "" : describe_digest_difference(manifest.commits.back(), commits.front());
      difference.empty() ? inspect_parts(step, manifest.parts, depth, callback)
                         : callback(describe_foreign_archive(difference));
    };
    if (depth == InspectionDepth::kContents) return read_commits(step, 1, on_commits);
    // An audit inspects several steps at once, so none of them may call on_error_.
    source_.read_commits(step, 1, on_commits);
  });
}

void ArchiveWriter::inspect_parts(Step step, std::vector<ArchivePart> parts, InspectionDepth depth,
                                  const DefectCallback& callback) {
  if (depth == InspectionDepth::kContents) return source_.verify_parts(step, list_part_extents(parts), callback);
  if (depth == InspectionDepth::kSample && parts.size() > kSampledPartCount) {
    const auto first_index = static_cast<std::ptrdiff_t>(environment_.generate_random() % parts.size());
    std::ranges::rotate(parts, parts.begin() + first_index);
    parts.resize(kSampledPartCount);
  }
  find_missing_parts(archive_, parts, depth,
                     [callback](const NodeErrors& errors) { callback(errors.empty() ? "" : errors.begin()->second); });
}

void ArchiveWriter::inspect_current_step(InspectionDepth depth, const DefectCallback& callback) {
  source_.validate_directory([=, this] { inspect_step(step_, depth, callback); });
}

void ArchiveWriter::store_step(Step step, StepSet kept_steps, InspectionDepth depth,
                               std::function<void(bool)> callback) {
  NUDGE_CHECK(kept_steps.contains(step));
  step_ = step;
  kept_steps_ = std::move(kept_steps);
  kept_steps_.erase_after(step);
  manifest_ = {.run_identity = source_.get_state().identity};
  on_stored_ = std::move(callback);
  inspect_current_step(depth, [this](const std::string& defect) {
    if (defect.empty() || source_.get_state().retention.is_pruned(step_)) return std::exchange(on_stored_, {})(false);
    write_parts();
  });
}

void ArchiveWriter::write_parts() {
  read_commits(step_, 1, [this](std::vector<CommitRecord> commits) {
    manifest_.commits = std::move(commits);
    check_existing_manifest([this](bool /*has_manifest*/) {
      source_.write_parts(manifest_.commits.back(), [this](StepParts result) {
        manifest_.parts = std::move(result.parts);
        are_parts_shared_ = result.are_shared;
        manifest_.commits.clear();
        copy_earlier_commits(kept_steps_.find_floor(step_ - 1));
      });
    });
  });
}

void ArchiveWriter::check_existing_manifest(const std::function<void(bool)>& callback) {
  const std::string name = format_manifest_name(step_);
  archive_.read(name, 0, kMaxManifestBytes, [=, this](std::error_code error, const Buffer& file) {
    if (error && error != std::errc::no_such_file_or_directory) return fail_write({describe_read_error(name, error)});
    const ArchiveSourceState state = source_.get_state();
    manifest_.variables = select_archived_variables(state.variables, kept_steps_, state.final_step);
    const std::string conflict = error ? "" : describe_replacement_conflict(file, manifest_);
    conflict.empty() ? callback(!error)
                     : fail_write({describe_foreign_archive(conflict), ArchiveError::Kind::kForeignRun});
  });
}

/// An unreadable manifest only makes this one longer.
void ArchiveWriter::copy_earlier_commits(Step previous_step) {
  if (previous_step == Step{}) return collect_commits({1});
  load_manifest(previous_step, [=, this](const ArchiveManifest& previous, const std::string& defect) {
    if (!defect.empty()) return copy_earlier_commits(kept_steps_.find_floor(previous_step - 1));
    manifest_.commits = select_repeated_commits(previous, kept_steps_);
    collect_commits(previous_step + 1);
  });
}

void ArchiveWriter::collect_commits(Step first_step) {
  const std::size_t max_count = std::min(kManifestCommitsPerRead, step_.value - first_step.value + 1);
  read_commits(first_step, max_count, [this](std::vector<CommitRecord> commits) {
    for (CommitRecord& commit : commits) {
      if (commit.step > step_) return fail_write({fmt::format("the commit history lacks step {}", step_)});
      if (manifest_.commits.emplace_back(std::move(commit)).step == step_) return check_newest_step();
    }
    collect_commits(manifest_.commits.back().step + 1);
  });
}

void ArchiveWriter::check_newest_step() {
  const TimePoint now = environment_.clock.get_time();
  if (now < listing_expiry_time_) return publish_manifest();
  find_newest_step(archive_, [this, now](const NewestStepListing& listing) {
    if (!listing.error.empty()) return fail_write({listing.error});
    const Step committed_step = source_.get_state().committed_step;
    if (listing.step <= committed_step) {
      listing_expiry_time_ = now + timeouts_.listing_lifetime_per_entry * listing.entry_count;
      return publish_manifest();
    }
    const ArchiveError error{fmt::format("this cluster has committed step {}, but the --archive directory has step {}: "
                                         "another job has continued the run. Resume with a new --data-dir",
                                         committed_step, listing.step),
                             ArchiveError::Kind::kForeignRun};
    source_.confirm_committed_step([this, error] { fail_write(error); });
  });
}

void ArchiveWriter::publish_manifest() {
  // Another writer may have published the step while the parts were written.
  check_existing_manifest([this](bool has_manifest) { has_manifest ? replace_damaged_step() : write_manifest(true); });
}

void ArchiveWriter::replace_damaged_step() {
  inspect_step(step_, InspectionDepth::kContents, [this](const std::string& defect) {
    if (!defect.empty()) return write_manifest(false);
    delete_unpublished_parts();
    confirm_write();
  });
}

void ArchiveWriter::write_manifest(bool is_exclusive) {
  // A write that has timed out, or whose epoch has ended, may still take effect, so fail_write must not see the parts.
  const ArchiveManifest manifest = std::exchange(manifest_, {});
  const std::string name = format_manifest_name(step_);
  const std::vector<ArchivePart> own_parts = are_parts_shared_ ? std::vector<ArchivePart>{} : manifest.parts;
  const auto on_result = [=, this](std::error_code error) {
    // With file_exists, another writer has published the step since the check.
    if (!error || error == std::errc::file_exists) return confirm_write();
    delete_parts_of_failed_write(archive_, name, error, own_parts,
                                 [=, this] { fail_write({describe_write_error(name, error)}); });
  };
  is_exclusive ? archive_.create_exclusively(name, encode_manifest(manifest), on_result)
               : archive_.replace(name, encode_manifest(manifest), on_result);
}

void ArchiveWriter::confirm_write() {
  inspect_current_step(InspectionDepth::kSizes, [this](const std::string& defect) {
    defect.empty() ? std::exchange(on_stored_, {})(true) : fail_write({defect});
  });
}

void ArchiveWriter::delete_unpublished_parts() {
  const std::vector<ArchivePart> parts = std::exchange(manifest_.parts, {});
  if (!are_parts_shared_) delete_parts(archive_, parts);
}

void ArchiveWriter::fail_write(const ArchiveError& error) {
  delete_unpublished_parts();
  on_error_(error);
}

bool ArchiveWriter::is_superseded_by(const Buffer& outcome_file) const {
  const ArchiveSourceState state = source_.get_state();
  const OutcomeOrigin other = decode_outcome_file(state.identity, outcome_file).value_or(OutcomeFile{}).origin;
  return state.is_stopped && other.run_id != RunId{} && other.run_id != state.run_id &&
         other.start_step >= state.committed_step;
}

void ArchiveWriter::write_outcome(const RunStatus& status, const std::function<void()>& callback) {
  const ArchiveSourceState state = source_.get_state();
  OutcomeFile own{.outcome = {.final_step = state.final_step},
                  .origin = {state.run_id, find_resume_point(state.variables).value_or(ResumePoint{}).committed_step}};
  if (status.state == RunState::kFinished || status.state == RunState::kFailed)
    own.outcome = {state.committed_step, state.final_step, status.state == RunState::kFailed, status.reason};
  const Buffer content = flatten_chain(encode_outcome_file(state.identity, own));
  archive_.read(kArchiveOutcomeName, 0, kMaxOutcomeFileBytes,
                [=, this](std::error_code read_error, const Buffer& file) {
                  if (!read_error && (file == content || is_superseded_by(file))) return callback();
                  archive_.replace(kArchiveOutcomeName, {content}, [this, callback](std::error_code error) {
                    if (error) environment_.log_warning(describe_write_error(kArchiveOutcomeName, error));
                    callback();
                  });
                });
}

}  // namespace nudge
