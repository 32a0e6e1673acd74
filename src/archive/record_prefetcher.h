// Reads, decompresses and verifies the records of a step on several threads, ahead of their consumer.
#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "storage/step_catalog.h"

namespace nudge {

/// Holds at most kWindowBytes of records, or two if they are larger. Only the thread that created it may use it.
class RecordPrefetcher {
 public:
  static constexpr std::uint64_t kWindowBytes = 64 << 20;
  using RecordReader = std::function<std::optional<PatchRecord>(const RecordSummary&)>;

  /// `read_record` is called concurrently, unless `thread_count` is 1 or the records are small. `listing` must outlive
  /// the prefetcher.
  RecordPrefetcher(std::span<const ListedRecord> listing, RecordReader read_record, std::size_t thread_count);
  RecordPrefetcher(const RecordPrefetcher&) = delete;
  RecordPrefetcher& operator=(const RecordPrefetcher&) = delete;
  ~RecordPrefetcher();

  /// The result of `read_record` for the next entry of the listing, or its exception.
  [[nodiscard]] std::optional<PatchRecord> take_record();

 private:
  /// Consecutive records that one thread reads.
  struct Job {
    std::span<const ListedRecord> listing;
    std::uint64_t size_bytes = 0;
    std::vector<std::optional<PatchRecord>> records;
    std::exception_ptr error;  ///< Of the record after the last of `records`.
    bool is_done = false;
  };

  [[nodiscard]] bool can_start_job() const;
  void run_jobs();
  void read_job(Job& job) const;

  RecordReader read_record_;
  std::vector<Job> jobs_;
  std::size_t taken_record_count_ = 0;  ///< Of the job at `consumed_count_`.

  std::mutex mutex_;
  std::condition_variable job_done_;
  std::condition_variable window_open_;
  std::size_t started_count_ = 0;
  std::size_t consumed_count_ = 0;
  std::uint64_t held_bytes_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace nudge
