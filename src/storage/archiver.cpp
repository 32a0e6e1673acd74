#include "storage/archiver.h"

#include <algorithm>
#include <bit>

#include "storage/join.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 1s;
constexpr std::uint32_t kMaxRetryFactor = 10;
constexpr std::uint32_t kFinalAttemptCount = 3;
constexpr std::uint32_t kFinalAttemptCountWithoutRecords = 30;
constexpr std::size_t kCommitsPerRead = 4096;

}  // namespace

Archiver::Archiver(StorageContext& context, const ReplicaStore& store, std::function<void()> on_step_archived)
    : context_(context),
      on_step_archived_(std::move(on_step_archived)),
      wave_(context.messenger, context.tree,
            [&context, &store](const ArchiveRequest& request, auto callback) {
              write_archive_part(context, store, request, callback);
            }),
      retry_timer_(context.platform.clock, [this] { archive_due_step(); }) {}

void Archiver::on_view() {
  archived_step_ = handled_step_ = context_.retention.get_target_state().archived;
  current_step_ = {};
  manifest_ = {};
  skipped_step_error_.clear();
  retry_timer_.cancel();
  is_busy_ = context_.is_root() && context_.archive != nullptr;
  if (context_.is_root() && context_.control.get_status().state != RunState::kFailed &&
      context_.control.get_variables().contains(kArchiveFailureVariable)) {
    context_.control.set_variable(kArchiveFailureVariable, "", context_.view->get_epoch());
  }
  if (is_busy_) claim_directory([this] { finish_step(); });
}

void Archiver::archive_due_step() {
  if (!context_.is_root() || context_.archive == nullptr || is_busy_) return;
  const bool has_ended = context_.has_run_ended();
  if (retry_timer_.is_pending() && (!has_ended || final_failure_count_ > 0)) return;
  const Step committed_step = context_.committed_step;
  while (handled_step_ + 1 < committed_step && !context_.retention.is_periodic(handled_step_ + 1))
    ++handled_step_.value;
  if (handled_step_ >= committed_step) {
    if (!skipped_step_error_.empty()) abandon_archive(std::exchange(skipped_step_error_, {}));
    return;
  }
  if (!has_ended && !context_.retention.is_periodic(handled_step_ + 1)) return;

  is_busy_ = true;
  retry_timer_.cancel();
  current_step_ = handled_step_ + 1;
  manifest_ = {.run_identity = context_.control.get_run_identity(),
               .variables = select_archived_variables(context_.control.get_variables(), {})};
  claim_directory([this] {
    read_manifest_file(format_manifest_name(archived_step_), [this](const std::optional<ArchiveManifest>& previous) {
      collect_commits(previous ? archived_step_ + 1 : Step{1});
    });
  });
}

void Archiver::read_manifest_file(const std::string& name,
                                  std::function<void(std::optional<ArchiveManifest>)> callback) {
  const auto on_read = [this, name, callback = std::move(callback)](std::error_code error, const Buffer& file) {
    if (error == std::errc::no_such_file_or_directory) return callback(std::nullopt);
    if (error) return fail_attempt(fmt::format("cannot read {}: {}", name, error.message()));
    std::optional<ArchiveManifest> manifest;
    try {
      manifest = decode_manifest(name, file);
    } catch (const Error& decode_error) {
      context_.log(LogLevel::kWarning, "{}", decode_error.what());
    }
    callback(std::move(manifest));
  };
  context_.archive->read(name, 0, kMaxManifestBytes, context_.bind_to_epoch(on_read));
}

void Archiver::write_manifest_file(const std::string& name, const ArchiveManifest& manifest,
                                   std::function<void()> callback) {
  const auto on_written = [this, name, callback = std::move(callback)](std::error_code error) {
    if (error) return fail_attempt(fmt::format("cannot write {}: {}", name, error.message()));
    read_manifest_file(name, [this, name, callback](const std::optional<ArchiveManifest>& written) {
      written ? callback() : fail_attempt(fmt::format("{} is unreadable after it was written", name));
    });
  };
  context_.archive->replace(name, encode_manifest(manifest), context_.bind_to_epoch(on_written));
}

void Archiver::claim_directory(std::function<void()> callback) {
  read_manifest_file(kArchiveIdentityName, [this, callback = std::move(callback)](const auto& owner) {
    const RunIdentity& identity = context_.control.get_run_identity();
    if (!owner) return write_manifest_file(kArchiveIdentityName, {identity}, callback);
    if (owner->run_identity == identity) return callback();
    abandon_archive(fmt::format("the --archive directory belongs to another run: {}",
                                describe_identity_difference(owner->run_identity, identity)));
  });
}

void Archiver::collect_commits(Step first_step) {
  const auto on_commits = [this](std::vector<CommitRecord> commits) {
    if (commits.empty()) return fail_attempt("this node has not received the commit history yet");
    for (CommitRecord& commit : commits) {
      // With --commit-interval, a multiple of --keep-every may not be a committed step.
      if (commit.step > current_step_) {
        handled_step_ = current_step_;
        return finish_step();
      }
      manifest_.commits.push_back(std::move(commit));
      if (manifest_.commits.back().step == current_step_) return write_parts(false);
    }
    collect_commits(manifest_.commits.back().step + 1);
  };
  context_.control.read_commits(first_step, kCommitsPerRead, context_.bind_to_epoch(on_commits));
}

void Archiver::write_parts(bool includes_all_copies) {
  wave_.start_wave({current_step_, includes_all_copies}, [this, includes_all_copies](ArchiveResult result) {
    manifest_.parts = std::move(result.parts);
    if (!result.error.empty()) return fail_attempt(result.error);
    result.tally.matches_commit(manifest_.commits.back()) ? check_parts_visible()
                                                          : check_distinct_records(includes_all_copies);
  });
}

void Archiver::check_parts_visible() {
  const auto error = std::make_shared<std::string>();
  const auto join = create_join(manifest_.parts.size(), context_.bind_to_epoch([this, error] {
    error->empty() ? publish_manifest() : fail_attempt(*error);
  }));
  for (const ArchivePart& part : manifest_.parts) {
    context_.archive->read(part.file_name, 0, kBatchHeaderBytes,
                           [error, join, name = part.file_name](std::error_code, const Buffer& bytes) {
                             if (!decode_batch_header({bytes}))
                               *error = fmt::format("{} is not visible to all nodes", name);
                             join();
                           });
  }
}

void Archiver::check_distinct_records(bool includes_all_copies) {
  const auto on_catalog = [this, includes_all_copies](const CatalogPointer& catalog) {
    RecordTally tally;
    for (const ListedRecord& record : catalog->list_records()) tally.add_record(record);
    if (tally.matches_commit(manifest_.commits.back())) return publish_manifest();
    if (includes_all_copies)
      return fail_attempt(describe_loss(manifest_.commits.back(), list_summaries(catalog->list_records()), {}), true);
    delete_parts();
    write_parts(true);
  };
  StepCatalog::load_catalog(
      std::make_shared<StepCatalog>(current_step_, select_parts(manifest_, kAllPatches),
                                    create_async_read_function(*context_.archive), [](const SegmentId&) {}),
      context_.bind_to_epoch(on_catalog));
}

void Archiver::publish_manifest() {
  // From here on the parts are never deleted: a write that reports an error may still have taken effect.
  write_manifest_file(format_manifest_name(current_step_), std::exchange(manifest_, {}), [this] {
    context_.log(LogLevel::kInfo, "archived step {}", current_step_);
    handled_step_ = current_step_;
    if (skipped_step_error_.empty()) archived_step_ = current_step_;
    on_step_archived_();
    finish_step();
  });
}

void Archiver::delete_parts() {
  for (const ArchivePart& part : std::exchange(manifest_.parts, {})) {
    context_.archive->remove(part.file_name, [](std::error_code) {});
  }
}

void Archiver::fail_attempt(const std::string& error, bool awaits_nodes) {
  delete_parts();
  const std::string message =
      current_step_ == Step{}
          ? fmt::format("the --archive directory is unusable: {}", error)
          : fmt::format("cannot archive step {}: {}. It stays on the nodes' disks.", current_step_, error);
  if (std::has_single_bit(++failure_count_)) context_.log(LogLevel::kWarning, "{}", message);
  is_busy_ = false;
  const bool has_ended = context_.has_run_ended();
  const std::uint32_t max_attempt_count = awaits_nodes ? kFinalAttemptCountWithoutRecords : kFinalAttemptCount;
  if (has_ended && current_step_ != Step{} && ++final_failure_count_ >= max_attempt_count) {
    // The last step matters most, because the next invocation resumes from it.
    if (skipped_step_error_.empty()) skipped_step_error_ = message;
    handled_step_ = std::max(current_step_, context_.committed_step - 1);
    return finish_step();
  }
  retry_timer_.start(kRetryInterval * (has_ended ? 1 : std::min(failure_count_, kMaxRetryFactor)));
}

void Archiver::abandon_archive(const std::string& reason) {
  // A run that has failed already keeps its reason.
  context_.log(LogLevel::kError, "{}", reason);
  context_.control.report_archive_failure(reason);
  context_.control.set_variable(kArchiveFailureVariable, "true", context_.view->get_epoch());
}

void Archiver::finish_step() {
  is_busy_ = false;
  failure_count_ = final_failure_count_ = 0;
  manifest_ = {};
  archive_due_step();
}

}  // namespace nudge
