#include "invocation/loaded_objects.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>
#include <span>
#include <string_view>

#include "base/check.h"

namespace nudge {
namespace {

/// The prefixes of the libraries that are not the application's, wherever a bundle or Spack has put them. The numerical
/// fingerprint covers libm.
constexpr auto kRuntimeLibraryPrefixes = std::to_array<std::string_view>(
    {// The language runtimes.
     "ld-linux", "ld64.so", "libc.so", "libm.so", "libdl.so", "libpthread.so", "librt.so", "libstdc++.so", "libc++.so",
     "libc++abi.so", "libunwind.so", "libgcc_s.so", "libatomic.so", "libgomp.so", "libgfortran.so", "libquadmath.so",
     "libasan.so", "libtsan.so", "libubsan.so",
     // Those of cmake/dependencies.cmake.
     "libabsl_", "libcpp-httplib.so", "libhttplib.so", "libcrypto.so", "libssl.so", "libz.so", "libbrotli", "libfmt.so",
     "libhwloc.so", "libraft.so", "libspdlog.so", "libtomlplusplus.so", "libxxhash.so", "liblz4.so", "libzstd.so"});

/// Libraries for files and communication, which tasks must not use. In a system directory, their update does not block
/// a resume.
constexpr auto kIoLibraryPrefixes = std::to_array<std::string_view>(
    {"libhdf5", "libnetcdf", "libpnetcdf", "libadios", "libmpi", "libpmi", "libcurl", "libxml2.so", "libexpat.so",
     "libyaml", "libjson", "libsqlite3.so", "libpng", "libjpeg", "libtiff", "libbz2.so", "liblzma.so", "libnuma.so"});

/// Numerical libraries that others open with dlopen, as FlexiBLAS and MKL do with their back ends.
constexpr auto kNumericalLibraryPrefixes = std::to_array<std::string_view>(
    {"libblas", "libcblas", "libopenblas", "libflexiblas", "libblis", "liblapack", "libmkl_", "libfftw", "libgsl"});

constexpr auto kSystemLibraryDirectories =
    std::to_array<std::string_view>({"/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/"});

struct LoadedObject {
  ApplicationLibrary library;
  std::vector<std::string> needed_names;
  std::string build_id;
  bool is_system = false;  ///< It is in a directory that a system update changes.
};

bool has_any_prefix(std::string_view text, std::span<const std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return text.starts_with(prefix); });
}

std::string find_build_id_note(const std::byte* notes, std::size_t size_bytes) {
  const auto align = [](std::size_t size) { return (size + 3) / 4 * 4; };
  for (std::size_t offset = 0; offset + sizeof(ElfW(Nhdr)) <= size_bytes;) {
    ElfW(Nhdr) header;
    std::memcpy(&header, notes + offset, sizeof(header));
    const auto* value = reinterpret_cast<const std::uint8_t*>(notes + offset + sizeof(header) + align(header.n_namesz));
    if (header.n_type == NT_GNU_BUILD_ID) return fmt::format("{:02x}", fmt::join(value, value + header.n_descsz, ""));
    offset += sizeof(header) + align(header.n_namesz) + align(header.n_descsz);
  }
  return {};
}

void read_dynamic_section(ElfW(Addr) base_address, const ElfW(Dyn) * entries, LoadedObject& object) {
  ElfW(Addr) table_address = 0;
  for (const ElfW(Dyn)* entry = entries; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) table_address = entry->d_un.d_ptr;
  }
  // The loader does not relocate a read-only section, such as that of the vDSO.
  if (table_address < base_address) table_address += base_address;
  for (const ElfW(Dyn)* entry = entries; entry->d_tag != DT_NULL; ++entry) {
    const auto* text = reinterpret_cast<const char*>(table_address + entry->d_un.d_val);
    if (entry->d_tag == DT_NEEDED) object.needed_names.push_back(std::filesystem::path(text).filename());
    if (entry->d_tag == DT_SONAME) object.library.name = text;
  }
}

/// In load order: the executable, preloaded libraries, linked ones, and then those from dlopen.
std::vector<LoadedObject> list_loaded_objects() {
  std::vector<LoadedObject> objects;
  dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t, void* output) {
        const std::filesystem::path path = std::filesystem::path(info->dlpi_name);
        LoadedObject object{.library = {path.filename(), path},
                            .is_system = has_any_prefix(path.lexically_normal().string(), kSystemLibraryDirectories)};
        for (const ElfW(Phdr) & segment : std::span(info->dlpi_phdr, info->dlpi_phnum)) {
          const ElfW(Addr) address = info->dlpi_addr + segment.p_vaddr;
          if (segment.p_type == PT_NOTE && object.build_id.empty()) {
            object.build_id = find_build_id_note(reinterpret_cast<const std::byte*>(address), segment.p_memsz);
          } else if (segment.p_type == PT_DYNAMIC) {
            read_dynamic_section(info->dlpi_addr, reinterpret_cast<const ElfW(Dyn)*>(address), object);
          }
        }
        static_cast<std::vector<LoadedObject>*>(output)->push_back(std::move(object));
        return 0;
      },
      &objects);
  return objects;
}

/// Adds `index` and the objects that it needs, directly or not, to `indexes`. Stops at a runtime library, and at a
/// system library with one of `skipped_prefixes`.
void add_needed_objects(const std::vector<LoadedObject>& objects, std::size_t index,
                        std::span<const std::string_view> skipped_prefixes, std::set<std::size_t>& indexes) {
  const std::string& own_name = objects[index].library.name;
  if (index > 0 && objects[index].is_system && has_any_prefix(own_name, skipped_prefixes)) return;
  if (has_any_prefix(own_name, kRuntimeLibraryPrefixes) || !indexes.insert(index).second) return;
  for (const std::string& name : objects[index].needed_names) {
    const auto needed = std::ranges::find_if(objects, [&](const LoadedObject& object) {
      return object.library.name == name || object.library.path.filename() == name;
    });
    if (needed != objects.end()) add_needed_objects(objects, needed - objects.begin(), skipped_prefixes, indexes);
  }
}

/// The executable, the objects that the application has opened, and all that they need.
std::set<std::size_t> select_application_objects(const std::vector<LoadedObject>& objects,
                                                 std::span<const std::string_view> skipped_prefixes) {
  std::set<std::size_t> indexes;
  add_needed_objects(objects, 0, skipped_prefixes, indexes);
  // An object that no earlier one needs is preloaded if it precedes the linked libraries, and otherwise from dlopen.
  // In a system directory that may be a plugin of the runtime, such as a name service module, which only some nodes
  // load.
  std::set<std::string> needed_names;
  std::set<std::string> loaded_names;
  bool is_after_preloads = false;
  for (std::size_t index = 0; index < objects.size(); ++index) {
    const std::string& name = objects[index].library.name;
    // DT_NEEDED resolves to the first object of a name.
    const bool is_needed = loaded_names.insert(name).second && needed_names.contains(name);
    const bool is_runtime_plugin = objects[index].is_system && !has_any_prefix(name, kNumericalLibraryPrefixes);
    if (is_after_preloads && !is_needed && !is_runtime_plugin)
      add_needed_objects(objects, index, skipped_prefixes, indexes);
    is_after_preloads |= name.starts_with("libc.so");
    needed_names.insert(objects[index].needed_names.begin(), objects[index].needed_names.end());
  }
  return indexes;
}

}  // namespace

std::string read_build_id() {
  std::string build_id = list_loaded_objects().front().build_id;
  if (build_id.empty()) throw_error("the executable has no GNU build id: link it with -Wl,--build-id");
  return build_id;
}

std::vector<ApplicationLibrary> list_application_libraries() {
  const std::vector<LoadedObject> objects = list_loaded_objects();
  const std::set<std::size_t> result_indexes = select_application_objects(objects, kIoLibraryPrefixes);
  std::vector<ApplicationLibrary> libraries;
  for (const std::size_t index : select_application_objects(objects, {})) {
    if (index == 0) continue;
    libraries.push_back(objects[index].library);
    libraries.back().is_system_io = !result_indexes.contains(index);
  }
  return libraries;
}

}  // namespace nudge
