// Gives a mesh program its initial fields and levels from a file. See journal/import.md.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <chrono>
#include <cmath>
#include <mutex>

#include "base/check.h"
#include "importing/array_file.h"
#include "mesh/patch_stage.h"
#include "mesh/plotfile.h"
#include "nudge/input_overrides.h"

namespace nudge::mesh {
namespace {

/// The solvers add these. They start at zero.
bool is_guess_field(const FieldSpec& field) { return field.name.starts_with("guess_correction_"); }

bool is_imported_by_default(const FieldSpec& field) { return !field.face_axis && !is_guess_field(field); }

/// Values of several variables on the same cells.
struct ValueBuffer {
  ValueBuffer(std::size_t variable_count, const Box& cells) : values(variable_count * cells.count_indices()) {
    for (std::size_t slot = 0; slot < variable_count; ++slot)
      views.push_back(make_view(&values[slot * cells.count_indices()], cells));
  }

  std::vector<double> values;
  std::vector<OutputView> views;
};

Box refine_cells(Box cells, const Index& shifts) {
  for (int axis = 0; axis < 3; ++axis) {
    cells.lower[axis] <<= shifts[axis];
    cells.upper[axis] <<= shifts[axis];
  }
  return cells;
}

/// Calls `function` with the value of each of `fine_cells`, and that of the coarse cell in which it lies.
void visit_cell_pairs(std::span<const OutputView> fine, std::span<const OutputView> coarse, const Box& fine_cells,
                      const Index& shifts, const auto& function) {
  for (std::size_t slot = 0; slot < fine.size(); ++slot) {
    fine_cells.for_each_index([&](const Index& cell) {
      const Index coarse_cell{cell[0] >> shifts[0], cell[1] >> shifts[1], cell[2] >> shifts[2]};
      function(*fine[slot].get_address(cell), *coarse[slot].get_address(coarse_cell));
    });
  }
}

void copy_to_fine_cells(std::span<const OutputView> coarse, std::span<const OutputView> fine, const Box& fine_cells,
                        const Index& shifts) {
  visit_cell_pairs(fine, coarse, fine_cells, shifts, [](double& target, double source) { target = source; });
}

void copy_to_coarse_cells(std::span<const OutputView> fine, std::span<const OutputView> coarse, const Box& fine_cells,
                          const Index& shifts) {
  visit_cell_pairs(fine, coarse, fine_cells, shifts, [](double source, double& target) { target = source; });
}

/// A file whose variables and levels are matched to those of a program.
class MatchedFile {
 public:
  MatchedFile(const Program& program, const ImportOptions& options) : program_(program) {
    const MeshOptions& mesh = program.topology.get_options();
    const ImportedDomain domain{program.topology.get_dimension_count(), get_level_shape(0), mesh.lower, mesh.upper};
    std::error_code error;
    const bool is_plotfile = std::filesystem::is_directory(options.path, error);
    if (is_plotfile && !options.selection.empty()) throw Error("a selection is only for NetCDF and HDF5 files");
    file_ =
        is_plotfile ? open_plotfile(options.path, domain) : open_netcdf_arrays(options.path, domain, options.selection);
    match_levels();
    match_fields(options.variables);
    match_scalars(options.variables);
    check_first_repeated_cells();
    has_patches_as_boxes_ = is_each_box_a_patch();
    fingerprint_ = file_->compute_fingerprint();
    release_resources();
  }

  void release_resources() const { file_->release_resources(); }

  [[nodiscard]] const std::string& get_fingerprint() const { return fingerprint_; }
  [[nodiscard]] bool has_patches_as_boxes() const { return has_patches_as_boxes_; }

  [[nodiscard]] bool has_finer_cells(const PatchLocation& location) const {
    for (std::size_t index = 0; index < levels_.size(); ++index) {
      if (levels_[index] > location.level && has_cells(index, get_cells(location, levels_[index]))) return true;
    }
    return false;
  }

  void read_scalars(PatchStage& stage) const {
    for (const auto& [index, value] : scalars_) stage.descriptor.scalars[index] = value;
  }

  void read_patch(const PatchStage& stage, PatchEditor& patch) const {
    const PatchLocation& location = stage.get_location();
    const Box cells = get_cells(location, location.level);
    std::vector<OutputView> outputs;
    for (const auto& [field, component] : components_) {
      const auto values = view_as<double>(patch.write_block(get_current_block(field)));
      outputs.push_back(make_view(&values[component * cells.count_indices()], cells));
    }
    // A finer level replaces the values of a coarser one where it has cells.
    for (std::size_t index = 0; index < levels_.size() && levels_[index] <= location.level; ++index) {
      if (levels_[index] == location.level) return read_level(index, cells, outputs);
      repeat_coarse_values(index, location, outputs);
    }
  }

 private:
  [[nodiscard]] Index get_level_shape(int level) const {
    Index shape{1, 1, 1};
    for (int axis = 0; axis < program_.topology.get_dimension_count(); ++axis)
      shape[axis] = program_.topology.count_patches(level, axis) * program_.topology.get_cell_box().upper[axis];
    return shape;
  }

  /// The cells of `level` that the patch at `location` touches.
  [[nodiscard]] Box get_cells(const PatchLocation& location, int level) const {
    Box cells{{}, {1, 1, 1}};
    for (int axis = 0; axis < program_.topology.get_dimension_count(); ++axis) {
      const int shift = (level - location.level) * program_.topology.get_level_shifts()[axis];
      const int lower = location.position[axis] * program_.topology.get_cell_box().upper[axis];
      const int upper = lower + program_.topology.get_cell_box().upper[axis];
      cells.lower[axis] = shift >= 0 ? lower << shift : lower >> -shift;
      cells.upper[axis] = shift >= 0 ? upper << shift : ((upper - 1) >> -shift) + 1;
    }
    return cells;
  }

  [[nodiscard]] bool has_cells(std::size_t index, const Box& cells) const {
    return file_->has_cells(index, refine_cells(cells, repeat_shifts_[index]));
  }

  /// Sets those of `cells`, which are of the mesh, that the file's level `index` has.
  void read_level(std::size_t index, const Box& cells, std::span<const OutputView> outputs) const {
    const Index& shifts = repeat_shifts_[index];
    if (shifts == Index{}) return file_->read_values(index, cells, variables_, outputs);
    const Box file_cells = refine_cells(cells, shifts);
    const ValueBuffer repeated(outputs.size(), file_cells);
    copy_to_fine_cells(outputs, repeated.views, file_cells, shifts);
    file_->read_values(index, file_cells, variables_, repeated.views);
    copy_to_coarse_cells(repeated.views, outputs, file_cells, shifts);
    visit_cell_pairs(repeated.views, outputs, file_cells, shifts, [&](double fine, double coarse) {
      if (std::bit_cast<std::uint64_t>(fine) == std::bit_cast<std::uint64_t>(coarse)) return;
      throw_error("its level {} has different values in one cell of the mesh, as refined_axes leaves an axis unrefined",
                  index);
    });
  }

  [[nodiscard]] bool is_each_box_a_patch() const {
    for (std::size_t index = 0; index < levels_.size(); ++index) {
      const Index shape = refine_cells(program_.topology.get_cell_box(), repeat_shifts_[index]).upper;
      for (const Box& box : file_->list_boxes(index)) {
        for (int axis = 0; axis < 3; ++axis) {
          if (box.get_extent(axis) != shape[axis] || box.lower[axis] % shape[axis] != 0) return false;
        }
      }
    }
    return true;
  }

  /// Refuses nearly every file whose cells are finer instead of repeated, before the run starts.
  void check_first_repeated_cells() const {
    for (std::size_t index = 0; index < levels_.size(); ++index) {
      const std::vector<Box> boxes = file_->list_boxes(index);
      if (repeat_shifts_[index] == Index{} || boxes.empty()) continue;
      Box cells = boxes.front();
      for (int axis = 0; axis < 3; ++axis) {
        cells.lower[axis] >>= repeat_shifts_[index][axis];
        cells.upper[axis] = std::min(((cells.upper[axis] - 1) >> repeat_shifts_[index][axis]) + 1,
                                     cells.lower[axis] + program_.topology.get_cell_box().upper[axis]);
      }
      read_level(index, cells, ValueBuffer(variables_.size(), cells).views);
    }
  }

  /// Gives each cell of the patch the value of the cell of the file's level `index` in which it lies, if there is one.
  void repeat_coarse_values(std::size_t index, const PatchLocation& location,
                            std::span<const OutputView> outputs) const {
    const Box cells = get_cells(location, location.level);
    const Box coarse_cells = get_cells(location, levels_[index]);
    if (!has_cells(index, coarse_cells)) return;
    Index shifts = program_.topology.get_level_shifts();
    for (int& shift : shifts) shift *= location.level - levels_[index];
    const ValueBuffer coarse(outputs.size(), coarse_cells);
    // For the cells that this level lacks. The values are those of coarser levels, so they are equal within a cell.
    copy_to_coarse_cells(outputs, coarse.views, cells, shifts);
    read_level(index, coarse_cells, coarse.views);
    copy_to_fine_cells(coarse.views, outputs, cells, shifts);
  }

  /// By axis, the base-2 logarithm of the number of cells of `shape` in one cell of `level`. Nothing unless `shape` is
  /// that of the level, or of its export as a plotfile, which repeats the cells along an unrefined axis.
  [[nodiscard]] std::optional<Index> find_repeat_shifts(const Index& shape, int level) const {
    const Index level_shape = get_level_shape(level);
    if (shape == level_shape) return Index{};
    const Index shifts = get_repeat_shifts(program_.topology, level);
    for (int axis = 0; axis < 3; ++axis) {
      if (std::int64_t{level_shape[axis]} << shifts[axis] != shape[axis]) return std::nullopt;
    }
    return shifts;
  }

  void match_levels() {
    const int dimension_count = program_.topology.get_dimension_count();
    const int max_level = program_.is_adaptive() ? program_.topology.get_options().max_level : 0;
    int level = 0;
    for (const Index& shape : file_->list_level_shapes()) {
      while (level <= max_level && !find_repeat_shifts(shape, level)) ++level;
      if (level > max_level) {
        throw_error(
            "its level {} has {} cells, as no level of the mesh has. The finest has {}: {}", levels_.size(),
            format_shape(shape, dimension_count), format_shape(get_level_shape(max_level), dimension_count),
            program_.criterion ? "check max_level and refined_axes" : "the program sets no refinement criterion");
      }
      repeat_shifts_.push_back(find_repeat_shifts(shape, level).value());
      levels_.push_back(level++);
    }
  }

  void match_fields(const std::map<std::string, std::string>& variables) {
    for (const Field field : program_.persistent_fields) {
      const FieldSpec& spec = program_.fields[field.index];
      try {
        if (const auto entry = variables.find(spec.name); entry != variables.end()) {
          if (!entry->second.empty()) open_components(field, absl::StrSplit(entry->second, ','));
        } else if (is_imported_by_default(spec)) {
          for (int component = 0; component < spec.component_count; ++component)
            add_component(field, component, file_->open_exported_variable(program_.fields, field, component));
        }
      } catch (const Error& error) {
        throw_error(
            "for the field '{0}', {1}. import.variables.{0} names the field's variables, and \"\" leaves it to the "
            "initializer",
            spec.name, error.what());
      }
    }
  }

  void open_components(Field field, const std::vector<std::string>& names) {
    const FieldSpec& spec = program_.fields[field.index];
    if (spec.face_axis) throw Error("values on faces cannot be imported");
    if (std::ssize(names) != spec.component_count)
      throw_error("{} variables are named, but it has {} components", names.size(), spec.component_count);
    for (int component = 0; component < spec.component_count; ++component) {
      const std::string name(absl::StripAsciiWhitespace(names[component]));
      if (!name.empty()) add_component(field, component, file_->open_variable(name));
    }
  }

  void add_component(Field field, int component, int variable) {
    components_.emplace_back(field, component);
    variables_.push_back(variable);
  }

  void match_scalars(const std::map<std::string, std::string>& variables) {
    for (std::size_t index = 0; index < program_.scalars.size(); ++index) {
      const std::string& name = program_.scalars[index].name;
      const auto entry = variables.find(name);
      const bool is_named = entry != variables.end();
      if (is_named ? entry->second.empty() : name != "time") continue;
      const std::string& variable = is_named ? entry->second : name;
      if (const std::optional<double> value = file_->read_scalar(variable)) {
        if (std::isnan(*value)) throw_error("the variable '{}' is NaN, which stands for missing data", variable);
        scalars_.emplace_back(index, *value);
      } else if (is_named) {
        throw_error("for the scalar '{}', it has no variable '{}'", name, entry->second);
      }
    }
  }

  const Program& program_;
  std::unique_ptr<ArrayFile> file_;
  std::string fingerprint_;
  bool has_patches_as_boxes_ = false;
  std::vector<int> levels_;                        ///< By level of the file: that of the mesh.
  std::vector<Index> repeat_shifts_;               ///< By level of the file. See find_repeat_shifts.
  std::vector<std::pair<Field, int>> components_;  ///< Those that are imported.
  std::vector<int> variables_;                     ///< Of the file, for each of `components_`.
  std::vector<std::pair<std::size_t, double>> scalars_;
};

/// Opens the file on first use, since a run needs it only for its first steps.
class FileImport final : public InitialData {
 public:
  FileImport(const Program& program, ImportOptions options) : program_(program), options_(std::move(options)) {}

  void check_program() const override {
    for (const auto& [name, variables] : options_.variables) {
      const auto is_imported_field = [&name = name](const FieldSpec& field) {
        return field.name == name && field.lifetime == Lifetime::kPersistent;
      };
      if (std::ranges::none_of(program_.fields, is_imported_field) &&
          std::ranges::count(program_.scalars, name, &ScalarSpec::name) == 0) {
        throw_error("the import names variables for '{}', which is no persistent field and no scalar", name);
      }
    }
  }
  [[nodiscard]] bool imports_field(Field field) const override {
    const FieldSpec& spec = program_.fields[field.index];
    const auto entry = options_.variables.find(spec.name);
    return entry == options_.variables.end() ? is_imported_by_default(spec) : !entry->second.empty();
  }
  [[nodiscard]] std::string describe_options() const override {
    return fmt::format("selection '{}', variables {}", options_.selection, options_.variables);
  }
  [[nodiscard]] std::string get_fingerprint() const override {
    return use_file([this](const MatchedFile& file) {
      // A recomputation asks long after the file was opened.
      if (std::error_code error; !std::filesystem::exists(options_.path, error))
        throw Error(error ? error.message() : "it no longer exists");
      return file.get_fingerprint();
    });
  }
  [[nodiscard]] bool has_finer_cells(const PatchLocation& location) const override {
    return use_file([&](const MatchedFile& file) { return file.has_finer_cells(location); });
  }
  [[nodiscard]] bool has_patches_as_boxes() const override {
    return use_file([](const MatchedFile& file) { return file.has_patches_as_boxes(); });
  }
  void read_scalars(PatchStage& stage) const override {
    use_file([&](const MatchedFile& file) { file.read_scalars(stage); });
  }
  void read_patch(const PatchStage& stage, PatchEditor& patch) const override {
    use_file([&](const MatchedFile& file) { file.read_patch(stage, patch); });
    last_read_time_ = Clock::now();
  }
  void release_idle_resources() const override {
    // Some patches may begin their steps while others are still being read.
    constexpr std::chrono::seconds kIdleTimeout{1};
    Clock::time_point read_time = last_read_time_.load(std::memory_order_relaxed);
    if (read_time == Clock::time_point{} || Clock::now() - read_time < kIdleTimeout) return;
    if (last_read_time_.compare_exchange_strong(read_time, {})) use_file(std::mem_fn(&MatchedFile::release_resources));
  }

 private:
  using Clock = std::chrono::steady_clock;

  template <typename Function>
  std::invoke_result_t<Function, const MatchedFile&> use_file(const Function& function) const try {
    std::unique_lock lock(mutex_);
    if (!file_) file_.emplace(program_, options_);
    lock.unlock();
    return function(*file_);
  } catch (const Error& error) {
    throw_error("cannot import {}: {}", options_.path.string(), error.what());
  }

  const Program& program_;
  ImportOptions options_;
  mutable std::mutex mutex_;
  mutable std::optional<MatchedFile> file_;
  mutable std::atomic<Clock::time_point> last_read_time_;  ///< Zero if nothing was read since the last release.
};

}  // namespace

std::string format_shape(const Index& shape, int dimension_count) {
  return fmt::to_string(fmt::join(std::span(shape).first(dimension_count), " x "));
}

void SimulationBase::set_import(ImportOptions options) {
  program_->check_changeable();
  program_->initial_data = std::make_unique<FileImport>(*program_, std::move(options));
}

void SimulationBase::read_import_options(Parameters& input) {
  if (input.get_used_values().contains("import.path")) return;  // The program has its own use for these keys.
  nudge::detail::refuse_empty_override("import.path");
  ImportOptions options{.path = input.get_string("import.path", "")};
  if (options.path.empty()) return;
  options.selection = input.get_string("import.selection", "");
  const auto read_variables = [&](const std::string& name) {
    const std::string unset(1, '\0');
    if (std::string value = input.get_string("import.variables." + name, unset); value != unset)
      options.variables[name] = std::move(value);
  };
  for (const Field field : program_->persistent_fields) read_variables(program_->fields[field.index].name);
  for (const ScalarSpec& scalar : program_->scalars) read_variables(scalar.name);
  set_import(std::move(options));
}

}  // namespace nudge::mesh
