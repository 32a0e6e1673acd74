// Restarted GMRES with a left preconditioner, on vectors that one task holds. It minimizes the preconditioned residual,
// which approximates the error, so it also progresses where the residual itself must first grow.
#pragma once

#include <functional>
#include <span>
#include <vector>

namespace nudge::mesh {

using LinearMap = std::function<std::vector<double>(std::span<const double>)>;

/// Returns an approximate solution after a bounded number of iterations. The caller must test its residual.
[[nodiscard]] std::vector<double> solve_with_gmres(const LinearMap& apply_operator,
                                                   const LinearMap& apply_preconditioner,
                                                   std::span<const double> sources);

}  // namespace nudge::mesh
