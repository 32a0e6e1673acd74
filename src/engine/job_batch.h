// The work that a worker takes in one acquisition of the node lock, and what it produced.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "platform/executor.h"

namespace nudge {

/// Work outside any activation. It precedes all other work.
struct BackgroundJob {
  std::function<void()> run;       ///< Without the node lock. An exception fails the run.
  std::function<void()> complete;  ///< With the node lock.
};

/// One background job, some microsecond jobs, or some compute tasks. A task evicts the runtime's code and data from the
/// caches, so the bookkeeping for several costs little more than that for one. See journal/task-overhead.md.
class JobBatch final : public Job {
 public:
  static constexpr std::size_t kMaxItemCount = 32;
  /// Compute tasks are batched up to this estimated time. If they really take twice as long, the rest do not run.
  static constexpr Duration kMaxComputeTime = std::chrono::milliseconds(2);

  struct Item {
    ReadyWork work;
    RecordContext* record_context = nullptr;  ///< Null unless the step is stored.
    bool has_finished_step = false;
    Duration cpu_time{};
    TaskOutputs outputs;
    FinishedStep finished_step;
    std::optional<std::string> error;
  };

  explicit JobBatch(const Application& application) : application_(application) {}

  void assign_background_job(BackgroundJob job);
  void assign_work(std::span<const ReadyWork> work, bool is_compute);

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
  [[nodiscard]] bool is_measured() const override { return is_compute_; }
  [[nodiscard]] Duration get_expected_time() const override;
  /// Empty unless the current item is a task. Safe under the node lock while the batch runs.
  [[nodiscard]] std::string describe_current_task() const;

 private:
  void advance_activation(Item& item) const;

  const Application& application_;
  BackgroundJob background_job_;
  std::vector<Item> items_;  ///< Never shrinks, so that their allocations are reused.
  std::size_t item_count_ = 0;
  std::atomic<std::size_t> item_index_ = 0;
  bool is_compute_ = false;
  Duration cpu_time_{};
  std::optional<std::string> background_error_;
};

}  // namespace nudge
