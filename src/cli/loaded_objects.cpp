#include "cli/loaded_objects.h"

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

constexpr auto kSystemLibraryDirectories =
    std::to_array<std::string_view>({"/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/"});

struct LoadedObject {
  ApplicationLibrary library;
  std::vector<std::string> needed_names;
  std::string build_id;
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
        LoadedObject object{
            {path.filename(), path, has_any_prefix(path.lexically_normal().string(), kSystemLibraryDirectories)}};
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

/// Adds `index` and the objects that it needs, directly or not, to `indexes`. Stops at a runtime library.
void add_needed_objects(const std::vector<LoadedObject>& objects, std::size_t index, std::set<std::size_t>& indexes) {
  if (has_any_prefix(objects[index].library.name, kRuntimeLibraryPrefixes) || !indexes.insert(index).second) return;
  for (const std::string& name : objects[index].needed_names) {
    const auto needed = std::ranges::find_if(objects, [&](const LoadedObject& object) {
      return object.library.name == name || object.library.path.filename() == name;
    });
    if (needed != objects.end()) add_needed_objects(objects, needed - objects.begin(), indexes);
  }
}

}  // namespace

std::string read_build_id() {
  std::string build_id = list_loaded_objects().front().build_id;
  if (build_id.empty()) throw_error("the executable has no GNU build id: link it with -Wl,--build-id");
  return build_id;
}

std::vector<ApplicationLibrary> list_application_libraries() {
  const std::vector<LoadedObject> objects = list_loaded_objects();
  std::set<std::size_t> indexes;
  add_needed_objects(objects, 0, indexes);
  // An object that no earlier one needs is preloaded if it precedes the linked libraries, and otherwise from dlopen.
  // In a system directory that is a plugin of the runtime, such as a name service module, which only some nodes load.
  std::set<std::string> needed_names;
  bool is_after_preloads = false;
  for (std::size_t index = 0; index < objects.size(); ++index) {
    const ApplicationLibrary& library = objects[index].library;
    const bool is_needed = needed_names.contains(library.name);
    if (is_after_preloads && !is_needed && !library.is_system) add_needed_objects(objects, index, indexes);
    is_after_preloads |= library.name.starts_with("libc.so");
    needed_names.insert(objects[index].needed_names.begin(), objects[index].needed_names.end());
  }
  std::vector<ApplicationLibrary> libraries;
  for (const std::size_t index : indexes) {
    if (index > 0) libraries.push_back(objects[index].library);
  }
  return libraries;
}

}  // namespace nudge
