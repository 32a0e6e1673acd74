// Runs a fixed-mesh workload as an MPI code, and prints its figures and final checksum as one JSON object.
#include <fmt/format.h>
#include <mpi.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "mpi_peer/checksum.h"
#include "mpi_peer/solver.h"

namespace nudge::peer {
namespace {

struct Options {
  std::string workload_path;
  std::uint64_t scale = 0;
  std::int64_t step_count = 0;
  double cost_scale = 1;
  std::vector<int> cpus;
  bool is_reference = false;
  SolverOptions solver;
};

void bind_options(CLI::App& command, Options& options) {
  const std::map<std::string, Mapping> mappings{
      {"hilbert", Mapping::kHilbert}, {"hilbert-by-cost", Mapping::kHilbertByCost}, {"cyclic", Mapping::kCyclic}};
  command.add_option("workload", options.workload_path, "The workload file")->required();
  command.add_option("--scale", options.scale, "As for nudge run")->required()->check(CLI::PositiveNumber);
  command.add_option("--steps", options.step_count, "Overrides steps.count")->check(CLI::PositiveNumber);
  command.add_option("--cost-scale", options.cost_scale, "Multiplies the injected costs");
  command.add_option("--mapping", options.solver.mapping, "Of patches to ranks")
      ->transform(CLI::CheckedTransformer(mappings));
  command.add_option("--repartition-interval", options.solver.repartition_interval, "Steps, for hilbert-by-cost")
      ->check(CLI::PositiveNumber);
  command.add_option("--cpus", options.cpus, "Pins rank i to the i-th of these CPUs")->delimiter(',');
  command.add_flag("--reference", options.is_reference, "Prints only the checksum that Nudge's reference gives");
}

void pin_rank(const std::vector<int>& cpus, int rank) {
  if (cpus.empty()) return;
  if (rank >= std::ssize(cpus)) throw Error(fmt::format("--cpus has no CPU for rank {}", rank));
  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  CPU_SET(cpus[rank], &cpu_set);
  if (sched_setaffinity(0, sizeof(cpu_set), &cpu_set) != 0) throw Error(fmt::format("cannot use CPU {}", cpus[rank]));
}

/// The window is that of Nudge's report: from before any patch is created to the end of the last step.
void run_peer(const stencil::Workload& workload, const Options& options) {
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  pin_rank(options.cpus, rank);
  const stencil::Model model(workload, options.scale, options.cost_scale);
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_s = MPI_Wtime();
  Solver solver(model, options.solver);
  solver.run_steps();
  const double task_cpu_s = solver.reduce_task_cpu_s();
  const double wall_s = MPI_Wtime() - start_s;
  const nlohmann::json report{{"wall_s", wall_s},
                              {"task_cpu_s", task_cpu_s},
                              {"steps_per_hour", 3600 * static_cast<double>(workload.steps.count) / wall_s},
                              {"lost_fraction", 1 - task_cpu_s / (rank_count * wall_s)},
                              {"checksum", format_hex(solver.reduce_checksum())}};
  if (rank == 0) fmt::print("{}\n", report.dump());
}

void execute_command(const Options& options) {
  stencil::Workload workload = stencil::load_workload(options.workload_path);
  if (options.step_count > 0) workload.steps.count = options.step_count;
  if (options.is_reference) {
    fmt::print("{}\n", format_hex(compute_reference_checksum(workload, options.scale)));
    return;
  }
  MPI_Init(nullptr, nullptr);
  run_peer(workload, options);
  MPI_Finalize();
}

}  // namespace
}  // namespace nudge::peer

int main(int argc, char** argv) {
  CLI::App command("The synthetic stencil application as an MPI code");
  nudge::peer::Options options;
  nudge::peer::bind_options(command, options);
  CLI11_PARSE(command, argc, argv);
  try {
    nudge::peer::execute_command(options);
  } catch (const nudge::Error& error) {
    fmt::print(stderr, "mpi_peer: {}\n", error.what());
    return 1;
  }
  return 0;
}
