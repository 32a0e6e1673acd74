// The ParticleRegion that user code receives.
#pragma once

#include <deque>

#include "mesh/index_check.h"
#include "particles/cloud_deposits.h"
#include "particles/deposits.h"
#include "particles/random_streams.h"

namespace nudge::mesh {

using ParticleAccess = ParticleKernelBuilder::Access;

/// Its owner adds what the kernel has declared, and then passes it to the kernel.
class TaskParticles final : public StageGlobals<ParticleRegion, TaskContext> {
 public:
  struct SpeciesShare {
    const SpeciesData& species;
    ParticleAccess access;
    ConstBytes particles;
    ParticleIdSource ids;
    MutableBytes residents;  ///< As large as `particles`, unless they are only read. Starts with those that stay.
    std::optional<std::size_t> resident_bytes;  ///< Set by update_particles.
    std::unique_ptr<RandomStream> task_stream;
  };

  /// `task` is null for an initializer. `parcel` gets the particles that are created or leave the patch.
  TaskParticles(const PatchStage& stage, const Operation& operation, const TaskContext* task, int task_index,
                Parcel& parcel);

  SpeciesShare& add_species(SpeciesShare share) { return shares_.emplace_back(std::move(share)); }
  /// `values` is dense, and includes all ghost cells if `has_ghosts`.
  void add_input(Field field, const double* values, bool has_ghosts);
  void add_deposit(const DepositTarget& target, double* amounts, bool forwards_positions);
  /// After the kernel. Adds the deposits that are not in `amounts` to the parcel.
  void finish_deposits();
  void set_contributions(std::span<double> contributions) { contributions_ = contributions; }
  [[nodiscard]] std::deque<SpeciesShare>& get_shares() { return shares_; }

  [[nodiscard]] const PatchGeometry& get_geometry() const override { return geometry_; }
  [[nodiscard]] int get_task_index() const override { return task_index_; }
  [[nodiscard]] double get_step_fraction() const override;
  [[nodiscard]] double get_substep_start() const override;
  void contribute(Reduction reduction, double value, int index) override;
  [[nodiscard]] InputView read(Field field) const override;
  [[nodiscard]] FieldInterpolator interpolate(Field field) const override;
  [[nodiscard]] DepositView deposit(Field field) override;

 private:
  struct FieldInput {
    Field field;
    const double* values;
    AccessRule rule;
  };

  [[nodiscard]] ConstBytes get_particle_bytes(std::uint32_t species) const override;
  [[nodiscard]] RandomStream create_particle_stream(std::uint32_t species) const override;
  [[nodiscard]] RandomStream& get_task_stream(std::uint32_t species) override;
  [[nodiscard]] MutableBytes begin_update(std::uint32_t species) override;
  void add_emigrant(std::uint32_t species, const void* particle, const void* former) override;
  void end_update(std::uint32_t species, std::size_t resident_count) override;
  ParticleId add_particle(std::uint32_t species, const void* particle) override;

  [[nodiscard]] SpeciesShare& find_share(std::uint32_t species, bool is_written) const;
  [[nodiscard]] const FieldInput& find_input(Field field) const;
  /// Copies `particle` to particle_, with zeros as padding.
  std::byte* copy_particle(const SpeciesData& species, const void* particle);
  void pass_on_particle(const SpeciesShare& share, const std::byte* particle, const Point& origin);

  PatchGeometry geometry_;
  int task_index_;
  bool is_initializer_;
  Parcel& parcel_;
  mutable std::deque<SpeciesShare> shares_;
  std::vector<FieldInput> inputs_;
  std::vector<std::unique_ptr<CloudDeposits>> deposits_;
  std::span<double> contributions_;
  std::vector<std::byte> particle_;
};

/// Returns the particles that the initializer of `species` creates, and advances `id_counter`.
[[nodiscard]] std::vector<std::byte> run_particle_initializer(const EditedPatch& patch, const SpeciesData& species,
                                                              std::uint64_t& id_counter);

}  // namespace nudge::mesh
