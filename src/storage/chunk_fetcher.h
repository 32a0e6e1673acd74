// Reads unchanged chunks back from earlier segments, for a segment that does not have them yet.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "storage/context.h"
#include "storage/messages.h"

namespace nudge {

/// The chunks are as they are stored, so some are frames.
using ChunkMap = absl::flat_hash_map<ChunkKey, Chunk>;

struct ChunkRequest {
  SegmentId segment;
  ReplicaDisks replicas;
  std::vector<ChunkExtent> chunks;              ///< By offset.
  std::multimap<std::uint64_t, ChunkKey> keys;  ///< By offset. Equal chunks may share one.
};

class ChunkFetcher {
 public:
  explicit ChunkFetcher(StorageContext& context);

  /// Asks the replicas of each segment, then the other members, and does not wait for a slow disk. Passes the chunks
  /// that one of them had intact. `requests` is not empty, and no other fetch is running.
  void fetch_chunks(const std::vector<ChunkRequest>& requests, std::function<void(ChunkMap)> callback);
  /// The callback will not run.
  void cancel_fetch();
  [[nodiscard]] bool is_fetching() const { return !runs_.empty(); }

 private:
  struct Run {
    SegmentId segment;
    std::vector<ChunkExtent> chunks;  ///< Contiguous.
    std::multimap<std::uint64_t, ChunkKey> keys;
    std::shared_ptr<const std::vector<NodeId>> nodes;  ///< In the order in which they are asked.
    std::size_t first_node_index = 0;                  ///< The nodes before it were stalled, and are asked last.
    std::size_t asked_count = 0;
    std::size_t answered_count = 0;

    [[nodiscard]] NodeId get_node(std::size_t index) const {
      return (*nodes)[(first_node_index + index) % nodes->size()];
    }
    [[nodiscard]] std::uint64_t count_window_bytes() const;
  };

  void start_runs();
  void ask_next_node(std::uint64_t request_id, Run& run);
  void receive_run(const ExtentReply& reply);

  StorageContext& context_;
  std::deque<Run> queued_runs_;
  std::map<std::uint64_t, Run> runs_;  ///< Those that have been requested, by request id.
  std::uint64_t requested_bytes_ = 0;  ///< Of runs_.
  std::set<NodeId> stalled_nodes_;     ///< Of this fetch.
  std::uint64_t last_request_id_ = 0;
  ChunkMap chunks_;
  std::function<void(ChunkMap)> callback_;
  Timer stall_timer_;
};

}  // namespace nudge
