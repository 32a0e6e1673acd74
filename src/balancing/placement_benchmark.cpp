#include "balancing/placement_benchmark.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "balancing/survey.h"
#include "base/simulated_time.h"
#include "graph/patch_execution.h"
#include "platform/cpu_clock.h"

namespace nudge {
namespace {

/// A node stops once it has two patches, which show a variation, and their tasks take this long. Or at the timeout.
constexpr double kBenchmarkSeconds = 4e-3;
constexpr Duration kBenchmarkTimeout = std::chrono::milliseconds(40);
/// A smaller cluster waits twice as long, because it needs samples from more of its nodes.
constexpr std::size_t kLargeBenchmarkNodeCount = 64;
/// The remaining tasks of a patch are extrapolated.
constexpr Duration kTimePerPatch = std::chrono::milliseconds(2);
constexpr int kMaxRunCount = 4;
constexpr double kRunTolerance = 0.05;
constexpr std::size_t kMaxBenchmarkPatchCount = 16;
constexpr std::uint32_t kMaxSkippedStageCount = 4;
/// The timed patch and its copy.
constexpr std::uint64_t kBenchmarkResidentPatchCount = 2;
/// The size of a patch is unknown until its initializer has returned, so there is no placement benchmark without room
/// for this size.
constexpr std::uint64_t kAssumedPatchBytes = std::uint64_t{64} << 20;
/// A larger timed patch is freed while its neighbors are initialized, as each of them may take the whole budget.
constexpr std::uint64_t kMaxRetainedPatchBytes = 1 << 20;

thread_local bool is_in_benchmark = false;

template <typename Function>
Duration measure_cpu_time(Function function) {
  if (!charge_simulated_time({})) {
    const Duration start_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
    function();
    return read_cpu_clock(CLOCK_THREAD_CPUTIME_ID) - start_time;
  }
  const Duration charged_time = [&] {
    const SimulatedTimeScope scope;
    function();
    return scope.get_charged_time();
  }();
  charge_simulated_time(charged_time);
  return charged_time;
}

/// Runs the tasks that are or become ready, and appends to `outputs`. Returns the mean CPU time of a compute task.
Duration run_ready_tasks(const Application& application, PatchExecution& execution, bool includes_compute_tasks,
                         TaskOutputs& outputs) {
  Duration cpu_time{};
  int compute_task_count = 0;
  std::vector<TaskIndex> ready_tasks;
  for (TaskIndex task = 0; task < execution.get_graph().get_tasks().size() && cpu_time < kTimePerPatch; ++task) {
    const bool is_compute = execution.get_graph().get_tasks()[task].kind == TaskKind::kCompute;
    if (!execution.is_task_ready(task) || (is_compute && !includes_compute_tasks)) continue;
    execution.prepare_task(task);
    const Duration task_time = measure_cpu_time([&] { execution.run_task(application, task, outputs); });
    cpu_time += is_compute ? task_time : Duration{};
    compute_task_count += is_compute ? 1 : 0;
    execution.complete_task(task, ready_tasks);
  }
  return cpu_time / std::max(compute_task_count, 1);
}

/// Returns the initial patch `index` in its first stage that sends, or nothing if it computes or waits before.
/// Throws Error, which ends the placement benchmark, if the patch exceeds `max_patch_bytes`.
std::optional<PatchExecution> begin_first_stage(const Application& application, std::uint64_t index,
                                                std::uint64_t max_patch_bytes) {
  PatchExecution execution(PatchState::create_initial(application, index));
  const std::uint64_t size_bytes = execution.get_state().get_size_bytes();
  if (size_bytes > max_patch_bytes)
    throw_error("patch {} has {} bytes, over the placement benchmark's limit of {}", execution.get_state().get_id(),
                size_bytes, max_patch_bytes);
  execution.begin_step(Step{1});
  do {
    execution.begin_stage(application);
    const StageGraph& graph = execution.get_graph();
    if (!graph.get_sends().empty()) return execution;
    TaskOutputs outputs;
    run_ready_tasks(application, execution, false, outputs);
  } while (execution.is_stage_done() && execution.get_stage_info().stage_index < kMaxSkippedStageCount &&
           !execution.finish_stage(application));
  return std::nullopt;
}

/// Returns nothing if the neighbors take longer than a placement benchmark can last. Their initializers would only
/// delay step 1.
std::vector<PatchMessage> collect_halos(const Application& application, ActivationId destination,
                                        const PatchSample& sample, std::uint64_t max_patch_bytes) {
  std::vector<PatchMessage> halos;
  Duration cpu_time{};
  for (const PatchId source : sample.neighbors) {
    const std::uint64_t index = find_initial_index(application, source);
    if (index == application.get_initial_patch_count()) continue;
    TaskOutputs outputs;
    cpu_time += measure_cpu_time([&] {
      if (auto neighbor = begin_first_stage(application, index, max_patch_bytes))
        run_ready_tasks(application, *neighbor, false, outputs);
    });
    if (cpu_time > 2 * kBenchmarkTimeout) return {};
    for (PatchMessage& message : outputs.messages) {
      if (message.destination == destination) halos.push_back(std::move(message));
    }
  }
  return halos;
}

void deliver_halos(std::vector<PatchMessage> halos, PatchExecution& execution, PatchSample& sample) {
  std::vector<TaskIndex> ready_tasks;
  for (PatchMessage& message : halos) {
    const std::size_t size_bytes = message.payload.size();
    if (!execution.deliver_message(message, ready_tasks)) continue;
    ++sample.message_count;
    sample.halo_bytes += size_bytes;
  }
}

/// Returns nothing unless the first stage has both halos and compute tasks that can run.
std::optional<PatchSample> time_patch(const Application& application, std::uint64_t index,
                                      std::uint64_t max_patch_bytes) {
  std::optional<PatchExecution> execution;
  const Duration initialization_time =
      measure_cpu_time([&] { execution = begin_first_stage(application, index, max_patch_bytes); });
  if (!execution || initialization_time > 2 * kBenchmarkTimeout) return std::nullopt;
  const auto compute_task_count =
      std::ranges::count(execution->get_graph().get_tasks(), TaskKind::kCompute, &StageGraph::Task::kind);
  if (compute_task_count == 0) return std::nullopt;
  PatchSample sample{.size_bytes = execution->get_state().get_size_bytes()};
  for (const StageGraph::Port& port : execution->get_graph().get_receives()) {
    if (std::ranges::count(sample.neighbors, port.peer) == 0) sample.neighbors.push_back(port.peer);
  }
  const ActivationId id = execution->get_id();
  if (sample.size_bytes > kMaxRetainedPatchBytes) execution.reset();
  std::vector<PatchMessage> halos = collect_halos(application, id, sample, max_patch_bytes);
  if (!execution && !halos.empty()) execution = begin_first_stage(application, index, max_patch_bytes);
  if (!execution) return std::nullopt;
  deliver_halos(std::move(halos), *execution, sample);
  if (sample.halo_bytes == 0) return std::nullopt;

  // Cold caches and interrupts only lengthen a run, so the shortest one counts, once another has come close to it.
  Duration min_time = Duration::max();
  for (int run_count = 0; run_count < kMaxRunCount; ++run_count) {
    PatchExecution repetition = *execution;
    repetition.prepare_writes();
    TaskOutputs outputs;
    const Duration time = run_ready_tasks(application, repetition, true, outputs);
    if (time == Duration{} || time > kBenchmarkTimeout / 2) return std::nullopt;
    if (std::chrono::abs(time - std::exchange(min_time, std::min(min_time, time))) < kRunTolerance * time) break;
  }
  sample.load.add_step(min_time * compute_task_count);
  return sample;
}

}  // namespace

void BenchmarkResult::merge_result(const BenchmarkResult& other) {
  patch_count += other.patch_count;
  task_seconds += other.task_seconds;
  deviation_seconds += other.deviation_seconds;
  size_bytes += other.size_bytes;
  halo_bytes += other.halo_bytes;
  message_count += other.message_count;
  seconds_per_byte += other.seconds_per_byte;
}

bool is_running_benchmark() { return is_in_benchmark; }

PlacementBenchmark::PlacementBenchmark(const Platform& platform, const Application& application,
                                       std::uint64_t memory_budget_bytes, JobSubmitter submit_job)
    : platform_(platform),
      application_(application),
      max_patch_bytes_(memory_budget_bytes / kBenchmarkResidentPatchCount),
      submit_job_(std::move(submit_job)),
      timeout_timer_(platform.clock, [this] { finish_benchmark(); }) {}

void PlacementBenchmark::start_benchmark(std::size_t node_count, ResultCallback on_result) {
  on_result_ = std::move(on_result);
  // A node would hold more than its share of the patches, and so few give a lattice no advantage.
  const bool has_few_patches = application_.get_initial_patch_count() < kBenchmarkResidentPatchCount * node_count;
  if (has_few_patches || max_patch_bytes_ < kAssumedPatchBytes) return timeout_timer_.start(Duration::zero());
  timeout_timer_.start(node_count < kLargeBenchmarkNodeCount ? 2 * kBenchmarkTimeout : kBenchmarkTimeout);
  time_next_patch();
}

void PlacementBenchmark::cancel_benchmark() {
  ++generation_;
  timeout_timer_.cancel();
  samples_.clear();
}

void PlacementBenchmark::time_next_patch() {
  const auto sample = std::make_shared<std::optional<PatchSample>>();
  const std::uint64_t index = platform_.process.generate_random() % application_.get_initial_patch_count();
  const auto run = [&application = application_, sample, index, max_patch_bytes = max_patch_bytes_] {
    is_in_benchmark = true;
    try {
      *sample = time_patch(application, index, max_patch_bytes);
    } catch (const std::exception&) {
      sample->reset();  // Step 1 reports an error of the application again.
    }
    is_in_benchmark = false;
  };
  submit_job_(run, [this, sample, generation = generation_] {
    if (generation != generation_) return;
    if (!*sample) return finish_benchmark();
    samples_.push_back(std::move(**sample));
    double seconds = 0;
    for (const PatchSample& timed : samples_) seconds += timed.load.task_seconds;
    const bool is_due = samples_.size() > 1 && seconds > kBenchmarkSeconds;
    is_due || samples_.size() == kMaxBenchmarkPatchCount ? finish_benchmark() : time_next_patch();
  });
}

void PlacementBenchmark::finish_benchmark() {
  if (samples_.size() < 2) samples_.clear();
  const auto sample_count = static_cast<double>(samples_.size());
  double mean_seconds = 0;
  for (const PatchSample& sample : samples_) mean_seconds += sample.load.task_seconds / sample_count;
  const CostFunction cost(platform_.network.get_link_estimate(), platform_.executor.get_worker_count());
  BenchmarkResult result;
  for (const PatchSample& sample : samples_) {
    result.merge_result({.patch_count = 1,
                         .task_seconds = sample.load.task_seconds,
                         .deviation_seconds = std::abs(sample.load.task_seconds - mean_seconds) *
                                              std::sqrt(std::numbers::pi / 2 * sample_count / (sample_count - 1)),
                         .size_bytes = static_cast<double>(std::min(sample.size_bytes, kMaxCopiedBytes)),
                         .halo_bytes = static_cast<double>(sample.halo_bytes),
                         .message_count = static_cast<double>(sample.message_count),
                         .seconds_per_byte = cost.estimate_seconds({.transferred_bytes = 1}) /
                                             cost.estimate_seconds({.task_seconds = 1})});
  }
  cancel_benchmark();
  on_result_(result);
}

}  // namespace nudge
