#include "platform/spill_files.h"

#include <cstring>
#include <limits>

#include "base/codec.h"
#include "base/hash.h"
#include "platform/aligned_buffer.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxUnfinishedSpillCount = 8;
constexpr Duration kSpillWriteRetryInterval = std::chrono::seconds(1);
constexpr Duration kSpillReadPollInterval = std::chrono::seconds(1);

std::string format_spill_name(std::size_t file_index) {
  return fmt::format("messages-{}{}", file_index, kScratchExtension);
}

/// The serial is the seed of the checksum, so the former content of a reused file is never accepted.
BufferChain encode_spill_file(BufferChain pieces, std::uint64_t serial) {
  const std::uint64_t body_bytes = get_size_bytes(pieces);
  pieces.insert(pieces.begin(), flatten_chain(encode(Hash128{}, body_bytes)));
  Buffer file = copy_to_aligned_buffer(pieces);
  const Hash128 checksum = hash_bytes(file.get_bytes().subspan(pieces.front().size(), body_bytes), serial);
  std::memcpy(file.get_mutable_bytes().data(), &checksum, sizeof checksum);
  return {file};
}

std::optional<Buffer> decode_spill_file(const BufferChain& file, std::uint64_t serial) {
  try {
    Hash128 checksum;
    Buffer body;
    Decoder{file}(checksum, body);
    if (hash_bytes(body.get_bytes(), serial) != checksum) return std::nullopt;
    return body;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

SpillFiles::SpillFiles(const Platform& platform, std::function<void()> on_congestion_end)
    : platform_(platform),
      on_congestion_end_(std::move(on_congestion_end)),
      stall_timer_(platform.clock, [this] { mark_disk_as_failed(); }),
      read_timer_(platform.clock, [this] { check_unfinished_reads(); }) {}

void SpillFiles::write_file(std::function<BufferChain()> encode_body, std::function<void(File)> on_written) {
  if (has_failed_disk_) return;
  // A file would take as much memory as it frees, and cost two copies.
  if (platform_.disk.get_file_system_info().is_in_memory) return;
  const std::optional<File> file = acquire_file();
  if (!file) return warn_of_failed_write("half of the free disk space is used");
  if (unfinished_write_count_++ == 0) stall_timer_.start(kDiskStallTimeout);
  start_write(*file, std::move(encode_body), std::move(on_written));
}

void SpillFiles::start_write(File file, std::function<BufferChain()> encode_body,
                             std::function<void(File)> on_written) {
  const auto encode_file = [encode_body, file] { return encode_spill_file(encode_body(), file.serial); };
  platform_.disk.write_scratch(
      format_spill_name(file.index), encode_file,
      [this, file, encode_body = std::move(encode_body), on_written = std::move(on_written)](std::error_code error) {
        if (error && classify_disk_error(error) != DiskErrorKind::kNoSpace) {
          platform_.clock.start_timer(kSpillWriteRetryInterval,
                                      [=, this] { start_write(replace_file(file), encode_body, on_written); });
          return;
        }
        if (error) {
          release_file(file);
          warn_of_failed_write(error.message());
        } else {
          on_written(file);
        }
        finish_write();
      });
}

void SpillFiles::finish_write() {
  has_failed_disk_ = false;
  --unfinished_write_count_ == 0 ? stall_timer_.cancel() : stall_timer_.start(kDiskStallTimeout);
  if (unfinished_write_count_ + 1 == kMaxUnfinishedSpillCount) end_congestion();
}

void SpillFiles::mark_disk_as_failed() {
  has_failed_disk_ = true;
  platform_.process.log(LogLevel::kWarning,
                        fmt::format("no write of retained messages to the data directory has succeeded for {} s. This "
                                    "node now discards the oldest, and restarts if a recovery needs them",
                                    to_seconds(kDiskStallTimeout)));
  end_congestion();
}

void SpillFiles::read_file(File file, const std::function<void(const std::optional<Buffer>&)>& on_read) {
  ++unfinished_read_count_;
  read_timer_.start_unless_pending(kSpillReadPollInterval);
  start_read(file, on_read, 0);
}

void SpillFiles::start_read(File file, const std::function<void(const std::optional<Buffer>&)>& on_read,
                            int error_count) {
  const std::string name = format_spill_name(file.index);
  platform_.disk.read(
      name, 0, std::numeric_limits<std::int64_t>::max(), [=, this](std::error_code error, const Buffer& bytes) {
        // A restart costs this node's work and its place among the voters, so errors that may end are awaited first.
        if (error && classify_disk_error(error) != DiskErrorKind::kMissingFile &&
            error_count * kSpillReadPollInterval < kDiskStallTimeout) {
          platform_.clock.start_timer(kSpillReadPollInterval,
                                      [=, this] { start_read(file, on_read, error_count + 1); });
          return;
        }
        --unfinished_read_count_;
        if (serials_[file.index] != file.serial) return on_read(std::nullopt);
        if (const std::optional<Buffer> body = decode_spill_file({bytes}, file.serial)) return on_read(body);
        restart_after_failed_read(fmt::format(" in {}: {}", name, error ? error.message() : "the file is corrupt"));
      });
}

void SpillFiles::check_unfinished_reads() {
  if (unfinished_read_count_ == 0) return;
  if (platform_.disk.is_stalled()) return restart_after_failed_read(": " + describe_disk_stall());
  read_timer_.start(kSpillReadPollInterval);
}

void SpillFiles::restart_after_failed_read(const std::string& cause) {
  platform_.process.log(LogLevel::kWarning, "restarting: cannot read the retained messages" + cause);
  platform_.process.restart();
}

std::optional<SpillFiles::File> SpillFiles::acquire_file() {
  if (unused_indices_.empty()) {
    const std::uint64_t free_bytes = platform_.disk.get_free_bytes();
    if (serials_.empty()) initial_free_bytes_ = free_bytes;
    // The other half is for the commits, without which no file is ever released.
    if (free_bytes <= initial_free_bytes_ / 2) return std::nullopt;
    unused_indices_.push_back(serials_.size());
    serials_.push_back(0);
  }
  const File file{unused_indices_.back(), ++last_serial_};
  unused_indices_.pop_back();
  serials_[file.index] = file.serial;
  return file;
}

SpillFiles::File SpillFiles::replace_file(File failed_file) {
  const std::optional<File> file = acquire_file();
  if (!file) return failed_file;
  serials_[failed_file.index] = 0;
  unused_indices_.insert(unused_indices_.begin(), failed_file.index);
  return *file;
}

void SpillFiles::release_file(File file) {
  serials_[file.index] = 0;
  unused_indices_.push_back(file.index);
}

bool SpillFiles::is_congested() const {
  return unfinished_write_count_ >= kMaxUnfinishedSpillCount && stall_timer_.is_pending();
}

void SpillFiles::call_after_congestion(std::function<void()> callback) {
  is_congested() ? deferred_callbacks_.push_back(std::move(callback)) : callback();
}

void SpillFiles::end_congestion() {
  for (const std::function<void()>& callback : std::exchange(deferred_callbacks_, {})) callback();
  on_congestion_end_();
}

void SpillFiles::warn_of_failed_write(const std::string& cause) {
  if (std::exchange(has_warned_, true)) return;
  platform_.process.log(LogLevel::kWarning,
                        fmt::format("the messages since the last commit stay in memory, because they cannot be written "
                                    "to the data directory: {}. A smaller --commit-interval retains fewer",
                                    cause));
}

}  // namespace nudge
