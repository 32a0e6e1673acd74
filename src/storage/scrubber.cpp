#include "storage/scrubber.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstPassDelay = 2s;
constexpr Duration kPassInterval = 20s;
constexpr double kScrubBytesPerSecond = 2 << 20;
constexpr double kSuspectBytesPerSecond = 64 << 20;
/// What a read costs beyond its bytes.
constexpr std::uint64_t kReadOverheadBytes = 32 << 10;

}  // namespace

Scrubber::Scrubber(Clock& clock, ReplicaStore& store, std::function<void()> on_corruption)
    : store_(store),
      on_corruption_(std::move(on_corruption)),
      batch_timer_(clock, [this] { check_next_batch(); }),
      pass_timer_(clock, [this] { start_pass(); }) {
  for (const auto& [id, segment] : store.get_segments()) next_pass_[id] = 0;
  pass_timer_.start(kFirstPassDelay);
}

void Scrubber::prioritize_segment(const SegmentId& id) {
  if (suspects_.emplace(id, 0).second && !is_reading_) batch_timer_.start({});
}

void Scrubber::start_pass() {
  pass_ = std::exchange(next_pass_, {});
  for (const auto& [id, segment] : store_.get_segments()) next_pass_[id] = 0;
  if (!is_reading_) batch_timer_.start_unless_pending({});
}

void Scrubber::check_next_batch() {
  while (!suspects_.empty() || !pass_.empty()) {
    const bool is_suspect = !suspects_.empty();
    Queue& queue = is_suspect ? suspects_ : pass_;
    auto& [id, offset] = *queue.begin();
    const SegmentIndex* segment = store_.find_segment(id);
    const std::optional<BatchLocation> batch = segment != nullptr ? segment->find_intact_batch(offset) : std::nullopt;
    if (!batch) {
      queue.erase(queue.begin());
      continue;
    }
    offset = batch->get_end_offset();
    const Duration delay = from_seconds(static_cast<double>(offset - batch->offset + kReadOverheadBytes) /
                                        (is_suspect ? kSuspectBytesPerSecond : kScrubBytesPerSecond));
    is_reading_ = true;
    return store_.read_verified_batch(id, *batch, [this, delay, id = id](const Buffer& bytes) {
      is_reading_ = false;
      if (bytes.empty() && store_.find_segment(id) != nullptr) on_corruption_();
      batch_timer_.start(delay);
    });
  }
  pass_timer_.start_unless_pending(kPassInterval);
}

}  // namespace nudge
