#include "storage/record_source.h"

#include <algorithm>

#include "storage/archive_format.h"

namespace nudge {
namespace {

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
  open_local_catalog(step, [=, this, callback = std::move(callback)](const CatalogPointer& catalog) {
    std::vector<RecordSummary> local = list_summaries(*catalog, kAllPatches);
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

void RecordSource::read_record(Step step, PatchId patch, const StepCatalog::RecordCallback& callback) {
  const auto search_members = [=, this](std::optional<PatchRecord> record) {
    record ? callback(std::move(record)) : server_.search_record(step, patch, callback);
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
