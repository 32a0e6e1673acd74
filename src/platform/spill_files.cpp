#include "platform/spill_files.h"

#include <cstring>
#include <limits>

#include "base/codec.h"
#include "base/hash.h"
#include "base/lz4_block.h"
#include "platform/aligned_buffer.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxUnfinishedSpillCount = 8;
/// Bounds the time that is spent on incompressible messages, under the node lock.
constexpr std::size_t kSkippedCompressionCount = 7;
constexpr Duration kSpillWriteRetryInterval = std::chrono::seconds(1);
constexpr Duration kSpillReadPollInterval = std::chrono::seconds(1);

std::string format_spill_name(SpillFiles::File file) {
  return fmt::format("messages-{}{}", file.index, kScratchExtension);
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

SpillFiles::SpillFiles(const Platform& platform, std::function<void()> on_congestion_end,
                       std::function<bool()> is_memory_short)
    : platform_(platform),
      on_congestion_end_(std::move(on_congestion_end)),
      is_memory_short_(std::move(is_memory_short)),
      is_in_memory_(platform.disk.get_file_system_info().is_in_memory),
      stall_timer_(platform.clock, [this] { mark_disk_as_failed(); }),
      read_timer_(platform.clock, [this] { check_unfinished_reads(); }) {}

void SpillFiles::write_file(std::uint64_t resident_bytes, std::function<BufferChain()> encode_body,
                            std::function<void(File)> on_written) {
  const Write write{resident_bytes, std::move(encode_body), std::move(on_written)};
  // In RAM, a file would take as much memory as it frees, and cost two copies.
  if (has_failed_disk_ || is_in_memory_) return compress_file(write);
  const std::optional<File> file = acquire_file();
  if (!file) return handle_lack_of_space(write, "half of the free disk space is used");
  if (unfinished_write_count_++ == 0) stall_timer_.start(kDiskStallTimeout);
  start_write(*file, write);
}

void SpillFiles::start_write(File file, const Write& write) {
  const auto encode_file = [encode_body = write.encode_body, file] {
    return encode_spill_file(encode_body(), file.serial);
  };
  platform_.disk.write_scratch(format_spill_name(file), encode_file, [this, file, write](std::error_code error) {
    if (error && classify_disk_error(error) != DiskErrorKind::kNoSpace) {
      platform_.clock.start_timer(kSpillWriteRetryInterval, [=, this] { start_write(replace_file(file), write); });
      return;
    }
    if (error) {
      release_file(file);
      handle_lack_of_space(write, error.message());
    } else {
      lacks_space_ = false;
      write.on_written(file);
    }
    finish_write();
  });
}

void SpillFiles::compress_file(const Write& write) {
  if (!is_memory_short_()) return;
  if (skipped_compression_count_ > 0) return void(--skipped_compression_count_);
  const Buffer body = flatten_chain(write.encode_body());
  const std::optional<Buffer> block = compress_lz4_block(body.get_bytes());
  const ConstBytes bytes = (block ? *block : body).get_bytes();
  if (bytes.size() > write.resident_bytes / 2) return void(skipped_compression_count_ = kSkippedCompressionCount);
  const File file{.serial = ++last_serial_, .is_in_memory = true};
  // `block` is a slice of an allocation of the body's size.
  compressed_files_[file.serial] = {Buffer::copy_from(bytes), block ? body.size() : 0};
  compressed_bytes_ += bytes.size();
  write.on_written(file);
}

std::optional<Buffer> SpillFiles::decompress_file(File file) const {
  const auto found = compressed_files_.find(file.serial);
  if (found == compressed_files_.end()) return std::nullopt;
  const auto& [block, body_bytes] = found->second;
  return body_bytes == 0 ? block : decompress_lz4_block(block.get_bytes(), body_bytes);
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
  if (file.is_in_memory) {
    platform_.clock.start_timer({}, [this, file, on_read] {
      --unfinished_read_count_;
      on_read(decompress_file(file));
    });
    return;
  }
  read_timer_.start_unless_pending(kSpillReadPollInterval);
  start_read(file, on_read, 0);
}

void SpillFiles::start_read(File file, const std::function<void(const std::optional<Buffer>&)>& on_read,
                            int error_count) {
  const std::string name = format_spill_name(file);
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
  if (file.is_in_memory) return void(compressed_bytes_ -= compressed_files_.extract(file.serial).mapped().block.size());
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

void SpillFiles::handle_lack_of_space(const Write& write, const std::string& cause) {
  lacks_space_ = true;
  compress_file(write);
  if (std::exchange(has_warned_, true)) return;
  platform_.process.log(LogLevel::kWarning,
                        fmt::format("retained messages stay in memory, because they cannot be written to the data "
                                    "directory: {}. This node requests checkpoints to release them",
                                    cause));
}

}  // namespace nudge
