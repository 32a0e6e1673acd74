// The paths of particles through levels, subcycles, connections and walls, against a ray tracer on the root patches.
#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "particles/testing/stored_species.h"

namespace nudge::mesh {
namespace {

using Vector2 = std::array<double, 2>;

/// It records the moves of a step as if there were no walls.
struct Ray {
  Vector2 position{};
  ParticleId id = 0;
  Vector2 start{};
  Vector2 signs{1, 1};  ///< A wall flips one.
  Vector2 velocity{};
  std::array<Vector2, 8> moves{};
  std::int64_t move_count = 0;
};

/// Root patches of size 1. Each column has its own order of rows, so each inner vertex may be an X-point.
struct RootGrid {
  static constexpr int kColumnCount = 2;
  static constexpr int kRowCount = 3;
  static constexpr int kWall = -1;

  [[nodiscard]] Vector2 trace_ray(const Ray& ray) const {
    std::array root{static_cast<int>(ray.start[0]), static_cast<int>(ray.start[1])};
    Vector2 offset{ray.start[0] - root[0], ray.start[1] - root[1]};
    Vector2 signs{1, 1};
    for (const Vector2& move : std::span(ray.moves).first(ray.move_count)) {
      for (double remaining_time = 1; remaining_time > 0;) {
        const Vector2 velocity{signs[0] * move[0], signs[1] * move[1]};
        const auto get_exit_time = [&](int axis) {
          return velocity[axis] == 0 ? 2 : (int{velocity[axis] > 0} - offset[axis]) / velocity[axis];
        };
        const int axis = int{get_exit_time(1) < get_exit_time(0)};
        const double time = std::min(get_exit_time(axis), remaining_time);
        offset = {offset[0] + time * velocity[0], offset[1] + time * velocity[1]};
        remaining_time -= time;
        if (remaining_time == 0) break;
        const bool is_upper = velocity[axis] > 0;
        const int next = find_neighbor(root, axis, is_upper);
        offset[axis] = is_upper == (next == kWall) ? 1 : 0;
        next == kWall ? signs[axis] *= -1 : root[axis] = next;
      }
    }
    return {root[0] + offset[0], root[1] + offset[1]};
  }

  [[nodiscard]] int find_neighbor(const std::array<int, 2>& root, int axis, bool is_upper) const {
    if (axis == 0) return has_walls && is_upper == (root[0] == 1) ? kWall : 1 - root[0];
    const auto& rows = next_rows[root[0]];
    if (is_upper) return rows[root[1]];
    const auto previous = static_cast<int>(std::ranges::find(rows, root[1]) - rows.begin());
    return previous < kRowCount ? previous : kWall;
  }

  bool has_walls = false;
  std::array<std::array<int, kRowCount>, kColumnCount> next_rows{};
};

TEST(ParticlePaths, MatchARayTracer) {
  // With seed 73, a particle returns around an X-point and moves again before its substep ends.
  for (int seed = 0; seed < 80; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const bool is_subcycled = seed % 4 != 0;
    // A wall rule cannot correct the later moves of a particle that waits for another patch, unless they are straight.
    const bool is_straight = seed % 2 == 0;
    RootGrid grid{.has_walls = is_straight && random() % 3 != 0};
    MeshOptions options{.root_patches = {2, 3}, .patch_cells = 4, .max_level = seed % 3, .upper = {2, 3}};
    if (grid.has_walls) options.boundaries = {Boundary::kWall, Boundary::kWall};
    for (int column = 0; column < RootGrid::kColumnCount; ++column) {
      auto& rows = grid.next_rows[column];
      rows = {0, 1, 2};
      std::ranges::shuffle(rows, random);
      // The last row of the second column then takes the upper neighbor of the first row, which gets a wall.
      if (grid.has_walls) rows = column == 0 ? std::array{1, 2, RootGrid::kWall} : std::array{RootGrid::kWall, 2, 1};
      for (int row = 0; row < RootGrid::kRowCount; ++row) {
        if (rows[row] == RootGrid::kWall) continue;
        options.connections.push_back({1, {{column, row, 0}, {column + 1, row + 1, 1}}, {column, rows[row], 0}});
      }
    }
    Simulation<2> simulation(options);
    const auto reflect = [](Ray& ray, const FaceCrossing& wall) {
      wall.reflect_position(ray);
      ray.signs[wall.axis] *= -1;
      return ParticleFate::kKeep;
    };
    const auto rays = simulation.add_particles<Ray>("rays", {.wall = reflect});
    simulation.set_initializer([](Region&) {});
    simulation.set_refinement_criterion(create_random_criterion(seed));
    const double max_speed = seed % 5 == 0 ? 4 : 0.4;
    simulation.set_particle_initializer(rays, [=](ParticleRegion& region) {
      RandomStream& stream = region.get_random_stream(rays);
      const Point& lower = region.get_geometry().lower;
      for (int count = 0; count < 150; ++count)
        region.create_particle(rays, {{lower[0] + stream.draw_uniform(), lower[1] + stream.draw_uniform()}});
    });
    const auto draw_velocity = [=](RandomStream& stream) {
      return Vector2{max_speed * (2 * stream.draw_uniform() - 1), max_speed * (2 * stream.draw_uniform() - 1)};
    };
    const auto restart = [=](ParticleRegion& region) {
      region.update_particles(rays, [&](Ray& ray, RandomStream& stream) {
        ray = {.position = ray.position, .start = ray.position, .velocity = draw_velocity(stream)};
      });
    };
    const auto fly = [=](ParticleRegion& region) {
      region.update_particles(rays, [&](Ray& ray, RandomStream& stream) {
        if (!is_straight) ray.velocity = draw_velocity(stream);
        Vector2& move = ray.moves.at(ray.move_count++);
        for (const int axis : {0, 1}) {
          move[axis] = region.get_step_fraction() * ray.velocity[axis];
          ray.position[axis] += ray.signs[axis] * move[axis];
        }
      });
    };
    simulation.add_particle_kernel("restart", restart).writes(rays);
    const auto add_flights = [&] {
      simulation.add_particle_kernel("fly", fly).moves(rays).set_particles_per_task(40);
      if (max_speed < 1 && random() % 2 == 0) simulation.add_particle_kernel("fly_again", fly).moves(rays);
    };
    is_subcycled ? simulation.add_subcycle(add_flights) : add_flights();
    for (const StepSnapshot& step : run_simulation(simulation, 6)) {
      const std::vector<Ray> results = list_particles<Ray>(simulation, step, "rays");
      ASSERT_EQ(results.size(), 900);
      for (const Ray& ray : results)
        ASSERT_THAT(ray.position, testing::Pointwise(testing::DoubleNear(1e-10), grid.trace_ray(ray)));
    }
  }
}

}  // namespace
}  // namespace nudge::mesh
