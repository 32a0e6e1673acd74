#include "platform/linux_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>

#include "platform/blocking_call.h"
#include "platform/data_link.h"
#include "platform/disk_queue_selector.h"
#include "platform/disk_thread.h"
#include "platform/file_origin.h"
#include "platform/file_system_info.h"
#include "platform/host_lock.h"
#include "platform/process_tuning.h"

namespace nudge {
namespace {

namespace fs = std::filesystem;

/// For the archive's queued operations when its Disk is destroyed.
constexpr Duration kArchiveStopTimeout = std::chrono::seconds(2);

class ReadOnlyDisk : public Disk {
 public:
  explicit ReadOnlyDisk(const fs::path& directory, ReadErrorHandler on_read_error = {})
      : directory_(fs::absolute(directory)), on_read_error_(std::move(on_read_error)) {}

  std::vector<FileInfo> list_files() override {
    return list_matching_files([](const std::string&) { return true; });
  }

  std::vector<FileInfo> list_matching_files(const NameFilter& is_selected) override {
    std::vector<FileInfo> files;
    for (const std::string& name : list_file_names()) {
      if (!is_selected(name)) continue;
      std::error_code error;
      const std::uint64_t size_bytes = fs::file_size(directory_ / name, error);
      check_metadata_error(directory_ / name, error);
      if (!error) files.push_back({name, size_bytes});
    }
    return files;
  }

  std::vector<std::string> list_file_names() override { return list_names(fs::file_type::regular); }
  std::vector<std::string> list_directory_names() override { return list_names(fs::file_type::directory); }

  Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) override {
    try {
      return read_file_range(directory_ / name, offset, size);
    } catch (const std::system_error& error) {
      const std::string message =
          fmt::format("cannot read {}: {}", (directory_ / name).string(), error.code().message());
      if (proves_absence(error.code())) throw MissingFileError(message);
      fail_read(message);
    }
  }

  bool is_copy(const std::string& name) override { return is_copied_file(directory_ / name); }
  std::string get_canonical_path() override {
    std::error_code error;
    const fs::path path = fs::weakly_canonical(directory_, error);
    if (error) throw_error("cannot resolve {}: {}", directory_.string(), error.message());
    return path;
  }
  std::optional<FileMetadata> read_metadata(const std::string& name) override {
    return read_file_metadata(directory_ / name);
  }

  void read(const std::string&, std::uint64_t, std::uint64_t, ReadCallback) override { refuse_operation(); }
  void write(const std::string&, std::uint64_t, BufferChain, WriteCallback) override { refuse_operation(); }
  void replace(const std::string&, BufferChain, WriteCallback) override { refuse_operation(); }
  void remove(const std::string&, WriteCallback) override { refuse_operation(); }
  [[nodiscard]] std::uint64_t get_free_bytes() const override { return 0; }

 protected:
  [[nodiscard]] const fs::path& get_directory() const { return directory_; }

 private:
  [[noreturn]] void fail_read(const std::string& message) const {
    if (on_read_error_) on_read_error_(message);
    throw Error(message);
  }

  /// Accepts an entry that has just been deleted, a broken link, a directory and a special file.
  void check_metadata_error(const fs::path& path, std::error_code error) const {
    if (error && !proves_absence(error) && error != std::errc::not_supported)
      fail_read(fmt::format("cannot read the size of {}: {}", path.string(), error.message()));
  }

  [[nodiscard]] std::vector<std::string> list_names(fs::file_type type) const {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entries(directory_, error); !error && entries != end(entries);
         entries.increment(error)) {
      // These need no system call if the directory entry has the type.
      std::error_code type_error;
      if (type == fs::file_type::directory ? entries->is_directory(type_error) : entries->is_regular_file(type_error))
        names.push_back(entries->path().filename());
      check_metadata_error(entries->path(), type_error);
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      fail_read(fmt::format("cannot list {}: {}", directory_.string(), error.message()));
    }
    std::ranges::sort(names);
    return names;
  }

  void refuse_operation() const { throw_error("{} is open for blocking reads only", directory_.string()); }

  fs::path directory_;
  ReadErrorHandler on_read_error_;
};

class LinuxDisk : public ReadOnlyDisk {
 public:
  /// Without a `lock`, other processes share the directory, and a hang does not block the exit.
  LinuxDisk(EventLoop& loop, const fs::path& directory, std::optional<FileHandle> lock, std::size_t worker_count)
      : ReadOnlyDisk(directory),
        loop_(loop),
        lock_(std::move(lock)),
        file_system_info_(lock_ ? identify_file_system(directory) : FileSystemInfo{}),
        selector_(worker_count) {
    // A write to RAM only takes CPU time, like a bulk link. A device would idle while its thread waits for a core.
    const bool writes_in_background =
        file_system_info_.is_in_memory && count_link_threads(worker_count) >= kMinBackgroundLinkThreadCount;
    while (queues_.size() < selector_.get_queue_count())
      queues_.push_back(
          {start_thread(writes_in_background && queues_.size() != DiskQueueSelector::kControlQueueIndex)});
    scratch_thread_ = lock_ ? start_thread(false) : queues_.front().thread;
  }

  ~LinuxDisk() override {
    for (Queue& queue : queues_) queue.thread->submit_operations(std::move(queue.unsubmitted));
    // The control queue is the first, so its barriers are executed before another queue waits for them.
    for (const Queue& queue : queues_)
      queue.thread->stop_thread(lock_ ? std::nullopt : std::optional(kArchiveStopTimeout));
    scratch_thread_->stop_thread(std::nullopt);
  }

  void read_entry_names(const std::string& subdirectory, const ReadCallback& callback) override {
    enqueue_operation({.kind = Kind::kReadEntryNames, .name = subdirectory, .on_read = callback});
  }
  void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) override {
    enqueue_operation({Kind::kRead, name, offset, size, {}, {}, std::move(callback)});
  }
  void write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) override {
    enqueue_operation({Kind::kWrite, name, offset, get_size_bytes(data), std::move(data), std::move(callback)});
  }
  void write_verified(const std::string& name, std::uint64_t offset, BufferChain data, WriteVerifier verifier,
                      WriteCallback callback) override {
    enqueue_operation({Kind::kWrite,
                       name,
                       offset,
                       get_size_bytes(data),
                       std::move(data),
                       std::move(callback),
                       {},
                       std::move(verifier)});
  }
  void write_scratch(const std::string& name, const std::function<BufferChain()>& create_data,
                     WriteCallback callback) override {
    // Woken now, the thread could preempt the caller, which holds the node lock, for the whole write.
    loop_.start_timer({}, [thread = scratch_thread_, name, create_data, callback = std::move(callback)] {
      thread->submit_operations(
          {{.kind = Kind::kWriteScratch, .name = name, .on_written = callback, .create_data = create_data}});
      thread->wake();
    });
  }
  void replace(const std::string& name, BufferChain data, WriteCallback callback) override {
    enqueue_operation({Kind::kReplace, name, 0, get_size_bytes(data), std::move(data), std::move(callback)});
  }
  void create_exclusively(const std::string& name, BufferChain data, WriteCallback callback) override {
    enqueue_operation({Kind::kCreate, name, 0, get_size_bytes(data), std::move(data), std::move(callback)});
  }
  void remove(const std::string& name, WriteCallback callback) override {
    enqueue_operation({Kind::kRemove, name, 0, 0, {}, std::move(callback)});
  }
  void recycle(const std::string& name, WriteCallback callback) override {
    enqueue_operation({Kind::kRecycle, name, 0, 0, {}, std::move(callback)});
  }
  [[nodiscard]] double get_write_seconds_per_byte() const override { return statistics_->get_write_seconds_per_byte(); }
  [[nodiscard]] bool is_stalled() const override {
    return std::ranges::any_of(queues_, [](const Queue& queue) { return queue.thread->is_stalled(); });
  }
  [[nodiscard]] std::uint64_t get_free_bytes() const override { return statistics_->get_free_bytes(); }
  [[nodiscard]] FileSystemInfo get_file_system_info() const override { return file_system_info_; }

 private:
  using Kind = DiskOperation::Kind;
  struct Queue {
    std::shared_ptr<DiskThread> thread;
    std::vector<DiskOperation> unsubmitted;  ///< Under the node lock.
  };

  [[nodiscard]] std::shared_ptr<DiskThread> start_thread(bool is_background) {
    return DiskThread::start_thread(loop_, get_directory(), lock_ ? FileAccess::kPrivate : FileAccess::kShared,
                                    statistics_, is_background);
  }

  /// The operations of one callback reach the threads together, so that they share a round.
  void enqueue_operation(DiskOperation operation) {
    if (!std::exchange(is_submission_posted_, true)) loop_.post([this] { submit_operations(); });
    const std::size_t index = selector_.select_queue(operation.name);
    if (index != DiskQueueSelector::kControlQueueIndex && operation.kind != Kind::kRead && operation.offset == 0) {
      const auto barrier = std::make_shared<std::promise<void>>();
      operation.awaited_barrier = barrier->get_future();
      queues_[DiskQueueSelector::kControlQueueIndex].unsubmitted.push_back(
          {.kind = Kind::kBarrier, .barrier = barrier});
    }
    queues_[index].unsubmitted.push_back(std::move(operation));
  }

  void submit_operations() {
    is_submission_posted_ = false;
    for (Queue& queue : queues_) {
      if (queue.unsubmitted.empty()) continue;
      queue.thread->submit_operations(std::exchange(queue.unsubmitted, {}));
      loop_.get_lock().wake_after_unlock(*queue.thread);
    }
  }

  EventLoop& loop_;
  std::optional<FileHandle> lock_;
  FileSystemInfo file_system_info_;
  std::shared_ptr<DiskStatistics> statistics_ = std::make_shared<DiskStatistics>(get_directory());
  DiskQueueSelector selector_;
  std::vector<Queue> queues_;
  std::shared_ptr<DiskThread> scratch_thread_;  ///< Never waits for a sync.
  bool is_submission_posted_ = false;
};

class ArchiveDisk final : public LinuxDisk {
 public:
  ArchiveDisk(EventLoop& loop, const fs::path& directory, Duration timeout)
      : LinuxDisk(loop, directory, std::nullopt, 0), timeout_(timeout) {}

  std::vector<FileInfo> list_matching_files(const NameFilter& is_selected) override {
    return call_unless_hung(get_directory(), [=](Disk& disk) { return disk.list_matching_files(is_selected); });
  }
  std::vector<std::string> list_file_names() override {
    return call_unless_hung(get_directory(), &Disk::list_file_names);
  }
  std::vector<std::string> list_directory_names() override {
    return call_unless_hung(get_directory(), &Disk::list_directory_names);
  }
  std::string get_canonical_path() override { return call_unless_hung(get_directory(), &Disk::get_canonical_path); }
  std::optional<FileMetadata> read_metadata(const std::string& name) override {
    return call_unless_hung(get_directory() / name, [=](Disk& disk) { return disk.read_metadata(name); });
  }
  Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) override {
    return call_unless_hung(get_directory() / name, [=](Disk& disk) { return disk.read_blocking(name, offset, size); });
  }

 private:
  struct BlockingCall {
    std::weak_ptr<const void> token;  ///< Expires when the call returns.
    TimePoint retry_time;             ///< A call on a replaced mount may never return.
  };

  /// Fails at once while an earlier call for `path` is unanswered, so that consecutive reads share one timeout.
  template <typename Function>
  std::invoke_result_t<Function, Disk&> call_unless_hung(const fs::path& path, Function function) {
    const TimePoint now = std::chrono::steady_clock::now();
    std::erase_if(calls_,
                  [&](const auto& entry) { return entry.second.token.expired() || entry.second.retry_time <= now; });
    auto token = std::make_shared<bool>();
    if (!calls_.emplace(path, BlockingCall{token, now + timeout_ + kArchiveTimeout}).second)
      throw_error("{} has not answered an earlier call for over {} s", path.string(), to_seconds(timeout_));
    return call_with_timeout(
        path, timeout_,
        [function = std::move(function), token = std::move(token), disk = ReadOnlyDisk(get_directory())]() mutable {
          const auto scoped_token = std::move(token);
          return std::invoke(function, disk);
        });
  }

  Duration timeout_;
  std::map<fs::path, BlockingCall> calls_;  ///< Under the node lock.
};

/// A killed process may have left unsynced writes, which this one would take for durable.
void sync_existing_file(const fs::path& path) {
  const FileHandle file(path, O_RDONLY);
  check_system_call(::fdatasync(file.get_descriptor()));
  // After a failed sync, the page cache keeps bytes that the disk lacks, and later syncs succeed.
  ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
}

FileHandle lock_data_directory(const fs::path& directory) {
  create_private_directory(directory);
  check_system_call(::access(directory.c_str(), W_OK));
  fs::permissions(directory, fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove);
  FileHandle lock(directory, O_RDONLY | O_DIRECTORY);
  if (::flock(lock.get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (!is_locking_unsupported(errno)) check_system_call(-1);
    lock = acquire_host_lock(directory);
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    entry.path().extension() == kScratchExtension ? void(fs::remove(entry)) : sync_existing_file(entry);
  }
  check_system_call(::fsync(FileHandle(directory, O_RDONLY | O_DIRECTORY).get_descriptor()));
  return lock;
}

}  // namespace

std::unique_ptr<Disk> open_data_directory(EventLoop& loop, const fs::path& directory, std::size_t worker_count) {
  try {
    return std::make_unique<LinuxDisk>(loop, directory, lock_data_directory(fs::absolute(directory)), worker_count);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::operation_would_block) {
      throw_error("the data directory {} is in use by another process", directory.string());
    }
    throw_error("the data directory {} is not writable: {}", directory.string(), error.code().message());
  }
}

std::unique_ptr<Disk> open_archive_directory(EventLoop& loop, const fs::path& directory, Duration timeout) {
  return std::make_unique<ArchiveDisk>(loop, directory, timeout);
}

std::unique_ptr<Disk> open_directory_read_only(const fs::path& directory, ReadErrorHandler on_read_error) {
  if (const std::error_code error = capture_error([&] { FileHandle(directory, O_RDONLY | O_DIRECTORY); })) {
    throw_error("cannot read the directory {}: {}", directory.string(), error.message());
  }
  return std::make_unique<ReadOnlyDisk>(directory, std::move(on_read_error));
}

}  // namespace nudge
