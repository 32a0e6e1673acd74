// The input or output of a Runge-Kutta stage holds the same quantity as its state, so it inherits the state's options.
// So do the fields that the library creates for the operators of a solve. See journal/bugs/mesh/stage-fields.md.
#pragma once

#include <map>
#include <vector>

#include "nudge/mesh_options.h"

namespace nudge::mesh {

struct Program;

/// How a field that the library creates follows from a field of the user.
struct FieldDerivation {
  enum class Role : std::uint8_t {
    kValue,       ///< Other values of the source, with its walls, boundary kernels and transforms.
    kRate,        ///< The result of an operator: no ghost cells, and fluxes that transform as the source's.
    kCorrection,  ///< A difference of two values: the walls and transforms without their constant terms.
  };

  [[nodiscard]] FieldOptions derive_options(const FieldOptions& source_options) const;

  Field source;
  Role role = Role::kValue;
  bool is_linear = false;                   ///< The interpolation between levels has no limiter.
  std::vector<double> absolute_tolerances;  ///< Unless it is empty, the field has a RelaxedLimiter with these.
};

class StageFields {
 public:
  /// Records that `field` was created with the options of `derivation`, which inherit_options derives again.
  void add_derived_field(Field field, const FieldDerivation& derivation);
  /// Records that `stage` is the input or output of a flux update of `state`.
  void add_stage(Field stage, Field state);
  /// Gives each stage field the options that it leaves at their defaults. Throws Error if that is ambiguous.
  void inherit_options(Program& program) const;
  /// Extends the connection transforms of `options` from a state to its stages. The result refers to this object.
  [[nodiscard]] MeshOptions redirect_transforms(MeshOptions options) const;
  /// The fields from which `stage` derives, directly or through other stages, and that derive from no other.
  [[nodiscard]] std::vector<Field> list_original_states(Field stage) const;

 private:
  using Transform = std::function<void(const ConnectionValues&)>;

  /// The fields whose options `field` gets.
  [[nodiscard]] std::vector<Field> list_sources(Field field) const;
  [[nodiscard]] bool depends_on(Field field, Field source) const;
  /// Completes the sources of `field` first.
  void inherit_field_options(Program& program, Field field, std::vector<Field>& completed_fields) const;
  /// Returns false if `transform` changes no value.
  bool transform_values(const Transform& transform, ConnectionValues crossing) const;

  std::map<std::uint32_t, FieldDerivation> derivations_;  ///< By the index of the derived field.
  std::map<std::uint32_t, std::vector<Field>> states_;    ///< By the index of the stage field.
};

}  // namespace nudge::mesh
