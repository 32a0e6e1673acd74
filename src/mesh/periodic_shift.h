// The interpolation of a twist-shift. See journal/bugs/mesh/inadmissible-values.md.
#pragma once

#include "mesh/transfer.h"

namespace nudge::mesh {

struct PeriodicLine {
  [[nodiscard]] double& get_value(int index, int component) const {
    return first[index * stride + component * component_stride];
  }

  double* first;
  std::ptrdiff_t stride;
  int cell_count;
  std::ptrdiff_t component_stride = 0;
};

/// Replaces value i of each component of `field` by the cubic interpolant at i + `distance`, which conserves the line's
/// sum. Around cells that its is_admissible rejects, the interpolation is linear and still conservative. With
/// clamps_twist_shift, each result lies between the two nearest values instead. Both limits treat all components alike.
void shift_field_line(const FieldSpec& field, const PeriodicLine& line, double distance);
/// As shift_field_line without limits, from a single component at `source` to `line`.
void copy_shifted_line(const double* source, std::ptrdiff_t source_stride, const PeriodicLine& line, double distance);

}  // namespace nudge::mesh
