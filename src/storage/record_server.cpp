#include "storage/record_server.h"

#include "storage/placement.h"
#include "storage/placement_rotator.h"

namespace nudge {
namespace {

/// A search asks more members after this long, also if some have not answered: their disks may hang.
constexpr Duration kAnswerTimeout = std::chrono::seconds(5);

}  // namespace

RecordServer::RecordServer(StorageContext& context, ReplicaStore& store)
    : context_(context), store_(store), client_reads_(context, store) {
  Messenger& messenger = context.messenger;
  messenger.subscribe<ListRecords>([this](NodeId source, const ListRecords& request) { serve_list(source, request); });
  messenger.subscribe<ReadRecords>(
      [this](NodeId source, const ReadRecords& request) { serve_records(source, request); });
  messenger.subscribe<ReadExtent>([this](NodeId source, const ReadExtent& request) { serve_extent(source, request); });
  messenger.subscribe<RecordsReply>([this](NodeId, RecordsReply reply) { receive_records(std::move(reply)); });
}

void RecordServer::serve_list(NodeId source, const ListRecords& request) {
  if (request.run.conflicts_with(context_.control.get_run_tag())) {
    return context_.messenger.send(source, ListReply{request.request_id});
  }
  client_reads_.add_request(source, request);
}

void RecordServer::serve_records(NodeId source, const ReadRecords& request) {
  // A recovery does not wait for clients.
  if (context_.find_member(source) == nullptr) return client_reads_.add_request(source, request);
  store_.open_catalog(request.step, [this, source, request](const CatalogPointer& catalog) {
    catalog->read_records(
        request.patches,
        [this, source, id = request.request_id, step = request.step](auto records) {
          context_.messenger.send(source, RecordsReply{id, context_.retention.explain_drop(step), std::move(records)});
        },
        request.blocks);
  });
}

void RecordServer::serve_extent(NodeId source, const ReadExtent& request) {
  const std::uint64_t size_bytes = std::min(request.extent.end - request.extent.begin, 2 * kBatchTargetBytes);
  store_.create_read_function(/*fails_if_stalled=*/true)(
      format_segment_name(request.segment), request.extent.begin, size_bytes,
      [this, source, id = request.request_id](Buffer bytes) {
        context_.messenger.send(source, ExtentReply{id, std::move(bytes)});
      });
}

void RecordServer::on_view() {
  for (auto& [request_id, search] : std::exchange(searches_, {})) {
    search_record(search.step, search.patch, std::move(search.callback));
  }
}

void RecordServer::search_record(Step step, PatchId patch, StepCatalog::RecordCallback callback) {
  Search& search = searches_[++last_request_id_] = {step, patch, std::move(callback)};
  ask_more_members(last_request_id_, search);
}

void RecordServer::ask_more_members(std::uint64_t request_id, Search& search) {
  const std::vector<Rank> candidates =
      PlacementRing(*context_.view, get_placement_seed(context_.control.get_variables()))
          .list_candidates(context_.tree.rank);
  const Rank end = std::min<Rank>(context_.view->get_size(), 4 * search.asked_count + kReplicaCount);
  for (; search.asked_count < end; ++search.asked_count) {
    context_.messenger.send(context_.view->get_id(candidates[search.asked_count]),
                            ReadRecords{request_id, search.step, {search.patch}});
  }
  if (end == context_.view->get_size()) return;
  context_.platform.clock.start_timer(kAnswerTimeout, [this, request_id, end] {
    const auto found = searches_.find(request_id);
    if (found != searches_.end() && found->second.asked_count == end) ask_more_members(request_id, found->second);
  });
}

void RecordServer::receive_records(RecordsReply reply) {
  const auto found = searches_.find(reply.request_id);
  if (found == searches_.end() || reply.is_partial) return;
  Search& search = found->second;
  if (!reply.records.empty()) return searches_.extract(found).mapped().callback(std::move(reply.records.front()));
  if (++search.answered_count < search.asked_count) return;
  if (search.asked_count < context_.view->get_size()) return ask_more_members(found->first, search);
  searches_.extract(found).mapped().callback(std::nullopt);
}

}  // namespace nudge
