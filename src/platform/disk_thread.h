// A thread that executes one queue of file operations.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <optional>

#include "platform/directory.h"
#include "platform/disk_statistics.h"
#include "platform/event_loop.h"

namespace nudge {

struct DiskOperation {
  enum class Kind : std::uint8_t {
    kRead,
    kWrite,
    kReplace,
    kCreate,
    kRemove,
    kRecycle,
    kWriteScratch,
    kReadEntryNames,
    kBarrier,  ///< Fulfills `barrier` once the earlier operations of its queue are durable.
  };

  Kind kind;
  std::string name;
  std::uint64_t offset;
  std::uint64_t size_bytes;
  BufferChain data;
  Disk::WriteCallback on_written;
  Disk::ReadCallback on_read;
  WriteVerifier verifier;
  std::function<BufferChain()> create_data;
  std::shared_ptr<std::promise<void>> barrier;
  std::shared_future<void> awaited_barrier;  ///< Of another queue. Optional.
  std::error_code error;
  Buffer result;
};

/// Executes the operations in rounds, with one sync per written file and one wake-up of the loop. Thread-safe.
class DiskThread final : public Waker {
 public:
  /// The thread shares the ownership of the result until it ends. For `is_background`, see make_background_thread.
  [[nodiscard]] static std::shared_ptr<DiskThread> start_thread(EventLoop& loop, const std::filesystem::path& directory,
                                                                FileAccess access,
                                                                std::shared_ptr<DiskStatistics> statistics,
                                                                bool is_background);
  DiskThread(EventLoop& loop, const std::filesystem::path& directory, FileAccess access,
             std::shared_ptr<DiskStatistics> statistics);

  /// An idle thread starts them at the next `wake`.
  void submit_operations(std::vector<DiskOperation> operations);
  void wake() override { state_changed_.notify_all(); }
  /// Waits until the submitted operations are executed, or for `timeout`. The loop is not used afterwards.
  void stop_thread(std::optional<Duration> timeout);
  /// See Disk::is_stalled.
  [[nodiscard]] bool is_stalled() const;

 private:
  using Round = std::vector<DiskOperation>;

  void run_rounds(bool is_background);
  /// Returns false if no operation arrives within `timeout`.
  [[nodiscard]] bool wait_for_operation(Duration timeout);
  /// An open file would keep a shared file system from being unmounted.
  void close_shared_files_if_idle();
  /// Empty once the thread is to end.
  [[nodiscard]] Round take_round();
  void execute_and_sync(Round& round);
  void execute_round(Round& round);
  void execute_operation(DiskOperation& operation, const BufferChain& data);
  /// Spilled data is read back by another thread than wrote it, and no thread reuses the free memory of another arena.
  void release_free_memory();
  void sync_written_files(Round& round);
  void post_results(Round round);
  void measure_free_bytes();

  EventLoop& loop_;
  std::filesystem::path directory_;
  FileAccess access_;
  DirectoryWriter writer_;
  SequentialReader reader_;
  std::shared_ptr<DiskStatistics> statistics_;
  std::uint64_t round_target_bytes_ = kMaxDiskRoundBytes;
  std::uint64_t counted_spare_bytes_ = 0;  ///< See DiskStatistics::measure_free_bytes.
  /// When the thread last began a round or completed an operation. TimePoint::max() while it waits for operations.
  std::atomic<TimePoint> progress_time_{TimePoint::max()};
  TimePoint next_release_time_;

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<DiskOperation> queue_;
  bool is_stopping_ = false;
  bool has_ended_ = false;  ///< Or was left behind.
};

}  // namespace nudge
