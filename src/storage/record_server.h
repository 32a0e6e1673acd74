// Reads of saved records: for clients, for other nodes, and for this node when its own copy is corrupt.
#pragma once

#include <map>

#include "storage/read_queue.h"
#include "storage/replica_store.h"

namespace nudge {

class RecordServer {
 public:
  RecordServer(StorageContext& context, ReplicaStore& store);

  /// Searches that were interrupted start again.
  void on_view();
  /// Asks the members that usually hold this node's copies for the record, and then searches along the tree. Passes
  /// nothing if no member has it intact.
  void search_record(Step step, PatchId patch, StepCatalog::RecordCallback callback);

 private:
  struct Search {
    Step step;
    PatchId patch;
    StepCatalog::RecordCallback callback;
    Rank asked_count = 0;
    Rank answered_count = 0;
    bool is_in_tree = false;
  };
  /// A search along the tree, until this node and the neighbors behind it have answered.
  struct TreeSearch {
    NodeId source;
    std::size_t missing_count = 0;
    bool is_found = false;
  };
  struct FindRecord;
  struct FindRecordReply;

  void serve_list(NodeId source, const ListRecords& request);
  void serve_records(NodeId source, const ReadRecords& request);
  void serve_extent(NodeId source, const ReadExtent& request);
  void ask_more_members(std::uint64_t request_id, Search& search);
  void receive_records(RecordsReply reply);
  void search_subtrees(NodeId source, const FindRecord& request);
  void count_tree_answer(const FindRecordReply& reply);

  StorageContext& context_;
  ReplicaStore& store_;
  ReadQueue client_reads_;
  std::map<std::uint64_t, Search> searches_;                              ///< By request id.
  std::map<std::pair<NodeId, std::uint64_t>, TreeSearch> tree_searches_;  ///< By searcher and request id.
  std::uint64_t last_request_id_ = 0;
};

}  // namespace nudge
