#include "storage/record_server.h"

#include "storage/placement.h"
#include "storage/placement_rotator.h"

namespace nudge {
namespace {

/// A search asks more members after this long, also if some have not answered: their disks may hang.
constexpr Duration kAnswerTimeout = std::chrono::seconds(5);
/// Bounds the links that a search opens.
constexpr Rank kMaxAskedCount = 15;

}  // namespace

/// Passes along the edges of the tree. A member with an intact copy sends the searcher a RecordsReply.
struct RecordServer::FindRecord {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kFindRecord);
  NodeId searcher;
  std::uint64_t request_id = 0;
  Step step;
  PatchId patch;
  NUDGE_FIELDS(searcher, request_id, step, patch)
};

struct RecordServer::FindRecordReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kFindRecordReply);
  NodeId searcher;
  std::uint64_t request_id = 0;
  bool is_found = false;
  NUDGE_FIELDS(searcher, request_id, is_found)
};

RecordServer::RecordServer(StorageContext& context, ReplicaStore& store)
    : context_(context), store_(store), client_reads_(context, store) {
  Messenger& messenger = context.messenger;
  messenger.subscribe<ListRecords>([this](NodeId source, const ListRecords& request) { serve_list(source, request); });
  messenger.subscribe<ReadRecords>(
      [this](NodeId source, const ReadRecords& request) { serve_records(source, request); });
  messenger.subscribe<ReadExtent>([this](NodeId source, const ReadExtent& request) { serve_extent(source, request); });
  messenger.subscribe<RecordsReply>([this](NodeId, RecordsReply reply) { receive_records(std::move(reply)); });
  messenger.subscribe<FindRecord>(std::bind_front(&RecordServer::search_subtrees, this));
  messenger.subscribe<FindRecordReply>([this](NodeId, const FindRecordReply& reply) { count_tree_answer(reply); });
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
  // The searcher asks again if no other member has the record.
  if (store_.is_disk_stalled()) return context_.messenger.send(source, RecordsReply{request.request_id});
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
  tree_searches_.clear();
  for (auto& [request_id, search] : std::exchange(searches_, {})) {
    search_record(search.step, search.patch, std::move(search.callback));
  }
}

void RecordServer::search_record(Step step, PatchId patch, StepCatalog::RecordCallback callback) {
  Search& search = searches_[++last_request_id_] = {step, patch, std::move(callback)};
  ask_more_members(last_request_id_, search);
}

void RecordServer::ask_more_members(std::uint64_t request_id, Search& search) {
  if (search.asked_count == kMaxAskedCount) {
    const NodeId self = context_.messenger.get_self();
    search.is_in_tree = true;
    return context_.messenger.send(self, FindRecord{self, request_id, search.step, search.patch});
  }
  const std::vector<Rank> candidates =
      PlacementRing(*context_.view, get_placement_seed(context_.control.get_variables()))
          .list_candidates(context_.tree.rank);
  const Rank end = std::min<Rank>(context_.view->get_size(), search.asked_count == 0 ? kReplicaCount : kMaxAskedCount);
  for (; search.asked_count < end; ++search.asked_count) {
    context_.messenger.send(context_.view->get_id(candidates[search.asked_count]),
                            ReadRecords{request_id, search.step, {search.patch}});
  }
  if (end == context_.view->get_size()) return;
  context_.platform.clock.start_timer(kAnswerTimeout, [this, request_id, end] {
    const auto found = searches_.find(request_id);
    if (found != searches_.end() && found->second.asked_count == end && !found->second.is_in_tree)
      ask_more_members(request_id, found->second);
  });
}

void RecordServer::receive_records(RecordsReply reply) {
  const auto found = searches_.find(reply.request_id);
  if (found == searches_.end() || reply.is_partial) return;
  Search& search = found->second;
  if (!reply.records.empty()) return searches_.extract(found).mapped().callback(std::move(reply.records.front()));
  if (++search.answered_count < search.asked_count || search.is_in_tree) return;
  if (search.asked_count < context_.view->get_size()) return ask_more_members(found->first, search);
  searches_.extract(found).mapped().callback(std::nullopt);
}

void RecordServer::search_subtrees(NodeId source, const FindRecord& request) {
  std::vector<NodeId> neighbors = context_.tree.children;
  if (context_.tree.parent) neighbors.push_back(*context_.tree.parent);
  std::erase(neighbors, source);
  tree_searches_[{request.searcher, request.request_id}] = {source, neighbors.size() + 1};
  context_.messenger.send_to_all(neighbors, request);
  const auto answer = context_.bind_to_epoch([this, request](std::optional<PatchRecord> record) {
    if (record) context_.messenger.send(request.searcher, RecordsReply{request.request_id, {}, {std::move(*record)}});
    count_tree_answer({request.searcher, request.request_id, record.has_value()});
  });
  if (store_.is_disk_stalled()) return answer(std::nullopt);
  store_.open_catalog(request.step, [answer, patch = request.patch](const CatalogPointer& catalog) {
    catalog->read_record(patch, answer);
  });
}

void RecordServer::count_tree_answer(const FindRecordReply& reply) {
  const auto found = tree_searches_.find({reply.searcher, reply.request_id});
  if (found == tree_searches_.end()) return;
  found->second.is_found |= reply.is_found;
  if (--found->second.missing_count > 0) return;
  const TreeSearch finished = tree_searches_.extract(found).mapped();
  if (finished.source != context_.messenger.get_self())
    return context_.messenger.send(finished.source,
                                   FindRecordReply{reply.searcher, reply.request_id, finished.is_found});
  if (finished.is_found) return;
  if (const auto search = searches_.extract(reply.request_id)) search.mapped().callback(std::nullopt);
}

}  // namespace nudge
