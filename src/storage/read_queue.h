// Serves the listings and reads of clients within a fixed amount of memory.
#pragma once

#include <list>
#include <map>
#include <variant>

#include "storage/replica_store.h"

namespace nudge {

/// Answers requests in parts, the oldest first, while the parts that are being read or wait for a link are below a
/// limit. If a request waits for that limit, the links of clients that receive nothing are closed. ClusterReader then
/// repeats its requests. See journal/bugs/client/memory-of-readers.md.
class ReadQueue {
 public:
  using Request = std::variant<ListRecords, ReadRecords>;

  ReadQueue(StorageContext& context, ReplicaStore& store);

  void add_request(NodeId client, Request request);

 private:
  struct Job {
    NodeId client;
    Request request;
    CatalogPointer catalog;
    bool is_started = false;
    bool is_removed = false;
    std::size_t next_patch_index = 0;
    std::size_t reading_part_count = 0;
  };
  struct Client {
    std::uint64_t reading_bytes = 0;
    std::uint64_t queued_bytes = 0;
    TimePoint progress_time;  ///< When `queued_bytes` last decreased or was zero.
    Duration stall_timeout{};
    std::size_t job_count = 0;

    [[nodiscard]] std::uint64_t get_held_bytes() const { return reading_bytes + queued_bytes; }
  };
  using JobPointer = std::shared_ptr<Job>;

  void serve_jobs();
  /// Returns the bytes that all clients hold.
  std::uint64_t measure_clients();
  void update_queued_bytes(NodeId id, Client& client);
  void open_catalog(const JobPointer& job);
  void read_next_part(const JobPointer& job);
  void finish_read(const Job& job, std::uint64_t reserved_bytes);
  template <typename Reply>
  void send_reply(Job& job, const Reply& reply, bool is_last);
  void disconnect_stalled_clients();
  void remove_jobs_of(NodeId client);
  void send_keepalives();

  StorageContext& context_;
  ReplicaStore& store_;
  std::list<JobPointer> jobs_;  ///< Oldest first.
  std::map<NodeId, Client> clients_;
  TimePoint progress_time_;  ///< When a read last ended, or a client's queue became shorter.
  TimePoint keepalive_time_;
  Timer serve_timer_;
};

}  // namespace nudge
