# Finds the libraries that the runtime links, and lists their targets in NUDGE_DEPENDENCIES.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(nudge_system REQUIRED IMPORTED_TARGET GLOBAL hwloc liblz4 libxxhash libzstd raft>=0.22)
# Its CMake build, which Spack uses, installs a CMake package. Debian's Meson build installs a pkg-config file.
find_package(httplib CONFIG QUIET)
if(NOT TARGET httplib::httplib)
  pkg_check_modules(nudge_httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
  add_library(httplib::httplib INTERFACE IMPORTED GLOBAL)
  target_link_libraries(httplib::httplib INTERFACE PkgConfig::nudge_httplib)
endif()

set(NUDGE_DEPENDENCIES
    tomlplusplus::tomlplusplus Threads::Threads absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::strings
    absl::symbolize fmt::fmt spdlog::spdlog httplib::httplib OpenSSL::Crypto PkgConfig::nudge_system)
# Asio 1.22 picks its allocation functions by whether a standard header precedes it, so translation units could disagree.
add_compile_definitions(ASIO_DISABLE_STD_ALIGNED_ALLOC)
