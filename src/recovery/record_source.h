// Finds the records from which this node restores patches: on its disk, in the archive, or on other members.
#pragma once

#include <map>

#include "archive/archive_format.h"
#include "archive/peer_archive_reader.h"
#include "recovery/recovery_timeouts.h"
#include "storage/record_server.h"

namespace nudge {

/// See the methods of Storage with the same names. Callbacks never run inside a call.
class RecordSource {
 public:
  RecordSource(StorageContext& context, ReplicaStore& store, RecordServer& server, const RecoveryTimeouts& timeouts)
      : context_(context),
        store_(store),
        server_(server),
        timeouts_(timeouts),
        peer_reader_(context),
        archive_timer_(context.platform.clock, [this] { report_archive_wait(true); }),
        relisting_timer_(context.platform.clock, [this] { repeat_listing(); }) {}

  void on_view() {
    is_pausing_run_ = false;
    last_listing_.reset();
    relisting_timer_.cancel();
    peer_reader_.on_view();
  }
  void on_commit() { archive_listing_ = {}; }
  /// See ReplicaStore::Callbacks.
  void on_restored_step(Step step);
  void list_records(Step step, const RecordFilter& filter, std::function<void(std::vector<RecordSummary>)> callback);
  void read_record(Step step, PatchId patch, const StepCatalog::RecordCallback& callback);
  [[nodiscard]] std::string take_archive_read_error() { return std::exchange(archive_read_error_, {}); }

 private:
  struct LocalListing {
    Step step;
    std::function<bool(NodeId)> is_listed;
    std::size_t record_count = 0;
  };

  struct ArchiveListing {
    Step step;
    std::map<PatchId, CatalogPointer> catalogs;  ///< For each record of this node's share.
  };

  [[nodiscard]] bool may_be_archived(Step step) const;
  /// True if the nodes' disks need not have `step`.
  [[nodiscard]] bool is_only_archived(Step step) const { return step <= context_.retention.get_logged_state().horizon; }
  void open_local_catalog(Step step, std::function<void(CatalogPointer)> callback);
  using ListingCallback = std::function<void(std::vector<RecordSummary>)>;

  /// Returns a function that passes the listing on, unless kListingTimeout has passed and an empty one took its place.
  [[nodiscard]] ListingCallback add_listing_timeout(Step step, std::string_view source_name,
                                                    const ListingCallback& callback);
  void list_archived_records(Step step, RecordShare share, const ListingCallback& callback);
  /// For a record of which no disk has an intact copy. Reads the metadata of every part that may have it.
  void search_archive(Step step, PatchId patch, const StepCatalog::RecordCallback& callback);
  /// Passes a manifest without parts if it is unreadable.
  void read_archive_manifest(Step step, const std::function<void(ArchiveManifest)>& callback);
  void load_archive_catalog(Step step, std::vector<SegmentFile> files, std::function<void(CatalogPointer)> callback);
  /// Pauses the run, with the reason, while the archive does not answer. After an error, reads through other members.
  void read_archive(Step step, const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                    Disk::ReadCallback callback);
  /// After a read error. Restarts the node if it now finds more records, and the run is paused without them.
  void repeat_listing();
  void report_archive_wait(bool is_waiting);

  StorageContext& context_;
  ReplicaStore& store_;
  RecordServer& server_;
  RecoveryTimeouts timeouts_;
  PeerArchiveReader peer_reader_;
  ArchiveListing archive_listing_;
  Step archive_read_step_;              ///< Of the last read.
  std::size_t archive_read_count_ = 0;  ///< Unfinished ones.
  std::string archive_read_error_;
  bool is_pausing_run_ = false;
  std::optional<LocalListing> last_listing_;  ///< For recovery of this epoch.
  Timer archive_timer_;
  Timer relisting_timer_;
};

}  // namespace nudge
