#include "solvers/gathered_level.h"

#include <numeric>

#include "solvers/algebraic_multigrid.h"
#include "solvers/gmres.h"

namespace nudge::mesh {
namespace {

constexpr int kAlgebraicCycleCount = 1;

std::vector<int> number_cells(std::size_t count) {
  std::vector<int> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

bool joins_levels(const GatheredLink& entry) { return entry.link.is_finer() || entry.link.is_coarser(); }

}  // namespace

void pack_level_record(const PatchStage& stage, const Conductances& level,
                       std::span<const double> interface_conductances, std::span<const double> interface_weights,
                       ArrayPacker& record) {
  const PatchGrid& grid = level.grid;
  const std::vector<int> number_storage = number_cells(grid.count_cells());
  const auto numbers = view_dense(number_storage.data(), grid.extents);
  std::vector<Coupling> couplings;
  grid.for_each_axis([&](int axis) {
    Box{shift_index({}, axis, 1), grid.extents}.for_each_index([&](const Index& cell) {
      couplings.push_back({numbers[cell], numbers[shift_index(cell, axis, -1)], level.faces[axis][cell]});
    });
  });
  record.append_array(compute_row_sums(stage, level));
  record.append_array(couplings);
  record.append_array(interface_conductances);
  record.append_array(interface_weights);
}

ConstBytes take_level_record(ConstBytes& record) {
  ArrayUnpacker arrays(record);
  arrays.read_array<Link>();
  arrays.read_array();
  arrays.read_array<Coupling>();
  arrays.read_array();
  arrays.read_array();
  return take_prefix(record, record.size() - arrays.get_unread_bytes().size());
}

struct GatheredLevel::Equations {
  std::span<const GatheredLink> links;
  std::span<const double> masses;
  std::span<const Coupling> inner_couplings;  ///< One per face within a patch.
  std::span<const double> interface_conductances;
};

void GatheredLevel::pack_system(std::span<const GatheredRecord> records, ArrayPacker& system) const {
  const std::vector<GatheredLink> links = match_links(records, grid_.axes);
  std::vector<double> masses;
  std::vector<Coupling> inner_couplings;
  std::vector<Coupling> couplings;
  std::vector<double> conductances;
  std::vector<double> weights;
  for (const GatheredRecord& record : records) {
    ArrayUnpacker arrays(record.bytes);
    arrays.read_array<Link>();
    const auto first_row = static_cast<int>(masses.size());
    append_values(masses, arrays.read_array());
    for (const auto& [row, column, conductance] : arrays.read_array<Coupling>()) {
      inner_couplings.push_back({first_row + row, first_row + column, conductance});
      couplings.push_back(inner_couplings.back());
      couplings.push_back({first_row + column, first_row + row, conductance});
    }
    append_values(conductances, arrays.read_array());
    append_values(weights, arrays.read_array());
  }
  const std::vector<int> numbers = number_cells(masses.size());
  const auto for_each_adjacent_row = [&](const GatheredLink& entry, const auto& function) {
    const auto rows = view_dense(&numbers[entry.record_index * grid_.count_cells()], grid_.extents);
    get_interface(entry).for_each_face(rows, 0, function);
  };
  auto conductance = conductances.begin();
  for (const GatheredLink& entry : links) {
    const std::size_t start = couplings.size();
    for_each_adjacent_row(entry, [&](int row, int) { couplings.push_back({row, 0, *conductance++}); });
    for_each_adjacent_row(links[entry.reverse_index], [&](int row, int face) { couplings[start + face].column = row; });
  }
  system.append_array(links);
  system.append_array(masses);
  system.append_array(inner_couplings);
  system.append_array(conductances);
  system.append_array(weights);
  system.append_array(map_padded_cells(links, numbers));
  std::vector<GatheredLink> level_links;
  std::ranges::copy_if(links, std::back_inserter(level_links), joins_levels);
  system.append_array(level_links);
  pack_algebraic_hierarchy(masses, couplings, system);
}

std::vector<int> GatheredLevel::map_padded_cells(std::span<const GatheredLink> links, std::span<const int> rows) const {
  const std::size_t patch_count = rows.size() / grid_.count_cells();
  std::vector<int> padded(patch_count * grid_.count_padded_cells(), -1);
  const auto view_patch = [&](std::size_t index) {
    return grid_.view_padded(&padded[index * grid_.count_padded_cells()]);
  };
  auto row = rows.begin();
  for (std::size_t index = 0; index < patch_count; ++index) {
    Box{{}, grid_.extents}.for_each_index([&, cells = view_patch(index)](const Index& cell) { cells[cell] = *row++; });
  }
  std::vector<int> trace;
  for (const GatheredLink& entry : links) {
    if (joins_levels(entry)) continue;
    const GatheredLink& reverse = links[entry.reverse_index];
    trace.clear();
    get_interface(reverse).for_each_face(view_patch(reverse.record_index), 0,
                                         [&](int cell, int) { trace.push_back(cell); });
    get_interface(entry).for_each_face(view_patch(entry.record_index), -1,
                                       [&](int& ghost, int face) { ghost = trace[face]; });
  }
  return padded;
}

std::vector<double> GatheredLevel::apply_operator(const Equations& equations, std::span<const double> values) const {
  std::vector<double> image(values.size());
  std::ranges::transform(equations.masses, values, image.begin(), std::multiplies{});
  for (const auto& [row, column, conductance] : equations.inner_couplings) {
    const double flux = conductance * (values[row] - values[column]);
    image[row] += flux;
    image[column] -= flux;
  }
  const auto compute_trace = [&](const GatheredLink& entry) {
    const PatchInterface interface = get_interface(entry);
    std::vector<double> trace(interface.count_faces());
    interface.compute_trace(view_dense(&values[entry.record_index * grid_.count_cells()], grid_.extents), trace);
    return trace;
  };
  auto conductance = equations.interface_conductances.begin();
  for (const GatheredLink& entry : equations.links) {
    const std::vector<double> trace = compute_trace(entry);
    const std::vector<double> neighbor_trace = compute_trace(equations.links[entry.reverse_index]);
    get_interface(entry).for_each_face(
        view_dense(&image[entry.record_index * grid_.count_cells()], grid_.extents), 0,
        [&](double& sum, int face) { sum += *conductance++ * (trace[face] - neighbor_trace[face]); });
  }
  return image;
}

std::vector<double> GatheredLevel::solve_system(ArrayUnpacker system, std::span<const double> sources,
                                                bool uses_gmres) const {
  const auto links = system.read_array<GatheredLink>();
  const Equations equations{links, system.read_array(), system.read_array<Coupling>(), system.read_array()};
  std::span<const double> weights = system.read_array();
  const auto padded_rows = system.read_array<int>();
  const auto level_links = system.read_array<GatheredLink>();
  const auto run_cycles = [&](std::span<const double> residual) {
    std::vector<double> values(residual.size());
    for (int cycle = 0; cycle < kAlgebraicCycleCount; ++cycle) run_algebraic_cycle(system, residual, values);
    return values;
  };
  const auto compute_image = [&](std::span<const double> values) { return apply_operator(equations, values); };
  const std::vector<double> solution =
      uses_gmres ? solve_with_gmres(compute_image, run_cycles, sources) : run_cycles(sources);

  const std::size_t padded_count = grid_.count_padded_cells();
  std::vector<double> padded(padded_rows.size());
  std::ranges::transform(padded_rows, padded.begin(), [&](int row) { return row < 0 ? 0 : solution[row]; });
  const auto view_patch = [first = grid_.view_padded(padded.data()), padded_count](std::size_t index) {
    return MutableArray{first.origin + index * padded_count, first.extents, first.strides};
  };
  for (const GatheredLink& entry : level_links) get_interface(entry).reset_ghosts(view_patch(entry.record_index));
  std::vector<double> trace;
  for (const GatheredLink& entry : level_links) {
    const PatchInterface interface = get_interface(entry);
    const GatheredLink& reverse = links[entry.reverse_index];
    trace.resize(interface.count_faces());
    get_interface(reverse).compute_trace(view_patch(reverse.record_index), trace);
    interface.fill_ghosts(trace, take_prefix(weights, interface.count_weights()), view_patch(entry.record_index));
  }
  return padded;
}

}  // namespace nudge::mesh
