#include "recovery/record_source.h"

#include <algorithm>
#include <ranges>

#include "archive/archive_share.h"
#include "storage/join.h"

namespace nudge {
namespace {

constexpr std::string_view kArchiveSourceName = "the archive";

std::string describe_archive_read_error(const std::string& name, std::error_code error) {
  return fmt::format("cannot read the archive file {}: {}", name, error.message());
}

}  // namespace

void RecordSource::list_records(Step step, const RecordFilter& filter,
                                std::function<void(std::vector<RecordSummary>)> callback) {
  const ListingCallback on_local_listing = add_listing_timeout(
      step, "the disk", [=, this, callback = std::move(callback)](std::vector<RecordSummary> local) {
        if (!filter.archive_share || !may_be_archived(step)) return callback(std::move(local));
        const ListingCallback merge_listings = [local, callback](const std::vector<RecordSummary>& archived) {
          std::vector<RecordSummary> summaries;
          std::ranges::set_union(local, archived, std::back_inserter(summaries), {}, &RecordSummary::patch,
                                 &RecordSummary::patch);
          callback(std::move(summaries));
        };
        list_archived_records(
            step, *filter.archive_share,
            is_only_archived(step) ? merge_listings : add_listing_timeout(step, kArchiveSourceName, merge_listings));
      });
  const auto is_listed = [filter, view = context_.view](NodeId writer) {
    return !filter.excludes_member_writers || !view->find_rank(writer);
  };
  const bool reads_disk = !filter.excludes_disk && !(filter.skips_failed_sources && store_.is_disk_stalled());
  const bool has_records = reads_disk && std::ranges::any_of(store_.get_segments(), [&](const auto& entry) {
                             return is_listed(entry.first.writer) && select_step_batches(entry.second, step, {});
                           });
  if (!filter.excludes_disk && !filter.skips_failed_sources) last_listing_ = {step, is_listed};
  if (!has_records) {
    context_.platform.clock.start_timer({}, [on_local_listing] { on_local_listing({}); });
    return;
  }
  open_local_catalog(step, [=, this](const CatalogPointer& catalog) {
    const std::vector<ListedRecord> records = catalog->list_records(is_listed);
    if (last_listing_ && last_listing_->step == step) last_listing_->record_count = records.size();
    if (catalog->has_read_error()) relisting_timer_.start(timeouts_.relisting_interval);
    const auto summaries = std::views::transform(records, &ListedRecord::summary);
    on_local_listing({summaries.begin(), summaries.end()});
  });
}

bool RecordSource::may_be_archived(Step step) const {
  return context_.platform.archive != nullptr && step != Step{} &&
         (is_only_archived(step) || step <= parse_archive_state(context_.control.get_variables()).stored_step);
}

void RecordSource::on_restored_step(Step step) {
  if (last_listing_ && last_listing_->step == step) relisting_timer_.start(timeouts_.relisting_interval);
}

void RecordSource::repeat_listing() {
  if (!last_listing_ || last_listing_->step != context_.durable_step) return;
  const auto compare_listings = [this, listing = *last_listing_](const CatalogPointer& catalog) {
    const bool has_more_records = catalog->list_records(listing.is_listed).size() > listing.record_count;
    if (has_more_records && context_.control.get_status().state == RunState::kPaused) {
      // These may be the only copies, and only recovery of a new epoch can count them.
      context_.log(LogLevel::kWarning, "restarting: records of step {} became readable after recovery", listing.step);
      return context_.platform.process.restart();
    }
    if (has_more_records || catalog->has_read_error()) relisting_timer_.start(timeouts_.relisting_interval);
  };
  store_.open_catalog(last_listing_->step, context_.bind_to_epoch(compare_listings));
}

RecordSource::ListingCallback RecordSource::add_listing_timeout(Step step, std::string_view source_name,
                                                                const ListingCallback& callback) {
  const auto is_expired = std::make_shared<bool>(false);
  const TimerId timer = context_.platform.clock.start_timer(timeouts_.listing, [=, this] {
    *is_expired = true;
    if (source_name == kArchiveSourceName) archive_read_error_ = "the archive does not answer";
    context_.log(LogLevel::kWarning, "{} has not listed step {} within {} s: recovering from other copies", source_name,
                 step, to_seconds(timeouts_.listing));
    callback({});
  });
  const auto restart_if_needed = context_.bind_to_epoch([this, step, source_name] {
    if (context_.control.get_status().state == RunState::kRunning || context_.committed_step > step) return;
    // These may be the only copies, and only recovery of a new epoch can count them.
    context_.log(LogLevel::kWarning, "restarting: {} listed step {} after recovery", source_name, step);
    context_.platform.process.restart();
  });
  return [=, this](std::vector<RecordSummary> summaries) {
    context_.platform.clock.cancel_timer(timer);
    if (!*is_expired) return callback(std::move(summaries));
    if (!summaries.empty()) restart_if_needed();
  };
}

void RecordSource::read_record(Step step, PatchId patch, const StepCatalog::RecordCallback& callback) {
  const auto pending_callback = std::make_shared<StepCatalog::RecordCallback>(callback);
  const auto finish_read = [pending_callback](std::optional<PatchRecord> record) {
    if (*pending_callback) std::exchange(*pending_callback, nullptr)(std::move(record));
  };
  context_.platform.clock.start_timer(timeouts_.read_hedge_delay, [=, this] {
    if (!*pending_callback) return;
    server_.search_record(step, patch, [finish_read](std::optional<PatchRecord> record) {
      if (record) finish_read(std::move(record));
    });
  });
  const auto search_parts = [=, this](std::optional<PatchRecord> record) {
    record || !may_be_archived(step) ? finish_read(std::move(record)) : search_archive(step, patch, finish_read);
  };
  const auto search_members = [=, this](std::optional<PatchRecord> record) {
    record ? finish_read(std::move(record)) : server_.search_record(step, patch, search_parts);
  };
  const auto search_share = [=, this](std::optional<PatchRecord> record) {
    if (record || archive_listing_.step != step || !archive_listing_.catalogs.contains(patch))
      return search_members(std::move(record));
    archive_listing_.catalogs.at(patch)->read_record(patch, search_members);
  };
  if (store_.is_disk_stalled())
    return void(context_.platform.clock.start_timer({}, [=] { search_share(std::nullopt); }));
  open_local_catalog(step, [=](const CatalogPointer& catalog) { catalog->read_record(patch, search_share); });
}

void RecordSource::open_local_catalog(Step step, std::function<void(CatalogPointer)> callback) {
  context_.platform.clock.start_timer(
      {}, [this, step, callback = std::move(callback)] { store_.open_catalog(step, callback); });
}

void RecordSource::list_archived_records(Step step, RecordShare share, const ListingCallback& callback) {
  read_archive_manifest(step, [=, this, epoch = context_.view->get_epoch()](ArchiveManifest manifest) {
    const std::vector<BatchSlice> slices = select_share(std::move(manifest), share);
    const auto listing = std::make_shared<ArchiveListing>(ArchiveListing{step});
    const auto summaries = std::make_shared<std::vector<RecordSummary>>();
    const auto join = create_join(slices.size(), [=, this] {
      if (context_.view->get_epoch() == epoch) archive_listing_ = std::move(*listing);
      std::ranges::sort(*summaries, {}, &RecordSummary::patch);
      callback(std::move(*summaries));
    });
    for (const BatchSlice& slice : slices) {
      load_archive_catalog(step, {slice.file}, [=](const CatalogPointer& catalog) {
        const std::vector<ListedRecord> records = catalog->list_records();
        for (std::size_t index = slice.begin_index; index < std::min(slice.end_index, records.size()); ++index) {
          const RecordSummary& summary = records[index].summary;
          if (listing->catalogs.emplace(summary.patch, catalog).second) summaries->push_back(summary);
        }
        join();
      });
    }
  });
}

void RecordSource::search_archive(Step step, PatchId patch, const StepCatalog::RecordCallback& callback) {
  read_archive_manifest(step, [=, this](const ArchiveManifest& manifest) {
    load_archive_catalog(step, select_parts(manifest, {patch, patch}),
                         [=](const CatalogPointer& catalog) { catalog->read_record(patch, callback); });
  });
}

void RecordSource::read_archive_manifest(Step step, const std::function<void(ArchiveManifest)>& callback) {
  const std::string name = format_manifest_name(step);
  read_archive(step, name, 0, kMaxManifestBytes, [=, this](std::error_code error, const Buffer& file) {
    ArchiveManifest manifest;
    try {
      if (error) throw Error(describe_archive_read_error(name, error));
      manifest = decode_manifest(name, file);
    } catch (const Error& manifest_error) {
      context_.log(LogLevel::kWarning, "{}", manifest_error.what());
    }
    if (error != std::errc::no_such_file_or_directory) return callback(std::move(manifest));
    // Every file is absent from a directory that is not mounted. An invocation that has begun there has claimed it.
    const auto join = create_join(2, [callback] { callback({}); });
    read_archive(step, kArchiveIdentityName, 0, 1, [this, join](std::error_code identity_error, const Buffer&) {
      if (identity_error) archive_read_error_ = describe_archive_read_error(kArchiveIdentityName, identity_error);
      join();
    });
    read_archive(step, kUnconfirmedArchiveName, 0, 1, [this, join](std::error_code marker_error, const Buffer&) {
      if (!marker_error)
        archive_read_error_ =
            fmt::format("the archive has the file {}, so it may be an empty mount point", kUnconfirmedArchiveName);
      join();
    });
  });
}

void RecordSource::load_archive_catalog(Step step, std::vector<SegmentFile> files,
                                        std::function<void(CatalogPointer)> callback) {
  const auto read_part = [this, step](const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                                      auto on_read) {
    read_archive(step, name, offset, size_bytes,
                 [on_read](std::error_code, Buffer bytes) { on_read(std::move(bytes)); });
  };
  StepCatalog::load_catalog(std::make_shared<StepCatalog>(step, std::move(files), read_part, [](const SegmentId&) {}),
                            std::move(callback));
}

void RecordSource::read_archive(Step step, const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                                Disk::ReadCallback callback) {
  archive_read_step_ = step;
  ++archive_read_count_;
  archive_timer_.start_unless_pending(timeouts_.listing);
  const auto finish_read = [this, name, callback = std::move(callback)](std::error_code error, Buffer bytes) {
    if (error && error != std::errc::no_such_file_or_directory)
      archive_read_error_ = describe_archive_read_error(name, error);
    --archive_read_count_ > 0 ? archive_timer_.start(timeouts_.listing) : archive_timer_.cancel();
    report_archive_wait(false);
    callback(error, std::move(bytes));
  };
  context_.platform.archive->read(name, offset, size_bytes, [=, this](std::error_code error, Buffer bytes) {
    if (!error || (error == std::errc::no_such_file_or_directory && !is_only_archived(step)))
      return finish_read(error, std::move(bytes));
    peer_reader_.read_file(name, offset, size_bytes, finish_read);
  });
}

void RecordSource::report_archive_wait(bool is_waiting) {
  if (is_waiting && !is_only_archived(archive_read_step_)) return;
  if (std::exchange(is_pausing_run_, is_waiting) == is_waiting) return;
  const NodeId self = context_.messenger.get_self();
  const std::string reason = fmt::format(
      "the --archive directory has not answered a read of step {} on {} for {} s. The run continues when it does.",
      archive_read_step_, context_.find_member(self)->name, to_seconds(timeouts_.listing));
  context_.control.report_pause(context_.view->get_epoch(), fmt::format("archive/{:x}", self),
                                is_waiting ? reason : "");
}

}  // namespace nudge
