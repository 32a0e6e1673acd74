#include "archive/stopped_disks.h"

#include <algorithm>
#include <limits>
#include <map>

#include "consensus/history_segment.h"
#include "consensus/stored_run.h"

namespace nudge {

std::vector<CommitRecord> StoppedDisks::read_commits(Step first_step, std::size_t max_count) {
  std::vector<CommitRecord> commits = select_commits(cached_commits_, first_step, max_count);
  std::optional<Error> failure;
  for (auto disk = disks_.begin(); commits.empty() && disk != disks_.end(); ++disk) {
    try {
      cached_commits_ = read_stored_commits(**disk, first_step, std::numeric_limits<std::uint32_t>::max());
    } catch (const Error& error) {
      failure = error;
    }
    commits = select_commits(cached_commits_, first_step, max_count);
  }
  if (!commits.empty() || !failure) return commits;
  read_error_ = failure->what();
  throw Error(read_error_);
}

void StoppedDisks::clear_read_error() {
  if (!std::exchange(read_error_, {}).empty()) segments_.reset();
}

const std::vector<StoppedDisks::Segment>& StoppedDisks::scan_segments() try {
  if (segments_) return *segments_;
  std::vector<Segment> segments;
  for (std::size_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    for (const FileInfo& file : disks_[disk_index]->list_matching_files(is_segment_name)) {
      const auto on_read_error = [&] { read_error_ = fmt::format("cannot read {} in a data directory", file.name); };
      if (std::optional<SegmentIndex> index = scan_segment(*disks_[disk_index], file, on_read_error))
        segments.push_back({disk_index, std::move(*index)});
    }
  }
  return segments_.emplace(std::move(segments));
} catch (const Error& failure) {
  read_error_ = failure.what();
  throw;
}

std::set<Step> StoppedDisks::list_steps_after(Step step) {
  std::set<Step> steps;
  for (const Segment& segment : scan_segments()) {
    if (segment.index.get_id().is_checkpoint()) continue;
    for (const BatchLocation& batch : segment.index.get_batches()) {
      if (batch.step > step && batch.record_count > 0) steps.insert(batch.step);
    }
  }
  return steps;
}

std::vector<SegmentFile> StoppedDisks::select_files(Step step, DiskId own_disk) {
  std::vector<SegmentFile> files;
  for (const Segment& segment : scan_segments()) {
    std::optional<SegmentFile> file = select_step_batches(segment.index, step, own_disk);
    if (!file) continue;
    file->name = fmt::format("{}/{}", segment.disk_index, file->name);
    files.push_back(std::move(*file));
  }
  return files;
}

CatalogPointer StoppedDisks::load_files(Step step, std::vector<SegmentFile> files) {
  const auto read = [this](const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                           const std::function<void(Buffer)>& callback) {
    Buffer bytes;
    try {
      bytes = disks_[std::stoul(name)]->read_blocking(name.substr(name.find('/') + 1), offset, size_bytes);
    } catch (const Error& error) {
      read_error_ = error.what();
    }
    callback(std::move(bytes));
  };
  CatalogPointer result;
  StepCatalog::load_catalog(std::make_shared<StepCatalog>(
                                step, std::move(files), read, [](const SegmentId&) {}, /*keeps_frames=*/true),
                            [&](CatalogPointer catalog) { result = std::move(catalog); });
  return result;
}

CatalogPointer StoppedDisks::load_step(Step step) { return load_files(step, select_files(step, {})); }

std::vector<CatalogPointer> StoppedDisks::load_segments(Step step, DiskId own_disk) {
  std::map<std::pair<std::uint8_t, SegmentId>, std::vector<SegmentFile>> copies;
  for (SegmentFile& file : select_files(step, own_disk)) copies[{file.copy_index, file.id}].push_back(std::move(file));
  std::vector<CatalogPointer> catalogs;
  catalogs.reserve(copies.size());
  for (auto& [key, files] : copies) catalogs.push_back(load_files(step, std::move(files)));
  return catalogs;
}

}  // namespace nudge
