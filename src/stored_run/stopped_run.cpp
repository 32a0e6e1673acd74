#include "stored_run/stopped_run.h"

#include <unistd.h>

#include <algorithm>

#include "consensus/client_commands.h"
#include "consensus/directory_stamp.h"
#include "consensus/prune_marks.h"
#include "platform/directory.h"
#include "platform/linux_disk.h"
#include "storage/segment_compaction.h"

namespace nudge {
namespace {

/// The version follows the magic number of a batch header.
bool is_version_1_segment(Disk& disk, const SegmentIndex& segment) {
  const std::uint64_t offset = segment.get_batches().front().offset + sizeof(std::uint32_t);
  return decode<std::uint32_t>({disk.read_blocking(segment.get_file_name(), offset, sizeof(std::uint32_t))}) == 1;
}

/// Returns false if the segment stays, because it could not be compacted.
bool prune_stopped_segment(const std::filesystem::path& directory, const SegmentIndex& segment,
                           const RetentionState& retention) {
  EventLoop loop;
  const std::unique_ptr<Disk> disk = open_data_directory(loop, directory);
  bool is_removed = false;
  const auto remove_segment = [&] {
    disk->remove(segment.get_file_name(), [&](std::error_code error) {
      is_removed = !error;
      loop.stop();
    });
  };
  loop.start_timer(Duration::zero(), [&] {
    if (!has_saved_step(segment, retention)) return remove_segment();
    compact_segment(*disk, segment, retention, 0,
                    [&](const auto& compacted) { compacted ? remove_segment() : loop.stop(); });
  });
  loop.run();
  return is_removed;
}

/// Returns the segment files that stay.
std::vector<std::string> prune_stopped_directory(const std::filesystem::path& directory,
                                                 const RetentionState& retention) {
  const std::unique_ptr<Disk> disk = open_directory_read_only(directory);
  std::vector<SegmentIndex> segments;
  std::vector<std::string> remaining_files;
  for (const FileInfo& file : disk->list_files()) {
    if (!is_segment_name(file.name)) continue;
    // The unreadable part may hold saved steps.
    bool has_read_error = false;
    std::optional<SegmentIndex> segment = scan_segment(*disk, file, [&] { has_read_error = true; });
    if (has_read_error) {
      remaining_files.push_back(directory / file.name);
      continue;
    }
    if (segment && count_pruned_bytes(*segment, retention) > 0) segments.push_back(std::move(*segment));
  }
  // Deletions come first, since a compaction needs free space.
  std::ranges::stable_partition(segments,
                                [&](const SegmentIndex& segment) { return !has_saved_step(segment, retention); });
  const std::size_t version_1_count = std::erase_if(segments, [&](const SegmentIndex& segment) {
    return has_saved_step(segment, retention) && is_version_1_segment(*disk, segment);
  });
  if (version_1_count > 0) {
    print_to_stderr("{} segments in {} keep their size: the run's build could not read them after a compaction\n",
                    version_1_count, directory.string());
  }
  for (const SegmentIndex& segment : segments) {
    const std::filesystem::path output_path = directory / format_segment_name(compute_compacted_id(segment, retention));
    const bool is_new_output = !std::filesystem::exists(output_path);
    if (prune_stopped_segment(directory, segment, retention)) continue;
    if (is_new_output && std::filesystem::exists(directory / segment.get_file_name()))
      std::filesystem::remove(output_path);
    remaining_files.push_back(directory / segment.get_file_name());
  }
  return remaining_files;
}

}  // namespace

StoppedRun::StoppedRun(const std::vector<std::filesystem::path>& data_directories,
                       const std::filesystem::path& archive_directory, bool is_read_only) {
  Step acknowledged_step;
  LogPosition newest_position;
  for (const std::filesystem::path& directory : expand_directories(data_directories)) {
    const StoredLog log = read_stored_log(*open_directory_read_only(directory));
    if (!log.state) continue;
    directories_.push_back(directory);
    if (!is_read_only) locks_.emplace_back(directory);
    acknowledged_step = std::max(acknowledged_step, log.acknowledged_step);
    member_count_ = std::max<std::size_t>(member_count_, log.state->member_count);
    if (log.state->position < newest_position) continue;
    newest_position = log.state->position;
    is_loss_possible_ = may_lack_newest_step(*log.state);
    has_later_epoch_ = log.state->base_step >= log.state->committed_step;
  }
  std::vector<std::filesystem::path> paths = data_directories;
  has_given_archive_ = !archive_directory.empty();
  if (has_given_archive_) paths.push_back(archive_directory);
  if (paths.empty()) throw_error("give --data-dir, --archive or --connect");
  if (directories_.empty() && !data_directories.empty())
    throw_error("{} has no data directory of a run", paths.front().string());
  stored_ = std::make_unique<StoredCluster>(paths);
  const StoredRun& run = stored_->get_run();
  // A voter's log may end with a commit that a resume takes back.
  status_.status.committed_step = directories_.empty() ? run.committed_step : acknowledged_step;
  status_.identity = run.identity;
  status_.settings = read_stored_settings(run.settings, run.variables);
  status_.variables = run.variables;
  if (archive_directory.empty() || directories_.empty()) return;
  // A rule that only the archive has may be from a pruned backup.
  const Variables node_variables = StoredCluster(directories_).get_run().variables;
  std::erase_if(status_.variables, [&](const auto& entry) {
    return kPruneVariables.contains_key(entry.first) && !node_variables.contains(entry.first);
  });
}

bool StoppedRun::are_logs_copied() const {
  return !directories_.empty() && std::ranges::all_of(directories_, [](const std::filesystem::path& directory) {
    const std::unique_ptr<Disk> disk = open_directory_read_only(directory);
    return read_log_provenance(*disk, read_stored_log(*disk)) == Provenance::kCopied;
  });
}

Step StoppedRun::get_logged_step() const {
  return directories_.empty() ? status_.status.committed_step : stored_->get_node_step();
}

bool StoppedRun::check_newest_step() {
  const Step step = get_logged_step();
  // `prune` reads the newest step of that archive itself.
  if (has_given_archive_ && std::ranges::binary_search(stored_->get_archived_steps(), step)) return true;
  // The nodes lack the newest step only if the run has continued from it in an archive.
  const std::string loss = stored_->verify_on_nodes(stored_->read_commit(step)).value_or(StepVerification{}).loss;
  if (loss.empty()) return true;
  const bool has_copy_of_each_record =
      has_later_epoch_ ? has_all_directories() : directories_.size() + kReplicaCount > member_count_;
  if (!has_copy_of_each_record && !is_loss_possible_) return false;
  if (has_all_directories()) throw_error("nothing is deleted, because the newest step {} is damaged: {}", step, loss);
  throw_error(
      "nothing is deleted, because the newest step {} may be damaged: {}. Give the directories of all {} nodes, or "
      "resume the run first",
      step, loss, member_count_);
}

void StoppedRun::write_to_directories(
    const std::function<void(const std::filesystem::path&, const BufferChain& mark)>& write_files) const {
  const StoredRun& run = stored_->get_run();
  for (const std::filesystem::path& directory : directories_) {
    const BufferChain mark =
        encode_prune_mark(*open_directory_read_only(directory), run.run_id, run.position.generation);
    if (const std::error_code error = capture_error([&] { write_files(directory, mark); }))
      throw_error("cannot write to {}: {}", directory.string(), error.message());
  }
}

void StoppedRun::write_requests(const PruneRule& rule) const {
  write_to_directories([&](const std::filesystem::path& directory, const BufferChain& mark) {
    DirectoryWriter(directory).replace_file(format_prune_request_name(rule), mark);
  });
}

void StoppedRun::write_marks(const PruneRule& rule) const {
  // prune_segments also applies the earlier rules, which a directory may have missed.
  const std::vector<PruneRule> earlier_rules = parse_retention_state(status_.variables).prune_rules;
  write_to_directories([&](const std::filesystem::path& directory, const BufferChain& mark) {
    DirectoryWriter writer(directory);
    for (const PruneRule& earlier_rule : earlier_rules) {
      // Rewriting the mark of a pruned backup would make its rule binding.
      const std::string name = format_prune_file_name(earlier_rule);
      if (!exists(directory / name)) writer.replace_file(name, mark);
    }
    writer.replace_file(format_prune_file_name(rule), mark);
  });
}

void StoppedRun::prune_segments(const RetentionState& retention) const {
  std::vector<std::string> remaining_files;
  for (const std::filesystem::path& directory : directories_) {
    std::ranges::move(prune_stopped_directory(directory, retention), std::back_inserter(remaining_files));
  }
  if (remaining_files.empty()) return;
  throw_error(
      "{} segments such as {} still take their space, because they are corrupt or unreadable, or the disk is full. A "
      "running cluster "
      "repairs and compacts them",
      remaining_files.size(), remaining_files.front());
}

void check_is_writable(const std::filesystem::path& directory) {
  if (const std::error_code error = capture_error([&] { check_system_call(::access(directory.c_str(), W_OK)); }))
    throw_error("cannot write to {}: {}", directory.string(), error.message());
}

}  // namespace nudge
