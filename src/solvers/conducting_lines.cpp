#include "solvers/conducting_lines.h"

#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

/// Smaller shares of a pivot become 0, since subnormal numbers are slow. They decay exponentially along a line.
constexpr double kMinCouplingShare = 1e-250;
constexpr double kMaxInversePivot = std::numeric_limits<double>::max();

// Each of these functions handles one row. `first` and `next` are the first and the following cells of the lines.

/// Returns the number of pivots that have an inverse.
NUDGE_VECTOR_LOOPS std::ptrdiff_t eliminate_row(std::ptrdiff_t count, double* __restrict row_sums,
                                                double* __restrict first_couplings, double* __restrict next_couplings,
                                                double* __restrict first_row_sums, double* __restrict next_row_sums,
                                                double* __restrict next_first_couplings) {
  std::ptrdiff_t valid_count = 0;
  for (std::ptrdiff_t i = 0; i < count; ++i) {
    const double inverse = 1 / (row_sums[i] + first_couplings[i] + next_couplings[i]);
    valid_count += inverse <= kMaxInversePivot ? 1 : 0;
    const double share = first_couplings[i] * inverse;
    const double first_share = share < kMinCouplingShare ? 0 : share;
    next_first_couplings[i] = first_share * next_couplings[i];
    first_couplings[i] = first_share;
    next_couplings[i] *= inverse;
    first_row_sums[i] += first_share * row_sums[i];
    next_row_sums[i] += next_couplings[i] * row_sums[i];
    row_sums[i] = inverse;
  }
  return valid_count;
}

NUDGE_VECTOR_LOOPS void reduce_row(std::ptrdiff_t count, const double* first_shares, const double* next_shares,
                                   const double* __restrict values, double* __restrict first, double* __restrict next) {
  for (std::ptrdiff_t i = 0; i < count; ++i) {
    first[i] += first_shares[i] * values[i];
    next[i] += next_shares[i] * values[i];
  }
}

NUDGE_VECTOR_LOOPS void substitute_row(std::ptrdiff_t count, const double* inverse_pivots, const double* first_shares,
                                       const double* next_shares, const double* first, const double* next,
                                       double* __restrict values) {
  for (std::ptrdiff_t i = 0; i < count; ++i) {
    values[i] = inverse_pivots[i] * values[i] + (first_shares[i] * first[i] + next_shares[i] * next[i]);
  }
}

void join_sides(std::span<const double> lower, std::span<const double> upper, std::size_t count, double* output) {
  if (lower.size() == 1 && upper.size() == 1) {
    std::fill_n(output, count, combine_in_series(lower.front(), upper.front()));
    return;
  }
  for (std::size_t line = 0; line < count; ++line) {
    output[line] = combine_in_series(ConductingEnds::get_value(lower, line), ConductingEnds::get_value(upper, line));
  }
}

LineLayout get_chain_layout(std::size_t patch_count, std::size_t line_count) {
  return {{static_cast<int>(line_count), static_cast<int>(2 * patch_count), 1}, 1};
}

}  // namespace

ConductingLines::ConductingLines(std::span<const double> storage, const LineLayout& layout)
    : layout_(layout),
      line_count_(static_cast<std::ptrdiff_t>(layout.count_lines())),
      last_row_((layout.extents[layout.axis] - 1) * line_count_),
      row_sums_(const_cast<double*>(storage.data())),
      conductances_(row_sums_ + last_row_ + line_count_),
      first_couplings_(conductances_ + last_row_ + 2 * line_count_) {}

void ConductingLines::load_conductances(const PatchStage& stage, const Conductances& conductances) {
  copy_values(conductances.masses, get_row_sums());
  MutableArray faces = layout_.view_cells(conductances_);
  ++faces.extents[layout_.axis];
  copy_values(conductances.faces[layout_.axis], faces);
  std::fill_n(first_couplings_, line_count_, 0.0);
  for (const bool is_upper : {false, true}) {
    if (!stage.program.topology.touches_wall(stage.get_location(), layout_.axis, is_upper)) continue;
    double* walls = conductances_ + (is_upper ? last_row_ + line_count_ : 0);
    double* sums = row_sums_ + (is_upper ? last_row_ : 0);
    for (std::ptrdiff_t line = 0; line < line_count_; ++line) sums[line] += std::exchange(walls[line], 0);
  }
}

void ConductingLines::eliminate_inner_cells(std::string_view name) {
  std::copy_n(conductances_ + line_count_, line_count_, first_couplings_ + line_count_);
  for (std::ptrdiff_t row = line_count_; row < last_row_; row += line_count_) {
    const std::ptrdiff_t next = row + line_count_;
    if (eliminate_row(line_count_, row_sums_ + row, first_couplings_ + row, conductances_ + next, row_sums_,
                      row_sums_ + next, first_couplings_ + next) < line_count_) {
      throw_pivot_error(name, 0, 0);
    }
  }
}

void ConductingLines::reduce_sources(std::span<double> values) const {
  for (std::ptrdiff_t row = line_count_; row < last_row_; row += line_count_) {
    const std::ptrdiff_t next = row + line_count_;
    reduce_row(line_count_, first_couplings_ + row, conductances_ + next, &values[row], values.data(), &values[next]);
  }
}

void ConductingLines::substitute_ends(std::span<double> values) const {
  for (std::ptrdiff_t row = last_row_ - line_count_; row > 0; row -= line_count_) {
    const std::ptrdiff_t next = row + line_count_;
    substitute_row(line_count_, row_sums_ + row, first_couplings_ + row, conductances_ + next, values.data(),
                   &values[next], &values[row]);
  }
}

void ConductingLines::pack_ends(const PatchStage& stage, const Box& slice, std::span<const double> values,
                                ArrayPacker& record) const {
  pack_face_links(stage, 1U << layout_.axis, record);
  record.append_value(stage.get_location().level);
  record.append_value(std::array{stage.id, stage.id});
  pack_end_rows(slice, values, record);
}

void ConductingLines::pack_end_rows(const Box& slice, std::span<const double> values, ArrayPacker& record) const {
  const Box box = get_layer(slice, layout_.axis, 0);
  const ScratchArray dense({box.get_extent(0), box.get_extent(1), box.get_extent(2)});
  const auto pack_row = [&](const double* row) {
    copy_values(layout_.view_cells(row).select_box(box), dense.get_array());
    const std::span<const double> lines = dense.get_values();
    const bool is_uniform = std::ranges::adjacent_find(lines, std::not_equal_to{}) == lines.end();
    record.append_array(is_uniform ? lines.first(1) : lines);
  };
  pack_row(first_couplings_ + last_row_);
  for (const bool is_upper : {false, true}) {
    pack_row(row_sums_ + (is_upper ? last_row_ : 0));
    pack_row(conductances_ + (is_upper ? last_row_ + line_count_ : 0));
    pack_row(&values[is_upper ? last_row_ : 0]);
  }
}

void ConductingLines::unpack_ends(const Box& slice, std::span<const double> reply, std::span<double> values) const {
  for (const bool is_upper : {false, true}) {
    const MutableArray ends =
        layout_.view_cells(&values[is_upper ? last_row_ : 0]).select_box(get_layer(slice, layout_.axis, 0));
    copy_values(view_dense(&reply[is_upper ? reply.size() / 2 : 0], ends.extents), ends);
  }
}

ConductingEnds::ConductingEnds(ArrayUnpacker& record)
    : links(record.read_array<Link>()),
      level(record.read_value<int>()),
      end_patches(record.read_value<std::array<PatchId, 2>>()),
      inner_conductances(record.read_array()) {
  for (const int side : {0, 1}) {
    row_sums[side] = record.read_array();
    outer_conductances[side] = record.read_array();
    sources[side] = record.read_array();
  }
}

void ConductingEnds::expand_values(std::span<const double> values, std::size_t count, double* output) {
  if (values.size() == 1) std::fill_n(output, count, values.front());
  if (values.size() > 1) std::ranges::copy(values, output);
}

void ConductingEnds::convert_to_line_ends(std::span<LineEnd> ends) const {
  const std::size_t line_count = ends.size() / 2;
  for (const std::size_t side : {0, 1}) {
    for (std::size_t line = 0; line < line_count; ++line) {
      const double inner = get_value(inner_conductances, line), row_sum = get_value(row_sums[side], line);
      const double outer = get_value(outer_conductances[side], line);
      ends[side * line_count + line] = {
          row_sum + inner, -inner, outer, get_value(sources[side], line), row_sum + inner + 2 * outer, row_sum};
    }
  }
}

ConductingEnds take_conducting_ends(GatheredRecord& record) {
  ArrayUnpacker arrays(record.bytes);
  const ConductingEnds ends(arrays);
  record.bytes = arrays.get_unread_bytes();
  return ends;
}

std::vector<GatheredLink> match_end_links(std::span<const GatheredRecord> records, AxisSet axes) {
  std::map<PatchId, PatchId> first_patches;
  for (GatheredRecord record : records) {
    const auto [first, last] = take_conducting_ends(record).end_patches;
    if (first != last) first_patches.emplace(last, first);
  }
  return match_links(records, axes, first_patches);
}

LineChain::LineChain(std::string_view name, std::span<const ConductingEnds> patches, std::span<const std::size_t> run,
                     std::size_t line_count)
    : storage_({static_cast<int>(ConductingLines::count_values(get_chain_layout(run.size(), line_count))), 1, 1}),
      values_(get_chain_layout(run.size(), line_count).extents),
      lines_(storage_.get_values(), get_chain_layout(run.size(), line_count)) {
  const std::span<double> values = values_.get_values();
  ConductingEnds::expand_values(patches[run.front()].outer_conductances[0], line_count, lines_.conductances_);
  ConductingEnds::expand_values(patches[run.back()].outer_conductances[1], line_count,
                                lines_.conductances_ + values.size());
  for (std::size_t index = 0; index < run.size(); ++index) {
    const ConductingEnds& ends = patches[run[index]];
    const std::size_t row = 2 * index * line_count;
    if (index > 0) {
      join_sides(patches[run[index - 1]].outer_conductances[1], ends.outer_conductances[0], line_count,
                 lines_.conductances_ + row);
    }
    ConductingEnds::expand_values(ends.inner_conductances, line_count, lines_.conductances_ + row + line_count);
    for (const std::size_t side : {0, 1}) {
      ConductingEnds::expand_values(ends.row_sums[side], line_count, lines_.row_sums_ + row + side * line_count);
      ConductingEnds::expand_values(ends.sources[side], line_count, &values[row + side * line_count]);
    }
  }
  lines_.eliminate_inner_cells(name);
  lines_.reduce_sources(values);
}

void LineChain::solve_ends(std::string_view name) {
  const std::span<double> values = values_.get_values();
  for (std::ptrdiff_t first = 0; first < lines_.line_count_; ++first) {
    const std::ptrdiff_t last = lines_.last_row_ + first;
    const double coupling =
        lines_.first_couplings_[last] +
        combine_in_series(lines_.conductances_[first], lines_.conductances_[last + lines_.line_count_]);
    const double last_inverse = 1 / (lines_.row_sums_[last] + coupling);
    const double share = coupling * last_inverse;
    const double first_inverse = 1 / (lines_.row_sums_[first] + share * lines_.row_sums_[last]);
    if (!(last_inverse <= kMaxInversePivot && first_inverse <= kMaxInversePivot)) throw_pivot_error(name, 0, coupling);
    values[first] = first_inverse * (values[first] + share * values[last]);
    values[last] = last_inverse * values[last] + share * values[first];
  }
}

void LineChain::write_replies(std::span<const std::size_t> run, std::span<double> replies) {
  std::span<double> values = values_.get_values();
  lines_.substitute_ends(values);
  const std::size_t reply_size = values.size() / run.size();
  for (const std::size_t index : run) std::ranges::copy(take_prefix(values, reply_size), &replies[reply_size * index]);
}

std::vector<std::vector<std::size_t>> list_runs(std::span<const std::size_t> successors) {
  std::vector<bool> has_predecessor(successors.size()), is_listed(successors.size());
  for (const std::size_t successor : successors) {
    if (successor != kNoSuccessor) has_predecessor[successor] = true;
  }
  std::vector<std::vector<std::size_t>> runs;
  for (const bool is_ring : {false, true}) {
    for (std::size_t first = 0; first < successors.size(); ++first) {
      if (is_listed[first] || has_predecessor[first] != is_ring) continue;
      std::vector<std::size_t>& run = runs.emplace_back();
      for (std::size_t index = first; index != kNoSuccessor && !is_listed[index]; index = successors[index]) {
        is_listed[index] = true;
        run.push_back(index);
      }
    }
  }
  return runs;
}

std::vector<double> solve_line_chains(std::string_view name, std::size_t line_count,
                                      std::span<const GatheredLink> links, std::span<GatheredRecord> records) {
  std::vector<std::size_t> successors(records.size(), kNoSuccessor);
  for (const GatheredLink& entry : links) {
    if (entry.link.direction[entry.link.get_face_axis()] < 0) continue;
    successors[entry.record_index] = links[entry.reverse_index].record_index;
  }
  std::vector<ConductingEnds> patches;
  patches.reserve(records.size());
  for (GatheredRecord& record : records) patches.push_back(take_conducting_ends(record));
  std::vector<double> replies(2 * line_count * records.size());
  for (const std::vector<std::size_t>& run : list_runs(successors)) {
    LineChain chain(name, patches, run, line_count);
    chain.solve_ends(name);
    chain.write_replies(run, replies);
  }
  return replies;
}

}  // namespace nudge::mesh
