// The declarations of a simulation's fields, reductions and scalars, and its configuration.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <typeinfo>

#include "mesh/descriptor.h"
#include "mesh/inherited_reductions.h"
#include "mesh/program.h"
#include "nudge/mesh.h"

namespace nudge::mesh {
namespace {

/// Appends `spec` and returns its index.
template <typename Spec>
std::uint32_t add_spec(const Program& program, std::vector<Spec>& specs, Spec spec, std::size_t max_count,
                       std::string_view kind) {
  program.check_changeable();
  if (specs.size() == max_count) throw Error(fmt::format("a simulation has at most {} {}s", max_count, kind));
  if (std::ranges::count(specs, spec.name, &Spec::name) > 0) {
    throw Error(fmt::format("two {}s have the name '{}'", kind, spec.name));
  }
  specs.push_back(std::move(spec));
  return static_cast<std::uint32_t>(specs.size() - 1);
}

template <typename Range>
std::string join_axes(const Topology& topology, const Range& values) {
  return fmt::format("{}", fmt::join(std::span(values).first(topology.get_dimension_count()), " "));
}

void check_corner_axes(const Topology& topology, const std::string& name, const std::array<bool, 3>& corner_axes) {
  const auto axes = std::span(corner_axes).first(topology.get_dimension_count());
  if (std::ranges::count(axes, true) < 2)
    throw Error(fmt::format("field '{}' has corner_ghosts, so its corner_axes must select at least 2 axes", name));
  for (int axis = 0; axis < std::ssize(axes); ++axis) {
    if (!axes[axis] || !topology.has_connection_along(axis)) continue;
    throw Error(fmt::format(
        "field '{0}' cannot have corner_ghosts along axis {1}, where connections make a diagonal neighbor ambiguous; "
        "set corner_axes[{1}] to false, or compute mixed derivatives along it in two kernels",
        name, axis));
  }
}

bool is_library_type(const std::type_info& type) {
  return type == typeid(SimulationBase) || type == typeid(Simulation<2>) || type == typeid(Simulation<3>);
}

}  // namespace

SimulationBase::SimulationBase(int dimension_count, const MeshOptions& options)
    : program_(std::make_shared<Program>(dimension_count, options)) {}

SimulationBase::SimulationBase(const SimulationBase& other) { *this = other; }

SimulationBase& SimulationBase::operator=(const SimulationBase& other) {
  if (this == &other) return *this;
  program_ = other.program_;
  is_copy_of_subclass_ = other.is_copy_of_subclass_ || !is_library_type(typeid(other));
  return *this;
}

Field SimulationBase::add_field(std::string name, FieldOptions options) {
  const Topology& topology = program_->topology;
  const MeshOptions& mesh = topology.get_options();
  if (options.repeats_last_ghost && options.corner_ghosts) {
    throw Error(fmt::format("field '{}' cannot have both repeats_last_ghost and corner_ghosts", name));
  }
  if (options.face_axis && (options.is_admissible || options.volume_weight)) {
    throw Error(fmt::format("field '{}' has a face_axis, so it cannot have is_admissible or volume_weight", name));
  }
  if (!options.wall) throw Error(fmt::format("field '{}' has an empty wall function", name));
  const bool is_limited_by_finer_patches = mesh.max_level > 0 && !options.repeats_last_ghost;
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    check_range(name, "halo_width", options.halo_width, 0,
                mesh.patch_shape[axis] / (is_limited_by_finer_patches && mesh.refined_axes[axis] ? 2 : 1));
  }
  if (options.corner_ghosts) check_corner_axes(topology, name, options.corner_axes);
  if (options.restriction != Restriction::kMean &&
      (options.face_axis || options.volume_weight || options.is_admissible)) {
    throw Error(
        fmt::format("field '{}' has a restriction other than kMean, so it cannot have a face_axis, a volume_weight or "
                    "is_admissible",
                    name));
  }
  check_range(name, "component_count", options.component_count, 1, std::numeric_limits<int>::max());
  check_range(name, "face_axis", options.face_axis.value_or(0), 0, topology.get_dimension_count() - 1);
  FieldSpec spec = create_field_spec(topology, std::move(name), std::move(options));
  const Field field{add_spec(*program_, program_->fields, std::move(spec), kMaxFieldCount, "field")};
  if (program_->fields.back().lifetime == Lifetime::kPersistent) program_->persistent_fields.push_back(field);
  if (program_->fields.back().corner_ghosts) program_->topology.enable_corner_links();
  return field;
}

Reduction SimulationBase::add_reduction(std::string name, ReductionOperator op, ReductionOptions options) {
  check_range(name, "size", options.size, 1, 1 << 20);
  check_range(name, "lag", options.lag, 0, kMaxReductionLag);
  check_range(name, "cell_size_exponent", options.cell_size_exponent.value_or(0), -8, 8);
  if (options.lag > 0 && options.lifetime != Lifetime::kPersistent) {
    throw Error(fmt::format("reduction '{}' has lag {}, so its lifetime must be kPersistent", name, options.lag));
  }
  if (op == ReductionOperator::kSum && options.cell_size_exponent.value_or(0) != 0) {
    throw Error(fmt::format("reduction '{}' is a sum, so it cannot have a cell_size_exponent", name));
  }
  return {add_spec(*program_, program_->reductions, {options, std::move(name), op}, kMaxReductionCount, "reduction")};
}

void SimulationBase::set_source_options(Reduction reduction, const ReductionOptions& options) {
  program_->check_changeable();
  if (reduction.index >= program_->reductions.size())
    throw Error("set_source_options got a reduction of another simulation");
  ReductionSpec& spec = program_->reductions[reduction.index];
  check_range(spec.name, "the source's lag", options.lag, 0, kMaxReductionLag);
  spec.source_options = options;
}

Scalar SimulationBase::add_scalar(std::string name, double initial_value) {
  return {add_spec(*program_, program_->scalars, {std::move(name), initial_value}, kMaxScalarCount, "scalar")};
}

void SimulationBase::add_configuration(const std::string& name, std::string value) {
  program_->configuration[name] = std::move(value);
}

void SimulationBase::set_initializer(KernelFunction initializer) { program_->initializer = std::move(initializer); }

void SimulationBase::set_refinement_criterion(RefinementCriterion criterion, const std::vector<Field>& halo_fields) {
  program_->criterion = std::move(criterion);
  program_->criterion_halo_fields = halo_fields;
}

void SimulationBase::set_regrid_hook(KernelFunction hook) { program_->regrid_hook = std::move(hook); }

std::map<std::string, std::string> SimulationBase::get_configuration() const {
  if (is_copy_of_subclass_ && is_library_type(typeid(*this))) {
    throw Error(
        "a subclass of Simulation was copied to its base class, which drops its overrides and members; declare the "
        "variable or the result of the function that creates it with the type of the subclass");
  }
  const Program& program = get_compiled_program();
  const Topology& topology = program.topology;
  const MeshOptions& options = topology.get_options();
  std::array<std::string_view, 3> boundaries;
  std::ranges::transform(options.boundaries, boundaries.begin(),
                         [](Boundary boundary) { return boundary == Boundary::kWall ? "wall" : "periodic"; });
  std::map<std::string, std::string> configuration = program.configuration;
  configuration["amr.descriptor_version"] = fmt::to_string(kDescriptorVersion);
  configuration["amr.root_patches"] = join_axes(topology, options.root_patches);
  const bool is_cube = std::ranges::max(options.patch_shape) == topology.get_min_extent();
  configuration["amr.patch_cells"] =
      is_cube ? fmt::to_string(options.patch_shape[0]) : join_axes(topology, options.patch_shape);
  if (std::ranges::count(options.refined_axes, true) < topology.get_dimension_count()) {
    configuration["amr.refined_axes"] = join_axes(topology, topology.get_level_shifts());
  }
  for (std::size_t index = 0; const Connection& connection : options.connections) {
    configuration[fmt::format("amr.connection.{}", index++)] =
        fmt::format("axis {} from ({}) ({}) to ({}){}{}", connection.axis, join_axes(topology, connection.from.lower),
                    join_axes(topology, connection.from.upper), join_axes(topology, connection.to),
                    connection.twist_shift ? fmt::format(" twist_shift {}", connection.twist_shift->axis) : "",
                    connection.transform ? " transform" : "");
  }
  configuration["amr.max_level"] = fmt::to_string(options.max_level);
  configuration["amr.regrid_interval"] = fmt::to_string(options.regrid_interval);
  configuration["amr.refine_initial_state"] = fmt::to_string(program.refines_initial_state());
  if (program.initial_data) configuration["amr.import"] = program.initial_data->describe_options();
  configuration["amr.boundaries"] = join_axes(topology, boundaries);
  configuration["amr.lower"] = join_axes(topology, options.lower);
  configuration["amr.upper"] = join_axes(topology, options.upper);
  for (const auto& data : program.patch_data) data->describe_blocks(configuration);
  for (std::size_t index = 0; index < program.scalars.size(); ++index) {
    configuration[fmt::format("amr.scalar.{}.name", index)] = program.scalars[index].name;
  }
  for (std::size_t index = 0; index < program.reductions.size(); ++index) {
    const ReductionSpec& spec = program.reductions[index];
    const bool is_stored = spec.lifetime == Lifetime::kPersistent && !spec.contributors.empty();
    configuration[fmt::format("amr.reduction.{}.name", index)] = spec.name;
    configuration[fmt::format("amr.reduction.{}.operator", index)] = spec.op == ReductionOperator::kSum   ? "sum"
                                                                     : spec.op == ReductionOperator::kMin ? "min"
                                                                                                          : "max";
    configuration[fmt::format("amr.reduction.{}.stored_size", index)] = fmt::to_string(is_stored ? spec.size : 0);
  }
  for (const auto& [name, block] : program.cache_blocks)
    configuration[fmt::format("amr.cache_block.{}.name", block)] = name;
  add_regrid_allowances(program, configuration);
  return configuration;
}

std::string SimulationBase::check_initial_data(Step step) const {
  const Program& program = get_compiled_program();
  const bool is_needed = program.initial_data && (step == Step{} || step.value < program.count_setup_steps());
  return is_needed ? program.initial_data->get_fingerprint() : std::string();
}

std::uint64_t SimulationBase::get_step_count() const { return program_->topology.get_options().step_count; }

std::uint64_t SimulationBase::get_initial_patch_count() const {
  return program_->topology.get_numbering().count_roots();
}

PatchId SimulationBase::get_initial_patch_id(std::uint64_t index) const {
  return program_->topology.get_numbering().get_root_id(index);
}

const Program& SimulationBase::get_compiled_program() const {
  if (!program_->is_compiled) program_->compile();
  return *program_;
}

}  // namespace nudge::mesh
