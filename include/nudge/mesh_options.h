// The options of a mesh, and of its fields, reductions and flux updates.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "nudge/core.h"
#include "nudge/mesh_types.h"

namespace nudge::mesh {

enum class Boundary : std::uint8_t { kPeriodic, kWall };

/// Values that have crossed a Connection into a patch, to be converted in place to that patch's frame.
struct ConnectionValues {
  Field field;
  bool is_flux = false;   ///< Time-integrated fluxes of `field` through the connected face, instead of its ghost cells.
  bool is_upper = false;  ///< The side of the receiving patch. True for the patches of Connection::from.
  PatchGeometry geometry;  ///< Of the receiving patch.
  Box box;
  OutputView values;
};

/// Ghost cells beyond the upper side of a Connection get the values at `distance` further along `axis`, and those
/// beyond its lower side the reverse. The axis must be periodic, unrefined and one patch long.
struct TwistShift {
  int axis = 2;
  /// Gets a point on the upper face of Connection::from, at the domain's lower end of `axis`.
  std::function<double(const Point&)> distance;
};

/// Joins the upper faces along `axis` of the root patches `from` to the lower faces of an equal box of root patches. A
/// face that loses its neighbor to a connection, and is in no other, becomes a wall.
struct Connection {
  int axis = 0;
  Box from;    ///< One patch thick along `axis`.
  Index to{};  ///< The root patch that follows from.lower.
  std::optional<TwistShift> twist_shift;
  std::function<void(const ConnectionValues&)> transform;  ///< Optional. Runs after the twist_shift.
};

/// Entries for axis 2 are ignored in 2D.
struct MeshOptions {
  Index root_patches{};  ///< Along each axis, at least 1.
  int patch_cells = 32;  ///< Cells per patch side at every level. Even.
  int max_level = 0;
  /// The criterion is evaluated at the start of each step that is a multiple of this, and applied at its end.
  int regrid_interval = 1;
  /// If set, steps 1 to max_level run no kernels: they only refine, and call the initializer on each new patch.
  bool refine_initial_state = false;
  std::array<Boundary, 3> boundaries{};
  Point lower{0, 0, 0};  ///< The domain's corners.
  Point upper{1, 1, 1};
  std::uint64_t step_count = 100;  ///< Unless --steps is given.
  /// How far, in cells of max_level, a feature can move in regrid_interval + 1 steps. The patches around one that is
  /// tagged kRefine then refine early enough that the feature does not leave its level.
  int refinement_buffer = 0;
  Index patch_shape{};                                 ///< Cells per patch along each axis. Even, or 0 for patch_cells.
  std::array<bool, 3> refined_axes{true, true, true};  ///< The axes along which a refinement halves a patch.
  std::vector<Connection> connections;
};

/// A file with the initial state. See docs/guide/import.md.
struct ImportOptions {
  std::filesystem::path path;  ///< The directory of an AMReX plotfile, or a NetCDF or HDF5 file.
  /// By persistent field or scalar: the variables of its components, separated by commas. The initializer sets those
  /// with an empty name. By default the fields and the scalar "time" have the names that `export` gives them.
  std::map<std::string, std::string> variables;
  std::string selection;  ///< Indices of the dimensions of a NetCDF or HDF5 file, such as "t=-1, x=2:-2".
};

/// How a coarse cell is divided into fine ghost cells or children. All three conserve the cell's average.
enum class Prolongation : std::uint8_t {
  kLimited,    ///< Third order where the field is smooth and monotone, and limited so that a shock gets no new extrema.
  kQuadratic,  ///< Third order and linear in the data, as a Krylov solver needs.
  kConstant,
};

/// How fine cells give a coarse value. All but kMean select one of them, so they keep integers such as labels.
enum class Restriction : std::uint8_t {
  kMean,
  kMinimum,
  kMaximum,
  kMostFrequent,  ///< The smallest of the most frequent values.
};

/// A ghost value beyond a wall.
struct WallGhost {
  int axis = 0;
  bool is_upper = false;
  int component = 0;
  Point coordinates{};
  Point cell_size{};
  double mirror_value = 0;  ///< At the same distance inside the wall.
};

/// Zero normal gradient, and zero value, at the wall.
[[nodiscard]] inline double reflect_even(const WallGhost& ghost) { return ghost.mirror_value; }
[[nodiscard]] inline double reflect_odd(const WallGhost& ghost) { return -ghost.mirror_value; }

namespace detail {
/// As reflect_even, but a stage field that has it inherits the wall of its state.
[[nodiscard]] inline double reflect_by_default(const WallGhost& ghost) { return reflect_even(ghost); }

/// A Prolongation, by default kLimited. A stage field inherits that of its state unless one was assigned.
struct ProlongationOption {
  constexpr ProlongationOption() = default;
  constexpr ProlongationOption(Prolongation prolongation) : value(prolongation), is_assigned(true) {}
  constexpr operator Prolongation() const { return value; }

  Prolongation value = Prolongation::kLimited;
  bool is_assigned = false;
};
}  // namespace detail

struct FieldOptions {
  int halo_width = 0;  ///< At most patch_cells. If max_level is above 0, at most half of it unless repeats_last_ghost.
  /// A finer neighbor covers only patch_cells / 2 ghost layers. If set, further layers repeat the last of those.
  /// Not with corner_ghosts.
  bool repeats_last_ghost = false;
  /// If set, edge and corner ghost cells are filled, and the mesh is also balanced across corners. Otherwise they must
  /// not be read, and the field is exchanged only with face neighbors.
  bool corner_ghosts = false;
  int component_count = 1;
  std::optional<int> face_axis;               ///< If set, values lie on the faces normal to this axis.
  Lifetime lifetime = Lifetime::kPersistent;  ///< A kStep field is not stored, and is written before it is read.
  detail::ProlongationOption prolongation;    ///< A Prolongation, by default kLimited.
  /// By default kLimited limits all components of a cell together, which keeps every linear relation between them, such
  /// as mass fractions with a sum of 1. Set this for unrelated components, so that a shock in one flattens no other.
  bool limits_components_separately = false;
  /// Gives the ghost values beyond a wall, to kernels and to kLimited, which also calls it for a halo_width of 0.
  std::function<double(const WallGhost&)> wall = detail::reflect_by_default;
  /// Gets the components of one cell, and must accept every average of cells that it accepts. Prolongation,
  /// twist-shifts and flux corrections then turn admissible cells into admissible ones, at a lower order where needed.
  std::function<bool(std::span<const double> components)> is_admissible;
  /// The mean of a positive metric factor over a cell, such as the radius in cylindrical coordinates. Regrids and flux
  /// updates then conserve the sum of value * volume_weight * cell volume, and averages between levels are weighted.
  std::function<double(const Point& center, const Point& cell_size)> volume_weight;
  /// If the volume_weight of a cell is not the mean of its children's, a regrid rescales the values by that ratio.
  /// Above this relative change it fails, unless the change is below 1% and below the variation of the values on the
  /// patch.
  double volume_weight_tolerance = 1e-6;
  /// Otherwise a step fails if it would store a NaN or an infinity in this field.
  bool allows_non_finite = false;
  /// With corner_ghosts: only the corners between these axes are filled. They must have no connection.
  std::array<bool, 3> corner_axes{true, true, true};
  /// Other than kMean, it implies Prolongation::kConstant, and the library never interpolates the field.
  Restriction restriction = Restriction::kMean;
  /// The axes along which the volume_weight varies. It is then evaluated for one layer of cells along the others.
  std::array<bool, 3> volume_weight_axes{true, true, true};
};

/// The ghost cells of a field that one kernel reads. Only these are exchanged.
struct GhostSelection {
  std::optional<Index> widths;  ///< By axis, from 0 to the halo_width, which is the default.
  /// All if it is empty. If it omits some, only the views of Region::read_component have ghost cells.
  std::vector<int> components;
};

struct ReductionOptions {
  int size = 1;  ///< The number of elements, each reduced separately.
  /// 0: awaits gives the latest result of this step. n > 0: the last result of n steps ago, up to kMaxReductionLag.
  int lag = 0;
  double initial_value = 0;  ///< The result during the first `lag` steps.
  /// For a lagged minimum or maximum on an adaptive mesh: a contribution is proportional to the cell size to this
  /// power, such as 1 for a CFL timestep, 2 for a diffusive one, -1 for the maximum of a rate, or 0. A sign without
  /// effect is refused. Each patch then allows for the refinements that can precede the result's use. Without it, the
  /// `lag` steps after a regrid wait for their own result.
  std::optional<int> cell_size_exponent;
  /// With kPersistent, the step's last result is stored in its commit.
  Lifetime lifetime = Lifetime::kPersistent;
};

/// Makes a flux update a Runge-Kutta stage: output = (1 - weight) state + weight (input - dt div flux).
struct RungeKuttaOptions {
  std::optional<Field> input;   ///< The state by default.
  std::optional<Field> output;  ///< The state by default.
  double weight = 1;
};

}  // namespace nudge::mesh
