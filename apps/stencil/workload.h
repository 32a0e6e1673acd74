// The settings of the synthetic stencil application, and their TOML form. See docs/reference/workloads.md.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace nudge::stencil {

/// The value is the number of steps between a reduction and its use.
enum class DtReduction : std::uint8_t { kNone = 0, kEveryStep = 1, kLagged = 2 };

struct MeshSettings {
  int dimensions = 2;
  double patches_per_node = 100;
  int patch_cells = 32;
  int fields = 4;
  int halo_width = 2;
  int regrid_interval = 1;
};

struct StepSettings {
  std::int64_t count = 60;
  int stages = 1;
  int interior_tasks = 1;
  DtReduction dt_reduction = DtReduction::kEveryStep;
  std::array<int, 2> solver_iterations{0, 0};  ///< Minimum and maximum.
  double retry_probability = 0;
};

struct CostSettings {
  double min_ms = 0.2;
  double max_ms = 20;
  double spike_probability = 0;
  double jitter = 0.2;
  double limit_ms = 20;
};

struct PayloadSettings {
  double patch_fraction = 0;
  std::int64_t size_kib = 0;
  std::int64_t modified_kib = 0;
};

/// One group of flares. Exactly one of `radius` and `count` is set.
struct FlareSettings {
  double area_fraction = 0;
  std::optional<double> radius;
  std::optional<int> count;
  int refine_levels = 0;
  double cost_factor = 1;
  double speed = 0;
  std::int64_t start_step = 0;
  std::int64_t ramp_steps = 1;
  std::int64_t lifetime_steps = 40;
};

struct Workload {
  std::int64_t seed = 0;
  MeshSettings mesh;
  StepSettings steps;
  CostSettings cost;
  PayloadSettings payload;
  std::vector<FlareSettings> flares;
};

inline constexpr int kMaxFlareCount = 1'000'000;  ///< Per group.

/// Throws Error with `source_name`, the line, the key and the allowed values if `toml_text` is not a valid workload.
[[nodiscard]] Workload parse_workload(std::string_view toml_text, std::string_view source_name = "workload");
[[nodiscard]] Workload load_workload(const std::filesystem::path& path);

/// Returns TOML text that parse_workload maps back to `workload`.
[[nodiscard]] std::string format_workload(const Workload& workload);
/// Returns each value in TOML syntax, by full key name, such as "flares[0].speed".
[[nodiscard]] std::map<std::string, std::string> list_settings(const Workload& workload);

/// The root patches along each axis. Throws Error if the grid is too large.
[[nodiscard]] int compute_root_side(const MeshSettings& mesh, std::uint64_t scale);
[[nodiscard]] int compute_max_level(const Workload& workload);

}  // namespace nudge::stencil
