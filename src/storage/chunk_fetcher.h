// Reads unchanged chunks back from earlier segments, for a segment that does not have them yet.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "storage/context.h"
#include "storage/messages.h"

namespace nudge {

using ChunkMap = absl::flat_hash_map<ChunkKey, Buffer>;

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
    std::size_t asked_count = 0;
    std::size_t answered_count = 0;
  };

  void ask_next_node(std::uint64_t request_id, Run& run);
  void receive_run(const ExtentReply& reply);

  StorageContext& context_;
  std::map<std::uint64_t, Run> runs_;  ///< By request id.
  std::uint64_t last_request_id_ = 0;
  ChunkMap chunks_;
  std::function<void(ChunkMap)> callback_;
  Timer stall_timer_;
};

}  // namespace nudge
