#include "storage/storage.h"

#include "storage/commit_reporter.h"
#include "storage/record_server.h"
#include "storage/record_writer.h"

namespace nudge {
namespace {

constexpr Duration kRetentionInterval = std::chrono::seconds(1);

class NodeStorage final : public Storage {
 public:
  NodeStorage(const Platform& platform, Messenger& messenger, ControlPlane& control, NodeCounters& counters,
              StorageCallbacks callbacks)
      : context_{platform, messenger, control, counters},
        callbacks_(std::move(callbacks)),
        store_(context_, [](const SegmentId&) {}),
        server_(context_, store_),
        writer_(context_, [this] { report_progress(); }),
        reporter_(context_),
        retention_timer_(platform.clock, [this] { log_retention(); }) {}

  void on_view(const ViewPointer& view) override {
    context_.view = view;
    context_.tree = find_tree_position(*view, context_.messenger.get_self());
    context_.committed_step = std::max(context_.committed_step, view->get_base_step());
    on_status_change();
    writer_.on_view();
    reporter_.on_view();
    server_.on_view();
    report_progress();
  }

  void on_commit(const CommitRecord& commit) override {
    context_.committed_step = std::max(context_.committed_step, commit.step);
    if (!context_.view) return;
    update_retention();
    writer_.on_commit();
    reporter_.on_commit();
  }

  void on_status_change() override {
    if (!context_.view) return;
    update_retention();
    store_.delete_dropped_segments();
  }

  void write_record(PatchRecord record) override {
    reporter_.count_record(record);
    writer_.add_record(std::move(record));
  }

  void finish_step(Step step, const AppliedWork& work,
                   std::optional<std::vector<ReductionResult>> reductions) override {
    reporter_.finish_step(step, work, std::move(reductions));
    writer_.flush_records(step);
    progress_timer_.start_unless_pending(Duration::zero());
  }

  [[nodiscard]] std::uint64_t get_chunk_generation() const override { return writer_.get_chunk_generation(); }
  [[nodiscard]] bool is_congested() const override { return is_congested_; }

  void list_records(Step step, std::optional<PatchRange> /*home_range*/,
                    std::function<void(std::vector<RecordSummary>)> callback) override {
    context_.platform.clock.start_timer({}, [this, step, callback = std::move(callback)] {
      store_.open_catalog(step, [callback](const CatalogPointer& catalog) {
        std::vector<RecordSummary> summaries;
        for (const ListedRecord& record : catalog->list_records()) summaries.push_back(record.summary);
        callback(std::move(summaries));
      });
    });
  }

  void read_record(Step step, PatchId patch, StepCatalog::RecordCallback callback) override {
    context_.platform.clock.start_timer({}, [=, this] {
      store_.open_catalog(step, [=, this](const CatalogPointer& catalog) {
        catalog->read_record(patch, [=, this](std::optional<PatchRecord> record) {
          record ? callback(std::move(record)) : server_.search_record(step, patch, callback);
        });
      });
    });
  }

  [[nodiscard]] std::optional<std::uint32_t> get_min_copies() const override { return std::nullopt; }
  void prepare_exit(std::function<void()> callback) override {
    context_.platform.clock.start_timer({}, std::move(callback));
  }

 private:
  void report_progress() {
    reporter_.report_synced_steps([this](Step step) { return writer_.is_step_synced(step); });
    if (std::exchange(is_congested_, writer_.is_congested()) != is_congested_) callbacks_.on_congestion_change();
  }

  void update_retention() {
    context_.retention = {context_.control.get_settings(), context_.control.get_variables(), context_.committed_step};
    if (context_.is_root()) retention_timer_.start_unless_pending(kRetentionInterval);
  }

  void log_retention() {
    const RetentionState& state = context_.retention.get_target_state();
    if (!context_.is_root() || state == context_.retention.get_logged_state()) return;
    context_.control.set_variable(kRetentionVariable, format_retention_state(state), context_.view->get_epoch());
  }

  StorageContext context_;
  StorageCallbacks callbacks_;
  ReplicaStore store_;
  RecordServer server_;
  RecordWriter writer_;
  CommitReporter reporter_;
  Timer retention_timer_;
  Timer progress_timer_{context_.platform.clock, [this] { report_progress(); }};
  bool is_congested_ = false;
};

}  // namespace

std::unique_ptr<Storage> create_storage(const Platform& platform, Messenger& messenger, ControlPlane& control,
                                        NodeCounters& counters, StorageCallbacks callbacks) {
  return std::make_unique<NodeStorage>(platform, messenger, control, counters, std::move(callbacks));
}

}  // namespace nudge
