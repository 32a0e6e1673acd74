#include "archive/consumer_positions.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "archive/archive_format.h"
#include "storage/join.h"

namespace nudge {
namespace {

constexpr const char* kPositionFilePrefix = "consumer-";
constexpr const char* kPositionFileSuffix = ".position";
/// Has the format of a position file, with the id of the removal in place of the step.
constexpr const char* kTombstoneFileSuffix = ".removed";
constexpr std::uint32_t kPositionFileVersion = 1;
constexpr std::uint64_t kPositionFileBytes = sizeof(kPositionFileVersion) + sizeof(Step) + sizeof(Hash128);
constexpr Duration kPositionWriteInterval = std::chrono::seconds(5);
/// Bounds the delay of a node's exit.
constexpr Duration kPositionWriteTimeout = std::chrono::seconds(5);

/// The checksum covers `identity`, so the position of another run is never used.
Buffer encode_position(const RunIdentity& identity, Step step) {
  const Buffer content = flatten_chain(encode(identity, step));
  return flatten_chain(encode(kPositionFileVersion, step, hash_bytes(content.get_bytes())));
}

Step decode_position(const RunIdentity& identity, const Buffer& file) {
  if (file.size() != kPositionFileBytes) return {};
  const auto step = decode<Step>({file.slice(sizeof(kPositionFileVersion), sizeof(Step))});
  return file == encode_position(identity, step) ? step : Step{};
}

std::string format_file_name(absl::string_view consumer, const char* suffix) {
  return kPositionFilePrefix + std::string(consumer) + suffix;
}

ConsumerPositions list_logged_positions(const Variables& variables) {
  ConsumerPositions positions;
  for (const auto& [key, value] : variables) {
    absl::string_view name = key;
    if (absl::ConsumePrefix(&name, kRemovedConsumerVariablePrefix)) {
      positions.try_emplace(format_file_name(name, kPositionFileSuffix));
      positions[format_file_name(name, kTombstoneFileSuffix)] = Step{get_removal_id(variables, std::string(name))};
    } else if (Step step; absl::ConsumePrefix(&name, kConsumerVariablePrefix)) {
      positions[format_file_name(name, kPositionFileSuffix)] = absl::SimpleAtoi(value, &step.value) ? step : Step{};
    }
  }
  return positions;
}

}  // namespace

ConsumerArchiver::ConsumerArchiver(StorageContext& context, ArchiveMounts& mounts)
    : context_(context), mounts_(mounts), round_timer_(context.platform.clock, [this] { begin_round(); }) {}

void ConsumerArchiver::on_view() {
  progress_ = {};
  round_timer_.cancel();
}

void ConsumerArchiver::set_validated(bool is_validated) {
  progress_.is_validated = is_validated;
  begin_round();
}

void ConsumerArchiver::follow_log() {
  if (!progress_.is_validated || progress_.is_in_round) return;
  const ConsumerPositions positions = list_logged_positions(context_.control.get_variables());
  if (positions == progress_.positions) return;
  // A lost advance only repeats steps. A lost registration or rewind would skip some.
  const bool has_only_advanced =
      std::ranges::equal(positions, progress_.positions, [](const auto& next, const auto& last) {
        return next == last || (next.first == last.first && last.second && next.second > last.second);
      });
  if (has_only_advanced && !context_.has_run_ended()) return round_timer_.start_unless_pending(kPositionWriteInterval);
  round_timer_.start(Duration::zero());
}

void ConsumerArchiver::sync_positions(SyncCallback callback) {
  progress_.next_callback = std::move(callback);
  set_validated(true);
}

void ConsumerArchiver::begin_round() {
  if (!progress_.is_validated || std::exchange(progress_.is_in_round, true)) return;
  round_timer_.cancel();
  progress_.positions = list_logged_positions(context_.control.get_variables());
  progress_.error.clear();
  const auto join =
      create_join(progress_.positions.size(), [this, callback = std::exchange(progress_.next_callback, {})] {
        progress_.is_in_round = false;
        if (callback) callback(std::exchange(progress_.error, {}));
        progress_.next_callback ? begin_round() : follow_log();
      });
  for (const auto& [file_name, position] : progress_.positions) {
    sync_file(file_name, position, [this, file_name, join](std::error_code error) {
      if (error) progress_.error = fmt::format("cannot update {}: {}", file_name, error.message());
      join();
    });
  }
}

void ConsumerArchiver::sync_file(const std::string& file_name, std::optional<Step> position,
                                 const Disk::WriteCallback& callback) {
  const NodeId delegate = mounts_.get_delegate();
  const auto update_file = [=, this](std::error_code error, const Buffer& file) {
    if (mounts_.get_delegate() != delegate) return sync_file(file_name, position, callback);
    const Buffer content = position ? encode_position(context_.control.get_run_identity(), *position) : Buffer{};
    if (position ? !error && file == content : error == std::errc::no_such_file_or_directory) return callback({});
    mounts_.find_newest_step([=, this](std::error_code listing_error, Step newest_step) {
      if (mounts_.get_delegate() != delegate) return sync_file(file_name, position, callback);
      // A job that is ahead of this cluster has the current consumers.
      if (listing_error || newest_step > context_.committed_step) return callback(listing_error);
      position ? mounts_.replace_file(file_name, {content}, callback) : mounts_.remove_file(file_name, callback);
    });
  };
  // Without the identity file, the delegate's directory is an empty mount point.
  mounts_.read_file(kArchiveIdentityName, 0, 1, [=, this](std::error_code error, const Buffer&) {
    error ? callback(error) : mounts_.read_file(file_name, 0, kPositionFileBytes, update_file);
  });
}

ConsumerPositionWriter::ConsumerPositionWriter(const Platform& platform, const ControlPlane& control)
    : control_(control), round_timer_(platform.clock, [this] { begin_round(); }) {
  if (platform.archive != nullptr) archive_.emplace(platform.clock, *platform.archive, kPositionWriteTimeout);
}

void ConsumerPositionWriter::set_position(const std::string& name, Step last_read_step) {
  if (!archive_) return;
  pending_positions_[format_file_name(name, kPositionFileSuffix)] = last_read_step;
  pending_positions_.try_emplace(format_file_name(name, kTombstoneFileSuffix));
  round_timer_.start_unless_pending(kPositionWriteInterval);
}

void ConsumerPositionWriter::flush_positions(std::function<void()> callback) {
  if (pending_positions_.empty() && !is_writing_) return callback();
  flush_callback_ = std::move(callback);
  begin_round();
}

void ConsumerPositionWriter::begin_round() {
  if (std::exchange(is_writing_, true)) return;
  const auto end_round = [this, callback = std::exchange(flush_callback_, {})] {
    is_writing_ = false;
    if (!pending_positions_.empty()) round_timer_.start_unless_pending(kPositionWriteInterval);
    if (callback) callback();
    if (flush_callback_) flush_positions(std::exchange(flush_callback_, {}));
  };
  // Without the identity file, the archive has no step yet, or is not mounted.
  archive_.value().read(kArchiveIdentityName, 0, 1, [this, end_round](std::error_code error, const Buffer& bytes) {
    if (error || bytes.empty()) return end_round();
    archive_.value().read_entry_names([this, end_round](std::error_code listing_error, const Buffer& names) {
      const bool is_behind = find_newest_listed_step(names) > control_.get_status().committed_step;
      listing_error || is_behind ? end_round() : write_positions(end_round);
    });
  });
}

void ConsumerPositionWriter::write_positions(const std::function<void()>& callback) {
  const auto join = create_join(pending_positions_.size(), callback);
  const ConsumerPositions logged_positions = list_logged_positions(control_.get_variables());
  for (const auto& position : std::exchange(pending_positions_, {})) {
    const std::string& file_name = position.first;
    const auto on_written = [this, position, join](std::error_code error) {
      if (error) pending_positions_.insert(position);
      join();
    };
    // The consumer may have advanced through another node meanwhile, or have been removed.
    const auto logged = logged_positions.find(file_name);
    if (logged == logged_positions.end()) {
      join();
    } else if (const std::optional<Step> logged_step = logged->second) {
      const Step step = std::max(position.second, *logged_step);
      archive_.value().replace(file_name, {encode_position(control_.get_run_identity(), step)}, on_written);
    } else {
      archive_.value().remove(file_name, on_written);
    }
  }
}

Variables read_consumer_positions(Disk& archive, const RunIdentity& identity, Step max_step) {
  Variables variables;
  for (const std::string& file_name : archive.list_file_names()) {
    absl::string_view name = file_name;
    if (!absl::ConsumePrefix(&name, kPositionFilePrefix)) continue;
    const bool is_tombstone = absl::ConsumeSuffix(&name, kTombstoneFileSuffix);
    if (!is_tombstone && !absl::ConsumeSuffix(&name, kPositionFileSuffix)) continue;
    const Step step =
        decode_position(identity, archive.read_if_present(file_name, 0, kPositionFileBytes).value_or(Buffer{}));
    if (is_tombstone) {
      variables[kRemovedConsumerVariablePrefix + std::string(name)] = std::to_string(step.value);
    } else {
      variables[kConsumerVariablePrefix + std::string(name)] = std::to_string(std::min(step, max_step).value);
    }
  }
  return variables;
}

void add_unknown_consumers(const Variables& archived, Variables& variables) {
  for (const auto& entry : archived) {
    const std::string name(absl::StripPrefix(entry.first, kConsumerVariablePrefix));
    if (!is_consumer_removed(variables, name)) variables.insert(entry);
  }
}

void lower_consumer_positions(const Variables& archived, Variables& variables) {
  for (const auto& entry : archived) {
    if (!entry.first.starts_with(kConsumerVariablePrefix)) continue;
    const std::string name(absl::StripPrefix(entry.first, kConsumerVariablePrefix));
    if (is_consumer_removed(variables, name, get_removal_id(archived, name))) continue;
    auto& position = *variables.insert(entry).first;
    if (find_last_consumed_step({entry}) < find_last_consumed_step({position})) position.second = entry.second;
  }
}

}  // namespace nudge
