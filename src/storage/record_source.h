// Finds the records from which this node restores patches: on its disk, in the archive, or on other members.
#pragma once

#include "storage/record_server.h"

namespace nudge {

/// See the methods of Storage with the same names. Callbacks never run inside a call.
class RecordSource {
 public:
  RecordSource(StorageContext& context, ReplicaStore& store, RecordServer& server)
      : context_(context), store_(store), server_(server) {}

  void on_commit() { archive_catalog_ = {}; }
  void list_records(Step step, std::optional<PatchRange> home_range,
                    std::function<void(std::vector<RecordSummary>)> callback);
  void read_record(Step step, PatchId patch, const StepCatalog::RecordCallback& callback);

 private:
  void open_local_catalog(Step step, std::function<void(CatalogPointer)> callback);
  /// Passes no records if the disk does not answer within kListingTimeout.
  void list_local_records(Step step, const std::function<void(std::vector<RecordSummary>)>& callback);
  void list_archived_records(Step step, PatchRange range,
                             const std::function<void(std::vector<RecordSummary>)>& callback);

  StorageContext& context_;
  ReplicaStore& store_;
  RecordServer& server_;
  std::pair<Step, CatalogPointer> archive_catalog_;  ///< Of the last listing.
};

}  // namespace nudge
