// Reads HDF5 files, which include NetCDF-4 and MATLAB 7.3. It opens only the named datasets, while the NetCDF library
// loads every object, and fails on those that NetCDF lacks. See journal/import.md.
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/check.h"
#include "importing/hdf5_dimensions.h"

namespace nudge::mesh {
namespace {

// The constants of HDF5's C interface.
constexpr unsigned kHdf5ReadOnly = 0;
constexpr int kHdf5ChunkedLayout = 2;
constexpr int kHdf5VirtualLayout = 3;
constexpr int kHdf5UserDefinedFill = 2;
constexpr int kHdf5ReplaceSelection = 0;

/// The library is not thread-safe.
std::mutex hdf5_mutex;

/// Without empty parts, dots and a leading slash.
std::string normalize_hdf5_path(const std::string& path) {
  std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(names, ".");
  return fmt::to_string(fmt::join(names, "/"));
}

std::string describe_storage_error(const Hdf5Handle& properties) {
  const Hdf5Id id = properties.get_id();
  if (call_hdf5("H5Pget_layout", id) == kHdf5VirtualLayout) return describe_external_values("is a virtual dataset");
  if (call_hdf5("H5Pget_external_count", id) > 0) return describe_external_values("has external storage");
  for (unsigned index = call_hdf5("H5Pget_nfilters", id); index-- > 0;) {
    std::array<char, 64> name{};
    std::size_t parameter_count = 0;
    const int filter =
        call_hdf5("H5Pget_filter2", id, index, nullptr, &parameter_count, nullptr, name.size(), name.data(), nullptr);
    if (call_netcdf("H5Zfilter_avail", filter) > 0) continue;
    return fmt::format("needs the HDF5 filter {} ({}), which is not in HDF5_PLUGIN_PATH", filter, name.data());
  }
  return {};
}

/// HDF5 decompresses a whole chunk for each read, unless its cache has room for that chunk. So the cache holds the
/// chunks of one read of `shape`, and up to 128 MiB for those of the reads nearby. Nothing if the default suffices.
std::optional<std::size_t> compute_chunk_cache_bytes(const Hdf5Handle& dataset, const StoredVariable& variable,
                                                     std::span<const std::size_t> shape) {
  constexpr std::size_t kMaxNearbyBytes = 128 << 20;
  constexpr std::size_t kNearbyReadCount = 16;
  const Hdf5Handle properties("H5Dget_create_plist", dataset.get_id());
  if (call_hdf5("H5Pget_layout", properties.get_id()) != kHdf5ChunkedLayout) return std::nullopt;
  std::vector<Hdf5Size> chunk_shape(shape.size());
  call_hdf5("H5Pget_chunk", properties.get_id(), static_cast<int>(shape.size()), chunk_shape.data());
  std::size_t read_bytes = variable.type.value().size_bytes;
  for (std::size_t index = 0; index < shape.size(); ++index) {
    const auto count_chunks = [&](std::size_t length) {
      return (length + chunk_shape[index] - 1) / chunk_shape[index];
    };
    // A read need not start at the start of a chunk.
    read_bytes *= chunk_shape[index] *
                  std::min(count_chunks(shape[index] - 1) + 1, count_chunks(variable.dimensions[index].length));
  }
  // Without a filter, HDF5 reads only the selected rows of a chunk that exceeds the cache.
  if (read_bytes > kMaxNearbyBytes && call_hdf5("H5Pget_nfilters", properties.get_id()) == 0) return std::nullopt;
  return std::max(read_bytes, std::min(kNearbyReadCount * read_bytes, kMaxNearbyBytes));
}

class Hdf5File final : public VariableFile {
 public:
  explicit Hdf5File(const SourceFile& source) : source_(source) {
    // Until the writer closes the file, parts of it may be only in that process's cache.
    if (source.has_exclusive_lock()) throw Error("another process has it open for writing, and holds its lock");
    std::ignore = lock_open_file();
  }
  ~Hdf5File() override { release_resources(); }

  [[nodiscard]] std::optional<StoredVariable> find_variable(const std::string& path) const override {
    const std::unique_lock lock = lock_open_file();
    StoredVariable variable{normalize_hdf5_path(path)};
    std::optional<Hdf5Handle> dataset;
    try {
      dataset = find_dataset(variable.path);
    } catch (const Error& error) {
      variable.storage_error = error.what();
      return variable;
    }
    if (!dataset) return std::nullopt;
    variable.dimensions = read_hdf5_dimensions(*file_, *dataset, variable.path);
    variable.type = find_hdf5_number_type(Hdf5Handle("H5Dget_type", dataset->get_id()));
    variable.attributes = read_hdf5_attributes(*dataset);
    const Hdf5Handle properties("H5Dget_create_plist", dataset->get_id());
    variable.storage_error = describe_storage_error(properties);
    if (variable.storage_error.empty() &&
        get_hdf5_extent(Hdf5Handle("H5Dget_space", dataset->get_id())).element_count == 0)
      variable.storage_error = "has no values";
    int fill_state = 0;
    call_hdf5("H5Pfill_value_defined", properties.get_id(), &fill_state);
    if (variable.type && fill_state == kHdf5UserDefinedFill) {
      call_hdf5("H5Pget_fill_value", properties.get_id(), get_hdf5_constant("H5T_NATIVE_DOUBLE_g"),
                &variable.unwritten_value.emplace());
    }
    return variable;
  }

  void read_stored_values(const StoredVariable& variable, std::span<const std::size_t> start,
                          std::span<const std::size_t> shape, std::span<double> values) const override {
    const std::unique_lock lock = lock_open_file();
    const Hdf5Id dataset = open_for_reading(variable, shape).get_id();
    const std::vector<Hdf5Size> offsets(start.begin(), start.end());
    const std::vector<Hdf5Size> lengths(shape.begin(), shape.end());
    const Hdf5Handle file_space("H5Dget_space", dataset);
    if (get_hdf5_extent(file_space).lengths.size() != shape.size()) throw Error("it has changed its shape");
    if (!shape.empty()) {
      call_hdf5("H5Sselect_hyperslab", file_space.get_id(), kHdf5ReplaceSelection, offsets.data(), nullptr,
                lengths.data(), nullptr);
    }
    const Hdf5Handle memory_space("H5Screate_simple", static_cast<int>(lengths.size()), lengths.data(), nullptr);
    call_hdf5("H5Dread", dataset, get_hdf5_constant("H5T_NATIVE_DOUBLE_g"), memory_space.get_id(), file_space.get_id(),
              kHdf5Default, values.data());
  }

  void release_resources() const override {
    const std::lock_guard lock(hdf5_mutex);
    datasets_.clear();
    file_.reset();
  }

  [[nodiscard]] std::vector<std::string> list_variable_paths() const override {
    const std::unique_lock lock = lock_open_file();
    std::vector<std::string> paths;
    visit_hdf5_datasets(*file_, [&](std::string path, const Hdf5Handle& dataset) {
      const std::size_t name_offset = get_group_prefix(path).size();
      if (path.substr(name_offset).starts_with(kNonCoordinatePrefix))
        path.erase(name_offset, kNonCoordinatePrefix.size());
      if (!is_dimension_placeholder(dataset)) paths.push_back(std::move(path));
    });
    return paths;
  }

  [[nodiscard]] std::vector<std::string> list_dimension_names(const StoredVariable& variable) const override {
    const std::unique_lock lock = lock_open_file();
    std::vector<std::string> names;
    for (const StoredDimension& dimension : variable.dimensions) {
      if (!dimension.names.empty()) {
        names.push_back(dimension.names.front());
        continue;
      }
      if (!generated_names_) generated_names_ = generate_dimension_names(*file_);
      // A path through a second link to a group is not listed.
      const std::vector<std::string>& generated = (*generated_names_)[variable.path];
      const std::size_t index = names.size();
      names.push_back(index < generated.size() ? generated[index] : fmt::format("phony_dim_{}", index));
    }
    return names;
  }

 private:
  /// `file_` is set while the result is held.
  [[nodiscard]] std::unique_lock<std::mutex> lock_open_file() const {
    std::unique_lock lock(hdf5_mutex);
    call_hdf5("H5open");
    // Otherwise each failed call prints to stderr. The setting is per thread.
    call_hdf5("H5Eset_auto2", kHdf5Default, nullptr, nullptr);
    // A forked process would share the file offset.
    if (file_ && process_id_ == getpid()) return lock;
    datasets_.clear();
    file_.reset();
    check_file_version(source_.get_path(), source_.get_version());
    file_.emplace("H5Fopen", source_.get_path().c_str(), kHdf5ReadOnly, kHdf5Default);
    process_id_ = getpid();
    return lock;
  }

  [[nodiscard]] std::optional<Hdf5Handle> find_dataset(const std::string& path) const {
    for (const std::string& name :
         {std::string(path).insert(get_group_prefix(path).size(), kNonCoordinatePrefix), path}) {
      std::optional<Hdf5Handle> object = find_hdf5_object(*file_, name);
      if (object && is_hdf5_dataset(*object) && !is_dimension_placeholder(*object)) return object;
    }
    return std::nullopt;
  }

  /// The dataset stays open, which keeps its chunk cache.
  [[nodiscard]] const Hdf5Handle& open_for_reading(const StoredVariable& variable,
                                                   std::span<const std::size_t> shape) const {
    if (const auto entry = datasets_.find(variable.path); entry != datasets_.end()) return entry->second;
    std::optional<Hdf5Handle> dataset = find_dataset(variable.path);
    if (!dataset) throw Error("it no longer exists");
    if (const std::optional<std::size_t> cache_bytes = compute_chunk_cache_bytes(*dataset, variable, shape)) {
      constexpr std::size_t kCacheSlotCount = 65521;  // HDF5 recommends a prime.
      const Hdf5Handle access("H5Pcreate", get_hdf5_constant("H5P_CLS_DATASET_ACCESS_ID_g"));
      call_hdf5("H5Pset_chunk_cache", access.get_id(), kCacheSlotCount, *cache_bytes, 0.0);
      const std::string path = get_hdf5_path(*dataset);
      dataset.reset();  // A dataset that is still open keeps its former cache.
      dataset.emplace("H5Dopen2", file_->get_id(), path.c_str(), access.get_id());
    }
    return datasets_.emplace(variable.path, std::move(*dataset)).first->second;
  }

  const SourceFile& source_;
  // hdf5_mutex guards these.
  mutable std::optional<Hdf5Handle> file_;
  mutable int process_id_ = 0;  ///< That has opened `file_`.
  mutable std::map<std::string, Hdf5Handle> datasets_;
  mutable std::optional<std::map<std::string, std::vector<std::string>>> generated_names_;
};

}  // namespace

std::unique_ptr<VariableFile> open_hdf5_file(const SourceFile& file) {
  constexpr std::string_view kSignature = "\x89HDF\r\n\x1a\n";
  // A user block, such as MATLAB's text, has 512 bytes times a power of 2.
  for (std::uint64_t offset = 0; offset < file.get_size_bytes(); offset = std::max<std::uint64_t>(512, 2 * offset)) {
    if (file.read_text(offset, kSignature.size()) == kSignature) return std::make_unique<Hdf5File>(file);
  }
  return nullptr;
}

}  // namespace nudge::mesh
