#include "archive/member_requests.h"

#include <algorithm>
#include <set>

namespace nudge {
namespace {

PartTransfer create_member_transfer(StorageContext& context, Step step) {
  return {.clock = context.platform.clock,
          .archive = *context.archive,
          .step = step,
          .is_cancelled = [&context, epoch = context.view->get_epoch()] { return context.view->get_epoch() != epoch; },
          // After the end of the run, no computation competes.
          .is_rate_limited = [&context] { return !context.has_run_ended(); },
          .get_block_layout = context.get_block_layout};
}

std::vector<SegmentFile> select_own_share(const StorageContext& context, const ReplicaStore& store,
                                          const ArchiveRequest& request) {
  std::set<DiskId> member_disks;
  for (const Member& member : context.view->get_members()) {
    if (!request.excludes(member.id)) member_disks.insert(member.disk);
  }
  const DiskId own_disk = context.control.get_disk_id();
  std::vector<SegmentFile> files;
  for (const auto& [id, segment] : store.get_segments()) {
    const ReplicaDisks& replicas = segment.get_replicas();
    const auto first = std::ranges::find_if(replicas, [&](DiskId disk) { return member_disks.contains(disk); });
    if (!request.includes_all_copies && first != replicas.end() && *first != own_disk) continue;
    if (auto file = select_step_batches(segment, request.step, own_disk)) files.push_back(std::move(*file));
  }
  return files;
}

}  // namespace

void ArchiveResult::merge_result(ArchiveResult other) {
  std::ranges::move(other.parts, std::back_inserter(parts));
  tally += other.tally;
  errors.merge(other.errors);
  std::ranges::copy(other.readers, std::back_inserter(readers));
  has_lost_identity |= other.has_lost_identity;
}

void write_member_part(StorageContext& context, const ReplicaStore& store, const ArchiveRequest& request,
                       const ArchiveResultCallback& callback) {
  const NodeId self = context.messenger.get_self();
  const auto on_written = [self, callback](const WrittenPart& result) {
    if (!result.error.empty()) return callback({.errors = {{self, result.error}}});
    callback(result.tally.record_count == 0 ? ArchiveResult{} : ArchiveResult{{result.part}, result.tally});
  };
  StepCatalog::load_catalog(
      std::make_shared<StepCatalog>(
          request.step, select_own_share(context, store, request),
          store.create_read_function(/*fails_if_stalled=*/true), [](const SegmentId&) {}, /*keeps_frames=*/true),
      context.bind_to_epoch([&context, self, step = request.step, on_written](CatalogPointer catalog) {
        write_part(create_member_transfer(context, step), {self, context.platform.process.generate_random()},
                   std::move(catalog), on_written);
      }));
}

void verify_member_parts(StorageContext& context, const ArchiveRequest& request,
                         const ArchiveResultCallback& callback) {
  const NodeId self = context.messenger.get_self();
  std::vector<NodeId> verifiers;
  for (const Member& member : context.view->get_members()) {
    if (!request.excludes(member.id)) verifiers.push_back(member.id);
  }
  std::vector<PartExtent> share;
  for (std::size_t index = 0; index < request.parts.size(); ++index) {
    if (verifiers[index % verifiers.size()] == self) share.push_back(request.parts[index]);
  }
  verify_parts(create_member_transfer(context, request.step), std::move(share),
               context.bind_to_epoch([self, callback](const std::string& defect) {
                 callback(defect.empty() ? ArchiveResult{} : ArchiveResult{.errors = {{self, defect}}});
               }));
}

}  // namespace nudge
