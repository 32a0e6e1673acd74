// Finds the records from which this node restores patches: on its disk, in the archive, or on other members.
#pragma once

#include "archive/peer_archive_reader.h"
#include "storage/record_server.h"

namespace nudge {

/// See the methods of Storage with the same names. Callbacks never run inside a call.
class RecordSource {
 public:
  RecordSource(StorageContext& context, ReplicaStore& store, RecordServer& server)
      : context_(context),
        store_(store),
        server_(server),
        peer_reader_(context),
        archive_timer_(context.platform.clock, [this] { report_archive_wait(true); }),
        relisting_timer_(context.platform.clock, [this] { repeat_listing(); }) {}

  void on_view() {
    is_pausing_run_ = false;
    last_listing_.reset();
    relisting_timer_.cancel();
    peer_reader_.on_view();
  }
  void on_commit() { archive_catalog_ = {}; }
  /// See ReplicaStore::Callbacks.
  void on_restored_step(Step step);
  void list_records(Step step, const RecordFilter& filter, std::function<void(std::vector<RecordSummary>)> callback);
  void read_record(Step step, PatchId patch, const StepCatalog::RecordCallback& callback);

 private:
  struct LocalListing {
    Step step;
    std::function<bool(NodeId)> is_listed;
    std::size_t record_count = 0;
  };

  void open_local_catalog(Step step, std::function<void(CatalogPointer)> callback);
  using ListingCallback = std::function<void(std::vector<RecordSummary>)>;

  /// Returns a function that passes the listing on, unless kListingTimeout has passed and an empty one took its place.
  [[nodiscard]] ListingCallback add_listing_timeout(Step step, const char* source_name,
                                                    const ListingCallback& callback);
  void list_archived_records(Step step, PatchRange range,
                             const std::function<void(std::vector<RecordSummary>)>& callback);
  /// Pauses the run, with the reason, while the archive does not answer. After an error, reads through other members.
  void read_archive(const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                    Disk::ReadCallback callback);
  /// After a read error. Restarts the node if it now finds more records, and the run is paused without them.
  void repeat_listing();
  void report_archive_wait(bool is_waiting);

  StorageContext& context_;
  ReplicaStore& store_;
  RecordServer& server_;
  PeerArchiveReader peer_reader_;
  std::pair<Step, CatalogPointer> archive_catalog_;  ///< Of the last listing.
  std::size_t archive_read_count_ = 0;               ///< Unfinished ones.
  bool is_pausing_run_ = false;
  std::optional<LocalListing> last_listing_;  ///< For recovery of this epoch.
  Timer archive_timer_;
  Timer relisting_timer_;
};

}  // namespace nudge
