#include "solvers/component_survey.h"

#include <cmath>

#include "mesh/trap_mask.h"
#include "solvers/krylov.h"

namespace nudge::mesh {
namespace {

// These compare squared norms.
constexpr double kProductRoundingError = 1e-14;  ///< Relative to the component.
constexpr double kMaxRelationDrift = 1e-8;       ///< Relative to its variation. Iterative solves leave such a residual.
/// A component this far below another one could be the residual of that one's relation.
constexpr double kMaxTraceShare = 1e-12;

/// The ranges of n components have 2^n corners.
constexpr int kMaxCornerComponentCount = 10;

ReductionKey get_range_key(const PatchStage& stage) {
  return {stage.step, get_private_reduction_key(stage).round | std::uint64_t{1} << 61U};
}

/// `extremes` has the negated minimum and the maximum of each component. is_admissible accepts a convex set.
bool are_ranges_admissible(const FieldSpec& spec, std::span<const double> extremes) {
  if (spec.component_count > kMaxCornerComponentCount) return false;
  std::vector<double> values(spec.component_count);
  for (unsigned corner = 0; corner < 1U << values.size(); ++corner) {
    for (std::size_t index = 0; index < values.size(); ++index)
      values[index] = (corner >> index & 1U) != 0 ? extremes[2 * index + 1] : -extremes[2 * index];
    if (!spec.is_admissible(values)) return false;
  }
  return true;
}

/// Vector 0 is the constant.
class GramMatrix {
 public:
  explicit GramMatrix(std::span<const double> products) : products_(products) {}

  [[nodiscard]] double get_product(std::size_t row, std::size_t column) const {
    if (row < column) std::swap(row, column);
    return products_[row * (row + 1) / 2 + column];
  }

  /// The squared distance of vector `index` from the span of `basis`, by Gaussian elimination.
  [[nodiscard]] double compute_residual(std::vector<std::size_t> basis, std::size_t index) const {
    basis.push_back(index);
    const std::size_t size = basis.size();
    std::vector<double> matrix;
    for (const std::size_t row : basis) {
      for (const std::size_t column : basis) matrix.push_back(get_product(row, column));
    }
    for (std::size_t pivot = 0; pivot + 1 < size; ++pivot) {
      for (std::size_t row = pivot + 1; row < size; ++row) {
        const double factor = matrix[row * size + pivot] / matrix[pivot * size + pivot];
        for (std::size_t column = pivot + 1; column < size; ++column)
          matrix[row * size + column] -= factor * matrix[pivot * size + column];
      }
    }
    return matrix.back();
  }

 private:
  std::span<const double> products_;
};

}  // namespace

ComponentRelation classify_components(std::span<const double> products, std::size_t component_count) {
  if (!std::ranges::all_of(products, [](double product) { return std::isfinite(product); }))
    return ComponentRelation::kGeneral;
  const GramMatrix matrix(products);
  std::vector<std::size_t> basis{0};
  bool has_offset = false;
  double min_square = std::numeric_limits<double>::infinity(), max_repeated_square = 0;
  for (std::size_t index = 1; index <= component_count; ++index) {
    const double square = matrix.get_product(index, index), noise = kProductRoundingError * square;
    if (square == 0) continue;
    min_square = std::min(min_square, square);
    const auto is_multiple = [&](std::size_t other) { return matrix.compute_residual({other}, index) <= noise; };
    const auto is_shifted = [&](std::size_t other) { return matrix.compute_residual({0, other}, index) <= noise; };
    if (const bool has_factor = std::ranges::any_of(basis, is_multiple);
        has_factor || std::any_of(basis.begin() + 1, basis.end(), is_shifted)) {
      has_offset = has_offset || !has_factor;
      max_repeated_square = std::max(max_repeated_square, square);
      continue;
    }
    basis.push_back(index);
  }
  if (min_square < kMaxTraceShare * max_repeated_square) return ComponentRelation::kGeneral;
  // In ascending order, so that the largest component of a relation closes it, and its rounding error covers all.
  std::ranges::stable_sort(basis.begin() + 1, basis.end(), {},
                           [&](std::size_t index) { return matrix.get_product(index, index); });
  for (auto entry = basis.begin() + 1; entry != basis.end(); ++entry) {
    const double tolerance = kMaxRelationDrift * matrix.compute_residual({0}, *entry) +
                             kProductRoundingError * matrix.get_product(*entry, *entry);
    if (!(matrix.compute_residual({basis.begin(), entry}, *entry) > tolerance)) return ComponentRelation::kGeneral;
  }
  return has_offset ? ComponentRelation::kOffset : ComponentRelation::kNone;
}

void ComponentSurvey::select_field(Program& program, Field field) {
  accesses.read_fields = {field};
  relation_block_ = program.reserve_block(fmt::format("relation of field '{}'", program.fields[field.index].name));
  contribute_task_ = program.add_task_type(name, std::bind_front(&ComponentSurvey::contribute_products, this));
  store_task_ = program.add_task_type(name + ".store", std::bind_front(&ComponentSurvey::store_relation, this));
}

void ComponentSurvey::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const bool needs_ranges = get_spec(stage).is_admissible != nullptr;
  builder.add_task(contribute_task_).reads(get_current_block(accesses.read_fields.front()));
  builder.contributes(get_private_reduction_key(stage).round, ReductionOperator::kSum, Lifetime::kStep);
  if (needs_ranges) builder.contributes(get_range_key(stage).round, ReductionOperator::kMax, Lifetime::kStep);
  builder.add_task(store_task_).writes(relation_block_).awaits(get_private_reduction_key(stage));
  if (needs_ranges) builder.awaits(get_range_key(stage));
}

void ComponentSurvey::contribute_products(const PatchStage& stage, TaskContext& task) const {
  const ScopedTrapMask trap_mask;
  const FieldSpec& spec = get_spec(stage);
  const double* values = view_field(spec, task.read_block(get_current_block(accesses.read_fields.front()))).origin;
  const std::vector<double> ones(spec.owned_box.count_indices(), 1.0);
  std::vector<std::span<const double>> vectors{ones};
  for (int component = 0; component < spec.component_count; ++component)
    vectors.emplace_back(values + component * ones.size(), ones.size());
  std::vector<double> products;
  for (std::size_t row = 0; row < vectors.size(); ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      // Short partial sums keep the rounding error near that of one product, also in large patches.
      constexpr std::size_t kChunkSize = 64;
      long double sum = 0;
      for (std::size_t start = 0; start < ones.size(); start += kChunkSize) {
        const std::size_t size = std::min(kChunkSize, ones.size() - start);
        sum += compute_inner_product(vectors[row].subspan(start, size), vectors[column].subspan(start, size));
      }
      products.push_back(static_cast<double>(sum));
    }
  }
  task.contribute(get_private_reduction_key(stage).round, products);
  if (!spec.is_admissible) return;
  std::vector<double> extremes;
  for (const std::span<const double> component : std::span(vectors).subspan(1)) {
    const auto [min_value, max_value] = std::ranges::minmax(component);
    extremes.insert(extremes.end(), {-min_value, max_value});
  }
  task.contribute(get_range_key(stage).round, extremes);
}

void ComponentSurvey::store_relation(const PatchStage& stage, TaskContext& task) const {
  const ScopedTrapMask trap_mask;
  const FieldSpec& spec = get_spec(stage);
  ComponentRelation relation = ComponentRelation::kNone;
  if (!spec.limits_components_separately)
    relation = classify_components(task.get_reduction(get_private_reduction_key(stage)), spec.component_count);
  if (spec.is_admissible && !are_ranges_admissible(spec, task.get_reduction(get_range_key(stage))))
    relation = ComponentRelation::kGeneral;
  task.resize_block(relation_block_, 1, Lifetime::kStep).front() = static_cast<std::byte>(relation);
}

ComponentRelation ComponentSurvey::get_relation(const PatchEditor& patch) const {
  const ConstBytes bytes = patch.read_block(relation_block_);
  return bytes.empty() ? ComponentRelation::kGeneral : static_cast<ComponentRelation>(bytes.front());
}

}  // namespace nudge::mesh
