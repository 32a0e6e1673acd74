# The MPI peer is built only if Open MPI's headers are installed. The runtime itself does not use MPI.
# FindMPI is a fatal error on a machine that has the compiler wrapper of openmpi-bin without them.
pkg_check_modules(open_mpi IMPORTED_TARGET ompi-c)
if(open_mpi_FOUND)
  file(GLOB peer_sources CONFIGURE_DEPENDS mpi_peer/*.cpp)
  add_executable(mpi_peer ${peer_sources})
  target_include_directories(mpi_peer PRIVATE . ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(mpi_peer PRIVATE nudge_stencil ${NUDGE_DEPENDENCIES} PkgConfig::open_mpi)
  target_compile_definitions(mpi_peer PRIVATE OMPI_SKIP_MPICXX)
endif()

# The Charm++ peer needs the charmc of a non-SMP MPI build, which compiles and links it.
find_program(CHARMC charmc)
if(CHARMC)
  add_subdirectory(charm_peer)
endif()

add_executable(platform_benchmark platform_benchmark.cpp)
target_link_libraries(platform_benchmark PRIVATE nudge_testing)

# Variants of the `nudge` program for large simulations. Each replaces operator new.
foreach(variant heap_accounting aliased_payloads)
  add_executable(nudge_${variant} ${PROJECT_SOURCE_DIR}/apps/stencil/main.cpp stealing/${variant}.cpp)
  target_include_directories(nudge_${variant} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(nudge_${variant} PRIVATE nudge_stencil ${NUDGE_DEPENDENCIES})
endforeach()
set(hash_bytes_symbol _ZN5nudge10hash_bytesESt4spanIKSt4byteLm18446744073709551615EEm)
set(verify_inputs_symbol _ZNK5nudge10InputGuard13verify_inputsERKNS_11ApplicationE)
target_compile_definitions(nudge_aliased_payloads PRIVATE HASH_BYTES_SYMBOL="${hash_bytes_symbol}"
                                                          VERIFY_INPUTS_SYMBOL="${verify_inputs_symbol}")
target_link_options(nudge_aliased_payloads PRIVATE LINKER:--wrap=${hash_bytes_symbol},--wrap=${verify_inputs_symbol}
                                                   LINKER:--wrap=LZ4_compress_default,--wrap=LZ4_decompress_safe)

add_executable(membership_benchmark membership_benchmark.cpp)
target_link_libraries(membership_benchmark PRIVATE nudge_testing nudge_stencil)

add_executable(repair_benchmark repair_benchmark.cpp)
target_link_libraries(repair_benchmark PRIVATE nudge_testing nudge_stencil)
add_subdirectory(mesh_peers)
