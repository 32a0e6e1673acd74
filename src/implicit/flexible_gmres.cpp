#include "implicit/flexible_gmres.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <tuple>

namespace nudge::mesh {
namespace {

/// Below this share of the image's norm, Pythagoras gives the norm of its remainder with an error above 1%.
constexpr double kMinRemainder = 1e-7;

}  // namespace

FlexibleGmres::FlexibleGmres(TaskContext& task, const GmresShape& shape, GmresProgress& progress,
                             std::span<double> matrices)
    : task_(task), shape_(shape), progress_(progress), matrices_(matrices) {}

std::span<double> FlexibleGmres::get_vector(std::size_t index, bool is_direction) const {
  const std::size_t first_index = index < 2 ? 0 : std::bit_floor(index);
  const BlockId block = shape_.blocks[index < 2 ? 0 : std::bit_width(index) - 1];
  const std::size_t stride = (shape_.is_preconditioned ? 2 : 1) * shape_.vector_size;
  MutableBytes bytes = task_.write_block(block);
  if (bytes.empty()) {
    const std::size_t vector_count =
        std::min(std::max<std::size_t>(first_index, 2), shape_.restart_length + 1 - first_index);
    bytes = task_.resize_block(block, vector_count * stride * sizeof(double), Lifetime::kStep);
  }
  return view_as<double>(bytes).subspan(
      (index - first_index) * stride + (is_direction ? stride - shape_.vector_size : 0), shape_.vector_size);
}

void FlexibleGmres::start_cycle(std::span<const double> residual, double residual_norm, double target_norm) {
  progress_ = {0, residual_norm, target_norm};
  get_rotated_residual()[0] = residual_norm;
  std::ranges::transform(residual, get_vector(0, false).begin(), [=](double value) { return value / residual_norm; });
}

std::vector<double> FlexibleGmres::compute_products() const {
  const std::span<const double> image = get_image();
  const std::span<const double> newest = get_newest_vector();
  std::vector<double> products{compute_inner_product(image, image)};
  for (std::size_t index = 0; index <= progress_.column_count; ++index) {
    const std::span<const double> vector = get_vector(index, false);
    products.push_back(compute_inner_product(vector, image));
    products.push_back(compute_inner_product(vector, newest));
  }
  return products;
}

std::vector<double> FlexibleGmres::compute_projection(std::span<const double> products) const {
  const std::size_t last = progress_.column_count;
  for (std::size_t index = 0; index <= last; ++index) get_gram_row(last)[index] = products[2 + 2 * index];
  // The Gram matrix is nearly diagonal, so one Jacobi step solves for the projection.
  std::vector<double> estimates(last + 1), projection(last + 1);
  for (std::size_t row = 0; row <= last; ++row) estimates[row] = products[1 + 2 * row] / get_gram_row(row)[row];
  for (std::size_t row = 0; row <= last; ++row) {
    double product = products[1 + 2 * row];
    for (std::size_t other = 0; other < row; ++other) product -= get_gram_row(row)[other] * estimates[other];
    for (std::size_t other = row + 1; other <= last; ++other) product -= get_gram_row(other)[row] * estimates[other];
    projection[row] = product / get_gram_row(row)[row];
  }
  return projection;
}

void FlexibleGmres::subtract_projection(std::span<const double> projection, double factor) const {
  const std::span<double> image = get_image();
  for (std::size_t row = 0; row < projection.size(); ++row)
    add_multiple(-projection[row], get_vector(row, false), image.data());
  for (double& value : image) value *= factor;
}

GmresAction FlexibleGmres::complete_iteration(std::span<const double> products) {
  const std::size_t last = progress_.column_count;
  if (!std::ranges::all_of(products, [](double product) { return std::isfinite(product); })) {
    progress_.residual_norm = std::numeric_limits<double>::quiet_NaN();
    return GmresAction::kEndCycle;
  }
  const std::vector<double> projection = compute_projection(products);
  double squared_remainder = products[0];
  for (std::size_t row = 0; row <= last; ++row) squared_remainder -= projection[row] * products[1 + 2 * row];
  const double min_remainder = kMinRemainder * std::sqrt(products[0]);
  const double remainder = std::max(std::sqrt(std::max(squared_remainder, 0.0)), min_remainder);

  std::vector<double> rotated_projection = projection;
  for (std::size_t row = 0; row < last; ++row) {
    double &upper = rotated_projection[row], &lower = rotated_projection[row + 1];
    std::tie(upper, lower) = std::pair(get_cosines()[row] * upper + get_sines()[row] * lower,
                                       get_cosines()[row] * lower - get_sines()[row] * upper);
  }
  double* column = get_column(last);
  const bool is_second_pass = std::exchange(progress_.is_reorthogonalizing, 0) != 0;
  if (is_second_pass) add_multiple(1, {column, last + 1}, rotated_projection.data());
  std::ranges::copy(rotated_projection, column);
  const double diagonal = std::hypot(column[last], remainder);
  // The direction is in the null space of the operator, and adds nothing.
  if (diagonal == 0) return GmresAction::kEndCycle;
  double* rotated = get_rotated_residual();
  const bool has_converged = std::abs(remainder / diagonal * rotated[last]) <= progress_.target_norm;
  // The bound on the remainder would damp the directions that an ill-conditioned operator shrinks.
  if (remainder == min_remainder && !has_converged && !is_second_pass) {
    subtract_projection(projection, 1);
    progress_.is_reorthogonalizing = 1;
    return GmresAction::kReorthogonalize;
  }

  get_cosines()[last] = std::exchange(column[last], diagonal) / diagonal;
  get_sines()[last] = remainder / diagonal;
  rotated[last + 1] = -get_sines()[last] * rotated[last];
  rotated[last] *= get_cosines()[last];
  progress_.residual_norm = std::abs(rotated[last + 1]);
  const bool continues = !has_converged && remainder > min_remainder && last + 1 < shape_.restart_length;
  if (continues) subtract_projection(projection, 1 / remainder);
  ++progress_.column_count;
  return continues ? GmresAction::kIterate : GmresAction::kEndCycle;
}

void FlexibleGmres::compute_update(std::span<double> update) const {
  std::ranges::fill(update, 0.0);
  std::vector<double> remaining(get_rotated_residual(), get_rotated_residual() + progress_.column_count);
  for (std::size_t column = progress_.column_count; column-- > 0;) {
    const double factor = remaining[column] / get_column(column)[column];
    add_multiple(-factor, {get_column(column), column}, remaining.data());
    add_multiple(factor, get_vector(column, true), update.data());
  }
}

}  // namespace nudge::mesh
