#include "archive/cluster_source.h"

#include <algorithm>

namespace nudge {
namespace {

void append_node_ids(const NodeErrors& errors, std::vector<NodeId>& ids) {
  for (const auto& [id, error] : errors) ids.push_back(id);
}

}  // namespace

ArchiveSourceState ClusterSource::get_state() const {
  const ControlPlane& control = context_.control;
  return {control.get_run_identity(), control.get_variables(),           context_.retention.get_target_state(),
          context_.committed_step,    control.get_settings().final_step, control.get_run_tag().run_id};
}

void ClusterSource::read_commits(Step first_step, std::size_t max_count,
                                 const std::function<void(std::vector<CommitRecord>)>& callback) {
  context_.control.read_commits(first_step, max_count, context_.bind_to_epoch(callback));
}

void ClusterSource::write_parts(const CommitRecord& commit, const std::function<void(StepParts)>& callback) {
  commit_ = commit;
  parts_.clear();
  exclusion_count_ = 0;
  on_written_ = callback;
  request_parts(false);
}

void ClusterSource::request_parts(bool includes_all_copies) {
  delete_parts(mounts_.get_disk(), std::exchange(parts_, {}));
  ArchiveRequest request{ArchiveRequest::Kind::kWritePart, commit_.step, includes_all_copies};
  append_node_ids(mounts_.get_failures(), request.excluded_nodes);
  if (request.excluded_nodes.size() == context_.view->get_members().size()) {
    return fail_write({mounts_.describe_errors(mounts_.get_failures())});
  }
  mounts_.run_request(std::move(request), [=, this](ArchiveResult result) {
    parts_ = std::move(result.parts);
    if (!result.errors.empty()) return exclude_writers(result.errors);
    const bool is_complete = result.tally.matches_commit(commit_);
    find_missing_parts(mounts_.get_disk(), parts_, InspectionDepth::kSizes, [=, this](const NodeErrors& errors) {
      if (errors.empty()) return is_complete ? finish_write() : check_distinct_records(includes_all_copies);
      const bool sees_other_writer = std::ranges::any_of(parts_, [&](const ArchivePart& part) {
        return part.segment.writer != mounts_.get_delegate() && !errors.contains(part.segment.writer);
      });
      if (sees_other_writer) return exclude_writers(errors);
      fail_write({"the nodes do not share the directory: " + errors.begin()->second});
    });
  });
}

void ClusterSource::exclude_writers(const NodeErrors& errors) {
  mounts_.add_failures(errors);
  ++exclusion_count_ > kReplicaCount ? fail_write({mounts_.describe_errors(errors)}) : request_parts(false);
}

void ClusterSource::check_distinct_records(bool includes_all_copies) {
  find_missing_records(mounts_.get_disk(), commit_, parts_,
                       [=, this](const std::string& loss, const std::string& read_error) {
                         if (loss.empty()) return finish_write();
                         if (!read_error.empty()) return fail_write({read_error});
                         if (!includes_all_copies) return request_parts(true);
                         if (mounts_.get_failures().size() >= kReplicaCount)
                           return fail_write({mounts_.describe_errors(mounts_.get_failures())});
                         fail_write({loss, ArchiveError::Kind::kMissingRecords});
                       });
}

void ClusterSource::finish_write() { std::exchange(on_written_, {})({std::exchange(parts_, {})}); }

void ClusterSource::fail_write(const ArchiveError& error) {
  delete_parts(mounts_.get_disk(), std::exchange(parts_, {}));
  on_error_(error);
}

void ClusterSource::verify_parts(Step step, std::vector<PartExtent> parts, const DefectCallback& callback) {
  ArchiveRequest request{.kind = ArchiveRequest::Kind::kVerifyParts, .step = step, .parts = std::move(parts)};
  // The delegate has just read the manifest, so it can verify even if no mount is writable.
  append_node_ids(mounts_.get_failures(), request.excluded_nodes);
  std::erase(request.excluded_nodes, mounts_.get_delegate());
  request_verification(request, kReplicaCount, callback);
}

void ClusterSource::request_verification(const ArchiveRequest& request, std::size_t remaining_round_count,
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
    request_verification(next_request, remaining_round_count - 1, callback);
  });
}

void ClusterSource::confirm_committed_step(const std::function<void()>& callback) {
  // If a later epoch has begun, the members do not answer this request.
  mounts_.run_request({ArchiveRequest::Kind::kProbeMount}, [callback](const ArchiveResult&) { callback(); });
}

}  // namespace nudge
