// Converts the state of a run with another program: fields, scalars and reductions match by name.
#include <fmt/format.h>

#include <algorithm>
#include <bitset>

#include "mesh/field_data.h"
#include "mesh/patch_stage.h"
#include "mesh/stored_layout.h"

namespace nudge::mesh {
namespace {

/// Any other entry of the mesh library determines the patches' ids, shapes, links or coordinates.
bool is_changeable_entry(const std::string& key) {
  constexpr std::array kPrefixes{
      "amr.field.",       "amr.particles.",        "amr.scalar.",           "amr.reduction.",
      "amr.cache_block.", "amr.regrid_interval",   "amr.refinement_buffer", "amr.refine_initial_state",
      "amr.import",       "amr.descriptor_version"};
  return !key.starts_with("amr.") ||
         std::ranges::any_of(kPrefixes, [&](const char* prefix) { return key.starts_with(prefix); });
}

void check_same_mesh(const Configuration& former, const Configuration& current) {
  for (const Configuration* configuration : {&former, &current}) {
    for (const auto& [key, value] : *configuration) {
      if (is_changeable_entry(key) || get_entry(former, key) == get_entry(current, key)) continue;
      throw Error(fmt::format("the mesh option {} is '{}' there and '{}' here, and the stored patches depend on it",
                              key.substr(key.find('.') + 1), get_entry(former, key), get_entry(current, key)));
    }
  }
}

/// A lagged reduction awaits the results of the source. An older source does not record its operators.
void check_same_operators(const Program& program, const Configuration& former, const Configuration& current) {
  const StoredIndices former_indices = find_stored_indices(former, "amr.reduction.");
  for (std::size_t index = 0; index < program.reductions.size(); ++index) {
    const ReductionSpec& spec = program.reductions[index];
    if (spec.lag == 0 || !former_indices.contains(spec.name)) continue;
    const auto former_entry = former.find(fmt::format("amr.reduction.{}.operator", former_indices.at(spec.name)));
    const std::string name = get_entry(current, fmt::format("amr.reduction.{}.operator", index));
    if (former_entry == former.end() || former_entry->second == name) continue;
    throw Error(fmt::format(
        "the operator of the lagged reduction '{}' is {} there and {} here. Rename it to start at its initial_value",
        spec.name, former_entry->second, name));
  }
}

/// Early versions stored gather trees without naming their blocks: a regrid count, a tree count, and patch ids.
bool has_form_of_gather_tree(ConstBytes bytes) {
  constexpr std::uint64_t kMaxTreeCount = 64;
  const auto words = view_as<std::uint64_t>(bytes);
  return words.size() >= 3 && words.size_bytes() == bytes.size() && words[0] >> 32U == 0 && words[1] >= 1 &&
         words[1] <= kMaxTreeCount;
}

/// True if `program` has setup steps, and they are not those of the source.
bool has_other_setup(const Program& program, const Configuration& former) {
  if (program.count_setup_steps() == 0) return false;
  if (get_entry(former, "amr.refine_initial_state") != "true" || former.contains(kSkippedSetupKey)) return true;
  if (!program.initial_data) return former.contains("amr.import");
  return get_entry(former, "amr.import") != program.initial_data->describe_options();
}

class PatchConverter {
 public:
  PatchConverter(std::shared_ptr<const Program> program, const Configuration& former)
      : program_(std::move(program)),
        former_scalars_(find_stored_indices(former, "amr.scalar.")),
        former_cache_blocks_(find_stored_indices(former, "amr.cache_block.")),
        reductions_(*program_, former),
        has_other_setup_(has_other_setup(*program_, former)) {
    for (const auto& data : program_->patch_data) conversions_.push_back(data->plan_conversion(former));
    is_known_block_.set(kPayloadBlock);
    for (const auto& [name, index] : find_stored_indices(former, "amr.field."))
      is_known_block_.set(get_current_block({static_cast<std::uint32_t>(index)}));
    for (const char* prefix : {"amr.particles.", "amr.cache_block."}) {
      for (const auto& [name, block] : find_stored_indices(former, prefix)) is_known_block_.set(block);
    }
  }

  void operator()(PatchEditor& former, PatchEditor& patch) const {
    check_blocks_are_known(former);
    const Descriptor stored(former.get_descriptor());
    PatchStage stage(*program_, patch.get_id(), stored.header.location);
    stage.descriptor.set_links(convert_links(stored));
    // The initializers of new fields and species read them.
    for (std::size_t index = 0; index < program_->scalars.size(); ++index) {
      const auto match = former_scalars_.find(program_->scalars[index].name);
      if (match != former_scalars_.end()) stage.descriptor.scalars[index] = stored.scalars.at(match->second);
    }
    for (const DataConversion& conversion : conversions_) conversion(former, {stage, patch});
    // They are part of the digest, also in the steps that do not compute them again.
    for (const auto& [name, block] : program_->cache_blocks) {
      const auto match = former_cache_blocks_.find(name);
      if (match != former_cache_blocks_.end())
        patch.move_block(block, Lifetime::kPersistent, former, static_cast<BlockId>(match->second));
    }
    reductions_.convert_descriptor(stored, stage.descriptor);
    if (has_other_setup_) forbid_setup_step(stage.get_cursor());
    stage.descriptor.store_to(patch);
  }

 private:
  /// A block of a subclass or a wrapper has no place in the converted patch.
  void check_blocks_are_known(const PatchEditor& former) const {
    const bool can_have_unnamed_trees = former_cache_blocks_.empty() && program_->topology.get_options().max_level > 0;
    for (BlockId block = 0; block < kMaxBlockCount; ++block) {
      if (is_known_block_[block]) continue;
      const ConstBytes bytes = former.read_block(block);
      if (bytes.empty() || (can_have_unnamed_trees && has_form_of_gather_tree(bytes))) continue;
      throw Error(fmt::format(
          "block {} of the source has {} bytes that belong to no field of the mesh library, so --from would drop them; "
          "override plan_continuation, and move or empty the block before calling the library's convert_patch",
          block, bytes.size()));
    }
  }

  /// The configuration omits the fields of Lifetime::kStep, so only the links show whether the source linked corners.
  [[nodiscard]] std::vector<Link> convert_links(const Descriptor& stored) const {
    const Topology& topology = program_->topology;
    const PatchLocation& location = stored.header.location;
    if (topology.get_options().max_level == 0) {
      return topology.create_links(location, topology.list_root_neighborhood(location));
    }
    std::vector<Link> links(stored.get_links().begin(), stored.get_links().end());
    if (std::ranges::none_of(program_->fields, &FieldSpec::corner_ghosts)) {
      std::erase_if(links, [](const Link& link) { return !link.is_face(); });
      return links;
    }
    // A patch with neighbors along two axes also has a diagonal one, unless a coarser neighbor covers that corner.
    std::array<bool, 3> has_neighbor{};
    for (const Link& link : links)
      has_neighbor.at(link.get_face_axis()) |=
          !link.is_coarser() && !topology.has_connection_along(link.get_face_axis());
    if (std::ranges::all_of(links, &Link::is_face) && std::ranges::count(has_neighbor, true) > 1) {
      throw Error("--from cannot add corner_ghosts to an adaptive mesh, as the source is not balanced across corners");
    }
    return links;
  }

  std::shared_ptr<const Program> program_;
  StoredIndices former_scalars_;
  StoredIndices former_cache_blocks_;
  InheritedReductions reductions_;
  bool has_other_setup_;
  std::vector<DataConversion> conversions_;
  std::bitset<kMaxBlockCount> is_known_block_;  ///< Of the source, also those that are dropped.
};

}  // namespace

Continuation SimulationBase::plan_continuation(const Configuration& former_configuration) const {
  const Configuration configuration = get_configuration();
  check_same_mesh(former_configuration, configuration);
  check_same_operators(*program_, former_configuration, configuration);
  const auto convert_reductions = [program = program_,
                                   indices = find_stored_indices(former_configuration, "amr.reduction."),
                                   scalar_indices = find_stored_indices(former_configuration, "amr.scalar.")](
                                      const Continuation::Reductions& former) {
    // The rounds that the library does not use belong to a subclass, and pass on unchanged.
    Continuation::Reductions reductions(former.lower_bound(kMaxReductionCount), former.lower_bound(kScalarRound));
    for (std::size_t index = 0; index < program->reductions.size(); ++index) {
      const ReductionSpec& spec = program->reductions[index];
      const auto result = indices.contains(spec.name) ? former.find(indices.at(spec.name)) : former.end();
      // An empty result stands for the initial_value.
      if (spec.lag > 0) reductions[index] = {};
      if (result == former.end()) continue;
      reductions[index] = result->second;
      if (std::ssize(result->second) > spec.size) reductions[index].resize(spec.size);
    }
    if (!former.contains(kScalarRound)) return reductions;
    for (const ScalarSpec& scalar : program->scalars) {
      const auto match = scalar_indices.find(scalar.name);
      reductions[kScalarRound].push_back(match == scalar_indices.end() ? std::numeric_limits<double>::quiet_NaN()
                                                                       : former.at(kScalarRound).at(match->second));
    }
    return reductions;
  };
  return {PatchConverter(program_, former_configuration), convert_reductions};
}

}  // namespace nudge::mesh
