#include "mpi_peer/solver.h"

#include <ctime>

#include "mpi_peer/checksum.h"

namespace nudge::peer {
namespace {

/// Rendezvous transfers and nonblocking collectives advance only inside MPI calls.
constexpr auto kPollInterval = std::chrono::microseconds(1000);

double read_thread_cpu_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace

Solver::Solver(const stencil::Model& model, const SolverOptions& options)
    : model_(&model), options_(options), layout_(model.get_workload(), model.get_root_side()) {
  const stencil::Workload& workload = model.get_workload();
  if (compute_max_level(workload) > 0 || workload.steps.solver_iterations[1] > 0 ||
      workload.steps.retry_probability > 0) {
    throw Error("the MPI peer needs refine_levels = 0, solver_iterations = [0, 0] and retry_probability = 0");
  }
  MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
  const auto create_partition = options.mapping == Mapping::kCyclic ? partition_cyclically : partition_by_count;
  partition_ = create_partition(layout_.get_patch_count(), rank_count_);
  patches_ = initialize_patches(model, layout_, partition_, rank_);
  exchange_ = std::make_unique<HaloExchange>(layout_, partition_, rank_, patches_);
}

void Solver::run_communication(const auto& function) {
  task_cpu_s_ += read_thread_cpu_s();
  function();
  task_cpu_s_ -= read_thread_cpu_s();
}

void Solver::run_steps() {
  const stencil::StepSettings& steps = model_->get_workload().steps;
  const auto lag = static_cast<std::uint64_t>(steps.dt_reduction);
  const Step final_step{static_cast<std::uint64_t>(steps.count)};
  task_cpu_s_ -= read_thread_cpu_s();
  for (Step step{1}; step <= final_step; step = step + 1) {
    for (int stage = 0; stage < steps.stages; ++stage) {
      run_communication([&] {
        exchange_->start_exchange();
        if (stage == 0 && lag > 0) globals_.lagged_summary = reductions_.at(step.value % lag).wait_for_result();
      });
      run_stage(step, stage);
    }
    run_communication([&] {
      if (lag > 0) reductions_.at(step.value % lag).start_reduction(patches_);
    });
    rewrite_payloads(step);
    if (options_.mapping == Mapping::kHilbertByCost && step.value % options_.repartition_interval == 0 &&
        step < final_step) {
      run_communication([&] { repartition_patches(); });
    }
  }
  task_cpu_s_ += read_thread_cpu_s();
  exchange_->wait_for_sends();
}

void Solver::run_stage(Step step, int stage) {
  const auto identify_task = [&](int index, int task_index) {
    return stencil::TaskIdentity{
        .position = layout_.get_position(index), .task_index = task_index, .step = step, .stage = stage};
  };
  for (auto& [index, patch] : patches_) {
    for (int task_index = 1; task_index < std::ssize(patch.task_summaries); ++task_index) {
      run_task(patch, identify_task(index, task_index));
    }
  }
  for (bool has_received = true; has_received;
       run_communication([&] { has_received = exchange_->wait_for_receive(); })) {
    for (int index = exchange_->pop_ready_patch(); index >= 0; index = exchange_->pop_ready_patch()) {
      run_task(patches_.at(index), identify_task(index, 0));
    }
  }
  for (auto& [index, patch] : patches_) patch.values.swap(patch.next_values);
}

void Solver::run_task(Patch& patch, const stencil::TaskIdentity& task) {
  const stencil::StepSettings& steps = model_->get_workload().steps;
  const std::vector<mesh::Box>& boxes = layout_.get_task_boxes()[task.task_index];
  const mesh::OutputView output = layout_.view_patch(patch.next_values.data());
  const Clock::time_point start_time = Clock::now();
  model_->run_update(task, globals_, boxes, patch.payload,
                     stencil::view_as_input(layout_.view_patch(patch.values.data())), output);
  if (task.stage == steps.stages - 1 && steps.dt_reduction != stencil::DtReduction::kNone) {
    patch.task_summaries[task.task_index] =
        model_->get_stencil().summarize_cells(boxes, stencil::view_as_input(output));
  }
  const Clock::time_point end_time = Clock::now();
  patch.cost_s += std::chrono::duration<double>(end_time - start_time).count();
  if (end_time - last_poll_time_ >= kPollInterval) {
    last_poll_time_ = end_time;
    run_communication([&] { exchange_->poll_receives(); });
  }
}

void Solver::rewrite_payloads(Step step) {
  const stencil::PayloadModel& payload = model_->get_payload();
  for (auto& [index, patch] : patches_) {
    if (patch.payload.empty()) continue;
    for (const ByteRange& range : payload.get_window(step)) {
      const MutableBytes bytes = std::span(patch.payload).subspan(range.offset, range.size);
      payload.scramble_range(0, layout_.get_position(index), step, range.offset, bytes);
    }
  }
}

void Solver::repartition_patches() {
  std::vector<double> costs(layout_.get_patch_count());
  for (auto& [index, patch] : patches_) costs[index] = std::exchange(patch.cost_s, 0);
  // Each element has one nonzero term, so all ranks get the same bits and compute the same partition.
  MPI_Allreduce(MPI_IN_PLACE, costs.data(), layout_.get_patch_count(), MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  Partition new_partition = partition_by_cost(costs, rank_count_);
  exchange_->wait_for_sends();
  migrate_patches(*model_, layout_, partition_, new_partition, rank_, patches_);
  partition_ = std::move(new_partition);
  exchange_ = std::make_unique<HaloExchange>(layout_, partition_, rank_, patches_);
}

double Solver::reduce_task_cpu_s() const {
  double total_s = 0;
  MPI_Allreduce(&task_cpu_s_, &total_s, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return total_s;
}

Hash128 Solver::reduce_checksum() {
  const mesh::Box& box = layout_.get_cell_box();
  std::vector<double> cells(layout_.count_values(box));
  Hash128 checksum;
  for (auto& [index, patch] : patches_) {
    layout_.copy_box(layout_.view_patch(patch.values.data()), box, Layout::view_packed(cells.data(), box), box.lower);
    checksum += compute_block_checksum(index, std::as_bytes(std::span(cells)));
    checksum += compute_block_checksum(index, patch.payload);
  }
  std::vector<Hash128> checksums(rank_count_);
  MPI_Allgather(&checksum, sizeof(Hash128), MPI_BYTE, checksums.data(), sizeof(Hash128), MPI_BYTE, MPI_COMM_WORLD);
  Hash128 total;
  for (const Hash128& rank_checksum : checksums) total += rank_checksum;
  return total;
}

}  // namespace nudge::peer
