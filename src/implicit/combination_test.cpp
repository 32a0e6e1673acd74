// Particles, Runge-Kutta stages, implicit steps and Krylov solves in one program, on random meshes.
#include <gmock/gmock.h>

#include <cmath>

#include "mesh/stored_particles.h"
#include "simulator/simulation_run.h"
#include "solvers/testing/random_scheme.h"

namespace nudge::mesh {
namespace {

struct Grain {
  Point position;
  ParticleId id;
  Point velocity;
  double mass;
};

/// Grains release their mass into a vapor, which is advected explicitly and diffuses implicitly.
class VaporProgram {
 public:
  explicit VaporProgram(int seed) : mesh(seed, {.min_patch_cells = 4, .allows_twist_shift = true}) {
    add_grains();
    double min_cell_size = 1;
    for (int axis = 0; axis < mesh.dimension_count; ++axis)
      min_cell_size = std::min(min_cell_size, mesh.get_cell_size(axis, mesh.options.max_level));
    scheme_.add_update(0.1 * min_cell_size);
    add_diffusion(2 * min_cell_size * min_cell_size);
  }

  [[nodiscard]] double sum_masses(const StepSnapshot& step) const {
    double mass = mesh.integrate_component(step, vapor_);
    const BlockId block = list_stored_species(mesh.simulation.get_configuration()).front().block;
    for (const PatchSnapshot& patch : step.patches) {
      for (const Grain& grain : view_as<Grain>(get_stored_particles(ConstBytes(patch.blocks.at(block)))))
        mass += grain.mass;
    }
    return mass;
  }

  RandomMesh mesh;

 private:
  void add_grains() {
    const auto reflect_grain = [](Grain& grain, const FaceCrossing& wall) {
      wall.reflect_position(grain);
      grain.velocity[wall.axis] = -grain.velocity[wall.axis];
      return ParticleFate::kKeep;
    };
    const auto grains = mesh.simulation.add_particles<Grain>("grains", {.wall = reflect_grain});
    mesh.simulation.set_particle_initializer(grains, [=](ParticleRegion& region) {
      RandomStream& random = region.get_random_stream(grains);
      region.for_each_cell([&](const Index& cell) {
        if (random.draw_uniform() > 0.2) return;
        region.create_particle(grains, {.position = region.get_geometry().get_cell_center(cell),
                                        .velocity = {random.draw_normal(), random.draw_normal(), random.draw_normal()},
                                        .mass = region.get_geometry().get_cell_volume()});
      });
    });
    const auto advance_grains = [=, vapor = vapor_,
                                 dt = mesh.draw_value("flight_time", {0.01, 0.7})](ParticleRegion& region) {
      const FieldInterpolator density = region.interpolate(vapor);
      const DepositView released = region.deposit(vapor);
      region.update_particles(grains, [&](Grain& grain) {
        const double loss = grain.mass / (4 + std::abs(density(grain.position)));
        released.add(grain.position, loss);
        grain.mass -= loss;
        for (int axis = 0; axis < 3; ++axis) grain.position[axis] += dt * grain.velocity[axis];
      });
    };
    mesh.simulation.add_particle_kernel("advance_grains", advance_grains)
        .moves(grains)
        .reads(vapor_)
        .adds_to(vapor_)
        .set_particles_per_task(mesh.draw_value("particles_per_task", {3, 1000}));
  }

  void add_diffusion(double duration) {
    SimulationBase& simulation = mesh.simulation;
    ImplicitProblem problem{.state = vapor_,
                            .time = simulation.add_scalar("time"),
                            .dt = simulation.add_scalar("dt", duration),
                            .relative_tolerance = 1e-2,
                            .duration = [=](const GlobalState&) { return duration; }};
    problem.implicit_rate = [&](Field input, Field output) {
      const auto compute_flux = [=, this](Region& region, int axis, const OutputView& flux) {
        const PatchGeometry& geometry = region.get_geometry();
        region.for_each_face(axis, [&, u = region.read(input)](const Index& face) {
          const double conductance = mesh.get_face_weight(geometry, face, axis) / geometry.cell_size[axis];
          flux(face) = conductance * (u(shift_index(face, axis, -1)) - u(face));
        });
      };
      simulation.add_flux_update("diffuse", output, 1.0, compute_flux).reads(input);
    };
    if (mesh.options.connections.empty() && mesh.draw_flag("preconditioner")) {
      problem.precondition = [&](Field input, Field output, Scalar factor) {
        const Operand b([=](const GlobalState& globals) { return globals.get_scalar(factor); });
        simulation.add_elliptic_solve("precondition",
                                      {.solution = output,
                                       .source = input,
                                       .a = 1.0,
                                       .b = {b},
                                       .tolerance = 0.05,
                                       .weighting = mesh.is_weighted() ? Weighting::kApply : Weighting::kCheck});
      };
    }
    simulation.add_implicit_step("diffuse", problem);
  }

  FieldOptions options_ = mesh.draw_field_options();
  Field vapor_ = mesh.add_field("vapor", options_, [](const PatchGeometry&, const Point& point, int) {
    return 2 + std::sin(5 * point[0] + 3 * point[1]);
  });
  RandomScheme scheme_{
      mesh, vapor_, options_,
      [this](const PatchGeometry& geometry, const InputView& values, const Index& face, int axis, int) {
        const bool is_closed = mesh.is_on_wall(get_face_center(geometry, face, axis), axis);
        return is_closed ? 0 : values(shift_index(face, axis, -1));
      }};
};

TEST(FeatureCombination, ConservesTheMassOfGrainsAndVaporWithinTheTolerance) {
  for_each_seed(20, [](int seed) {
    const VaporProgram program(seed);
    const std::vector<StepSnapshot> steps = program.mesh.run_steps(4);
    const double expected = program.sum_masses(steps.front());
    // Newton's method leaves 0.03 of the tolerance in each of a few stages.
    EXPECT_NEAR(program.sum_masses(steps.back()), expected, 1e-3 * expected);
  });
}

TEST(FeatureCombination, MatchesTheReferenceUnderStealingAndFaults) {
  for_each_seed(6, [](int seed) {
    const VaporProgram program(seed);
    const Step final_step{static_cast<std::uint64_t>(program.mesh.options.max_level) + 2};
    const ExpectedRun expected = compute_expected_run(program.mesh.simulation, final_step, 1);
    SimulationOptions options;
    options.cluster.node_count = 5;
    options.faults = {3, {parse_fault_name("kill"), parse_fault_name("power-loss"), parse_fault_name("pause")}};
    options.cluster.simulator.seed = seed;
    options.cluster.machine.worker_count = 2;
    options.cluster.node.control.settings.final_step = final_step;
    if (seed % 2 == 0) options.cluster.node.policy = "shuffle";
    SimulationRun run(program.mesh.simulation, options);
    run.add_checkers(expected);
    run.start();
    run.run_until_finished();
  });
}

}  // namespace
}  // namespace nudge::mesh
