#include "platform/disk_thread.h"

#include <pthread.h>

#include <algorithm>
#include <thread>

namespace nudge {
namespace {

using Kind = DiskOperation::Kind;

/// Bounds how long one write waits for the others that share its sync.
constexpr std::uint64_t kMaxRoundBytes = 16 << 20;
constexpr std::size_t kMaxOpenPrivateFiles = 16;
constexpr Duration kSharedFileIdleTimeout = std::chrono::milliseconds(500);

}  // namespace

std::shared_ptr<DiskThread> DiskThread::start_thread(EventLoop& loop, const std::filesystem::path& directory,
                                                     FileAccess access) {
  auto disk_thread = std::make_shared<DiskThread>(loop, directory, access);
  std::thread(&DiskThread::run_rounds, disk_thread).detach();
  return disk_thread;
}

DiskThread::DiskThread(EventLoop& loop, const std::filesystem::path& directory, FileAccess access)
    : loop_(loop), directory_(directory), access_(access), writer_(directory, access) {
  measure_free_bytes();
}

void DiskThread::submit_operations(std::vector<DiskOperation> operations) {
  {
    const std::lock_guard guard(mutex_);
    std::ranges::move(operations, std::back_inserter(queue_));
  }
  state_changed_.notify_all();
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

void DiskThread::run_rounds() {
  ::pthread_setname_np(::pthread_self(), "nudge-disk");
  for (Round round; !(round = take_round()).empty();) {
    execute_round(round);
    sync_written_files(round);
    writer_.close_idle_files(access_ == FileAccess::kShared ? 1 : kMaxOpenPrivateFiles);
    if (round.back().kind != Kind::kRead) measure_free_bytes();
    post_results(std::move(round));
    if (access_ == FileAccess::kShared) close_shared_files_if_idle();
  }
}

void DiskThread::close_shared_files_if_idle() {
  std::unique_lock guard(mutex_);
  if (state_changed_.wait_for(guard, kSharedFileIdleTimeout, [this] { return !queue_.empty() || is_stopping_; }))
    return;
  guard.unlock();
  writer_.close_idle_files(0);
  reader_ = {};
}

/// A round has writes only, or no write, so that nothing else comes between a write and its sync.
DiskThread::Round DiskThread::take_round() {
  std::unique_lock guard(mutex_);
  state_changed_.wait(guard, [this] { return !queue_.empty() || is_stopping_; });
  Round round;
  for (std::uint64_t size_bytes = 0; !queue_.empty() && size_bytes < kMaxRoundBytes; queue_.pop_front()) {
    if (!round.empty() && (queue_.front().kind == Kind::kWrite) != (round.front().kind == Kind::kWrite)) break;
    size_bytes += std::min(queue_.front().size_bytes, kMaxRoundBytes);
    round.push_back(std::move(queue_.front()));
  }
  if (round.empty()) {
    has_ended_ = true;
    state_changed_.notify_all();
  }
  return round;
}

/// Adjacent writes to one file become one.
void DiskThread::execute_round(Round& round) {
  for (auto first = round.begin(); first != round.end();) {
    auto end = first + 1;
    for (; end != round.end() && end->kind == Kind::kWrite && end->name == first->name &&
           end->offset == end[-1].offset + end[-1].size_bytes;
         ++end) {
      std::ranges::move(end->data, std::back_inserter(first->data));
    }
    const std::error_code error = capture_error([&] { execute_operation(*first); });
    for (; first != end; ++first) first->error = error;
  }
}

void DiskThread::execute_operation(DiskOperation& operation) {
  const BufferChain data = std::move(operation.data);
  switch (operation.kind) {
    case Kind::kRead:
      operation.result = access_ == FileAccess::kShared
                             ? reader_.read_range(directory_ / operation.name, operation.offset, operation.size_bytes)
                             : read_file_range(directory_ / operation.name, operation.offset, operation.size_bytes);
      return;
    case Kind::kWrite:
      return writer_.write_file(operation.name, operation.offset, data);
    case Kind::kReplace:
      return writer_.replace_file(operation.name, data);
    case Kind::kRemove:
      return writer_.remove_file(operation.name);
  }
}

void DiskThread::sync_written_files(Round& round) {
  std::map<std::string, std::error_code> sync_errors;
  for (DiskOperation& operation : round) {
    if (operation.kind != Kind::kWrite || operation.error) continue;
    const auto [entry, is_new] = sync_errors.try_emplace(operation.name);
    if (is_new) entry->second = capture_error([&] { writer_.sync_file(operation.name); });
    operation.error = entry->second;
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
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory_, error);
  // After an error the next write reports the real cause, which is not a full disk.
  if (!error) free_bytes_ = space.available;
}

}  // namespace nudge
