#include "mesh/refinement_buffer.h"

#include <algorithm>
#include <set>
#include <vector>

namespace nudge::mesh {
namespace {

/// A patch that is tagged kRefine. Lengths are in patches of max_level.
struct TaggedPatch {
  Index offset{};  ///< Of its lower corner, from that of the patch that holds this.
  int size = 0;
  int target_level = 0;

  /// The distance in cells of max_level to a patch of `patch_size`, along the axis on which it is largest.
  [[nodiscard]] std::int64_t get_gap(const MeshOptions& options, int patch_size) const {
    std::int64_t gap = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const int lower = offset[axis];
      const std::int64_t patch_count =
          options.refined_axes[axis] ? std::max(lower - patch_size, -lower - size) : std::abs(lower) - 1;
      gap = std::max(gap, patch_count * options.patch_shape[axis]);
    }
    return gap;
  }
  friend auto operator<=>(const TaggedPatch&, const TaggedPatch&) = default;
};

/// True if a feature in `tagged` can reach a patch of `level` within `regrid_count` regrids.
bool can_reach(const MeshOptions& options, const TaggedPatch& tagged, int level, int regrid_count) {
  return tagged.get_gap(options, 1 << (options.max_level - level)) < regrid_count * options.refinement_buffer;
}

}  // namespace

int RefinementBuffer::count_rounds() const {
  const Topology& topology = stage_.program.topology;
  const MeshOptions& options = topology.get_options();
  if (options.refinement_buffer == 0) return 0;
  const int hops_per_axis = (options.max_level * options.refinement_buffer - 1) / topology.get_min_extent() + 1;
  return topology.get_dimension_count() * hops_per_axis + 1;
}

MessageChannel RefinementBuffer::get_channel(int round) const {
  return {stage_.program.agreement_operation, static_cast<std::uint32_t>(first_sequence_ + round)};
}

void RefinementBuffer::declare_messages(int round, StageBuilder& builder) const {
  for (const Link& link : stage_.get_links()) {
    if (!link.is_face()) continue;
    if (round > 0) builder.receives(link.id, get_channel(round - 1).get_receive_tag(link));
    if (round + 1 < count_rounds()) builder.sends(link.id, get_channel(round).get_send_tag(link));
  }
}

Refinement RefinementBuffer::run_round(int round, TaskContext& task, Refinement tag, Refinement change) const {
  // Such a file has its buffer already, which would otherwise grow with each export and import.
  const InitialData* data = stage_.program.initial_data.get();
  if (data != nullptr && stage_.is_setup_step() && data->has_patches_as_boxes()) return change;
  const MeshOptions& options = stage_.program.topology.get_options();
  const int level = stage_.get_location().level;
  const int size = 1 << (options.max_level - level);
  const int own_target_level = tag == Refinement::kRefine ? std::min(level + 1, options.max_level) : 0;
  std::set<TaggedPatch> forwarded;
  if (round == 0 && tag == Refinement::kRefine) forwarded.insert({{}, size, own_target_level});
  for (const Link& link : stage_.get_links()) {
    if (round == 0 || !link.is_face()) continue;
    const ConstBytes message = task.receive(link.id, get_channel(round - 1).get_receive_tag(link));
    for (const TaggedPatch& tagged : view_as<TaggedPatch>(message)) {
      // A patch gains one level per regrid, so it must start as many regrids ahead as it lacks levels.
      const int missing_level_count = tagged.target_level - level;
      if (can_reach(options, tagged, level, missing_level_count)) change = Refinement::kRefine;
      if (can_reach(options, tagged, level, missing_level_count + 1)) change = std::max(change, Refinement::kKeep);
      // Otherwise this patch requires as much, and is nearer to those beyond it.
      if (tagged.target_level > own_target_level) forwarded.insert(tagged);
    }
  }
  if (round + 1 == count_rounds() || forwarded.empty()) return change;
  for (const Link& link : stage_.get_links()) {
    if (!link.is_face()) continue;
    const int normal = link.get_face_axis();
    std::vector<TaggedPatch> message;
    for (TaggedPatch tagged : forwarded) {
      const bool leads_away =
          link.direction[normal] > 0 ? tagged.offset[normal] < size : tagged.offset[normal] + tagged.size > 0;
      for (int axis = 0; axis < 3; ++axis) {
        tagged.offset[axis] -= options.refined_axes[axis] ? link.offset[axis] * size / 2 : link.direction[axis];
      }
      if (leads_away && can_reach(options, tagged, link.level, tagged.target_level)) message.push_back(tagged);
    }
    const ConstBytes bytes = as_bytes(std::span(message));
    std::copy(bytes.begin(), bytes.end(),
              task.send(link.id, get_channel(round).get_send_tag(link), bytes.size()).begin());
  }
  return change;
}

}  // namespace nudge::mesh
