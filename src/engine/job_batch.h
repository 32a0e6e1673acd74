// The tasks that a worker takes from the ready queue at once, and what they produced.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "engine/ready_queue.h"
#include "platform/executor.h"

namespace nudge {

/// Work outside any activation. It precedes all other work.
struct BackgroundJob {
  std::function<void()> run;       ///< Without the node lock. An exception fails the run.
  std::function<void()> complete;  ///< With the node lock.
};

/// One background job, or some compute tasks. A task evicts the runtime's code and data from the caches, so the
/// bookkeeping for several costs little more than that for one. See journal/task-overhead.md.
class JobBatch final : public Job {
 public:
  static constexpr std::size_t kMaxItemCount = 32;
  /// Compute tasks are batched up to this estimated time. If they really take twice as long, the rest do not run.
  static constexpr Duration kMaxComputeTime = std::chrono::milliseconds(2);

  struct Item {
    ReadyWork work;
    Duration cpu_time{};
    TaskOutputs outputs;
    std::optional<std::string> error;
  };

  explicit JobBatch(const Application& application) : application_(application) {}

  void assign_background_job(BackgroundJob job);
  void assign_work(std::span<const ReadyWork> work);

  /// Empty for a background job.
  [[nodiscard]] std::span<Item> get_items() { return std::span(items_).first(item_count_); }
  /// After the batch has run: the items that did.
  [[nodiscard]] std::span<Item> get_finished_items() {
    return get_items().first(item_count_ > 0 ? item_index_ + 1 : 0);
  }
  [[nodiscard]] BackgroundJob take_background_job() { return std::exchange(background_job_, {}); }
  [[nodiscard]] std::optional<std::string> take_background_error() {
    return std::exchange(background_error_, std::nullopt);
  }

  void prepare() override;
  void run() override;
  [[nodiscard]] bool advance(Duration cpu_time) override;
  [[nodiscard]] bool is_measured() const override { return item_count_ > 0; }
  [[nodiscard]] Duration get_expected_time() const override;

 private:
  const Application& application_;
  BackgroundJob background_job_;
  std::vector<Item> items_;  ///< Never shrinks, so that their allocations are reused.
  std::size_t item_count_ = 0;
  std::atomic<std::size_t> item_index_ = 0;
  Duration cpu_time_{};
  std::optional<std::string> background_error_;
};

}  // namespace nudge
