#include "storage/record_source.h"

#include <algorithm>

#include "storage/archive_format.h"

namespace nudge {
namespace {

/// The census continues without the records of a disk that takes longer to list them.
constexpr Duration kListingTimeout = std::chrono::seconds(15);
/// A record that has not been read after this long is also requested from the other members.
constexpr Duration kHedgeDelay = std::chrono::seconds(5);

std::vector<RecordSummary> list_summaries(const StepCatalog& catalog, const PatchRange& range) {
  std::vector<RecordSummary> summaries;
  for (const auto& [summary, size_bytes] : catalog.list_records()) {
    if (range.first <= summary.patch && summary.patch <= range.last) summaries.push_back(summary);
  }
  return summaries;
}

}  // namespace

void RecordSource::list_records(Step step, std::optional<PatchRange> home_range,
                                std::function<void(std::vector<RecordSummary>)> callback) {
  list_local_records(step, [=, this, callback = std::move(callback)](std::vector<RecordSummary> local) {
    const RetentionState& state = context_.retention.get_logged_state();
    if (!home_range || context_.platform.archive == nullptr || step == Step{} ||
        step > std::max(state.horizon, state.archived)) {
      return callback(std::move(local));
    }
    list_archived_records(step, *home_range, [local, callback](const std::vector<RecordSummary>& archived) {
      std::vector<RecordSummary> summaries;
      std::ranges::set_union(local, archived, std::back_inserter(summaries), {}, &RecordSummary::patch,
                             &RecordSummary::patch);
      callback(std::move(summaries));
    });
  });
}

void RecordSource::list_local_records(Step step, const std::function<void(std::vector<RecordSummary>)>& callback) {
  const auto is_expired = std::make_shared<bool>(false);
  const TimerId timer = context_.platform.clock.start_timer(kListingTimeout, [=, this] {
    *is_expired = true;
    context_.log(LogLevel::kWarning, "the disk has not listed step {} within {} s: recovering from other copies", step,
                 to_seconds(kListingTimeout));
    callback({});
  });
  const auto restart_if_needed = context_.bind_to_epoch([this, step] {
    if (context_.control.get_status().state == RunState::kRunning || context_.committed_step > step) return;
    // These may be the only copies, and only the census of a new epoch can count them.
    context_.log(LogLevel::kWarning, "restarting: the disk listed step {} after the census", step);
    context_.platform.process.restart();
  });
  open_local_catalog(step, [=, this](const CatalogPointer& catalog) {
    context_.platform.clock.cancel_timer(timer);
    std::vector<RecordSummary> summaries = list_summaries(*catalog, kAllPatches);
    if (!*is_expired) return callback(std::move(summaries));
    if (!summaries.empty()) restart_if_needed();
  });
}

void RecordSource::read_record(Step step, PatchId patch, const StepCatalog::RecordCallback& callback) {
  const auto pending_callback = std::make_shared<StepCatalog::RecordCallback>(callback);
  const auto finish_read = [pending_callback](std::optional<PatchRecord> record) {
    if (*pending_callback) std::exchange(*pending_callback, nullptr)(std::move(record));
  };
  context_.platform.clock.start_timer(kHedgeDelay, [=, this] {
    if (!*pending_callback) return;
    server_.search_record(step, patch, [finish_read](std::optional<PatchRecord> record) {
      if (record) finish_read(std::move(record));
    });
  });
  const auto search_members = [=, this](std::optional<PatchRecord> record) {
    record ? finish_read(std::move(record)) : server_.search_record(step, patch, finish_read);
  };
  const auto search_archive = [=, this](std::optional<PatchRecord> record) {
    if (record || archive_catalog_.first != step || !archive_catalog_.second) return search_members(std::move(record));
    archive_catalog_.second->read_record(patch, search_members);
  };
  open_local_catalog(step, [=](const CatalogPointer& catalog) { catalog->read_record(patch, search_archive); });
}

void RecordSource::open_local_catalog(Step step, std::function<void(CatalogPointer)> callback) {
  context_.platform.clock.start_timer(
      {}, [this, step, callback = std::move(callback)] { store_.open_catalog(step, callback); });
}

void RecordSource::list_archived_records(Step step, PatchRange range,
                                         const std::function<void(std::vector<RecordSummary>)>& callback) {
  Disk& archive = *context_.platform.archive;
  const std::string name = format_manifest_name(step);
  const Epoch epoch = context_.view->get_epoch();
  archive.read(name, 0, kMaxManifestBytes, [=, this, &archive](std::error_code error, const Buffer& file) {
    std::vector<SegmentFile> parts;
    try {
      if (error) throw_error("cannot read the archive file {}: {}", name, error.message());
      parts = select_parts(decode_manifest(name, file), range);
    } catch (const Error& manifest_error) {
      context_.log(LogLevel::kWarning, "{}", manifest_error.what());
    }
    StepCatalog::load_catalog(std::make_shared<StepCatalog>(step, std::move(parts), create_async_read_function(archive),
                                                            [](const SegmentId&) {}),
                              [=, this](const CatalogPointer& catalog) {
                                if (context_.view->get_epoch() == epoch) archive_catalog_ = {step, catalog};
                                callback(list_summaries(*catalog, range));
                              });
  });
}

}  // namespace nudge
