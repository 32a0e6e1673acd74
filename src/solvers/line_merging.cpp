#include "solvers/line_merging.h"

#include <map>

#include "mesh/trap_mask.h"
#include "solvers/problem_properties.h"

namespace nudge::mesh {
namespace {

bool is_upward(const Link& link) { return link.direction[link.get_face_axis()] > 0; }

}  // namespace

MergedLines::MergedLines(std::span<const std::string_view> names, const PatchGrid& grid,
                         std::span<const GatheredRecord> records)
    : line_count_(count_elements(grid.get_profile_extents())), ends_(names.size()) {
  std::map<PatchId, std::size_t> indices;
  for (const GatheredRecord& record : records) {
    indices.emplace(record.patch, indices.size());
    ArrayUnpacker arrays(record.bytes);
    for (std::vector<ConductingEnds>& system : ends_) system.emplace_back(arrays);
  }
  std::vector<std::size_t> successors(records.size(), kNoSuccessor);
  for (std::size_t index = 0; index < records.size(); ++index) {
    for (const Link& link : ends_.front()[index].links) {
      const auto next = indices.find(link.id);
      if (is_upward(link) && !link.is_finer() && !link.is_coarser() && next != indices.end()) {
        successors[index] = next->second;
      }
    }
  }
  runs_ = list_runs(successors);
  const ScopedTrapMask trap_mask;
  for (const std::vector<std::size_t>& run : runs_) {
    std::vector<LineChain>& chains = chains_.emplace_back();
    for (std::size_t system = 0; system < names.size(); ++system) {
      chains.emplace_back(names[system], ends_[system], run, line_count_);
    }
  }
}

std::vector<std::pair<PatchId, ArrayPacker>> MergedLines::pack_records() const {
  std::vector<std::pair<PatchId, ArrayPacker>> records;
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    const ConductingEnds &first = ends_.front()[runs_[index].front()], &last = ends_.front()[runs_[index].back()];
    std::vector<Link> links;
    std::ranges::remove_copy_if(first.links, std::back_inserter(links), is_upward);
    std::ranges::copy_if(last.links, std::back_inserter(links), is_upward);
    ArrayPacker& record = records.emplace_back(first.end_patches[0], ArrayPacker()).second;
    for (const LineChain& chain : chains_[index]) {
      record.append_array(links);
      record.append_value(first.level);
      record.append_value(std::array{first.end_patches[0], last.end_patches[1]});
      chain.pack_ends(record);
    }
  }
  return records;
}

std::vector<std::vector<double>> MergedLines::split_replies(std::span<ArrayUnpacker> replies) {
  std::vector<std::vector<double>> arrays;
  for (std::size_t system = 0; system < ends_.size(); ++system) {
    std::vector<double> system_replies;
    for (ArrayUnpacker& reply : replies) append_values(system_replies, reply.read_array());
    arrays.push_back(split_replies(system, system_replies));
  }
  return arrays;
}

std::vector<double> MergedLines::split_replies(std::size_t system, std::span<const double> replies) {
  const ScopedTrapMask trap_mask;
  std::vector<double> values(2 * line_count_ * ends_[system].size());
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    chains_[index][system].set_ends(take_prefix(replies, 2 * line_count_));
    chains_[index][system].write_replies(runs_[index], values);
  }
  return values;
}

SolutionBounds MergedLines::find_bounds(std::size_t system) const {
  SolutionBounds bounds;
  std::vector<double> row_sums(line_count_), sources(line_count_);
  for (const ConductingEnds& ends : ends_[system]) {
    for (const int side : {0, 1}) {
      ConductingEnds::expand_values(ends.row_sums[side], line_count_, row_sums.data());
      ConductingEnds::expand_values(ends.sources[side], line_count_, sources.data());
      bounds.add_bounds(find_solution_bounds(row_sums, sources));
    }
  }
  return bounds;
}

}  // namespace nudge::mesh
