#include "particles/particle_region.h"

#include <fmt/ranges.h>

#include <cmath>

namespace nudge::mesh {
namespace {

void check_component(const detail::PointGrid& grid, int component) {
  if (component >= 0 && component < grid.component_count) return;
  throw Error(fmt::format("component {} is outside field '{}', which has {}", component, grid.field->name,
                          grid.component_count));
}

[[noreturn]] void throw_reach_error(const detail::PointGrid& grid, std::span<const double> values,
                                    std::string_view kind) {
  throw Error(
      fmt::format("field '{}' {} the {} ({}), which is not finite or lies beyond the patch's {} ghost layers; use the "
                  "position from "
                  "before the move, or raise {}",
                  grid.field->name, grid.is_deposit ? "gets a deposit at" : "is interpolated to", kind,
                  fmt::join(values.first(grid.is_3d ? 3 : 2), ", "), grid.ghost_width,
                  grid.is_deposit ? "the ghost_width of adds_to or writes" : "its halo_width"));
}

/// As when a position within a cell is computed from the cell's center and size.
bool differs_by_rounding(const MeshOptions& options, const Point& left, const Point& right) {
  return std::ranges::all_of(std::array{0, 1, 2}, [&](int axis) {
    const double magnitude = std::max(std::abs(options.lower[axis]), std::abs(options.upper[axis]));
    return std::abs(left[axis] - right[axis]) <= 8 * std::numeric_limits<double>::epsilon() * magnitude;
  });
}

}  // namespace

void detail::throw_position_size_error() {
  throw Error("a position with 2 coordinates was passed on a mesh with 3 axes; pass all 3 coordinates");
}

void detail::PointGrid::throw_access_error(double x, double y, double z, int component) const {
  check_component(*this, component);
  throw_reach_error(*this, Point{x, y, z}, "position");
}

void DepositView::throw_cell_error(int i, int j, int k, int component) const {
  check_component(grid_, component);
  throw_reach_error(grid_, Point{1.0 * i, 1.0 * j, 1.0 * k}, "cell");
}

TaskParticles::TaskParticles(const PatchStage& stage, const Operation& operation, const TaskContext* task,
                             int task_index, Parcel& parcel)
    : StageGlobals(stage, operation, task),
      geometry_(stage.get_geometry()),
      task_index_(task_index),
      is_initializer_(task == nullptr),
      parcel_(parcel) {
  const Topology& topology = stage.program.topology;
  set_bounds(get_position_bounds(topology, stage.get_location()), get_exclusive_bounds(topology, stage.get_location()),
             geometry_);
}

double TaskParticles::get_step_fraction() const {
  return get_operation().scope.is_in_subcycle ? 1.0 / (1 << geometry_.level) : 1.0;
}

double TaskParticles::get_substep_start() const { return get_stage().get_cursor().substep * get_step_fraction(); }

void TaskParticles::contribute(Reduction reduction, double value, int index) {
  const std::vector<Reduction>& declared = get_operation().accesses.contributed_reductions;
  const ReductionSpec& spec = check_reduction(declared, "contributes", reduction, index);
  double& total = contributions_[find_contribution_offset(get_stage(), reduction) + index];
  total = combine_values(spec.op, total, value);
}

void TaskParticles::add_input(Field field, const double* values, bool has_ghosts) {
  inputs_.push_back({field, values, {.field = &get_stage().program.fields[field.index], .has_ghosts = has_ghosts}});
}

const TaskParticles::FieldInput& TaskParticles::find_input(Field field) const {
  const auto input = std::ranges::find(inputs_, field, &FieldInput::field);
  if (input != inputs_.end()) return *input;
  throw Error(fmt::format("undeclared access: field '{}' was not declared with {}",
                          get_stage().program.fields.at(field.index).name,
                          is_initializer_ ? "Lifetime::kPersistent" : "reads"));
}

InputView TaskParticles::read(Field field) const {
  const auto& [_, values, rule] = find_input(field);
  const FieldSpec& spec = *rule.field;
  InputView view = make_view(values, rule.has_ghosts ? spec.get_padded_box() : spec.owned_box, spec.component_count);
  view.limits = rule.get_limits();
  return view;
}

FieldInterpolator TaskParticles::interpolate(Field field) const {
  const auto& [_, values, rule] = find_input(field);
  if (!rule.has_ghosts) {
    throw Error(fmt::format(
        "field '{}' has no ghost cells here, so it cannot be interpolated; in a kernel, give it a halo_width and "
        "declare it with reads; or use read and find_cell",
        rule.field->name));
  }
  return {create_point_grid(*rule.field, geometry_, rule.field->halo_width), values};
}

void TaskParticles::add_deposit(const DepositTarget& target, double* amounts, bool forwards_positions) {
  deposits_.push_back(
      std::make_unique<CloudDeposits>(get_stage(), target.field, target.ghost_width, amounts, forwards_positions));
}

DepositView TaskParticles::deposit(Field field) {
  const auto entry = std::ranges::find(deposits_, field, &CloudDeposits::get_field);
  if (entry != deposits_.end()) return (*entry)->get_view();
  throw Error(fmt::format("undeclared access: field '{}' was not declared with adds_to or writes",
                          get_stage().program.fields.at(field.index).name));
}

void TaskParticles::finish_deposits() {
  for (const auto& clouds : deposits_) clouds->add_sparse_amounts(parcel_);
}

TaskParticles::SpeciesShare& TaskParticles::find_share(std::uint32_t species, bool is_written) const {
  for (SpeciesShare& share : shares_) {
    if (share.species.index == species && (!is_written || share.access != ParticleAccess::kRead)) return share;
  }
  const std::string& name = find_species(get_stage().program, species).name;
  if (is_initializer_)
    throw Error(fmt::format("the initializer of one species cannot access the particles '{}'", name));
  throw Error(fmt::format("undeclared access: the particles '{}' were not declared with {}", name,
                          is_written ? "writes or moves" : "reads"));
}

ConstBytes TaskParticles::get_particle_bytes(std::uint32_t species) const {
  return find_share(species, false).particles;
}

RandomStream TaskParticles::create_particle_stream(std::uint32_t species) const {
  return create_random_stream(get_stage(), get_stage().get_cursor().operation, find_share(species, false).species,
                              StreamPurpose::kParticle, 0);
}

RandomStream& TaskParticles::get_task_stream(std::uint32_t species) {
  SpeciesShare& share = find_share(species, false);
  if (!share.task_stream) {
    const PatchStage& stage = get_stage();
    // make_unique would need to move the stream.
    share.task_stream = std::unique_ptr<RandomStream>(new RandomStream(create_random_stream(
        stage, stage.get_cursor().operation, share.species,
        is_initializer_ ? StreamPurpose::kInitializer : StreamPurpose::kTask, stage.id.value, task_index_)));
  }
  return *share.task_stream;
}

MutableBytes TaskParticles::begin_update(std::uint32_t species) {
  SpeciesShare& share = find_share(species, true);
  if (share.resident_bytes) {
    throw Error(fmt::format("update_particles is called twice for '{}'; join the two functions, or use two kernels",
                            share.species.name));
  }
  share.resident_bytes = 0;
  return share.residents;
}

void TaskParticles::end_update(std::uint32_t species, std::size_t resident_count) {
  SpeciesShare& share = find_share(species, true);
  share.resident_bytes = resident_count * share.species.size_bytes;
  share.species.clear_padding(share.residents.first(*share.resident_bytes));
  // The last particle may have been written there and then passed on, with any bytes as its padding.
  const MutableBytes rest = share.residents.subspan(*share.resident_bytes);
  std::ranges::fill(rest.first(std::min(rest.size(), share.species.size_bytes)), std::byte{});
}

std::byte* TaskParticles::copy_particle(const SpeciesData& species, const void* particle) {
  const auto* bytes = static_cast<const std::byte*>(particle);
  particle_.assign(bytes, bytes + species.size_bytes);
  species.clear_padding(particle_);
  return particle_.data();
}

void TaskParticles::pass_on_particle(const SpeciesShare& share, const std::byte* particle, const Point& origin) {
  check_particle_path(get_stage().program.topology, share.species, particle, origin);
  if (is_initializer_) {
    throw Error(fmt::format("the initializer has created {} outside its patch; test positions with contains_position",
                            share.species.describe_particle(particle)));
  }
  // A patch keeps a particle outside of it until the substep of the neighbor ends.
  if (share.access != ParticleAccess::kMove &&
      (!get_operation().scope.is_in_subcycle || get_bounds().contains_position(origin))) {
    throw Error(fmt::format("{} is outside its patch, so the kernel must declare the species with moves, not writes",
                            share.species.describe_particle(particle)));
  }
  parcel_.add_particle_in_transit(share.species, {{origin}, particle});
}

void TaskParticles::add_emigrant(std::uint32_t species, const void* particle, const void* former) {
  const SpeciesShare& share = find_share(species, true);
  pass_on_particle(share, copy_particle(share.species, particle),
                   share.species.get_position(static_cast<const std::byte*>(former)));
}

ParticleId TaskParticles::add_particle(std::uint32_t species, const void* particle) {
  SpeciesShare& share = find_share(species, true);
  std::byte* bytes = copy_particle(share.species, particle);
  const ParticleId id = share.ids.issue_id();
  share.species.set_id(bytes, id);
  const Point position = share.species.get_position(bytes);
  if (!get_bounds().contains_position(position)) {
    const Point nearest = clamp_position(get_bounds(), position);
    if (!differs_by_rounding(get_stage().program.topology.get_options(), position, nearest)) {
      pass_on_particle(share, bytes, get_bounds().contains_position(nearest) ? nearest : geometry_.lower);
      return id;
    }
    share.species.set_position(bytes, nearest);
  }
  parcel_.add_particle(share.species, bytes);
  return id;
}

std::vector<std::byte> run_particle_initializer(const EditedPatch& patch, const SpeciesData& species,
                                                std::uint64_t& id_counter) {
  if (!species.initializer) return {};
  static const Operation kOperation("initializer");
  Parcel parcel;
  TaskParticles region(patch.stage, kOperation, nullptr, 0, parcel);
  const auto& share = region.add_species({species, ParticleAccess::kWrite, {}, {patch.stage, id_counter, 0, 1}});
  for (const Field field : patch.stage.program.persistent_fields)
    region.add_input(field, view_as<double>(patch.blocks.read_block(get_current_block(field))).data(), false);
  species.initializer(region);
  id_counter = std::max(id_counter, share.ids.get_end_counter());
  const ConstBytes particles = parcel.get_section(get_particle_section(species, Delivery::kArrived));
  return {particles.begin(), particles.end()};
}

}  // namespace nudge::mesh
