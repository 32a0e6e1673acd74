#include "platform/disk_thread.h"

#include <malloc.h>
#include <pthread.h>

#include <algorithm>

#include "base/check.h"
#include "base/detached_thread.h"
#include "platform/cpu_clock.h"
#include "platform/process_tuning.h"

namespace nudge {
namespace {

using Kind = DiskOperation::Kind;

constexpr Duration kMinMemoryReleaseInterval = std::chrono::milliseconds(50);
/// Limits the releases to 1% of the time on a large heap.
constexpr int kMemoryReleaseIntervalFactor = 100;

/// A sync in RAM is free. So a large write is answered at once, and is still in the cache after its verification.
constexpr std::uint64_t kInMemoryRoundTargetBytes = 512 << 10;
constexpr std::size_t kMaxOpenPrivateFiles = 16;
constexpr Duration kSharedFileIdleTimeout = std::chrono::milliseconds(500);

void run_verifier(DiskOperation& operation, bool is_written) {
  const WriteVerifier& verifier = operation.verifier;
  if (operation.error || !verifier.is_intact || verifier.runs_after_write != is_written) return;
  if (!verifier.is_intact(operation.data)) operation.error = std::make_error_code(std::errc::illegal_byte_sequence);
}

/// See Disk::read_entry_names. Throws std::system_error.
Buffer list_entry_names(const std::filesystem::path& directory) {
  std::string names;
  for (const auto& entry : std::filesystem::directory_iterator(directory))
    names += entry.path().filename().string() + '\0';
  return Buffer::copy_from(std::as_bytes(std::span(names)));
}

}  // namespace

std::shared_ptr<DiskThread> DiskThread::start_thread(EventLoop& loop, const std::filesystem::path& directory,
                                                     FileAccess access, std::shared_ptr<DiskStatistics> statistics,
                                                     bool is_background) {
  auto disk_thread = std::make_shared<DiskThread>(loop, directory, access, std::move(statistics));
  try {
    start_detached_thread([disk_thread, is_background] { disk_thread->run_rounds(is_background); });
  } catch (const std::system_error& error) {
    // Callers take a std::system_error for an error of the disk.
    throw_error("cannot start a thread for disk I/O: {}; check `ulimit -u`, `-d` and `-v`", error.what());
  }
  return disk_thread;
}

DiskThread::DiskThread(EventLoop& loop, const std::filesystem::path& directory, FileAccess access,
                       std::shared_ptr<DiskStatistics> statistics)
    : loop_(loop),
      directory_(directory),
      access_(access),
      writer_(directory, access),
      statistics_(std::move(statistics)) {
  // The server of a shared directory may hang, which must block only the disk thread.
  if (access == FileAccess::kShared) return;
  measure_free_bytes();
  if (writer_.is_in_memory()) round_target_bytes_ = kInMemoryRoundTargetBytes;
}

void DiskThread::submit_operations(std::vector<DiskOperation> operations) {
  const std::lock_guard guard(mutex_);
  std::ranges::move(operations, std::back_inserter(queue_));
}

void DiskThread::stop_thread(std::optional<Duration> timeout) {
  std::unique_lock guard(mutex_);
  is_stopping_ = true;
  state_changed_.notify_all();
  const auto has_ended = [this] { return has_ended_; };
  timeout ? void(state_changed_.wait_for(guard, *timeout, has_ended)) : state_changed_.wait(guard, has_ended);
  has_ended_ = true;
  queue_.clear();
}

bool DiskThread::is_stalled() const {
  return progress_time_.load() < std::chrono::steady_clock::now() - kDiskStallTimeout;
}

void DiskThread::run_rounds(bool is_background) {
  if (is_background) make_background_thread();
  ::pthread_setname_np(::pthread_self(), "nudge-disk");
  for (Round round; !(round = take_round()).empty();) {
    execute_and_sync(round);
    writer_.close_idle_files(access_ == FileAccess::kShared ? 1 : kMaxOpenPrivateFiles);
    if (round.back().kind != Kind::kRead) measure_free_bytes();
    post_results(std::move(round));
    if (access_ == FileAccess::kShared) close_shared_files_if_idle();
    if (writer_.count_spare_bytes() > 0 && !wait_for_operation(SpareFiles::kLifetime)) {
      writer_.release_spare_space();
      measure_free_bytes();
    }
  }
  writer_.release_spare_space();
  writer_.delete_scratch_files();
  const std::lock_guard guard(mutex_);
  has_ended_ = true;
  state_changed_.notify_all();
}

bool DiskThread::wait_for_operation(Duration timeout) {
  std::unique_lock guard(mutex_);
  progress_time_ = TimePoint::max();
  const bool has_operation =
      state_changed_.wait_for(guard, timeout, [this] { return !queue_.empty() || is_stopping_; });
  progress_time_ = std::chrono::steady_clock::now();
  return has_operation;
}

void DiskThread::close_shared_files_if_idle() {
  if (wait_for_operation(kSharedFileIdleTimeout)) return;
  writer_.close_idle_files(0);
  reader_ = {};
}

/// A round has writes only, or no write, so that nothing else comes between a write and its sync.
DiskThread::Round DiskThread::take_round() {
  std::unique_lock guard(mutex_);
  progress_time_ = TimePoint::max();
  state_changed_.wait(guard, [this] { return !queue_.empty() || is_stopping_; });
  progress_time_ = std::chrono::steady_clock::now();
  Round round;
  for (std::uint64_t size_bytes = 0; !queue_.empty() && size_bytes < round_target_bytes_; queue_.pop_front()) {
    if (!round.empty() && (queue_.front().kind == Kind::kWrite) != (round.front().kind == Kind::kWrite)) break;
    size_bytes += std::min(queue_.front().size_bytes, kMaxDiskRoundBytes);
    round.push_back(std::move(queue_.front()));
  }
  return round;
}

void DiskThread::execute_and_sync(Round& round) {
  std::uint64_t size_bytes = 0;
  for (const DiskOperation& operation : round) {
    if (operation.awaited_barrier.valid()) operation.awaited_barrier.wait();
    size_bytes += operation.size_bytes;
  }
  if (round.back().kind != Kind::kWrite) return execute_round(round);
  statistics_->begin_write();
  execute_round(round);
  sync_written_files(round);
  statistics_->end_write(size_bytes);
}

/// Adjacent writes to one file become one.
void DiskThread::execute_round(Round& round) {
  for (DiskOperation& operation : round) run_verifier(operation, false);
  for (auto first = round.begin(); first != round.end();) {
    BufferChain data = first->data;
    auto end = first + 1;
    for (; end != round.end() && end->kind == Kind::kWrite && end->name == first->name && end->error == first->error &&
           end->offset == end[-1].offset + end[-1].size_bytes;
         ++end) {
      std::ranges::copy(end->data, std::back_inserter(data));
    }
    const std::error_code error = first->error ? first->error : capture_error([&] { execute_operation(*first, data); });
    progress_time_ = std::chrono::steady_clock::now();
    for (; first != end; ++first) {
      first->error = error;
      run_verifier(*first, true);
      first->data.clear();
    }
  }
}

void DiskThread::release_free_memory() {
  const TimePoint start_time = std::chrono::steady_clock::now();
  if (start_time < next_release_time_) return;
  const Duration start_cpu_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
  malloc_trim(0);
  const Duration cpu_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
  next_release_time_ = start_time + std::max(kMinMemoryReleaseInterval, kMemoryReleaseIntervalFactor * cpu_time);
}

void DiskThread::execute_operation(DiskOperation& operation, const BufferChain& data) {
  switch (operation.kind) {
    case Kind::kRead:
      if (operation.name.ends_with(kScratchExtension)) release_free_memory();
      operation.result = access_ == FileAccess::kShared
                             ? reader_.read_range(directory_ / operation.name, operation.offset, operation.size_bytes)
                             : read_file_range(directory_ / operation.name, operation.offset, operation.size_bytes);
      return;
    case Kind::kWrite:
      return writer_.write_file(operation.name, operation.offset, data);
    case Kind::kReplace:
      return writer_.replace_file(operation.name, data);
    case Kind::kCreate:
      return writer_.replace_file(operation.name, data, /*is_exclusive=*/true);
    case Kind::kRemove:
      return writer_.remove_file(operation.name);
    case Kind::kWriteScratch:
      return writer_.write_scratch_file(operation.name, operation.create_data());
    case Kind::kRecycle:
      return writer_.recycle_file(operation.name);
    case Kind::kReadEntryNames:
      operation.result = list_entry_names(directory_ / operation.name);
      return;
    case Kind::kBarrier:
      return operation.barrier->set_value();
  }
}

void DiskThread::sync_written_files(Round& round) {
  std::map<std::string, std::error_code> sync_errors;
  for (DiskOperation& operation : round) {
    if (operation.kind != Kind::kWrite || operation.error) continue;
    const auto [entry, is_new] = sync_errors.try_emplace(operation.name);
    if (is_new) entry->second = capture_error([&] { writer_.sync_file(operation.name); });
    operation.error = entry->second;
    progress_time_ = std::chrono::steady_clock::now();
  }
}

void DiskThread::post_results(Round round) {
  const std::lock_guard guard(mutex_);
  if (has_ended_) return;
  loop_.post([&loop = loop_, round = std::move(round)]() mutable {
    for (DiskOperation& operation : round) {
      if (loop.is_stopped()) return;
      if (operation.on_read) operation.on_read(operation.error, std::move(operation.result));
      if (operation.on_written) operation.on_written(operation.error);
    }
  });
}

void DiskThread::measure_free_bytes() {
  if (!statistics_->measure_free_bytes(writer_.count_spare_bytes(), counted_spare_bytes_))
    writer_.release_spare_space();
}

}  // namespace nudge
