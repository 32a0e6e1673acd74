#include "archive/record_prefetcher.h"

#include "platform/directory.h"
#include "storage/messages.h"

namespace nudge {
namespace {

constexpr std::uint64_t kPrefetchJobBytes = 512 << 10;
/// With fewer jobs, starting threads costs more than it saves.
constexpr std::size_t kMinParallelJobCount = 3;

}  // namespace

RecordPrefetcher::RecordPrefetcher(std::span<const ListedRecord> listing, RecordReader read_record,
                                   std::size_t thread_count)
    : read_record_(std::move(read_record)) {
  for (const ListedRecord& listed : listing) {
    if (jobs_.empty() || jobs_.back().size_bytes >= kPrefetchJobBytes) jobs_.push_back({{&listed, 0}});
    Job& job = jobs_.back();
    job.listing = {job.listing.data(), job.listing.size() + 1};
    job.size_bytes += listed.size_bytes + kRecordOverheadBytes;
  }
  if (thread_count == 1 || jobs_.size() < kMinParallelJobCount) return;
  try {
    while (threads_.size() < std::min({thread_count, jobs_.size(), kWindowBytes / kPrefetchJobBytes})) {
      threads_.emplace_back([this] { run_jobs(); });
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): login nodes limit threads, and fewer suffice.
  }
}

RecordPrefetcher::~RecordPrefetcher() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  window_open_.notify_all();
}

bool RecordPrefetcher::can_start_job() const {
  return started_count_ < jobs_.size() &&
         (started_count_ < consumed_count_ + 2 || held_bytes_ + jobs_[started_count_].size_bytes <= kWindowBytes);
}

void RecordPrefetcher::read_job(Job& job) const {
  const OpenFileScope open_file;
  try {
    for (const ListedRecord& listed : job.listing) job.records.push_back(read_record_(listed.summary));
  } catch (...) {
    job.error = std::current_exception();
  }
}

void RecordPrefetcher::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    window_open_.wait(lock, [this] { return is_stopping_ || can_start_job(); });
    if (is_stopping_) return;
    Job& job = jobs_[started_count_++];
    held_bytes_ += job.size_bytes;
    if (can_start_job()) window_open_.notify_one();
    lock.unlock();
    read_job(job);
    lock.lock();
    job.is_done = true;
    if (&job == &jobs_[consumed_count_]) job_done_.notify_one();
  }
}

std::optional<PatchRecord> RecordPrefetcher::take_record() {
  Job& job = jobs_.at(consumed_count_);
  if (taken_record_count_ == 0 && threads_.empty()) {
    read_job(job);
  } else if (taken_record_count_ == 0) {
    std::unique_lock lock(mutex_);
    job_done_.wait(lock, [&] { return job.is_done; });
  }
  if (taken_record_count_ == job.records.size()) std::rethrow_exception(job.error);
  std::optional<PatchRecord> record = std::move(job.records[taken_record_count_++]);
  if (taken_record_count_ < job.listing.size()) return record;
  job.records = decltype(job.records)();
  taken_record_count_ = 0;
  const std::lock_guard lock(mutex_);
  ++consumed_count_;
  if (!threads_.empty()) held_bytes_ -= job.size_bytes;
  // Waking a thread for every job would take a tenth of the consumer's time. Each thread wakes the next.
  if (held_bytes_ <= kWindowBytes / 2 || started_count_ < consumed_count_ + 2) window_open_.notify_one();
  return record;
}

}  // namespace nudge
