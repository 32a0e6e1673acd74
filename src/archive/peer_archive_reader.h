// Reads archive files through the mounts of other members, for a node whose own mount is missing or fails.
#pragma once

#include <map>

#include "storage/context.h"

namespace nudge {

class PeerArchiveReader {
 public:
  explicit PeerArchiveReader(StorageContext& context);

  /// Fails the reads of the former epoch, whose replies are dropped.
  void on_view();
  /// As Disk::read. Asks one member after another, and passes the last error if none can read the file.
  void read_file(const std::string& name, std::uint64_t offset, std::uint64_t size_bytes, Disk::ReadCallback callback);

 private:
  struct ReadRequest;
  struct ReadReply;
  struct PendingRead {
    std::string name;
    std::uint64_t offset = 0;
    std::uint64_t size_bytes = 0;
    Disk::ReadCallback callback;
    Rank rank = 0;  ///< Of the member that is asked.
    Rank failure_count = 0;
  };

  void send_request(std::uint64_t request_id, const PendingRead& read);
  void serve_request(NodeId source, const ReadRequest& request);
  void receive_reply(const ReadReply& reply);

  StorageContext& context_;
  std::map<std::uint64_t, PendingRead> reads_;  ///< By request id.
  std::uint64_t request_count_ = 0;
  Rank preferred_rank_ = 0;  ///< Of the member that has served the last read.
};

}  // namespace nudge
