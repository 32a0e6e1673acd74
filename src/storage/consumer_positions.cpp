#include "storage/consumer_positions.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "storage/archive_format.h"
#include "storage/join.h"

namespace nudge {
namespace {

constexpr const char* kPositionFilePrefix = "consumer-";
constexpr const char* kPositionFileSuffix = ".position";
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

}  // namespace

ConsumerPositionWriter::ConsumerPositionWriter(const Platform& platform, const ControlPlane& control)
    : control_(control), round_timer_(platform.clock, [this] { begin_round(); }) {
  if (platform.archive != nullptr) archive_.emplace(platform.clock, *platform.archive, kPositionWriteTimeout);
}

void ConsumerPositionWriter::queue_update(const std::string& name, const Update& update) {
  if (!archive_) return;
  pending_positions_[name] = update;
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
    error || bytes.empty() ? end_round() : write_positions(end_round);
  });
}

void ConsumerPositionWriter::write_positions(const std::function<void()>& callback) {
  const auto join = create_join(pending_positions_.size(), callback);
  for (const auto& position : std::exchange(pending_positions_, {})) {
    const auto& [name, update] = position;
    const std::string file_name = kPositionFilePrefix + name + kPositionFileSuffix;
    const auto on_written = [this, position, join](std::error_code error) {
      if (error) pending_positions_.insert(position);
      join();
    };
    // The consumer may have advanced through another node meanwhile, or have been removed.
    const auto logged = control_.get_variables().find(kConsumerVariablePrefix + name);
    Step logged_step;
    if (update.action == Action::kRemove) {
      archive_.value().remove(file_name, on_written);
    } else if (logged == control_.get_variables().end() || !absl::SimpleAtoi(logged->second, &logged_step.value)) {
      join();
    } else if (update.action == Action::kCreate) {
      archive_.value().write(file_name, 0, {}, on_written);
    } else {
      const Step step = std::max(update.last_read_step, logged_step);
      archive_.value().replace(file_name, {encode_position(control_.get_run_identity(), step)}, on_written);
    }
  }
}

void restore_consumer_positions(Disk& archive, ArchivedRun& run) {
  for (const FileInfo& file : archive.list_files()) {
    absl::string_view name = file.name;
    if (!absl::ConsumePrefix(&name, kPositionFilePrefix) || !absl::ConsumeSuffix(&name, kPositionFileSuffix)) continue;
    const Step step = decode_position(run.identity, read_or_return_empty(archive, file.name, 0, kPositionFileBytes));
    run.variables[kConsumerVariablePrefix + std::string(name)] = std::to_string(std::min(step, run.base_step).value);
  }
}

}  // namespace nudge
