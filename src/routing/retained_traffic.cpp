#include "routing/retained_traffic.h"

#include <algorithm>

#include "platform/aligned_buffer.h"

namespace nudge {
namespace {

constexpr std::uint64_t kPartsPerResidentLimit = 16;
constexpr std::size_t kMaxUnfinishedSpillCount = 8;
/// A disk that finishes no write for this long no longer holds up the computation.
constexpr Duration kSpillStallTimeout = std::chrono::seconds(2);
constexpr Duration kSpillReadPollInterval = std::chrono::seconds(1);

std::string format_spill_name(std::size_t file_index) {
  return fmt::format("messages-{}{}", file_index, kScratchExtension);
}

/// The serial is the seed of the checksum, so the former content of a reused file is never accepted.
BufferChain encode_spill_file(const SentTraffic& traffic, std::uint64_t serial) {
  BufferChain pieces = encode(traffic);
  const std::uint64_t body_bytes = get_size_bytes(pieces);
  pieces.insert(pieces.begin(), flatten_chain(encode(Hash128{}, body_bytes)));
  Buffer file = copy_to_aligned_buffer(pieces);
  const Hash128 checksum = hash_bytes(file.get_bytes().subspan(pieces.front().size(), body_bytes), serial);
  std::memcpy(file.get_mutable_bytes().data(), &checksum, sizeof checksum);
  return {file};
}

std::optional<SentTraffic> decode_spill_file(const BufferChain& file, std::uint64_t serial) {
  try {
    Hash128 checksum;
    Buffer body;
    Decoder{file}(checksum, body);
    if (hash_bytes(body.get_bytes(), serial) != checksum) return std::nullopt;
    return decode<SentTraffic>({body});
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

RetainedTraffic::RetainedTraffic(const Platform& platform, std::uint64_t base_resident_bytes, Callbacks callbacks)
    : platform_(platform),
      base_resident_bytes_(base_resident_bytes),
      callbacks_(std::move(callbacks)),
      stall_timer_(platform.clock, callbacks_.on_congestion_end),
      read_timer_(platform.clock, [this] { check_unfinished_reads(); }) {}

void RetainedTraffic::add_message(RetainedMessage sent) {
  const auto& [message, recipient] = open_part_.traffic->messages.emplace_back(std::move(sent));
  // The factor covers the spare capacity of the vector, and the allocation of the payload.
  extend_open_part(message.destination.step, recipient, 2 * sizeof(RetainedMessage) + message.payload.size());
}

void RetainedTraffic::add_state(const SentState& state) {
  open_part_.traffic->states.push_back(state);
  extend_open_part(state.id.step, state.recipient, get_size_bytes(state.encoded_state));
}

void RetainedTraffic::extend_open_part(Step step, NodeId recipient, std::uint64_t size_bytes) {
  open_part_.recipients.insert(recipient);
  open_part_.first_step = std::min(open_part_.first_step, step);
  open_part_.last_step = std::max(open_part_.last_step, step);
  open_part_.size_bytes += size_bytes;
  if (open_part_.size_bytes < base_resident_bytes_ / kPartsPerResidentLimit) return;
  close_open_part();
  if (resident_bytes_ > get_resident_limit()) spill_part(last_serial_);
}

void RetainedTraffic::close_open_part() {
  if (open_part_.size_bytes == 0) return;
  resident_bytes_ += open_part_.size_bytes;
  parts_.emplace(++last_serial_, std::exchange(open_part_, {}));
}

void RetainedTraffic::drop_steps_through(Step step) {
  close_open_part();
  std::erase_if(parts_, [&](const auto& entry) {
    const Part& part = entry.second;
    if (part.last_step > step) return false;
    part.traffic ? void(resident_bytes_ -= part.size_bytes) : unused_file_indices_.push_back(part.file_index);
    return true;
  });
}

std::vector<RetainedTraffic::PartSummary> RetainedTraffic::list_parts(
    const std::function<bool(NodeId, std::uint64_t)>& is_delivered) {
  close_open_part();
  std::vector<PartSummary> summaries;
  for (const auto& entry : parts_) {
    const Part& part = entry.second;
    if (!std::ranges::all_of(part.recipients, [&](NodeId id) { return is_delivered(id, entry.first); }))
      summaries.push_back({part.first_step, entry.first, part.size_bytes});
  }
  std::ranges::sort(summaries);
  return summaries;
}

std::shared_ptr<const SentTraffic> RetainedTraffic::read_part(std::uint64_t serial,
                                                              const std::function<void(const SentTraffic&)>& callback) {
  if (!parts_.contains(serial)) return std::make_shared<SentTraffic>();
  if (parts_.at(serial).traffic) return parts_.at(serial).traffic;
  const std::string name = format_spill_name(parts_.at(serial).file_index);
  ++unfinished_read_count_;
  read_timer_.start_unless_pending(kSpillReadPollInterval);
  platform_.disk.read(
      name, 0, std::numeric_limits<std::int64_t>::max(), [=, this](std::error_code error, const Buffer& file) {
        --unfinished_read_count_;
        if (!parts_.contains(serial)) return callback({});
        if (const std::optional<SentTraffic> traffic = decode_spill_file({file}, serial)) return callback(*traffic);
        restart_after_failed_read(fmt::format(" in {}: {}", name, error ? error.message() : "the file is corrupt"));
      });
  return nullptr;
}

void RetainedTraffic::check_unfinished_reads() {
  if (unfinished_read_count_ == 0) return;
  if (platform_.disk.is_stalled()) return restart_after_failed_read(": " + describe_disk_stall());
  read_timer_.start(kSpillReadPollInterval);
}

void RetainedTraffic::restart_after_failed_read(const std::string& cause) {
  platform_.process.log(LogLevel::kWarning, "restarting: cannot read the retained messages" + cause);
  platform_.process.restart();
}

bool RetainedTraffic::is_congested() const {
  return unfinished_write_count_ >= kMaxUnfinishedSpillCount && stall_timer_.is_pending();
}

void RetainedTraffic::spill_part(std::uint64_t serial) {
  const std::optional<std::size_t> file_index = acquire_file();
  if (!file_index) return warn_of_unspilled_part("half of the free disk space is used");
  if (unfinished_write_count_++ == 0) stall_timer_.start(kSpillStallTimeout);
  platform_.disk.write_scratch(
      format_spill_name(*file_index),
      [traffic = parts_.at(serial).traffic, serial] { return encode_spill_file(*traffic, serial); },
      std::bind_front(&RetainedTraffic::finish_spill, this, serial, *file_index));
}

void RetainedTraffic::finish_spill(std::uint64_t serial, std::size_t file_index, std::error_code error) {
  if (const auto found = parts_.find(serial); found != parts_.end() && !error) {
    resident_bytes_ -= found->second.size_bytes;
    found->second.traffic = nullptr;
    found->second.file_index = file_index;
  } else {
    unused_file_indices_.push_back(file_index);
  }
  if (error) warn_of_unspilled_part(error.message());
  --unfinished_write_count_ == 0 ? stall_timer_.cancel() : stall_timer_.start(kSpillStallTimeout);
  if (unfinished_write_count_ + 1 == kMaxUnfinishedSpillCount) callbacks_.on_congestion_end();
}

std::optional<std::size_t> RetainedTraffic::acquire_file() {
  if (unused_file_indices_.empty()) {
    const std::uint64_t free_bytes = platform_.disk.get_free_bytes();
    if (file_count_ == 0) initial_free_bytes_ = free_bytes;
    // The other half is for the commits, without which no part is ever dropped.
    return free_bytes > initial_free_bytes_ / 2 ? std::optional(file_count_++) : std::nullopt;
  }
  const std::size_t file_index = unused_file_indices_.back();
  unused_file_indices_.pop_back();
  return file_index;
}

void RetainedTraffic::warn_of_unspilled_part(const std::string& cause) {
  if (std::exchange(has_warned_, true)) return;
  platform_.process.log(LogLevel::kWarning,
                        fmt::format("the messages since the last commit stay in memory, because they cannot be written "
                                    "to the data directory: {}. A smaller --commit-interval retains fewer",
                                    cause));
}

}  // namespace nudge
