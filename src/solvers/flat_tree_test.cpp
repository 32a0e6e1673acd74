// The chain of messages in an elliptic solve: its flat tree, its early guess and the agreement that it overlaps.
#include <gmock/gmock.h>

#include <mutex>
#include <set>

#include "graph/stage_graph.h"
#include "solvers/flat_tree.h"
#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

using testing::SizeIs;

/// Records the tasks that the patches declare in one step.
class TaskRecorder final : public SimulationBase {
 public:
  struct Task {
    PatchId patch;
    std::uint32_t stage_index = 0;
    std::set<PatchId> senders;
  };

  TaskRecorder(const SimulationBase& simulation, std::uint64_t step) : SimulationBase(simulation), step_(step) {
    std::ignore = run_simulation(*this, step);
  }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    SimulationBase::build_stage(stage, builder);
    if (stage.step.value != step_) return;
    StageGraph graph;
    SimulationBase::build_stage(stage, graph);
    const std::lock_guard lock(mutex_);
    for (const StageGraph::Task& declared : graph.get_tasks()) {
      Task& task = tasks_[get_kernel_name(declared.kernel)].emplace_back(Task{stage.patch, stage.stage_index, {}});
      for (std::uint32_t port = declared.receives.begin; port < declared.receives.end; ++port)
        task.senders.insert(graph.get_receives()[port].peer);
    }
  }

  /// Of all tasks named `name`.
  [[nodiscard]] std::set<PatchId> list_senders(const std::string& name) const {
    std::set<PatchId> senders;
    for (const Task& task : tasks_.at(name)) senders.insert(task.senders.begin(), task.senders.end());
    return senders;
  }
  [[nodiscard]] std::set<std::pair<PatchId, std::uint32_t>> list_stages(const std::string& name) const {
    std::set<std::pair<PatchId, std::uint32_t>> stages;
    for (const Task& task : tasks_.at(name)) stages.emplace(task.patch, task.stage_index);
    return stages;
  }

 private:
  std::uint64_t step_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, std::vector<Task>> tasks_;
};

/// Two solves of one problem, on a mesh whose stored tree has several clusters. A kernel precedes the second.
struct RepeatedSolve {
  RepeatedSolve(const MeshOptions& options, const std::vector<int>& axes)
      : mesh(options.root_patches[2] > 1 ? 3 : 2, options) {
    const Field source = mesh.add_field(get_noise), b = mesh.add_field([](const Point&) { return 1; });
    const Field unused = mesh.add_field(get_zero);
    for (Field& solution : solutions)
      solution = mesh.add_field(get_noise, {.prolongation = Prolongation::kQuadratic, .wall = reflect_odd});
    for (const Field solution : solutions) {
      const bool is_first = solution == solutions.front();
      if (!is_first) mesh.simulation.add_kernel("clear", clear_field(unused)).writes(unused);
      mesh.simulation.add_elliptic_solve(is_first ? "first" : "second", {.solution = solution,
                                                                         .source = source,
                                                                         .a = 1.0,
                                                                         .b = {b},
                                                                         .axes = axes,
                                                                         .tolerance = 1e-2,
                                                                         .guess_history = 1});
    }
  }

  static KernelFunction clear_field(Field field) {
    return [=](Region& region) {
      region.for_each_cell([values = region.write(field)](const Index& cell) { values(cell) = 0; });
    };
  }

  TestMesh mesh;
  std::array<Field, 2> solutions;
};

constexpr int kMaxLevel = 2;
const MeshOptions kPlaneOptions{.root_patches = {12, 12}, .patch_cells = 4, .max_level = kMaxLevel};

TEST(FlatTree, TheRootRepliesToEveryPatchAndLaterGathersReachItDirectly) {
  const TaskRecorder recorder(RepeatedSolve(kPlaneOptions, {}).mesh.simulation, kMaxLevel + 1);
  for (const char* name : {"first.apply_survey", "first.update", "second.apply_survey", "second.update"})
    EXPECT_THAT(recorder.list_senders(name), SizeIs(1)) << name;
  const std::size_t patch_count = recorder.list_stages("clear").size();
  for (const char* name : {"first.answer", "second.answer_survey", "second.answer"})
    EXPECT_THAT(recorder.list_senders(name), SizeIs(patch_count)) << name;
}

TEST(FlatTree, EachPlaneHasItsOwnRoot) {
  const MeshOptions options{
      .root_patches = {9, 9, 3}, .patch_cells = 2, .max_level = 1, .refined_axes = {true, true, false}};
  const TaskRecorder recorder(RepeatedSolve(options, {0, 1}).mesh.simulation, 2);
  EXPECT_THAT(recorder.list_senders("second.apply_survey"), SizeIs(3));
}

TEST(FlatTree, ALargerMeshKeepsTheStoredTree) {
  const TaskRecorder recorder(
      RepeatedSolve({.root_patches = {45, 45}, .patch_cells = 2, .max_level = 1}, {}).mesh.simulation, 2);
  ASSERT_GT(recorder.list_stages("clear").size(), kMaxFlatMemberCount);
  EXPECT_LE(recorder.list_senders("second.answer_survey").size(), kMaxDirectMemberCount + 32);
}

// The first survey adds its sums in the stored tree, and the second on the root.
TEST(FlatTree, SumsHaveTheRoundingOfTheStoredTree) {
  RepeatedSolve program(kPlaneOptions, {});
  program.mesh.run_steps(3);
  for (const PatchSnapshot& patch : program.mesh.last_step.patches) {
    ASSERT_THAT(patch.get_values(program.solutions[1]),
                testing::ElementsAreArray(patch.get_values(program.solutions[0])));
  }
}

TEST(FlatTree, TheAgreementOnARegridContinuesWhileTheReplyIsAwaited) {
  Simulation<2> simulation(kPlaneOptions);
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(create_random_criterion(1));
  simulation.add_elliptic_solve("first", {.solution = simulation.add_field("solution"), .source = 1.0, .a = 1.0});
  const TaskRecorder recorder(simulation, 2);
  auto expected_stages = recorder.list_stages("first.survey");
  expected_stages.merge(recorder.list_stages("first.apply_survey"));
  EXPECT_EQ(recorder.list_stages("agree_regrid"), expected_stages);
  EXPECT_THAT(expected_stages, SizeIs(2 * recorder.list_stages("first.survey").size()));
}

TEST(EarlyGuess, IsSentInTheStageOfTheKernelBeforeTheSolve) {
  const TaskRecorder recorder(RepeatedSolve(kPlaneOptions, {}).mesh.simulation, kMaxLevel + 1);
  EXPECT_EQ(recorder.list_stages("second.send_guess"), recorder.list_stages("clear"));
}

TEST(EarlyGuess, WaitsForAKernelThatWritesTheGuessOrACoefficient) {
  for (std::size_t written_index = 0; written_index < 4; ++written_index) {
    TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 4});
    std::array<Field, 4> fields;
    for (Field& field : fields) field = mesh.add_field(get_noise, {.wall = reflect_odd});
    mesh.simulation.add_kernel("clear", RepeatedSolve::clear_field(fields[written_index]))
        .writes(fields[written_index]);
    mesh.simulation.add_elliptic_solve("solve", {.solution = fields[0],
                                                 .source = 1.0,
                                                 .a = fields[1],
                                                 .b = {fields[2]},
                                                 .guess_history = 1,
                                                 .wall_offset = fields[3]});
    const TaskRecorder recorder(mesh.simulation, 1);
    EXPECT_EQ(recorder.list_stages("solve.send_guess"), recorder.list_stages("solve.survey")) << written_index;
  }
}

}  // namespace
}  // namespace nudge::mesh
