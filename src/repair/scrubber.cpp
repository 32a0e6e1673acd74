#include "repair/scrubber.h"

#include <algorithm>

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstPassDelay = 2s;
constexpr Duration kPassInterval = 20s;
/// A pass takes this long, as far as the two rates allow.
constexpr Duration kTargetPassDuration = 1h;
constexpr double kMinScrubBytesPerSecond = 2 << 20;
constexpr double kMaxScrubBytesPerSecond = 16 << 20;
constexpr double kSuspectBytesPerSecond = 64 << 20;
constexpr Duration kFailedDiskRetryInterval = 1s;
/// What a read costs beyond its bytes.
constexpr std::uint64_t kReadOverheadBytes = 32 << 10;

}  // namespace

Scrubber::Scrubber(Clock& clock, ReplicaStore& store)
    : clock_(clock),
      store_(store),
      next_listing_time_(clock.get_time()),
      batch_timer_(clock, [this] { check_next_batch(); }),
      pass_timer_(clock, [this] { start_pass(); }) {
  for (const auto& [id, segment] : store.get_segments()) next_pass_[id] = 0;
  if (next_pass_.empty()) verification_time_ = listing_time_ = next_listing_time_;
  pass_timer_.start(kFirstPassDelay);
}

void Scrubber::prioritize_segment(const SegmentId& id) {
  if (suspects_.emplace(id, 0).second && !is_reading_) batch_timer_.start({});
}

void Scrubber::prioritize_all_segments() {
  if (store_.get_segments().empty() || std::exchange(is_checking_all_segments_, true)) return;
  for (const auto& [id, segment] : store_.get_segments()) prioritize_segment(id);
}

std::uint64_t Scrubber::count_suspect_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const auto& [id, offset] : suspects_) {
    const SegmentIndex* segment = store_.find_segment(id);
    if (segment != nullptr && segment->find_intact_batch(offset))
      size_bytes += segment->get_batches().back().get_end_offset() - offset;
  }
  return size_bytes;
}

void Scrubber::start_pass() {
  pass_ = std::exchange(next_pass_, {});
  listing_time_ = std::exchange(next_listing_time_, clock_.get_time());
  double total_bytes = 0;
  for (const auto& [id, segment] : store_.get_segments()) {
    next_pass_[id] = 0;
    total_bytes += static_cast<double>(segment.get_batches().back().get_end_offset() +
                                       kReadOverheadBytes * segment.get_batches().size());
  }
  pass_bytes_per_second_ =
      std::clamp(total_bytes / to_seconds(kTargetPassDuration), kMinScrubBytesPerSecond, kMaxScrubBytesPerSecond);
  if (!pass_.empty()) {
    const auto start_index =
        static_cast<std::ptrdiff_t>(mix_bits(clock_.get_time().time_since_epoch().count()) % pass_.size());
    first_segment_ = std::next(pass_.begin(), start_index)->first;
  }
  if (!is_reading_) batch_timer_.start_unless_pending({});
}

void Scrubber::check_next_batch() {
  while (!suspects_.empty() || !pass_.empty()) {
    const bool is_suspect = !suspects_.empty();
    is_checking_all_segments_ &= is_suspect;
    Queue& queue = is_suspect ? suspects_ : pass_;
    auto entry = queue.lower_bound(first_segment_);
    if (entry == queue.end()) entry = queue.begin();
    const auto [id, offset] = *entry;
    const SegmentIndex* segment = store_.find_segment(id);
    const std::optional<BatchLocation> batch = segment != nullptr ? segment->find_intact_batch(offset) : std::nullopt;
    if (!batch) {
      queue.erase(entry);
      continue;
    }
    const Duration delay =
        from_seconds(static_cast<double>(batch->get_end_offset() - batch->offset + kReadOverheadBytes) /
                     (is_suspect ? kSuspectBytesPerSecond : pass_bytes_per_second_));
    is_reading_ = true;
    return store_.read_verified_batch(id, *batch, [=, this, &queue, id = id, offset = offset](const Buffer& bytes) {
      is_reading_ = false;
      // The store marks no batch of a failed disk, so this one is read again.
      if (bytes.empty() && !store_.get_disk_problem().empty()) return batch_timer_.start(kFailedDiskRetryInterval);
      const auto current = queue.find(id);
      if (current != queue.end() && current->second == offset) current->second = batch->get_end_offset();
      batch_timer_.start(is_suspect && !is_rate_limited_ ? Duration{} : delay);
    });
  }
  is_checking_all_segments_ = false;
  verification_time_ = listing_time_;
  pass_timer_.start_unless_pending(kPassInterval);
}

}  // namespace nudge
