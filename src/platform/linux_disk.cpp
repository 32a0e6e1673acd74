#include "platform/linux_disk.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "platform/directory.h"

namespace nudge {
namespace {

namespace fs = std::filesystem;

/// Bounds how long one write waits for the others that share its sync.
constexpr std::uint64_t kMaxRoundBytes = 16 << 20;
constexpr std::size_t kMaxOpenDataFiles = 16;

template <typename Function>
std::error_code capture_error(const Function& function) {
  try {
    function();
    return {};
  } catch (const std::system_error& error) {
    return error.code();
  }
}

class ReadOnlyDisk : public Disk {
 public:
  explicit ReadOnlyDisk(const fs::path& directory) : directory_(fs::absolute(directory)) {}

  std::vector<FileInfo> list_files() override {
    std::vector<FileInfo> files;
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_, error)) {
      std::error_code size_error;
      const std::uint64_t size_bytes = entry.file_size(size_error);
      if (!size_error) files.push_back({entry.path().filename(), size_bytes});
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      throw_error("cannot list {}: {}", directory_.string(), error.message());
    }
    std::ranges::sort(files, {}, &FileInfo::name);
    return files;
  }

  Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) override {
    try {
      return read_file_range(directory_ / name, offset, size);
    } catch (const std::system_error& error) {
      throw_error("cannot read {}: {}", (directory_ / name).string(), error.code().message());
    }
  }

  void read(const std::string&, std::uint64_t, std::uint64_t, ReadCallback) override { refuse_operation(); }
  void write(const std::string&, std::uint64_t, BufferChain, WriteCallback) override { refuse_operation(); }
  void replace(const std::string&, BufferChain, WriteCallback) override { refuse_operation(); }
  void remove(const std::string&, WriteCallback) override { refuse_operation(); }
  [[nodiscard]] std::uint64_t get_free_bytes() const override { return 0; }

 protected:
  [[nodiscard]] const fs::path& get_directory() const { return directory_; }

 private:
  void refuse_operation() const { throw_error("{} is open for blocking reads only", directory_.string()); }

  fs::path directory_;
};

/// Its thread executes the queued operations in rounds, with one sync per written file and one wake-up of the loop.
class LinuxDisk final : public ReadOnlyDisk {
 public:
  LinuxDisk(EventLoop& loop, const fs::path& directory, FileHandle lock, std::size_t max_open_files)
      : ReadOnlyDisk(directory),
        loop_(loop),
        lock_(std::move(lock)),
        max_open_files_(max_open_files),
        writer_(get_directory()) {
    measure_free_bytes();
    thread_ = std::jthread([this](const std::stop_token& stop) { run_rounds(stop); });
  }

  ~LinuxDisk() override { submit_operations(); }

  void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) override {
    enqueue_operation({Kind::kRead, name, offset, size, {}, {}, std::move(callback)});
  }
  void write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) override {
    enqueue_operation({Kind::kWrite, name, offset, get_size_bytes(data), std::move(data), std::move(callback)});
  }
  void replace(const std::string& name, BufferChain data, WriteCallback callback) override {
    enqueue_operation({Kind::kReplace, name, 0, get_size_bytes(data), std::move(data), std::move(callback)});
  }
  void remove(const std::string& name, WriteCallback callback) override {
    enqueue_operation({Kind::kRemove, name, 0, 0, {}, std::move(callback)});
  }
  [[nodiscard]] std::uint64_t get_free_bytes() const override { return free_bytes_; }

 private:
  enum class Kind : std::uint8_t { kRead, kWrite, kReplace, kRemove };
  struct Operation {
    Kind kind;
    std::string name;
    std::uint64_t offset;
    std::uint64_t size_bytes;
    BufferChain data;
    WriteCallback on_written;
    ReadCallback on_read;
    std::error_code error;
    Buffer result;
  };

  /// The operations of one callback reach the thread together, so that they share a round.
  void enqueue_operation(Operation operation) {
    if (unsubmitted_.empty()) loop_.post([this] { submit_operations(); });
    unsubmitted_.push_back(std::move(operation));
  }

  void submit_operations() {
    {
      const std::lock_guard guard(mutex_);
      std::ranges::move(unsubmitted_, std::back_inserter(queue_));
    }
    unsubmitted_.clear();
    queue_changed_.notify_one();
  }

  /// A round has writes only, or no write, so that nothing else comes between a write and its sync.
  std::vector<Operation> take_round(const std::stop_token& stop) {
    std::unique_lock guard(mutex_);
    queue_changed_.wait(guard, stop, [this] { return !queue_.empty(); });
    std::vector<Operation> round;
    for (std::uint64_t size_bytes = 0; !queue_.empty() && size_bytes < kMaxRoundBytes; queue_.pop_front()) {
      if (!round.empty() && (queue_.front().kind == Kind::kWrite) != (round.front().kind == Kind::kWrite)) break;
      size_bytes += std::min(queue_.front().size_bytes, kMaxRoundBytes);
      round.push_back(std::move(queue_.front()));
    }
    return round;
  }

  void run_rounds(const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "nudge-disk");
    for (std::vector<Operation> round; !(round = take_round(stop)).empty();) {
      execute_round(round);
      sync_written_files(round);
      writer_.close_idle_files(max_open_files_);
      if (round.back().kind != Kind::kRead) measure_free_bytes();
      loop_.post([this, round = std::move(round)]() mutable {
        for (Operation& operation : round) {
          if (loop_.is_stopped()) return;
          if (operation.on_read) operation.on_read(operation.error, std::move(operation.result));
          if (operation.on_written) operation.on_written(operation.error);
        }
      });
    }
  }

  /// Adjacent writes to one file become one.
  void execute_round(std::vector<Operation>& round) {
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

  void execute_operation(Operation& operation) {
    const BufferChain data = std::move(operation.data);
    switch (operation.kind) {
      case Kind::kRead:
        operation.result = read_file_range(get_directory() / operation.name, operation.offset, operation.size_bytes);
        return;
      case Kind::kWrite:
        return writer_.write_file(operation.name, operation.offset, data);
      case Kind::kReplace:
        return writer_.replace_file(operation.name, data);
      case Kind::kRemove:
        return writer_.remove_file(operation.name);
    }
  }

  void sync_written_files(std::vector<Operation>& round) {
    std::map<std::string, std::error_code> sync_errors;
    for (Operation& operation : round) {
      if (operation.kind != Kind::kWrite || operation.error) continue;
      const auto [entry, is_new] = sync_errors.try_emplace(operation.name);
      if (is_new) entry->second = capture_error([&] { writer_.sync_file(operation.name); });
      operation.error = entry->second;
    }
  }

  void measure_free_bytes() {
    std::error_code error;
    const fs::space_info space = fs::space(get_directory(), error);
    // After an error the next write reports the real cause, which is not a full disk.
    if (!error) free_bytes_ = space.available;
  }

  EventLoop& loop_;
  FileHandle lock_;
  std::size_t max_open_files_;
  DirectoryWriter writer_;
  std::atomic<std::uint64_t> free_bytes_{0};
  std::vector<Operation> unsubmitted_;  ///< Under the node lock.
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::deque<Operation> queue_;
  std::jthread thread_;
};

FileHandle lock_data_directory(const fs::path& directory) {
  create_private_directory(directory);
  check_system_call(::access(directory.c_str(), W_OK));
  fs::permissions(directory, fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove);
  FileHandle lock(directory, O_RDONLY | O_DIRECTORY);
  check_system_call(::flock(lock.get_descriptor(), LOCK_EX | LOCK_NB));
  // A killed process may have left unsynced writes, which this one would take for durable.
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.is_regular_file()) check_system_call(::fdatasync(FileHandle(entry, O_RDONLY).get_descriptor()));
  }
  check_system_call(::fsync(lock.get_descriptor()));
  return lock;
}

}  // namespace

std::unique_ptr<Disk> open_data_directory(EventLoop& loop, const fs::path& directory) {
  try {
    return std::make_unique<LinuxDisk>(loop, directory, lock_data_directory(fs::absolute(directory)),
                                       kMaxOpenDataFiles);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::operation_would_block) {
      throw_error("the data directory {} is in use by another process", directory.string());
    }
    throw_error("the data directory {} is not writable: {}", directory.string(), error.code().message());
  }
}

std::unique_ptr<Disk> open_archive_directory(EventLoop& loop, const fs::path& directory) {
  // The error is reported by the first write.
  capture_error([&] { create_private_directory(fs::absolute(directory)); });
  return std::make_unique<LinuxDisk>(loop, directory, FileHandle(), 0);
}

std::unique_ptr<Disk> open_directory_read_only(const fs::path& directory) {
  if (const std::error_code error = capture_error([&] { FileHandle(directory, O_RDONLY | O_DIRECTORY); })) {
    throw_error("cannot read the directory {}: {}", directory.string(), error.message());
  }
  return std::make_unique<ReadOnlyDisk>(directory);
}

}  // namespace nudge
