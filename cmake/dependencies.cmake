# Finds the libraries that the runtime links, and lists their targets in NUDGE_DEPENDENCIES.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(cereal REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_path(NUDGE_ASIO_DIRECTORY asio/io_context.hpp REQUIRED)
pkg_check_modules(nudge_system REQUIRED IMPORTED_TARGET GLOBAL hwloc liblz4 libxxhash libzstd raft>=0.22)
target_include_directories(PkgConfig::nudge_system INTERFACE ${NUDGE_ASIO_DIRECTORY})
# Its main branch has the same version number, but other rules for who frees the memory of an event.
file(STRINGS ${nudge_system_raft_INCLUDEDIR}/raft.h nudge_raft_ownership_rules REGEX "Memory Ownership Model")
if(nudge_raft_ownership_rules)
  message(FATAL_ERROR "${nudge_system_raft_INCLUDEDIR}/raft.h is newer than libraft's tag v0.22.1, which Nudge needs.")
endif()
# Its CMake build, which Spack uses, installs a CMake package. Debian's Meson build installs a pkg-config file.
find_package(httplib CONFIG QUIET)
if(TARGET httplib::httplib)
  # It calls getaddrinfo_a, which is in libanl before glibc 2.34.
  target_link_libraries(httplib::httplib INTERFACE anl)
else()
  pkg_check_modules(nudge_httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
  add_library(httplib::httplib INTERFACE IMPORTED GLOBAL)
  target_link_libraries(httplib::httplib INTERFACE PkgConfig::nudge_httplib)
endif()

set(NUDGE_DEPENDENCIES
    tomlplusplus::tomlplusplus Threads::Threads absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::strings
    absl::symbolize fmt::fmt spdlog::spdlog httplib::httplib OpenSSL::Crypto PkgConfig::nudge_system
    cereal::cereal CLI11::CLI11 nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})
# Asio 1.22 picks its allocation functions by whether a standard header precedes it, so translation units could disagree.
add_compile_definitions(ASIO_DISABLE_STD_ALIGNED_ALLOC)
