#include "potential_solver.h"

#include <array>
#include <cmath>
#include <string>

namespace blob {
namespace {

using namespace nudge::mesh;

constexpr int kMaxIterationCount = 20'000;

enum DirectionComponent : int { kP, kV, kR };
enum HalfStepComponent : int { kS, kT };
enum Product : int { kSS, kST, kTT, kShadowS, kShadowT, kSourceSquared, kProductCount };

/// The operator A: the Laplacian times the square cell's area. That scaling is a Jacobi preconditioner across levels.
template <typename GetValue>
double apply_operator(const Index& cell, const GetValue& get_value) {
  return get_value(shift_index(cell, 0, -1)) + get_value(shift_index(cell, 0, 1)) +
         get_value(shift_index(cell, 1, -1)) + get_value(shift_index(cell, 1, 1)) - 4 * get_value(cell);
}

void contribute_products(Region& region, Reduction reduction, const std::array<double, kProductCount>& products) {
  for (int index = 0; index < kProductCount; ++index) region.contribute(reduction, products[index], index);
}

/// Prolongation must be linear, so that the ghosts of a combination of vectors are the combination of their ghosts.
Field add_vectors(SimulationBase& simulation, const char* name, int count) {
  return simulation.add_field(name, {.halo_width = 1,
                                     .component_count = count,
                                     .lifetime = nudge::Lifetime::kStep,
                                     .prolongation = Prolongation::kQuadratic,
                                     .wall = reflect_odd});
}

}  // namespace

PotentialSolver::PotentialSolver(SimulationBase& simulation, Field potential, double tolerance)
    : tolerance_(tolerance),
      potential_(potential),
      shadow_(simulation.add_field("solver_shadow", {.lifetime = nudge::Lifetime::kStep})),
      direction_(add_vectors(simulation, "solver_direction", 3)),
      half_step_(add_vectors(simulation, "solver_half_step", 2)),
      direction_product_(simulation.add_reduction("direction_product", nudge::Sum{})),
      residual_products_(simulation.add_reduction("residual_products", nudge::Sum{}, {.size = kProductCount})),
      rho_(simulation.add_scalar("solver_rho")),
      alpha_(simulation.add_scalar("solver_alpha")),
      beta_(simulation.add_scalar("solver_beta")),
      omega_(simulation.add_scalar("solver_omega")),
      target_norm_(simulation.add_scalar("solver_target_norm")),
      iteration_total_(simulation.add_scalar("solver_iterations")) {}

void PotentialSolver::add_solve(SimulationBase& simulation, Field source, int component) const {
  // The kernels are so short that an interior task would cost more than it overlaps.
  const auto add_kernel = [&](const char* name, auto method, auto... arguments) {
    return simulation.add_kernel(name, std::bind_front(method, *this, arguments...)).set_interior_task_count(0);
  };
  add_kernel("compute_residual", &PotentialSolver::compute_residual, source, component)
      .reads(potential_)
      .reads_local(source)
      .writes(shadow_)
      .writes(direction_)
      .writes(half_step_)
      .contributes(residual_products_);
  const auto add_iteration = [&] {
    add_kernel("update_direction", &PotentialSolver::update_direction)
        .reads(direction_)
        .reads(half_step_)
        .reads(shadow_)
        .reads_local(potential_)
        .writes(direction_)
        .writes(potential_)
        .contributes(direction_product_);
    const auto set_alpha = [*this](Control& control) {
      control.set_scalar(alpha_, control.get_scalar(rho_) / control.get_reduction(direction_product_));
    };
    simulation.add_control(set_alpha).awaits(direction_product_);
    add_kernel("update_residual", &PotentialSolver::update_residual)
        .reads(direction_)
        .reads(shadow_)
        .writes(half_step_)
        .contributes(residual_products_);
  };
  simulation.add_while(std::bind_front(&PotentialSolver::should_iterate, *this), add_iteration)
      .awaits(residual_products_);
  add_kernel("update_potential", &PotentialSolver::update_potential)
      .reads_local(direction_)
      .reads_local(half_step_)
      .reads_local(potential_)
      .writes(potential_);
}

/// Leaves the residual in s, and p, v and t zero, so that the first iteration needs no special case.
void PotentialSolver::compute_residual(Field source, int component, Region& region) const {
  const InputView potential = region.read(potential_);
  const InputView sources = region.read(source);
  const OutputView shadow = region.write(shadow_);
  const OutputView half_step = region.write(half_step_);
  const double area = region.get_geometry().get_cell_volume();
  std::array<double, kProductCount> products{};
  region.for_each_cell([&](const Index& cell) {
    const double right_side = area * sources(cell, component);
    const double residual = shadow(cell) = half_step(cell, kS) = right_side - apply_operator(cell, potential);
    products[kSS] += residual * residual;
    products[kSourceSquared] += right_side * right_side;
  });
  products[kShadowS] = products[kSS];
  contribute_products(region, residual_products_, products);
}

bool PotentialSolver::should_iterate(Control& control) const {
  const auto get_product = [&](Product product) { return control.get_reduction(residual_products_, product); };
  const int iteration = control.get_iteration();
  if (iteration == 0) {
    const double scale = get_product(kSourceSquared) > 0 ? get_product(kSourceSquared) : get_product(kSS);
    control.set_scalar(target_norm_, tolerance_ * tolerance_ * scale);
  } else {
    control.set_scalar(iteration_total_, control.get_scalar(iteration_total_) + 1);
  }
  const double omega = get_product(kTT) > 0 ? get_product(kST) / get_product(kTT) : 0;
  const double rho = get_product(kShadowS) - omega * get_product(kShadowT);
  const double norm = get_product(kSS) - omega * get_product(kST);
  control.set_scalar(beta_, omega == 0 ? 0 : rho / control.get_scalar(rho_) * control.get_scalar(alpha_) / omega);
  control.set_scalar(omega_, omega);
  control.set_scalar(rho_, rho);
  if (!std::isfinite(norm) || iteration == kMaxIterationCount) {
    throw nudge::Error("the potential has not converged after " + std::to_string(iteration) + " iterations");
  }
  return norm > control.get_scalar(target_norm_);
}

/// Applies the previous iteration's correction.
void PotentialSolver::update_potential(Region& region) const {
  const InputView potential = region.read(potential_);
  const InputView direction = region.read(direction_);
  const InputView half_step = region.read(half_step_);
  const OutputView output = region.write(potential_);
  const double alpha = region.get_scalar(alpha_);
  const double omega = region.get_scalar(omega_);
  region.for_each_cell([&](const Index& cell) {
    output(cell) = potential(cell) + alpha * direction(cell, kP) + omega * half_step(cell, kS);
  });
}

void PotentialSolver::update_direction(Region& region) const {
  update_potential(region);
  const InputView direction = region.read(direction_);
  const InputView half_step = region.read(half_step_);
  const InputView shadow = region.read(shadow_);
  const OutputView output = region.write(direction_);
  const double beta = region.get_scalar(beta_);
  const double omega = region.get_scalar(omega_);
  const auto get_r = [&](const Index& cell) { return half_step(cell, kS) - omega * half_step(cell, kT); };
  const auto get_p = [&](const Index& cell) {
    return get_r(cell) + beta * (direction(cell, kP) - omega * direction(cell, kV));
  };
  double product = 0;
  region.for_each_cell([&](const Index& cell) {
    output(cell, kR) = get_r(cell);
    output(cell, kP) = get_p(cell);
    output(cell, kV) = apply_operator(cell, get_p);
    product += shadow(cell) * output(cell, kV);
  });
  region.contribute(direction_product_, product);
}

void PotentialSolver::update_residual(Region& region) const {
  const InputView direction = region.read(direction_);
  const InputView shadow = region.read(shadow_);
  const OutputView output = region.write(half_step_);
  const double alpha = region.get_scalar(alpha_);
  const auto get_s = [&](const Index& cell) { return direction(cell, kR) - alpha * direction(cell, kV); };
  std::array<double, kProductCount> products{};
  region.for_each_cell([&](const Index& cell) {
    const double s = output(cell, kS) = get_s(cell);
    const double t = output(cell, kT) = apply_operator(cell, get_s);
    products[kSS] += s * s;
    products[kST] += s * t;
    products[kTT] += t * t;
    products[kShadowS] += shadow(cell) * s;
    products[kShadowT] += shadow(cell) * t;
  });
  contribute_products(region, residual_products_, products);
}

}  // namespace blob
