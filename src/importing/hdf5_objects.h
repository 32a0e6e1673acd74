// The groups, datasets and attributes of an HDF5 file. The functions of HDF5 are those that the NetCDF library has
// loaded, of release 1.10 or later. Nothing here is thread-safe, and all functions throw Error.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "importing/netcdf_library.h"
#include "importing/variable_file.h"

namespace nudge::mesh {

using Hdf5Id = std::int64_t;
using Hdf5Size = std::uint64_t;
inline constexpr Hdf5Id kHdf5Default = 0;

/// With the cause that HDF5 gives for the last call.
[[noreturn]] void throw_hdf5_error(const char* function_name);

/// The types of `arguments` must be those of the function's parameters.
template <typename Result = int, typename... Arguments>
Result call_hdf5(const char* function_name, Arguments... arguments) {
  const auto result = call_netcdf<Result>(function_name, arguments...);
  if (result < 0) throw_hdf5_error(function_name);
  return result;
}

/// Owns an identifier of any kind.
class Hdf5Handle {
 public:
  /// Takes the result of a function of HDF5.
  template <typename... Arguments>
  explicit Hdf5Handle(const char* function_name, Arguments... arguments)
      : id_(call_hdf5<Hdf5Id>(function_name, arguments...)) {}
  Hdf5Handle(Hdf5Handle&& other) noexcept : id_(std::exchange(other.id_, -1)) {}
  Hdf5Handle& operator=(Hdf5Handle&& other) noexcept {
    std::swap(id_, other.id_);
    return *this;
  }
  ~Hdf5Handle();

  [[nodiscard]] Hdf5Id get_id() const { return id_; }

 private:
  Hdf5Id id_;
};

/// The value of a global identifier, such as H5T_NATIVE_DOUBLE_g.
[[nodiscard]] Hdf5Id get_hdf5_constant(const char* symbol_name);

/// Adds the consequence and the remedy to `predicate`, which says why the values may be in another file.
[[nodiscard]] std::string describe_external_values(std::string_view predicate);

/// Nothing if `path` has no link. Throws Error, with a predicate, if a link on the way is external or has no
/// target.
[[nodiscard]] std::optional<Hdf5Handle> find_hdf5_object(const Hdf5Handle& file, const std::string& path);
[[nodiscard]] bool is_hdf5_dataset(const Hdf5Handle& object);
/// Calls `visit` with the path and the handle of each dataset that can be opened. The links of a group are in the order
/// of their creation if the file has that, and otherwise of their names. Each group is entered once, by a hard link.
void visit_hdf5_datasets(const Hdf5Handle& file,
                         const std::function<void(const std::string&, const Hdf5Handle&)>& visit);

struct Hdf5Extent {
  std::vector<Hdf5Size> lengths;
  std::vector<Hdf5Size> max_lengths;
  std::uint64_t element_count = 0;
};

[[nodiscard]] Hdf5Extent get_hdf5_extent(const Hdf5Handle& dataspace);
/// Nothing unless `type` is an integer or a floating-point number.
[[nodiscard]] std::optional<StoredNumberType> find_hdf5_number_type(const Hdf5Handle& type);

/// Without numbers and texts if it is absent.
[[nodiscard]] StoredAttribute read_hdf5_attribute(const Hdf5Handle& object, const std::string& name);
[[nodiscard]] std::map<std::string, StoredAttribute> read_hdf5_attributes(const Hdf5Handle& object);
/// By dimension, the dimension scales that are attached to `dataset` and still exist. May have fewer dimensions.
[[nodiscard]] std::vector<std::vector<Hdf5Handle>> open_hdf5_scales(const Hdf5Handle& dataset);
/// Without a leading slash.
[[nodiscard]] std::string get_hdf5_path(const Hdf5Handle& object);

}  // namespace nudge::mesh
