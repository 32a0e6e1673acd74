// What the kernels and initializers of particles can access. See docs/guide/particles.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <functional>
#include <span>
#include <type_traits>

#include "nudge/mesh_kernel.h"
#include "nudge/mesh_particle_types.h"
#include "nudge/mesh_particle_views.h"

namespace nudge::mesh {

namespace detail {

/// The positions from `lower` up to, but excluding, `upper`.
struct PositionBox {
  template <std::size_t Size>
  [[nodiscard, gnu::always_inline]] bool contains_position(const std::array<double, Size>& position) const {
    bool is_inside = true;
#pragma GCC unroll 3
    for (std::size_t axis = 0; axis < Size; ++axis)
      is_inside = is_inside && position[axis] >= lower[axis] && position[axis] < upper[axis];
    return is_inside;
  }

  Point lower{};
  Point upper{};
};

/// Calls function(particle) or function(particle, random), whichever it accepts. `particle` equals particles[index].
template <typename Function, typename Type>
[[gnu::always_inline]] inline decltype(auto) visit_particle(Function& function, Type& particle,
                                                            std::span<const std::remove_const_t<Type>> particles,
                                                            std::size_t index, ParticleStreams& streams) {
  // The particles of a step rarely fit the cache. See journal/particles.md.
  constexpr std::size_t kPrefetchDistance = 3072 / sizeof(Type);
  __builtin_prefetch(&particles[std::min(index + kPrefetchDistance, particles.size() - 1)]);
  if constexpr (std::is_invocable_v<Function&, Type&>) {
    return function(particle);
  } else {
    return function(particle, streams.restart_stream(particles, index));
  }
}

}  // namespace detail

/// The particles of one patch that one task visits. An access that the kernel did not declare throws Error.
class ParticleRegion : public GlobalState {
 public:
  [[nodiscard]] virtual const PatchGeometry& get_geometry() const = 0;
  /// 0 unless set_particles_per_task has split the patch.
  [[nodiscard]] virtual int get_task_index() const = 0;
  /// As in Region.
  [[nodiscard]] virtual double get_step_fraction() const = 0;
  [[nodiscard]] virtual double get_substep_start() const = 0;
  virtual void contribute(Reduction reduction, double value, int index = 0) = 0;

  /// The values from before this kernel, by cell.
  [[nodiscard]] virtual InputView read(Field field) const = 0;
  /// The same values by position. `field` needs a halo_width, and was declared with reads.
  [[nodiscard]] virtual FieldInterpolator interpolate(Field field) const = 0;
  /// For a field that was declared with adds_to or writes.
  [[nodiscard]] virtual DepositView deposit(Field field) = 0;
  /// The task's stream for numbers that belong to no particle yet, such as those with which it creates `species`.
  template <typename Type>
  [[nodiscard]] RandomStream& get_random_stream(Species<Type> species) {
    return get_task_stream(species.index);
  }

  /// Calls function(Index) for each cell of the patch in task 0, and for none in the other tasks.
  template <typename Function>
  void for_each_cell(Function&& function) const {
    if (get_task_index() == 0) Box{{}, get_geometry().patch_shape}.for_each_index(function);
  }
  /// True in exactly one patch for each position in the domain. On a wall between two patches, that is the upper one.
  template <std::size_t Size>
  [[nodiscard]] bool contains_position(const std::array<double, Size>& position) const {
    check_position_size(Size);
    return exclusive_bounds_.contains_position(position);
  }
  /// The cell or ghost cell that holds `position`.
  template <std::size_t Size>
  [[nodiscard]] Index find_cell(const std::array<double, Size>& position) const {
    check_position_size(Size);
    const Point point = detail::extend_position(position);
    Index cell{};
    for (int axis = 0; axis < 3; ++axis) {
      const double distance = (point[axis] - bounds_.lower[axis]) * inverse_cell_size_[axis];
      const int index = std::abs(distance) < 1e9 ? static_cast<int>(distance) : -1'000'000'000;
      // Rounding must not put a position of the patch into a ghost cell.
      cell[axis] =
          point[axis] < bounds_.upper[axis] && index == cell_counts_[axis] ? index - 1 : index - (distance < index);
    }
    if (inverse_cell_size_[2] == 0) cell[2] = 0;
    return cell;
  }

  /// The task's particles as they were before this kernel.
  template <typename Type>
  [[nodiscard]] std::span<const Type> read_particles(Species<Type> species) const {
    return view_as<Type>(get_particle_bytes(species.index));
  }
  /// Calls function(const Type&) or function(const Type&, RandomStream&) for each of those.
  template <typename Type, typename Function>
  [[gnu::flatten]] void for_each_particle(Species<Type> species, Function&& function) const {
    RandomStream random = create_particle_stream(species.index);
    detail::ParticleStreams streams(random);
    const std::span<const Type> particles = read_particles(species);
    for (std::size_t index = 0; index < particles.size(); ++index)
      detail::visit_particle(function, particles[index], particles, index, streams);
  }
  /// Calls function(Type&) or function(Type&, RandomStream&), which may change a particle but not its id, and may
  /// return a ParticleFate. At most once per kernel and species.
  template <typename Type, typename Function>
  [[gnu::flatten]] void update_particles(Species<Type> species, Function&& function) {
    const std::span<const Type> particles = read_particles(species);
    Type* const first = view_as<Type>(begin_update(species.index)).data();
    Type* next = first;
    RandomStream random = create_particle_stream(species.index);
    detail::ParticleStreams streams(random);
    const detail::PositionBox bounds = bounds_;
    for (std::size_t index = 0; index < particles.size(); ++index) {
      const Type& former = particles[index];
      Type particle = former;
      if constexpr (std::is_void_v<decltype(detail::visit_particle(function, particle, particles, index, streams))>) {
        detail::visit_particle(function, particle, particles, index, streams);
      } else if (detail::visit_particle(function, particle, particles, index, streams) == ParticleFate::kRemove) {
        continue;
      }
      particle.id = former.id;
      *next = particle;
      if (bounds.contains_position(particle.position)) [[likely]] {
        ++next;
      } else {
        add_emigrant(species.index, next, &former);
      }
    }
    end_update(species.index, next - first);
  }
  /// Adds a copy of `particle`, which the next kernel sees, and returns its id.
  template <typename Type>
  ParticleId create_particle(Species<Type> species, const std::type_identity_t<Type>& particle) {
    return add_particle(species.index, &particle);
  }

 protected:
  ~ParticleRegion() = default;

  void set_bounds(const detail::PositionBox& bounds, const detail::PositionBox& exclusive_bounds,
                  const PatchGeometry& geometry) {
    bounds_ = bounds;
    exclusive_bounds_ = exclusive_bounds;
    for (int axis = 0; axis < geometry.dimension_count; ++axis) inverse_cell_size_[axis] = 1 / geometry.cell_size[axis];
    cell_counts_ = geometry.patch_shape;
  }
  [[nodiscard]] const detail::PositionBox& get_bounds() const { return bounds_; }

 private:
  void check_position_size(std::size_t coordinate_count) const {
    if (coordinate_count == 2 && inverse_cell_size_[2] != 0) detail::throw_position_size_error();
  }
  [[nodiscard]] virtual ConstBytes get_particle_bytes(std::uint32_t species) const = 0;
  [[nodiscard]] virtual RandomStream create_particle_stream(std::uint32_t species) const = 0;
  [[nodiscard]] virtual RandomStream& get_task_stream(std::uint32_t species) = 0;
  /// Returns room for all particles of the task.
  [[nodiscard]] virtual MutableBytes begin_update(std::uint32_t species) = 0;
  virtual void add_emigrant(std::uint32_t species, const void* particle, const void* former) = 0;
  virtual void end_update(std::uint32_t species, std::size_t resident_count) = 0;
  virtual ParticleId add_particle(std::uint32_t species, const void* particle) = 0;

  detail::PositionBox bounds_;            ///< Of the patch's particles, which may lie on each of its walls.
  detail::PositionBox exclusive_bounds_;  ///< Without the positions that another patch has too.
  Point inverse_cell_size_{};             ///< 0 along axis 2 of a 2D mesh.
  Index cell_counts_{};
};

using ParticleFunction = std::function<void(ParticleRegion&)>;

class ParticleKernel;

/// Declares what a particle kernel accesses.
class ParticleKernelBuilder {
 public:
  explicit ParticleKernelBuilder(ParticleKernel& kernel) : kernel_(&kernel) {}

  template <typename Type>
  ParticleKernelBuilder& reads(Species<Type> species) {
    return declare_species(species.index, Access::kRead);
  }
  /// The kernel changes, removes and creates particles, but leaves none outside the patch. That needs no messages.
  template <typename Type>
  ParticleKernelBuilder& writes(Species<Type> species) {
    return declare_species(species.index, Access::kWrite);
  }
  /// As writes, with any new positions.
  template <typename Type>
  ParticleKernelBuilder& moves(Species<Type> species) {
    return declare_species(species.index, Access::kMove);
  }
  ParticleKernelBuilder& reads(Field field);
  ParticleKernelBuilder& reads_local(Field field);
  /// The deposits, divided by each cell's volume and volume_weight, are added to the field. They may reach
  /// `ghost_width` cells beyond the patch.
  ParticleKernelBuilder& adds_to(Field field, int ghost_width = 1);
  /// As adds_to, but they replace the field.
  ParticleKernelBuilder& writes(Field field, int ghost_width = 1);
  ParticleKernelBuilder& awaits(Reduction reduction);
  ParticleKernelBuilder& contributes(Reduction reduction);
  /// Splits a patch with more particles into up to 256 tasks, which other workers and nodes can run. The kernel is
  /// called once in each, with a share of the particles.
  ParticleKernelBuilder& set_particles_per_task(int particle_count);
  /// Promises that no particle enters more than this many patches, up to 32, in one execution. That saves the global
  /// reduction of moves. A particle that has not arrived by then fails the step.
  ParticleKernelBuilder& set_max_patch_crossings(int crossing_count);

  enum class Access : std::uint8_t { kRead, kWrite, kMove };

 private:
  ParticleKernelBuilder& declare_species(std::uint32_t species, Access access);

  ParticleKernel* kernel_;
};

}  // namespace nudge::mesh
