#include "storage/chunk_fetcher.h"

#include <algorithm>

namespace nudge {
namespace {

std::vector<NodeId> list_replicas_first(const View& view, const ReplicaDisks& replicas) {
  std::vector<std::pair<std::ptrdiff_t, NodeId>> candidates;
  for (const Member& member : view.get_members()) {
    candidates.emplace_back(std::ranges::find(replicas, member.disk) - replicas.begin(), member.id);
  }
  std::ranges::sort(candidates);
  std::vector<NodeId> nodes;
  for (const auto& [copy_index, id] : candidates) nodes.push_back(id);
  return nodes;
}

}  // namespace

ChunkFetcher::ChunkFetcher(StorageContext& context) : context_(context) {
  context.messenger.subscribe<ExtentReply>([this](NodeId, const ExtentReply& reply) { receive_run(reply); });
}

void ChunkFetcher::fetch_chunks(const std::vector<ChunkRequest>& requests, std::function<void(ChunkMap)> callback) {
  callback_ = std::move(callback);
  for (const ChunkRequest& request : requests) {
    const auto nodes =
        std::make_shared<const std::vector<NodeId>>(list_replicas_first(*context_.view, request.replicas));
    for (const auto run : split_into_runs(request.chunks))
      request_run({request.segment, {run.begin(), run.end()}, nodes});
  }
}

void ChunkFetcher::cancel_fetch() {
  runs_.clear();
  chunks_ = {};
}

void ChunkFetcher::request_run(Run run) {
  context_.messenger.send((*run.nodes)[run.asked_count++],
                          ReadExtent{++last_request_id_, run.segment, get_run_extent(run.chunks)});
  runs_.emplace(last_request_id_, std::move(run));
}

void ChunkFetcher::receive_run(const ExtentReply& reply) {
  auto entry = runs_.extract(reply.request_id);
  if (entry.empty()) return;
  Run& run = entry.mapped();
  bool is_complete = true;
  for (const ChunkExtent& chunk : run.chunks) {
    if (chunks_.contains(chunk.hash)) continue;
    Buffer data = extract_verified_chunk(reply.bytes, run.chunks.front().offset, chunk);
    is_complete &= !data.empty();
    if (!data.empty()) chunks_.emplace(chunk.hash, std::move(data));
  }
  if (!is_complete && run.asked_count < run.nodes->size()) request_run(std::move(run));
  if (runs_.empty()) std::exchange(callback_, {})(std::exchange(chunks_, {}));
}

}  // namespace nudge
