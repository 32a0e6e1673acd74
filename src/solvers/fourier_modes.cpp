#include "solvers/fourier_modes.h"

#include <bit>
#include <cmath>
#include <numbers>

#include "solvers/krylov.h"
#include "solvers/tree_discovery.h"

namespace nudge::mesh {
namespace {

/// True if the layers of `array` from `first` to `last` along `axis` are equal.
bool has_equal_layers(const ConstArray& array, int axis, int first, int last) {
  Index extents = array.extents;
  extents[axis] = last - first;
  bool is_equal = true;
  for_each_row(extents, [&](const Index& start) {
    const double* row = &array[shift_index(start, axis, first)];
    is_equal = is_equal && std::equal(row, row + extents[0], row + array.strides[axis]);
  });
  return is_equal;
}

}  // namespace

std::optional<FourierModes> FourierModes::create_for_grid(const Program& program, const PatchGrid& grid,
                                                          bool is_spectral) {
  const MeshOptions& mesh = program.topology.get_options();
  for (int axis = 2; grid.axes.count() == 2 && axis >= 0; --axis) {
    if (grid.axes[axis] && mesh.boundaries[axis] == Boundary::kPeriodic && mesh.root_patches[axis] == 1 &&
        !(can_have_levels(program) && mesh.refined_axes[axis]) &&
        std::ranges::count(mesh.connections, axis, &Connection::axis) == 0) {
      const int line_axis = std::countr_zero(AxisSet(grid.axes).reset(axis).to_ulong());
      return FourierModes({grid.extents, line_axis, axis}, is_spectral);
    }
  }
  return std::nullopt;
}

FourierModes::FourierModes(const LineLayout& layout, bool is_spectral)
    : layout_(layout), transform_(layout.extents[layout.inner_axis]) {
  const int cell_count = layout.extents[layout.inner_axis];
  for (int mode = 0; mode < cell_count; ++mode) {
    const double angle = 2 * std::numbers::pi * std::min(mode, cell_count - mode) / cell_count;
    const double wave_number = is_spectral ? angle : 2 * std::sin(angle / 2);
    eigenvalues_.push_back(wave_number * wave_number);
  }
}

bool FourierModes::are_independent(const Conductances& conductances) const {
  const int periodic_axis = layout_.inner_axis;
  const int last = conductances.grid.extents[periodic_axis] - 1;
  const MutableArray& faces = conductances.faces[periodic_axis];
  bool is_uniform = has_equal_layers(conductances.masses, periodic_axis, 0, last) &&
                    has_equal_layers(conductances.faces[layout_.axis], periodic_axis, 0, last) &&
                    has_equal_layers(faces, periodic_axis, 1, last);
  // A side has the conductance of half a cell, which is twice that of an inner face but for rounding.
  const auto inner = faces.get_layer(periodic_axis, false, 1);
  for (const bool is_upper : {false, true}) {
    const auto side = faces.get_layer(periodic_axis, is_upper);
    side.for_each_element([&](int p, int q, int) {
      is_uniform &= std::abs(side(p, q) - 2 * inner(p, q)) <= 4 * std::numeric_limits<double>::epsilon() * side(p, q);
    });
  }
  return is_uniform;
}

void FourierModes::load_lines(const PatchStage& stage, const Conductances& conductances, ConductingLines& lines) const {
  lines.load_conductances(stage, conductances);
  const int periodic_axis = layout_.inner_axis;
  get_layer({{}, layout_.extents}, periodic_axis, 0).for_each_index([&](const Index& cell) {
    add_multiple(conductances.faces[periodic_axis][shift_index(cell, periodic_axis, 1)], eigenvalues_,
                 &lines.get_row_sums()[cell]);
  });
}

}  // namespace nudge::mesh
