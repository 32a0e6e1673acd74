#include "archive/archive_steps.h"

#include <algorithm>

#include "archive/archive_owner.h"
#include "storage/join.h"

namespace nudge {
namespace {

constexpr std::size_t kSampledPartCount = 8;
constexpr std::size_t kManifestCommitsPerRead = 4096;

void append_node_ids(const NodeErrors& errors, std::vector<NodeId>& ids) {
  for (const auto& [id, error] : errors) ids.push_back(id);
}

}  // namespace

void ArchiveSteps::read_commits(Step first_step, std::size_t max_count,
                                const std::function<void(std::vector<CommitRecord>)>& callback) {
  const auto on_commits = [this, callback](std::vector<CommitRecord> commits) {
    commits.empty() ? on_error_({"this node has not received the commit history yet"}) : callback(std::move(commits));
  };
  context_.control.read_commits(first_step, max_count, context_.bind_to_epoch(on_commits));
}

void ArchiveSteps::load_manifest(Step step, const std::function<void(ArchiveManifest, const std::string&)>& callback) {
  const std::string name = format_manifest_name(step);
  mounts_.read_file(name, 0, kMaxManifestBytes, [=, this](std::error_code error, const Buffer& file) {
    if (error) return callback({}, fmt::format("cannot read {}: {}", name, error.message()));
    ArchiveManifest manifest;
    try {
      manifest = decode_manifest(name, file);
    } catch (const Error& decode_error) {
      return callback({}, decode_error.what());
    }
    if (manifest.commits.empty() || manifest.commits.back().step != step ||
        !mounts_.describe_run_difference(manifest).empty()) {
      return callback({}, name + " is of another run or step");
    }
    callback(std::move(manifest), "");
  });
}

void ArchiveSteps::inspect_step(Step step, Depth depth, const DefectCallback& callback) {
  load_manifest(step, [=, this](const ArchiveManifest& manifest, const std::string& defect) {
    if (!defect.empty()) return callback(defect);
    if (depth <= Depth::kMetadata) return inspect_parts(step, manifest.parts, depth, callback);
    const auto on_commits = [=, this](const std::vector<CommitRecord>& commits) {
      const std::string difference =
          commits.empty() ? "" : describe_digest_difference(manifest.commits.back(), commits.front());
      difference.empty() ? inspect_parts(step, manifest.parts, depth, callback)
                         : callback(describe_foreign_archive(difference));
    };
    if (depth == Depth::kContents) return read_commits(step, 1, on_commits);
    // An audit inspects several steps at once, so none of them may call on_error_.
    context_.control.read_commits(step, 1, context_.bind_to_epoch(on_commits));
  });
}

void ArchiveSteps::inspect_parts(Step step, std::vector<ArchivePart> parts, Depth depth,
                                 const DefectCallback& callback) {
  if (depth == Depth::kSample && parts.size() > kSampledPartCount) {
    const auto first_index = static_cast<std::ptrdiff_t>(context_.platform.process.generate_random() % parts.size());
    std::ranges::rotate(parts, parts.begin() + first_index);
    parts.resize(kSampledPartCount);
  }
  if (depth != Depth::kContents) {
    return find_missing_parts(
        parts, depth, [callback](const NodeErrors& errors) { callback(errors.empty() ? "" : errors.begin()->second); });
  }
  ArchiveRequest request{ArchiveRequest::Kind::kVerifyParts, step};
  for (const ArchivePart& part : parts) request.parts.push_back({part.segment, part.get_size_bytes()});
  // The delegate has just read the manifest, so it can verify even if no mount is writable.
  append_node_ids(mounts_.get_failures(), request.excluded_nodes);
  std::erase(request.excluded_nodes, mounts_.get_delegate());
  verify_parts(request, kReplicaCount, callback);
}

void ArchiveSteps::find_missing_parts(const std::vector<ArchivePart>& parts, Depth depth,
                                      const std::function<void(const NodeErrors&)>& callback) {
  const auto errors = std::make_shared<NodeErrors>();
  const auto join = create_join(parts.size(), [errors, callback] { callback(*errors); });
  for (const ArchivePart& part : parts) {
    const std::uint64_t end_offset = part.get_size_bytes();
    const std::uint64_t size_bytes = depth <= Depth::kMetadata || end_offset == 0 ? 0 : 1;
    const auto on_read = [=, name = part.file_name, writer = part.segment.writer](std::error_code error,
                                                                                  const Buffer& bytes) {
      const bool is_truncated = error ? error == std::errc::invalid_seek : bytes.size() != size_bytes;
      if (error || is_truncated) {
        (*errors)[writer] = fmt::format("cannot read {}: {}", name, is_truncated ? "it is truncated" : error.message());
      }
      join();
    };
    mounts_.read_file(part.file_name, end_offset - size_bytes, size_bytes, on_read);
  }
}

void ArchiveSteps::verify_parts(const ArchiveRequest& request, std::size_t remaining_round_count,
                                const DefectCallback& callback) {
  const std::size_t member_count = context_.view->get_members().size();
  NUDGE_CHECK(request.excluded_nodes.size() < member_count);
  mounts_.run_request(request, [=, this](const ArchiveResult& result) {
    if (result.errors.empty()) return callback("");
    // The defect may be in those nodes' mounts, and not in the files.
    ArchiveRequest next_request = request;
    append_node_ids(result.errors, next_request.excluded_nodes);
    if (remaining_round_count == 1 || next_request.excluded_nodes.size() >= member_count) {
      return callback(result.errors.begin()->second);
    }
    verify_parts(next_request, remaining_round_count - 1, callback);
  });
}

void ArchiveSteps::write_step(Step step, StepSet kept_steps, std::function<void()> callback) {
  NUDGE_CHECK(kept_steps.contains(step));
  step_ = step;
  kept_steps_ = std::move(kept_steps);
  kept_steps_.erase_after(step);
  manifest_ = {.run_identity = context_.control.get_run_identity()};
  exclusion_count_ = 0;
  on_written_ = std::move(callback);
  copy_earlier_commits(kept_steps_.find_floor(step - 1));
}

void ArchiveSteps::copy_earlier_commits(Step previous_step) {
  if (previous_step == Step{}) return collect_commits({1});
  load_manifest(previous_step, [=, this](const ArchiveManifest& previous, const std::string& defect) {
    if (!defect.empty()) return copy_earlier_commits(kept_steps_.find_floor(previous_step - 1));
    manifest_.commits = select_repeated_commits(previous, kept_steps_);
    collect_commits(previous_step + 1);
  });
}

void ArchiveSteps::collect_commits(Step first_step) {
  const std::size_t max_count = std::min(kManifestCommitsPerRead, step_.value - first_step.value + 1);
  read_commits(first_step, max_count, [this](std::vector<CommitRecord> commits) {
    for (CommitRecord& commit : commits) {
      NUDGE_CHECK(commit.step <= step_);
      if (manifest_.commits.emplace_back(std::move(commit)).step == step_)
        return check_existing_manifest([this](bool /*has_manifest*/) { write_parts(false); });
    }
    collect_commits(manifest_.commits.back().step + 1);
  });
}

void ArchiveSteps::check_existing_manifest(const std::function<void(bool)>& callback) {
  const std::string name = format_manifest_name(step_);
  mounts_.read_file(name, 0, kMaxManifestBytes, [=, this](std::error_code error, const Buffer& file) {
    if (error && error != std::errc::no_such_file_or_directory) {
      return fail_write({fmt::format("cannot read {}: {}", name, error.message())});
    }
    manifest_.variables = select_archived_variables(context_.control.get_variables(), kept_steps_,
                                                    context_.control.get_settings().final_step);
    const std::string conflict = error ? "" : describe_replacement_conflict(file, manifest_);
    conflict.empty() ? callback(!error)
                     : fail_write({describe_foreign_archive(conflict), ArchiveError::Kind::kForeignRun});
  });
}

void ArchiveSteps::write_parts(bool includes_all_copies) {
  delete_parts();
  ArchiveRequest request{ArchiveRequest::Kind::kWritePart, step_, includes_all_copies};
  append_node_ids(mounts_.get_failures(), request.excluded_nodes);
  if (request.excluded_nodes.size() == context_.view->get_members().size()) {
    return fail_write({mounts_.describe_errors(mounts_.get_failures())});
  }
  mounts_.run_request(std::move(request), [=, this](ArchiveResult result) {
    manifest_.parts = std::move(result.parts);
    if (!result.errors.empty()) return exclude_writers(result.errors);
    const bool is_complete = result.tally.matches_commit(manifest_.commits.back());
    find_missing_parts(manifest_.parts, Depth::kSizes, [=, this](const NodeErrors& errors) {
      if (errors.empty()) return is_complete ? publish_manifest() : check_distinct_records(includes_all_copies);
      const bool sees_other_writer = std::ranges::any_of(manifest_.parts, [&](const ArchivePart& part) {
        return part.segment.writer != mounts_.get_delegate() && !errors.contains(part.segment.writer);
      });
      if (sees_other_writer) return exclude_writers(errors);
      fail_write({"the nodes do not share the directory: " + errors.begin()->second});
    });
  });
}

void ArchiveSteps::exclude_writers(const NodeErrors& errors) {
  mounts_.add_failures(errors);
  ++exclusion_count_ > kReplicaCount ? fail_write({mounts_.describe_errors(errors)}) : write_parts(false);
}

void ArchiveSteps::check_distinct_records(bool includes_all_copies) {
  const auto on_catalog = [this, includes_all_copies](const CatalogPointer& catalog) {
    RecordTally tally;
    for (const ListedRecord& record : catalog->list_records()) tally.add_record(record);
    if (tally.matches_commit(manifest_.commits.back())) return publish_manifest();
    if (!includes_all_copies) return write_parts(true);
    if (mounts_.get_failures().size() >= kReplicaCount)
      return fail_write({mounts_.describe_errors(mounts_.get_failures())});
    fail_write({describe_loss(manifest_.commits.back(), list_summaries(catalog->list_records()), {}),
                ArchiveError::Kind::kMissingRecords});
  };
  const auto read_part = [this](const std::string& name, std::uint64_t offset, std::uint64_t size_bytes, auto on_read) {
    mounts_.read_file(name, offset, size_bytes,
                      [on_read](std::error_code, Buffer bytes) { on_read(std::move(bytes)); });
  };
  StepCatalog::load_catalog(
      std::make_shared<StepCatalog>(step_, select_parts(manifest_, kAllPatches), read_part, [](const SegmentId&) {}),
      on_catalog);
}

void ArchiveSteps::publish_manifest() {
  mounts_.find_newest_step([this](std::error_code error, Step newest_step) {
    if (error) return fail_write({"cannot list the directory: " + error.message()});
    if (newest_step > context_.committed_step) return report_later_step(newest_step);
    // Another cluster may have published the step while the parts were written.
    check_existing_manifest(
        [this](bool has_manifest) { has_manifest ? replace_damaged_step() : write_manifest(true); });
  });
}

void ArchiveSteps::replace_damaged_step() {
  inspect_step(step_, Depth::kContents, [this](const std::string& defect) {
    if (!defect.empty()) return write_manifest(false);
    delete_parts();
    std::exchange(on_written_, {})();
  });
}

void ArchiveSteps::report_later_step(Step archived_step) {
  const ArchiveError error{fmt::format("this cluster has committed step {}, but the --archive directory has step {}: "
                                       "another job has continued the run. Resume with a new --data-dir",
                                       context_.committed_step, archived_step),
                           ArchiveError::Kind::kForeignRun};
  // The root of a later epoch may have archived that step. In that case the members do not answer this request.
  mounts_.run_request({ArchiveRequest::Kind::kProbeMount}, [this, error](const ArchiveResult&) { fail_write(error); });
}

void ArchiveSteps::write_manifest(bool is_exclusive) {
  const std::string name = format_manifest_name(step_);
  const auto on_result = [this, name](std::error_code error) {
    // Another job has published the step since the check. The caller inspects whichever manifest is there.
    if (error && error != std::errc::file_exists)
      return fail_write({fmt::format("cannot write {}: {}", name, error.message())});
    std::exchange(on_written_, {})();
  };
  // From here on the parts are never deleted: a write that has timed out, or whose epoch has ended, may still take
  // effect.
  mounts_.replace_file(name, encode_manifest(std::exchange(manifest_, {})), on_result, is_exclusive);
}

void ArchiveSteps::delete_parts() {
  for (const ArchivePart& part : std::exchange(manifest_.parts, {})) mounts_.remove_file(part.file_name);
}

void ArchiveSteps::fail_write(const ArchiveError& error) {
  delete_parts();
  on_error_(error);
}

}  // namespace nudge
