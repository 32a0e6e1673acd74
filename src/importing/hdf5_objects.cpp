#include "importing/hdf5_objects.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <sys/types.h>

#include <cstdlib>

#include "base/check.h"

namespace nudge::mesh {
namespace {

// The constants and structures of HDF5's C interface.
constexpr int kHdf5GroupKind = 2;
constexpr int kHdf5DatasetKind = 5;
constexpr int kHdf5IntegerClass = 0;
constexpr int kHdf5FloatClass = 1;
constexpr int kHdf5StringClass = 3;
constexpr int kHdf5EnumClass = 8;
constexpr int kHdf5NameIndex = 0;
constexpr int kHdf5CreationIndex = 1;
constexpr int kHdf5IncreasingOrder = 0;
constexpr int kHdf5InnermostFirst = 0;
constexpr int kHdf5ObjectReference = 0;

struct Hdf5ErrorEntry {
  Hdf5Id class_id;
  Hdf5Id major_id;
  Hdf5Id minor_id;
  unsigned line;
  const char* function_name;
  const char* file_name;
  const char* description;
};

struct Hdf5ReferenceList {
  std::size_t length;
  std::uint64_t* references;
};

/// A callback of the iterations over links and attributes.
int append_hdf5_name(Hdf5Id /*parent*/, const char* name, const void* /*information*/, void* names) {
  static_cast<std::vector<std::string>*>(names)->emplace_back(name);
  return 0;
}

/// Called before HDF5 opens the target of an external link, which it then does not.
int refuse_external_link(const char* /*file*/, const char* /*group*/, const char* /*target_file*/,
                         const char* /*target_object*/, unsigned* /*flags*/, Hdf5Id /*properties*/, void* is_external) {
  *static_cast<bool*>(is_external) = true;
  return -1;
}

std::vector<std::string> read_hdf5_texts(const Hdf5Handle& attribute, const Hdf5Handle& type, std::size_t count) {
  std::vector<std::string> texts;
  if (call_hdf5("H5Tis_variable_str", type.get_id()) > 0) {
    std::vector<char*> pointers(count);
    call_hdf5("H5Aread", attribute.get_id(), type.get_id(), pointers.data());
    for (char* pointer : pointers) {
      texts.emplace_back(pointer == nullptr ? "" : pointer);
      std::free(pointer);
    }
    return texts;
  }
  const auto size_bytes = call_netcdf<std::size_t>("H5Tget_size", type.get_id());
  std::string bytes(count * size_bytes, '\0');
  call_hdf5("H5Aread", attribute.get_id(), type.get_id(), bytes.data());
  for (std::size_t index = 0; index < count; ++index) {
    const std::string text = bytes.substr(index * size_bytes, size_bytes);
    absl::StripTrailingAsciiWhitespace(&texts.emplace_back(text.substr(0, text.find('\0'))));
  }
  return texts;
}

std::vector<std::string> list_hdf5_links(const Hdf5Handle& file) {
  unsigned major = 0;
  unsigned minor = 0;
  unsigned release = 0;
  call_hdf5("H5get_libversion", &major, &minor, &release);
  std::vector<std::string> paths;
  // Release 1.12 has renamed the function.
  call_hdf5(major == 1 && minor < 12 ? "H5Lvisit" : "H5Lvisit2", file.get_id(), kHdf5CreationIndex,
            kHdf5IncreasingOrder, append_hdf5_name, &paths);
  return paths;
}

}  // namespace

void throw_hdf5_error(const char* function_name) {
  std::string cause;
  const auto take_cause = [](unsigned index, const Hdf5ErrorEntry* entry, void* text) {
    if (index == 0 && entry->description != nullptr) *static_cast<std::string*>(text) = entry->description;
    return 0;
  };
  call_netcdf("H5Ewalk2", kHdf5Default, kHdf5InnermostFirst, +take_cause, &cause);
  std::erase(cause, '\n');
  throw_error("{} of the HDF5 library has failed: {}", function_name, cause);
}

Hdf5Handle::~Hdf5Handle() {
  if (id_ >= 0) call_netcdf("H5Idec_ref", id_);
}

Hdf5Id get_hdf5_constant(const char* symbol_name) {
  return *static_cast<const Hdf5Id*>(find_netcdf_function(symbol_name));
}

std::string describe_external_values(std::string_view predicate) {
  return fmt::format("{}, so the nodes cannot verify that they read the same values. Copy its values into one file",
                     predicate);
}

std::optional<Hdf5Handle> find_hdf5_object(const Hdf5Handle& file, const std::string& path) {
  const Hdf5Handle access("H5Pcreate", get_hdf5_constant("H5P_CLS_LINK_ACCESS_ID_g"));
  bool is_external = false;
  call_hdf5("H5Pset_elink_cb", access.get_id(), refuse_external_link, &is_external);
  Hdf5Handle object("H5Oopen", file.get_id(), "/", access.get_id());
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (const std::string& name : names) {
    if (name == ".") continue;
    if (call_hdf5("H5Iget_type", object.get_id()) != kHdf5GroupKind ||
        call_hdf5("H5Lexists", object.get_id(), name.c_str(), access.get_id()) == 0) {
      return std::nullopt;
    }
    try {
      object = Hdf5Handle("H5Oopen", object.get_id(), name.c_str(), access.get_id());
    } catch (const Error& error) {
      if (is_external) throw Error(describe_external_values("is behind an external link"));
      throw_error("is damaged, or a link without a target ({})", error.what());
    }
  }
  return object;
}

bool is_hdf5_dataset(const Hdf5Handle& object) { return call_hdf5("H5Iget_type", object.get_id()) == kHdf5DatasetKind; }

void visit_hdf5_datasets(const Hdf5Handle& file,
                         const std::function<void(const std::string&, const Hdf5Handle&)>& visit) {
  for (const std::string& path : list_hdf5_links(file)) {
    try {
      if (const std::optional<Hdf5Handle> object = find_hdf5_object(file, path); object && is_hdf5_dataset(*object))
        visit(path, *object);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is not imported.
    }
  }
}

Hdf5Extent get_hdf5_extent(const Hdf5Handle& dataspace) {
  const int dimension_count = call_hdf5("H5Sget_simple_extent_ndims", dataspace.get_id());
  Hdf5Extent extent{std::vector<Hdf5Size>(dimension_count), std::vector<Hdf5Size>(dimension_count)};
  call_hdf5("H5Sget_simple_extent_dims", dataspace.get_id(), extent.lengths.data(), extent.max_lengths.data());
  extent.element_count = call_hdf5<std::int64_t>("H5Sget_simple_extent_npoints", dataspace.get_id());
  return extent;
}

std::optional<StoredNumberType> find_hdf5_number_type(const Hdf5Handle& type) {
  using enum StoredNumberType::Kind;
  const int type_class = call_hdf5("H5Tget_class", type.get_id());
  const auto size_bytes = call_netcdf<std::size_t>("H5Tget_size", type.get_id());
  if (type_class == kHdf5FloatClass) return StoredNumberType{kFloat, size_bytes};
  if (type_class != kHdf5IntegerClass) return std::nullopt;
  return StoredNumberType{call_hdf5("H5Tget_sign", type.get_id()) == 0 ? kUnsigned : kSigned, size_bytes};
}

StoredAttribute read_hdf5_attribute(const Hdf5Handle& object, const std::string& name) {
  if (call_hdf5("H5Aexists", object.get_id(), name.c_str()) == 0) return {};
  const Hdf5Handle attribute("H5Aopen", object.get_id(), name.c_str(), kHdf5Default);
  const Hdf5Handle type("H5Aget_type", attribute.get_id());
  const std::uint64_t count = get_hdf5_extent(Hdf5Handle("H5Aget_space", attribute.get_id())).element_count;
  if (count == 0) return {.texts = {""}};
  if (count > kMaxAttributeLength) return {};
  const int type_class = call_hdf5("H5Tget_class", type.get_id());
  if (type_class == kHdf5StringClass) return {.texts = read_hdf5_texts(attribute, type, count)};
  // h5py stores a boolean as an enumeration.
  const std::optional<StoredNumberType> number_type =
      type_class == kHdf5EnumClass ? find_hdf5_number_type(Hdf5Handle("H5Tget_super", type.get_id()))
                                   : find_hdf5_number_type(type);
  if (!number_type) return {};
  StoredAttribute result{*number_type, std::vector<double>(count)};
  call_hdf5("H5Aread", attribute.get_id(), get_hdf5_constant("H5T_NATIVE_DOUBLE_g"), result.numbers.data());
  return result;
}

std::map<std::string, StoredAttribute> read_hdf5_attributes(const Hdf5Handle& object) {
  std::vector<std::string> names;
  call_hdf5("H5Aiterate2", object.get_id(), kHdf5NameIndex, kHdf5IncreasingOrder, static_cast<Hdf5Size*>(nullptr),
            append_hdf5_name, &names);
  std::map<std::string, StoredAttribute> attributes;
  for (const std::string& name : names) attributes[name] = read_hdf5_attribute(object, name);
  return attributes;
}

std::vector<std::vector<Hdf5Handle>> open_hdf5_scales(const Hdf5Handle& dataset) {
  constexpr const char* kAttributeName = "DIMENSION_LIST";
  if (call_hdf5("H5Aexists", dataset.get_id(), kAttributeName) == 0) return {};
  const Hdf5Handle attribute("H5Aopen", dataset.get_id(), kAttributeName, kHdf5Default);
  const Hdf5Handle type("H5Tvlen_create", get_hdf5_constant("H5T_STD_REF_OBJ_g"));
  // Converters from other formats leave a text under this name.
  if (call_hdf5("H5Tget_class", Hdf5Handle("H5Aget_type", attribute.get_id()).get_id()) == kHdf5StringClass) return {};
  std::vector<Hdf5ReferenceList> lists(get_hdf5_extent(Hdf5Handle("H5Aget_space", attribute.get_id())).element_count);
  call_hdf5("H5Aread", attribute.get_id(), type.get_id(), lists.data());
  std::vector<std::vector<Hdf5Handle>> scales(lists.size());
  for (std::size_t dimension = 0; dimension < lists.size(); ++dimension) {
    for (const std::uint64_t& reference : std::span(lists[dimension].references, lists[dimension].length)) {
      try {
        Hdf5Handle scale("H5Rdereference2", dataset.get_id(), kHdf5Default, kHdf5ObjectReference, &reference);
        if (is_hdf5_dataset(scale)) scales[dimension].push_back(std::move(scale));
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a dataset was copied without its scales.
      }
    }
    std::free(lists[dimension].references);
  }
  return scales;
}

std::string get_hdf5_path(const Hdf5Handle& object) {
  // Each call searches the file for an object that was opened by a reference.
  std::string path(4096, '\0');
  path.resize(std::min<std::size_t>(call_hdf5<ssize_t>("H5Iget_name", object.get_id(), path.data(), path.size()),
                                    path.size() - 1));
  return path.substr(path.starts_with('/') ? 1 : 0);
}

}  // namespace nudge::mesh
