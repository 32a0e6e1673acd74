#include "potential_solver.h"

#include <array>
#include <cmath>
#include <string>

#include "patch_preconditioner.h"

namespace blob {
namespace {

using namespace nudge::mesh;

constexpr int kMaxIterationCount = 20'000;

/// The components of the fields that a half step writes. kSearch is M p or M s, and kImage is A M p or A M s.
enum SearchComponent : int { kSearch, kPreconditionedResidual };
enum LocalComponent : int { kImage, kResidual };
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
Field add_vectors(SimulationBase& simulation, const std::string& name, int count) {
  return simulation.add_field(name, {.halo_width = 1,
                                     .component_count = count,
                                     .lifetime = nudge::Lifetime::kStep,
                                     .prolongation = Prolongation::kQuadratic,
                                     .wall = reflect_odd});
}

HalfStep add_half_step(SimulationBase& simulation, const std::string& name, int search_count) {
  return {.search = add_vectors(simulation, name + "_search", search_count),
          .local = simulation.add_field(name + "_local", {.component_count = 2, .lifetime = nudge::Lifetime::kStep}),
          .preconditioned_image = add_vectors(simulation, name + "_preconditioned_image", 1)};
}

void precondition_vector(Field input, int component, Field output, Region& region) {
  apply_v_cycle(region.get_geometry().patch_cells, region.read(input).get_address({}, component),
                region.write(output).get_address({}));
}

void add_preconditioner(SimulationBase& simulation, Field input, int component, Field output) {
  simulation.add_kernel("precondition", std::bind_front(precondition_vector, input, component, output))
      .reads_local(input)
      .writes(output);
}

}  // namespace

PotentialSolver::PotentialSolver(SimulationBase& simulation, Field potential, double tolerance)
    : tolerance_(tolerance),
      potential_(potential),
      shadow_(simulation.add_field("solver_shadow", {.lifetime = nudge::Lifetime::kStep})),
      first_(add_half_step(simulation, "solver_first", 2)),
      second_(add_half_step(simulation, "solver_second", 1)),
      direction_product_(
          simulation.add_reduction("direction_product", nudge::Sum{}, {.lifetime = nudge::Lifetime::kStep})),
      residual_products_(simulation.add_reduction("residual_products", nudge::Sum{},
                                                  {.size = kProductCount, .lifetime = nudge::Lifetime::kStep})),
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
      .writes(first_.search)
      .writes(first_.preconditioned_image)
      .writes(second_.local)
      .writes(second_.preconditioned_image)
      .contributes(residual_products_);
  add_preconditioner(simulation, second_.local, kResidual, second_.search);
  const auto add_iteration = [&] {
    add_kernel("update_direction", &PotentialSolver::update_direction)
        .reads(first_.search)
        .reads(first_.preconditioned_image)
        .reads(second_.search)
        .reads(second_.preconditioned_image)
        .reads(second_.local)
        .reads(shadow_)
        .reads_local(potential_)
        .writes(first_.search)
        .writes(first_.local)
        .writes(potential_)
        .contributes(direction_product_);
    add_preconditioner(simulation, first_.local, kImage, first_.preconditioned_image);
    const auto set_alpha = [*this](Control& control) {
      control.set_scalar(alpha_, control.get_scalar(rho_) / control.get_reduction(direction_product_));
    };
    simulation.add_control(set_alpha).awaits(direction_product_);
    add_kernel("update_residual", &PotentialSolver::update_residual)
        .reads(first_.search)
        .reads(first_.preconditioned_image)
        .reads(first_.local)
        .reads(shadow_)
        .writes(second_.search)
        .writes(second_.local)
        .contributes(residual_products_);
    add_preconditioner(simulation, second_.local, kImage, second_.preconditioned_image);
  };
  simulation.add_while(std::bind_front(&PotentialSolver::should_iterate, *this), add_iteration)
      .awaits(residual_products_);
  add_kernel("update_potential", &PotentialSolver::update_potential)
      .reads_local(first_.search)
      .reads_local(second_.search)
      .reads_local(potential_)
      .writes(potential_);
}

/// Leaves the residual in s, and p, v and t zero, so that the first iteration needs no special case.
void PotentialSolver::compute_residual(Field source, int component, Region& region) const {
  const InputView potential = region.read(potential_);
  const InputView sources = region.read(source);
  const OutputView shadow = region.write(shadow_);
  const OutputView local = region.write(second_.local);
  const double area = region.get_geometry().get_cell_volume();
  std::array<double, kProductCount> products{};
  region.for_each_cell([&](const Index& cell) {
    const double right_side = area * sources(cell, component);
    const double residual = shadow(cell) = local(cell, kResidual) = right_side - apply_operator(cell, potential);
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
  const InputView first_search = region.read(first_.search);
  const InputView second_search = region.read(second_.search);
  const OutputView output = region.write(potential_);
  const double alpha = region.get_scalar(alpha_);
  const double omega = region.get_scalar(omega_);
  region.for_each_cell([&](const Index& cell) {
    output(cell) = potential(cell) + alpha * first_search(cell, kSearch) + omega * second_search(cell, kSearch);
  });
}

/// r = s - omega t, p = r + beta (p - omega v) and v = A M p.
void PotentialSolver::update_direction(Region& region) const {
  update_potential(region);
  const InputView old_search = region.read(first_.search);
  const InputView m_v = region.read(first_.preconditioned_image);
  const InputView m_s = region.read(second_.search);
  const InputView m_t = region.read(second_.preconditioned_image);
  const InputView old_local = region.read(second_.local);
  const InputView shadow = region.read(shadow_);
  const OutputView search = region.write(first_.search);
  const OutputView local = region.write(first_.local);
  const double beta = region.get_scalar(beta_);
  const double omega = region.get_scalar(omega_);
  const auto get_m_r = [&](const Index& cell) { return m_s(cell) - omega * m_t(cell); };
  const auto get_m_p = [&](const Index& cell) {
    return get_m_r(cell) + beta * (old_search(cell, kSearch) - omega * m_v(cell));
  };
  double product = 0;
  region.for_each_cell([&](const Index& cell) {
    const double v = apply_operator(cell, get_m_p);
    search(cell, kSearch) = get_m_p(cell);
    search(cell, kPreconditionedResidual) = get_m_r(cell);
    local(cell, kImage) = v;
    local(cell, kResidual) = old_local(cell, kResidual) - omega * old_local(cell, kImage);
    product += shadow(cell) * v;
  });
  region.contribute(direction_product_, product);
}

/// s = r - alpha v and t = A M s.
void PotentialSolver::update_residual(Region& region) const {
  const InputView old_search = region.read(first_.search);
  const InputView m_v = region.read(first_.preconditioned_image);
  const InputView old_local = region.read(first_.local);
  const InputView shadow = region.read(shadow_);
  const OutputView search = region.write(second_.search);
  const OutputView local = region.write(second_.local);
  const double alpha = region.get_scalar(alpha_);
  const auto get_m_s = [&](const Index& cell) { return old_search(cell, kPreconditionedResidual) - alpha * m_v(cell); };
  std::array<double, kProductCount> products{};
  region.for_each_cell([&](const Index& cell) {
    search(cell) = get_m_s(cell);
    const double s = local(cell, kResidual) = old_local(cell, kResidual) - alpha * old_local(cell, kImage);
    const double t = local(cell, kImage) = apply_operator(cell, get_m_s);
    products[kSS] += s * s;
    products[kST] += s * t;
    products[kTT] += t * t;
    products[kShadowS] += shadow(cell) * s;
    products[kShadowT] += shadow(cell) * t;
  });
  contribute_products(region, residual_products_, products);
}

}  // namespace blob
