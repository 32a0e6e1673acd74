// The stages in which the tasks of a multigrid solve run, and what they wait for.
#include <gmock/gmock.h>

#include <mutex>
#include <set>

#include "graph/stage_graph.h"
#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

/// Runs `step_count` steps, and records the tasks that the patches declare in the last.
class TaskRecorder final : public SimulationBase {
 public:
  using Stage = std::pair<PatchId, std::uint32_t>;

  TaskRecorder(const SimulationBase& simulation, std::uint64_t step_count)
      : SimulationBase(simulation), step_{step_count} {
    std::ignore = run_simulation(*this, step_count);
  }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    SimulationBase::build_stage(stage, builder);
    if (stage.step != step_) return;
    StageGraph graph;
    SimulationBase::build_stage(stage, graph);
    const std::lock_guard lock(mutex_);
    const auto get_name = [&](TaskIndex task) { return get_kernel_name(graph.get_tasks()[task].kernel); };
    for (TaskIndex task = 0; task < graph.get_tasks().size(); ++task) {
      stages_[get_name(task)].emplace(stage.patch, stage.stage_index);
      graph.visit_successors(task, [&](TaskIndex later) { successors_[get_name(task)].insert(get_name(later)); });
    }
  }

  [[nodiscard]] const std::set<Stage>& get_stages(const std::string& task_name) const { return stages_.at(task_name); }
  [[nodiscard]] const std::set<std::string>& get_successors(const std::string& task_name) const {
    return successors_[task_name];
  }

 private:
  Step step_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, std::set<Stage>> stages_;
  mutable std::map<std::string, std::set<std::string>> successors_;
};

void add_clearing_kernel(SimulationBase& simulation, Field field) {
  const auto clear_field = [=](Region& region) {
    region.for_each_cell([values = region.write(field)](const Index& cell) { values(cell) = 0; });
  };
  simulation.add_kernel("clear", clear_field).writes(field);
}

/// Two solves of one problem on a refined mesh. A kernel precedes the second.
struct RepeatedSolve {
  RepeatedSolve() {
    const Field source = mesh.add_field(get_noise), b = mesh.add_field(get_noise), unused = mesh.add_field(get_zero);
    for (Field& solution : solutions) solution = mesh.add_field(get_noise, {.prolongation = Prolongation::kQuadratic});
    EllipticProblem problem{
        .solution = solutions[0], .source = source, .a = 1.0, .b = {b}, .tolerance = 1e-2, .guess_history = 1};
    mesh.simulation.add_elliptic_solve("first", problem);
    add_clearing_kernel(mesh.simulation, unused);
    problem.solution = solutions[1];
    mesh.simulation.add_elliptic_solve("second", problem);
  }

  TestMesh mesh{2, {.root_patches = {3, 3}, .patch_cells = 4, .max_level = 1}};
  std::array<Field, 2> solutions;
};

TEST(EarlyGuess, IsSentInTheStageOfTheKernelBeforeTheSolve) {
  const TaskRecorder recorder(RepeatedSolve().mesh.simulation, 2);
  EXPECT_EQ(recorder.get_stages("first.send_guess"), recorder.get_stages("first.survey"));
  EXPECT_EQ(recorder.get_stages("second.send_guess"), recorder.get_stages("clear"));
}

TEST(EarlyGuess, ChangesNoBitOfTheSolution) {
  RepeatedSolve program;
  program.mesh.run_steps(3);
  for (const PatchSnapshot& patch : program.mesh.last_step.patches) {
    ASSERT_THAT(patch.get_values(program.solutions[1]),
                testing::ElementsAreArray(patch.get_values(program.solutions[0])));
  }
}

TEST(EarlyGuess, WaitsForAKernelThatWritesTheGuessOrACoefficient) {
  for (std::size_t written_index = 0; written_index < 4; ++written_index) {
    TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 4});
    std::array<Field, 4> fields;
    for (Field& field : fields) field = mesh.add_field(get_noise);
    add_clearing_kernel(mesh.simulation, fields[written_index]);
    mesh.simulation.add_elliptic_solve("solve", {.solution = fields[0],
                                                 .source = fields[1],
                                                 .a = fields[1],
                                                 .b = {fields[2]},
                                                 .guess_history = 1,
                                                 .wall_offset = fields[3]});
    const TaskRecorder recorder(mesh.simulation, 1);
    EXPECT_EQ(recorder.get_stages("solve.send_guess"), recorder.get_stages("solve.survey")) << written_index;
  }
}

// See PatchExecution::get_message_wait.
TEST(MultigridRoot, AppliesItsReplyInASuccessorOfTheAnsweringTask) {
  const TaskRecorder recorder(RepeatedSolve().mesh.simulation, 2);
  EXPECT_THAT(recorder.get_successors("first.answer_survey"), testing::Contains("first.apply_survey"));
  EXPECT_THAT(recorder.get_successors("first.answer"), testing::Contains("first.update"));
}

}  // namespace
}  // namespace nudge::mesh
