// A species of particles as patch data: its block, its ids, and how it follows regrids and --from.
#pragma once

#include "mesh/patch_stage.h"
#include "mesh/stored_particles.h"
#include "nudge/mesh_particles.h"

namespace nudge::mesh {

inline constexpr int kMaxSpeciesCount = 12;

/// Issues the ids of one task. An id is a counter, times the number of patches that the finest level could have, plus
/// the *slot* of one of those that the patch covers. A patch inherits the largest counter of its predecessors.
///
/// At first the tasks take turns at the counters, and use only the first slot. Once that has consumed a sixteenth of
/// the counters, they use all slots, and task 0, which runs the sources, gets every second id.
class ParticleIdSource {
 public:
  ParticleIdSource(const PatchStage& stage, std::uint64_t first_counter, int task_index, int task_count);

  /// Throws Error if the ids are exhausted.
  [[nodiscard]] ParticleId issue_id();
  /// Above all counters that were used. 0 if none was.
  [[nodiscard]] std::uint64_t get_end_counter() const { return end_counter_; }

 private:
  [[nodiscard]] ParticleId issue_dense_id();

  std::uint64_t first_slot_ = 0;
  std::uint64_t slot_count_ = 1;
  std::array<std::uint64_t, 3> slot_strides_{};
  Index covered_slot_bits_{};  ///< By axis: the logarithm of the number of slots that the patch covers.
  std::uint64_t task_index_;
  std::uint64_t task_count_;
  std::uint64_t next_counter_;
  std::uint64_t first_dense_counter_ = 0;
  std::uint64_t dense_id_count_ = 0;
  std::uint64_t end_counter_ = 0;
};

class SpeciesData final : public PatchData, public StoredSpecies {
 public:
  /// Throws Error if `options` are invalid.
  SpeciesData(const Program& program, std::string species_name, detail::SpeciesOptions options);

  void reserve_blocks(Program& program) override;
  [[nodiscard]] std::vector<BlockId> list_blocks() const override { return {block}; }
  void describe_blocks(Configuration& configuration) const override { add_to_configuration(configuration); }
  void initialize_patch(const EditedPatch& patch) const override;
  void split_parent(const EditedPatch& parent, const EditedPatch& child) const override;
  [[nodiscard]] std::vector<std::byte> pack_child(const PatchStage& stage, const TaskContext& task) const override;
  void merge_children(std::span<const PackedChild> children, PatchEditor& first_child,
                      const EditedPatch& parent) const override;
  [[nodiscard]] DataConversion plan_conversion(const Configuration& former) const override;

  /// The compiler leaves any bits there, but stored bytes are compared.
  void clear_padding(MutableBytes particles) const {
    for (const auto& [padding_offset, mask] : padding_masks_) {
      for (std::size_t offset = padding_offset; offset < particles.size(); offset += size_bytes)
        particles[offset] &= mask;
    }
  }
  /// Its id, species and position, for an error message.
  [[nodiscard]] std::string describe_particle(const std::byte* particle) const;

  std::uint32_t index = 0;
  std::uint64_t seed = 0;
  std::function<ParticleFate(std::byte*, const FaceCrossing&)> wall;
  std::function<ParticleFate(std::byte*, const FaceCrossing&)> connection;
  ParticleFunction initializer;

 private:
  /// Replaces the block by `parts`, which must not lie in it.
  void store_particles(PatchEditor& patch, std::span<const ConstBytes> parts, std::uint64_t id_counter) const;
  void check_members(const Program& program, const std::vector<std::byte>& value_mask) const;

  /// The offset and the value bits of each byte that has padding.
  std::vector<std::pair<std::size_t, std::byte>> padding_masks_;
};

/// Makes `block` the stored form of its ascending ranges `residents` and of `additions`. These, and then the last
/// residents, fill the gaps, so the time does not depend on the number of residents.
void compact_particles(TaskContext& task, BlockId block, std::span<const ByteRange> residents,
                       std::vector<ConstBytes> additions, std::uint64_t id_counter);

[[nodiscard]] std::vector<SpeciesData*> list_species(const Program& program);
/// Throws Error if the handle is not of `program`.
[[nodiscard]] SpeciesData& find_species(const Program& program, std::uint32_t index);

}  // namespace nudge::mesh
