#include "mesh/stage_fields.h"

#include <fmt/format.h>

#include <bit>

#include "mesh/program.h"
#include "mesh/relaxed_limiter.h"
#include "mesh/stored_weights.h"

namespace nudge::mesh {
namespace {

bool is_known_equal_wall(const FieldSpec& left, const FieldSpec& right) {
  const auto normalize_wall = [](const FieldSpec& field) {
    const WallFunctionPointer wall = find_wall_pointer(field);
    return wall == detail::reflect_by_default ? reflect_even : wall;
  };
  return normalize_wall(left) != nullptr && normalize_wall(left) == normalize_wall(right);
}

bool has_walls(const Topology& topology) {
  const MeshOptions& options = topology.get_options();
  return !options.connections.empty() ||
         std::ranges::count(std::span(options.boundaries).first(topology.get_dimension_count()), Boundary::kWall) > 0;
}

/// Lets the boundary kernel of `state` run on `stage`.
class StageWall final : public WallRegion {
 public:
  StageWall(WallRegion& wall, Field state, Field stage) : wall_(wall), state_(state), stage_(stage) {}

  [[nodiscard]] InputView read(Field field) const override { return wall_.read(field == state_ ? stage_ : field); }
  [[nodiscard]] OutputView write_ghosts() override { return wall_.write_ghosts(); }
  [[nodiscard]] const PatchGeometry& get_geometry() const override { return wall_.get_geometry(); }
  [[nodiscard]] double get_step_fraction() const override { return wall_.get_step_fraction(); }
  [[nodiscard]] double get_substep_start() const override { return wall_.get_substep_start(); }
  [[nodiscard]] bool is_upper() const override { return wall_.is_upper(); }
  [[nodiscard]] Box get_ghost_box() const override { return wall_.get_ghost_box(); }
  [[nodiscard]] Index get_mirror_index(const Index& ghost) const override { return wall_.get_mirror_index(ghost); }
  [[nodiscard]] Step get_step() const override { return wall_.get_step(); }
  [[nodiscard]] int get_iteration() const override { return wall_.get_iteration(); }
  [[nodiscard]] int get_attempt() const override { return wall_.get_attempt(); }
  [[nodiscard]] double get_scalar(Scalar scalar) const override { return wall_.get_scalar(scalar); }
  [[nodiscard]] double get_reduction(Reduction reduction, int index) const override {
    return wall_.get_reduction(reduction, index);
  }

 private:
  WallRegion& wall_;
  Field state_;
  Field stage_;
};

/// Replaces the options of `field`, and keeps its name and boundary kernels.
void replace_options(const Topology& topology, FieldSpec& field, FieldOptions options) {
  FieldSpec spec = create_field_spec(topology, field.name, std::move(options));
  spec.boundary_kernels = std::move(field.boundary_kernels);
  spec.boundary_inputs = std::move(field.boundary_inputs);
  field = std::move(spec);
}

/// Gives `target` the boundary kernel of `source` along `axis`, unless it has its own.
void copy_boundary_kernel(Program& program, Field source, Field target, int axis) {
  const BoundaryKernel& kernel = program.fields[source.index].boundary_kernels[axis];
  FieldSpec& spec = program.fields[target.index];
  if (!kernel || spec.boundary_kernels[axis]) return;
  for (const Field input : program.fields[source.index].boundary_inputs) {
    if (input != source) add_handle(spec.boundary_inputs, input);
  }
  spec.boundary_kernels[axis] = [kernel, source, target](WallRegion& wall) {
    StageWall stage_wall(wall, source, target);
    kernel(stage_wall);
  };
}

/// At this multiple of its argument, the constant term of an affine function vanishes in the rounding.
constexpr double kLinearizingFactor = 0x1p200;

void scale_crossing_values(const ConnectionValues& crossing, double factor) {
  for (int component = 0; component < crossing.values.component_count; ++component)
    crossing.box.for_each_index([&](const Index& index) { *crossing.values.get_address(index, component) *= factor; });
}

/// Returns false if `transform` changes no value.
bool try_transform(const std::function<void(const ConnectionValues&)>& transform, const ConnectionValues& crossing) {
  const auto copy_bits = [&](std::vector<std::uint64_t>& words) {
    words.clear();
    for (int component = 0; component < crossing.values.component_count; ++component) {
      crossing.box.for_each_index([&](const Index& index) {
        words.push_back(std::bit_cast<std::uint64_t>(*crossing.values.get_address(index, component)));
      });
    }
  };
  thread_local std::vector<std::uint64_t> former_words;
  thread_local std::vector<std::uint64_t> new_words;
  copy_bits(former_words);
  transform(crossing);
  copy_bits(new_words);
  return new_words != former_words;
}

/// One stage field, and the states that it serves.
class StageInheritance {
 public:
  StageInheritance(Program& program, Field stage, std::vector<Field> states)
      : program_(program), field_(stage), stage_(program.fields[stage.index]), states_(std::move(states)) {}

  /// The weight is not inherited, because a solve looks for it when it is added.
  void check_volume_weight() const {
    for (const Field state : states_) {
      if (has_equal_weights(program_.topology, stage_, get_spec(state))) continue;
      throw Error(fmt::format("field '{}' is a stage of '{}' in a flux update, so it needs the same volume_weight",
                              stage_.name, get_spec(state).name));
    }
  }

  void inherit_interpolation() {
    if (program_.topology.get_options().max_level == 0 && !program_.topology.has_transforms()) return;
    const FieldSpec& state = get_spec(states_.front());
    if (!stage_.is_admissible) {
      check_unambiguous("is_admissible", [](const FieldSpec& spec) { return spec.is_admissible != nullptr; });
      stage_.is_admissible = state.is_admissible;
    }
    // The defaults of these options suit any quantity, so they stay if the states disagree.
    const auto is_common = [&](auto FieldOptions::*option) {
      return std::ranges::all_of(states_, [&](Field other) { return get_spec(other).*option == state.*option; });
    };
    if (is_common(&FieldOptions::limits_components_separately))
      stage_.limits_components_separately |= state.limits_components_separately;
    if (stage_.prolongation.is_assigned || !is_common(&FieldOptions::prolongation)) return;
    FieldOptions options = stage_;
    options.prolongation = state.prolongation;
    replace_options(program_.topology, stage_, std::move(options));
  }

  void inherit_wall() {
    if (find_wall_pointer(stage_) != detail::reflect_by_default || !has_walls(program_.topology)) return;
    const FieldSpec& state = get_spec(states_.front());
    if (stage_.halo_width > 0) {
      check_unambiguous("wall", [&](const FieldSpec& spec) { return !is_known_equal_wall(spec, state); });
    }
    stage_.wall = state.wall;
  }

  /// `staged_states` are the fields that have stages.
  void inherit_boundary_kernel(int axis, const std::vector<Field>& staged_states) {
    if (stage_.boundary_kernels[axis] || stage_.halo_width == 0 || !has_walls(program_.topology)) return;
    check_unambiguous("boundary kernel", [&](const FieldSpec& spec) { return spec.boundary_kernels[axis] != nullptr; });
    const Field state = states_.front();
    if (!get_spec(state).boundary_kernels[axis]) return;
    for (const Field input : get_spec(state).boundary_inputs) {
      if (input == state || !contains_handle(staged_states, input)) continue;
      throw Error(fmt::format(
          "field '{0}' is a stage of '{1}', whose boundary kernel at the walls of axis {2} reads '{3}', which has "
          "stages too; call set_boundary_kernel for '{0}', with the matching stage of '{3}' as its input",
          stage_.name, get_spec(state).name, axis, get_spec(input).name));
    }
    copy_boundary_kernel(program_, state, field_, axis);
  }

 private:
  [[nodiscard]] const FieldSpec& get_spec(Field field) const { return program_.fields[field.index]; }

  /// Throws Error if there are several states, and `can_differ` holds for one of them.
  template <typename Predicate>
  void check_unambiguous(std::string_view option, const Predicate& can_differ) const {
    if (states_.size() == 1 || std::ranges::none_of(states_, [&](Field state) { return can_differ(get_spec(state)); }))
      return;
    throw Error(
        fmt::format("field '{0}' is a stage of both '{1}' and '{2}', so it cannot inherit their {3}; set the {3} of "
                    "'{0}', or give each state its own stage field",
                    stage_.name, get_spec(states_[0]).name, get_spec(states_[1]).name, option));
  }

  Program& program_;
  Field field_;
  FieldSpec& stage_;
  std::vector<Field> states_;
};

}  // namespace

FieldOptions FieldDerivation::derive_options(const FieldOptions& source_options) const {
  FieldOptions options = source_options;
  options.lifetime = Lifetime::kStep;
  if (is_linear && options.prolongation == Prolongation::kLimited) options.prolongation = Prolongation::kQuadratic;
  if (is_linear || role != Role::kValue) options.is_admissible = nullptr;
  if (role == Role::kRate) {
    options.halo_width = 0;
    options.corner_ghosts = false;
    options.wall = detail::reflect_by_default;
  } else if (role == Role::kCorrection) {
    options.wall = [wall = options.wall](WallGhost ghost) {
      // A slope of 1 or -1 is exact.
      const double value = std::exchange(ghost.mirror_value, kLinearizingFactor);
      return std::clamp(wall(ghost) / kLinearizingFactor, -1.0, 1.0) * value;
    };
  }
  return options;
}

void StageFields::add_derived_field(Field field, const FieldDerivation& derivation) {
  if (derivation.role == FieldDerivation::Role::kValue) add_stage(field, derivation.source);
  derivations_[field.index] = derivation;
}

void StageFields::add_stage(Field stage, Field state) {
  const bool is_derived = derivations_.contains(stage.index);
  // An update that returns from a stage to its state makes that state no stage.
  if (depends_on(state, stage) || (is_derived && states_.contains(stage.index))) return;
  std::vector<Field> origins = list_original_states(state);
  if (origins.empty()) origins = {state};
  if (contains_handle(origins, stage)) return;
  for (const Field origin : origins) add_handle(states_[stage.index], origin);
}

std::vector<Field> StageFields::list_original_states(Field stage) const {
  const auto entry = states_.find(stage.index);
  return entry == states_.end() ? std::vector<Field>{} : entry->second;
}

std::vector<Field> StageFields::list_sources(Field field) const {
  const auto entry = derivations_.find(field.index);
  return entry == derivations_.end() ? list_original_states(field) : std::vector{entry->second.source};
}

bool StageFields::depends_on(Field field, Field source) const {
  return field == source ||
         std::ranges::any_of(list_sources(field), [&](Field other) { return depends_on(other, source); });
}

void StageFields::inherit_options(Program& program) const {
  std::vector<Field> completed_fields;
  for (std::uint32_t index = 0; index < program.fields.size(); ++index)
    inherit_field_options(program, {index}, completed_fields);
}

void StageFields::inherit_field_options(Program& program, Field field, std::vector<Field>& completed_fields) const {
  const std::vector<Field> sources = list_sources(field);
  if (sources.empty() || contains_handle(completed_fields, field)) return;
  completed_fields.push_back(field);
  for (const Field source : sources) inherit_field_options(program, source, completed_fields);
  StageInheritance inheritance(program, field, list_original_states(field));
  inheritance.check_volume_weight();
  const int axis_count = program.topology.get_dimension_count();
  if (const auto entry = derivations_.find(field.index); entry != derivations_.end()) {
    const FieldDerivation& derivation = entry->second;
    replace_options(program.topology, program.fields[field.index],
                    derivation.derive_options(program.fields[derivation.source.index]));
    for (int axis = 0; axis < axis_count && derivation.role == FieldDerivation::Role::kValue; ++axis)
      copy_boundary_kernel(program, derivation.source, field, axis);
    if (!derivation.absolute_tolerances.empty())
      relax_limiter(program.fields[field.index], derivation.absolute_tolerances);
    return;
  }
  inheritance.inherit_interpolation();
  inheritance.inherit_wall();
  std::vector<Field> staged_states;
  for (const auto& [index, states] : states_) {
    if (!derivations_.contains(index)) std::ranges::copy(states, std::back_inserter(staged_states));
  }
  for (int axis = 0; axis < axis_count; ++axis) inheritance.inherit_boundary_kernel(axis, staged_states);
}

bool StageFields::transform_values(const Transform& transform, ConnectionValues crossing) const {
  const Field field = crossing.field;
  // The user's transform does not know a derived field.
  if (const auto entry = derivations_.find(field.index); entry != derivations_.end()) {
    crossing.field = entry->second.source;
    if (entry->second.role != FieldDerivation::Role::kCorrection) return transform_values(transform, crossing);
    scale_crossing_values(crossing, kLinearizingFactor);
    const bool has_changed = transform_values(transform, crossing);
    scale_crossing_values(crossing, 1 / kLinearizingFactor);
    return has_changed;
  }
  if (try_transform(transform, crossing)) return true;
  // A transform that ignores a stage field gets its values again, as those of the state.
  const auto entry = states_.find(field.index);
  if (entry == states_.end()) return false;
  for (const Field state : entry->second) {
    crossing.field = state;
    if (!transform_values(transform, crossing)) continue;
    if (entry->second.size() == 1) return true;
    throw Error(
        fmt::format("field number {} is a stage of several states, so it cannot inherit the connection's transform of "
                    "field number {}; transform it too, or give each state its own stage field",
                    field.index, state.index));
  }
  return false;
}

MeshOptions StageFields::redirect_transforms(MeshOptions options) const {
  for (Connection& connection : options.connections) {
    if (!connection.transform) continue;
    connection.transform = [this, transform = std::move(connection.transform)](const ConnectionValues& crossing) {
      const std::uint32_t index = crossing.field.index;
      if (!states_.contains(index) && !derivations_.contains(index)) return transform(crossing);
      transform_values(transform, crossing);
    };
  }
  return options;
}

}  // namespace nudge::mesh
