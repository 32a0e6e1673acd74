#include "storage/chunk_fetcher.h"

#include <algorithm>

namespace nudge {
namespace {

/// After this long without any answer, the next replicas are asked as well.
constexpr Duration kStallTimeout = std::chrono::seconds(1);
/// Bounds the replies that wait in the holders' queues, and before the timers of this node's event loop.
constexpr std::uint64_t kFetchWindowBytes = 16 << 20;
constexpr std::uint64_t kRunOverheadBytes = 16 << 10;

std::vector<NodeId> list_replicas_first(const View& view, const ReplicaDisks& replicas) {
  std::vector<std::pair<std::ptrdiff_t, NodeId>> candidates;
  for (const Member& member : view.get_members()) {
    candidates.emplace_back(std::ranges::find(replicas, member.disk) - replicas.begin(), member.id);
  }
  std::ranges::sort(candidates);
  std::vector<NodeId> nodes;
  nodes.reserve(candidates.size());
  for (const auto& [copy_index, id] : candidates) nodes.push_back(id);
  return nodes;
}

}  // namespace

ChunkFetcher::ChunkFetcher(StorageContext& context)
    : context_(context), stall_timer_(context.platform.clock, [this] {
        for (auto& [request_id, run] : runs_) {
          stalled_nodes_.insert(run.get_node(run.asked_count - 1));
          if (run.asked_count < std::min(kReplicaCount, run.nodes->size())) ask_next_node(request_id, run);
        }
        if (is_fetching()) stall_timer_.start(kStallTimeout);
      }) {
  context.messenger.subscribe<ExtentReply>([this](NodeId, const ExtentReply& reply) { receive_run(reply); });
}

void ChunkFetcher::fetch_chunks(const std::vector<ChunkRequest>& requests, std::function<void(ChunkMap)> callback) {
  callback_ = std::move(callback);
  for (const ChunkRequest& request : requests) {
    const auto nodes =
        std::make_shared<const std::vector<NodeId>>(list_replicas_first(*context_.view, request.replicas));
    for (const auto chunks : split_into_runs(request.chunks)) {
      queued_runs_.push_back(
          {request.segment,
           {chunks.begin(), chunks.end()},
           {request.keys.lower_bound(chunks.front().offset), request.keys.upper_bound(chunks.back().offset)},
           nodes});
    }
  }
  stalled_nodes_.clear();
  start_runs();
  stall_timer_.start(kStallTimeout);
}

std::uint64_t ChunkFetcher::Run::count_window_bytes() const {
  const Extent extent = get_run_extent(chunks);
  return extent.end - extent.begin + kRunOverheadBytes;
}

void ChunkFetcher::start_runs() {
  for (; !queued_runs_.empty() && requested_bytes_ < kFetchWindowBytes; queued_runs_.pop_front()) {
    Run& run = runs_[++last_request_id_] = std::move(queued_runs_.front());
    while (run.first_node_index + 1 < kReplicaCount && stalled_nodes_.contains(run.get_node(0))) ++run.first_node_index;
    requested_bytes_ += run.count_window_bytes();
    ask_next_node(last_request_id_, run);
  }
}

void ChunkFetcher::cancel_fetch() {
  queued_runs_.clear();
  runs_.clear();
  requested_bytes_ = 0;
  chunks_ = {};
}

void ChunkFetcher::ask_next_node(std::uint64_t request_id, Run& run) {
  context_.messenger.send(run.get_node(run.asked_count++),
                          ReadExtent{request_id, run.segment, get_run_extent(run.chunks)});
}

void ChunkFetcher::receive_run(const ExtentReply& reply) {
  const auto found = runs_.find(reply.request_id);
  if (found == runs_.end()) return;
  stall_timer_.start(kStallTimeout);
  Run& run = found->second;
  bool is_complete = true;
  for (const ChunkExtent& chunk : run.chunks) {
    const Buffer data = extract_stored_chunk(reply.bytes, run.chunks.front().offset, chunk);
    for (auto [entry, end] = run.keys.equal_range(chunk.offset); entry != end; ++entry) {
      if (!data.empty())
        chunks_.emplace(entry->second, Chunk{chunk.hash, data, entry->second.second, chunk.is_compressed});
      is_complete &= chunks_.contains(entry->second);
    }
  }
  if (is_complete || ++run.answered_count == run.nodes->size()) {
    requested_bytes_ -= run.count_window_bytes();
    runs_.erase(found);
    start_runs();
  } else if (run.asked_count < run.nodes->size()) {
    ask_next_node(found->first, run);
  }
  if (runs_.empty()) std::exchange(callback_, {})(std::exchange(chunks_, {}));
}

}  // namespace nudge
