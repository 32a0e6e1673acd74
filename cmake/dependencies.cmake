# Finds the libraries that the runtime links, and lists their targets in NUDGE_DEPENDENCIES.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(nudge_system REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib hwloc libxxhash raft>=0.22)

set(NUDGE_DEPENDENCIES
    tomlplusplus::tomlplusplus Threads::Threads absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::strings fmt::fmt spdlog::spdlog
    OpenSSL::Crypto PkgConfig::nudge_system)
# Asio 1.22 picks its allocation functions by whether a standard header precedes it, so translation units could disagree.
add_compile_definitions(ASIO_DISABLE_STD_ALIGNED_ALLOC)
