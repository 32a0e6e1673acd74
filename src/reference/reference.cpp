#include "reference/reference.h"

#include <algorithm>
#include <map>
#include <memory>

#include "base/check_mode.h"
#include "base/overhead_time.h"
#include "base/parallel.h"
#include "graph/patch_execution.h"
#include "platform/cpu_clock.h"
#include "reference/determinism_checker.h"
#include "reference/disjoint_write_checker.h"

namespace nudge {
namespace {

struct ReferencePatch {
  PatchExecution execution;
  std::optional<StepEnd> step_end;
  Token token;                                                                 ///< At the start of the step.
  std::vector<PatchMessage> inbox;                                             ///< Not offered to any stage yet.
  std::multimap<std::pair<PatchId, MessageTag>, PatchMessage> early_messages;  ///< By source and tag.
  TaskOutputs outputs;
  AppliedWork work;
  bool has_progressed = false;
  DisjointWriteChecker disjoint_writes;
};

class ReferenceRun {
 public:
  ReferenceRun(const Application& application, const ReferenceOptions& options, ReferenceStart start)
      : application_(application), options_(options), commit_{.previous_step = start.step} {
    if (options.check_determinism) checker_ = std::make_unique<DeterminismChecker>(application);
    for (PatchState& patch : start.patches) patches_.push_back({PatchExecution(std::move(patch))});
    for (const auto& [key, values] : start.reductions) {
      results_[key] = {Lifetime::kPersistent, Buffer::copy_from(values.get_bytes())};
    }
    if (start.step != Step{}) return;
    patches_.resize(count_initial_patches(application));
    visit_patches([&](ReferencePatch& patch) {
      if (checker_) checker_->check_initializer(&patch - patches_.data());
      patch.execution = PatchExecution(PatchState::create_initial(application, &patch - patches_.data()));
    });
  }

  AppliedWork run_steps() {
    for (Step step = commit_.previous_step + 1; step <= options_.final_step; step = step + 1) {
      const auto earlier_result_count = std::ssize(commit_.reductions);
      compute_step(step);
      verify_step();
      const StepMark mark = patches_.front().step_end.value().mark;
      if (mark != StepMark::kNone) add_mark_result(step, mark);
      replace_patches();
      const bool is_committed =
          mark != StepMark::kNone || is_commit_step(step, options_.commit_interval, options_.final_step);
      if (options_.on_step_end) {
        CommitRecord results{.step = step, .previous_step = step - 1, .patch_count = patches_.size()};
        results.reductions.assign(commit_.reductions.begin() + earlier_result_count, commit_.reductions.end());
        options_.on_step_end(results, is_committed);
      }
      if (is_committed) report_step(step, mark);
      if (mark == StepMark::kEnd) break;
      std::erase_if(results_, [&](const auto& entry) {
        return entry.second.lifetime == Lifetime::kStep || entry.first.step + kMaxReductionLag <= step;
      });
    }
    return work_;
  }

 private:
  struct Result {
    Lifetime lifetime;
    Buffer values;
  };
  struct OpenReduction {
    PartialReduction partial;
    std::vector<bool> has_contributed;  ///< By patch index.
  };

  void visit_patches(const std::function<void(ReferencePatch&)>& visit) {
    threads_.run_loop(patches_.size(), [&](std::size_t index) { visit(patches_[index]); });
  }

  void compute_step(Step step) {
    ids_.clear();
    for (ReferencePatch& patch : patches_) {
      ids_.push_back(patch.execution.get_id().patch);
      patch.execution.begin_step(step);
      patch.token = patch.execution.get_state().get_token();
    }
    while (!std::ranges::all_of(patches_, [](const ReferencePatch& patch) { return patch.step_end.has_value(); })) {
      visit_patches([this](ReferencePatch& patch) { advance_patch(patch); });
      if (std::ranges::none_of(patches_, &ReferencePatch::has_progressed)) throw_deadlock_error(step);
      for (std::size_t index = 0; index < patches_.size(); ++index) distribute_outputs(index);
    }
  }

  void verify_step() const {
    StepSummary summary;
    for (const ReferencePatch& patch : patches_)
      patch.execution.add_to_summary(patch.token, patch.step_end.value(), summary);
    if (const auto violation = summary.find_violation()) throw Error(*violation);
    std::vector<PatchReference> matches;
    for (const PatchReference& reference : summary.get_references()) summary.append_matches(reference, matches);
    if (const auto violation = find_reference_violation(summary.get_references(), matches)) throw Error(*violation);
    NUDGE_CHECK(open_reductions_.empty());
  }

  /// True for one patch in each of the first stages of a step, and ever more rarely in the later stages of a solver.
  [[nodiscard]] bool is_sampled(const ReferencePatch& patch) const {
    const StageInfo stage = patch.execution.get_stage_info();
    constexpr std::uint32_t kAlwaysSampledStageCount = 8;
    const std::uint64_t index = mix_bits(mix_bits(stage.step.value) + stage.stage_index) %
                                (patches_.size() * (1 + stage.stage_index / kAlwaysSampledStageCount));
    return index < patches_.size() && &patch == &patches_[index];
  }

  static void deliver_early_messages(ReferencePatch& patch, std::vector<TaskIndex>& ready_tasks) {
    for (const StageGraph::Port& port : patch.execution.get_graph().get_receives()) {
      const auto [begin, end] = patch.early_messages.equal_range({port.peer, port.tag});
      for (auto entry = begin; entry != end; ++entry) patch.execution.deliver_message(entry->second, ready_tasks);
      patch.early_messages.erase(begin, end);
    }
  }

  /// Runs every task whose inputs are present, in the order of declaration.
  void advance_patch(ReferencePatch& patch) const {
    PatchExecution& execution = patch.execution;
    std::vector<TaskIndex> ready_tasks;
    patch.has_progressed = false;
    while (!patch.step_end) {
      if (!execution.has_stage()) {
        if (checker_) checker_->check_stage_function(execution, is_sampled(patch));
        execution.begin_stage(application_);
        patch.disjoint_writes = {};
        deliver_early_messages(patch, ready_tasks);
      }
      for (PatchMessage& message : patch.inbox) {
        if (execution.deliver_message(message, ready_tasks)) continue;
        patch.early_messages.emplace(std::pair(message.source, message.tag), std::move(message));
      }
      patch.inbox.clear();
      const std::span<const StageGraph::Await> awaits = execution.get_graph().get_awaits();
      for (std::size_t index = 0; index < awaits.size(); ++index) {
        const auto result = results_.find(awaits[index].key);
        if (result == results_.end() || execution.has_reduction(index)) continue;
        execution.deliver_reduction(index, result->second.values, ready_tasks);
      }
      for (TaskIndex task = 0; task < execution.get_graph().get_tasks().size(); ++task) {
        if (!execution.is_task_ready(task)) continue;
        run_task(patch, task);
        execution.complete_task(task, ready_tasks);
        patch.has_progressed = true;
      }
      if (!execution.is_stage_done()) return;
      if (checker_) checker_->check_stage_function(execution, is_sampled(patch));
      patch.step_end = execution.finish_stage(application_);
      patch.has_progressed = true;
    }
  }

  void run_task(ReferencePatch& patch, TaskIndex task) const {
    PatchExecution& execution = patch.execution;
    if (checker_) checker_->check_task(execution, task, is_sampled(patch));
    execution.prepare_task(task);
    if (checker_) patch.disjoint_writes.begin_task(execution, task);
    const bool is_compute = execution.get_graph().get_tasks()[task].kind == TaskKind::kCompute;
    take_overhead_time();  // Discards that of replays and communication tasks.
    thread_local ThreadCpuClock cpu_clock;
    const Duration start_time = is_compute ? cpu_clock.get_time() : Duration{};
    execution.run_task(application_, task, patch.outputs);
    if (is_compute) {
      const Duration cpu_time = cpu_clock.get_time() - start_time - take_overhead_time();
      patch.work += {.task_count = 1, .task_cpu_time = std::max(cpu_time, Duration{})};
    }
    if (checker_) patch.disjoint_writes.finish_task(application_, execution, task);
  }

  void distribute_outputs(std::size_t patch_index) {
    ReferencePatch& patch = patches_[patch_index];
    for (PatchMessage& message : patch.outputs.messages) {
      const auto found = std::ranges::lower_bound(ids_, message.destination.patch);
      work_.halo_bytes += message.payload.size();
      if (found == ids_.end() || *found != message.destination.patch) continue;  // verify_step reports it.
      patches_[found - ids_.begin()].inbox.push_back(std::move(message));
    }
    for (const Contribution& contribution : patch.outputs.contributions) add_contribution(patch_index, contribution);
    patch.outputs.messages.clear();
    patch.outputs.contributions.clear();
  }

  void add_contribution(std::size_t patch_index, const Contribution& contribution) {
    const ReductionKey key = contribution.key;
    const auto [entry, is_new] = open_reductions_.try_emplace(key);
    OpenReduction& reduction = entry->second;
    if (is_new) reduction = {PartialReduction(contribution), std::vector<bool>(patches_.size())};
    NUDGE_CHECK(!results_.contains(key) && !reduction.has_contributed[patch_index]);
    reduction.has_contributed[patch_index] = true;
    reduction.partial.add_contribution(contribution, patches_[patch_index].token);
    if (!reduction.partial.is_complete()) return;
    const std::vector<double> values = reduction.partial.compute_values();
    results_[key] = {contribution.lifetime, Buffer::copy_from(as_bytes(std::span(values)))};
    if (contribution.lifetime == Lifetime::kPersistent) commit_.reductions.push_back({key, values});
    open_reductions_.erase(entry);
  }

  void add_mark_result(Step step, StepMark mark) {
    const Contribution contribution = create_mark_contribution(step, mark);
    for (std::size_t index = 0; index < patches_.size(); ++index) add_contribution(index, contribution);
  }

  void replace_patches() {
    std::vector<PatchState> children;
    for (ReferencePatch& patch : patches_) {
      work_ += std::exchange(patch.work, {});
      patch.inbox.clear();
      patch.early_messages.clear();
      std::ranges::move(patch.step_end->spawned, std::back_inserter(children));
      if (patch.step_end->continues) patch.step_end.reset();
    }
    std::erase_if(patches_, [](const ReferencePatch& patch) { return patch.step_end.has_value(); });
    for (PatchState& child : children) patches_.push_back({PatchExecution(std::move(child))});
    const auto get_id = [](const ReferencePatch& patch) { return patch.execution.get_id().patch; };
    if (!std::ranges::is_sorted(patches_, {}, get_id)) std::ranges::sort(patches_, {}, get_id);
    Token token_sum;
    for (const ReferencePatch& patch : patches_) token_sum += patch.execution.get_state().get_token();
    NUDGE_CHECK(token_sum == kTotalToken);
  }

  void report_step(Step step, StepMark mark) {
    const bool needs_records = (options_.needs_kept_records && mark != StepMark::kNone) ||
                               (options_.needs_records && options_.needs_records(step));
    std::vector<PatchRecord> records(patches_.size());
    visit_patches([&](ReferencePatch& patch) {
      if (needs_records) patch.execution.get_state().forget_stored_chunks();
      records[&patch - patches_.data()] = patch.execution.get_state().create_record(step);
    });
    commit_.step = step;
    commit_.patch_count = records.size();
    for (const PatchRecord& record : records) {
      commit_.digest += record.hash;
      for (const std::uint64_t size_bytes : record.block_sizes) commit_.size_bytes += size_bytes;
    }
    std::ranges::sort(commit_.reductions, {}, &ReductionResult::key);
    if (!needs_records) records.clear();
    if (options_.on_step) options_.on_step(commit_, records);
    commit_ = {.previous_step = step};
  }

  [[nodiscard]] std::string describe_open_reduction() const {
    const auto& [key, reduction] = *open_reductions_.begin();
    const auto missing = std::find(reduction.has_contributed.begin(), reduction.has_contributed.end(), false);
    return describe_missing_contribution(ids_.at(missing - reduction.has_contributed.begin()), key);
  }

  [[noreturn]] void throw_deadlock_error(Step step) const {
    std::vector<PatchExecution> waiting;
    for (const ReferencePatch& patch : patches_) {
      if (!patch.step_end) waiting.push_back(patch.execution);
    }
    throw_error("step {} is deadlocked: an input is never sent, or the waits form a cycle.\n{}{}", step,
                describe_waits(application_, std::move(waiting)),
                open_reductions_.empty() ? "" : "\n" + describe_open_reduction());
  }

  const Application& application_;
  const ReferenceOptions& options_;
  ThreadTeam threads_{options_.thread_count};
  std::unique_ptr<DeterminismChecker> checker_;  ///< Null without check_determinism.
  std::vector<ReferencePatch> patches_;          ///< In id order.
  std::vector<PatchId> ids_;
  std::map<ReductionKey, OpenReduction> open_reductions_;
  std::map<ReductionKey, Result> results_;
  CommitRecord commit_;
  AppliedWork work_;
};

}  // namespace

AppliedWork run_reference(const Application& application, const ReferenceOptions& options, ReferenceStart start) {
  const CheckModeScope check_mode(options.check_determinism);
  return ReferenceRun(application, options, std::move(start)).run_steps();
}

}  // namespace nudge
