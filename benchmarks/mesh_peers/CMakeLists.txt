# The same problems for Nudge and for AMReX. The latter are built if AMReX is installed, with AMReX_SPACEDIM="2;3".
set(NUDGE_PEER_ARCHITECTURE native CACHE STRING "The -march of the mesh benchmarks")
add_compile_options(-O3 -march=${NUDGE_PEER_ARCHITECTURE} -ffp-contract=off -fno-math-errno -Wno-unknown-pragmas)

file(GLOB nudge_sources CONFIGURE_DEPENDS nudge_*.cpp)
foreach(source ${nudge_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE nudge::nudge)
endforeach()

# Otherwise g++ does not vectorize a choice between two upwind values.
target_compile_options(nudge_vortex PRIVATE -fno-trapping-math)

add_executable(staging_designs EXCLUDE_FROM_ALL staging_designs.cpp)

find_package(AMReX QUIET)
if(AMReX_FOUND)
  file(GLOB amrex_sources CONFIGURE_DEPENDS amrex_*.cpp)
  foreach(source ${amrex_sources})
    cmake_path(GET source STEM name)
    add_executable(${name} ${source})
    target_compile_definitions(${name} PRIVATE NDEBUG)
    target_link_libraries(${name} PRIVATE AMReX::amrex_$<IF:$<IN_LIST:${name},amrex_poisson$<SEMICOLON>amrex_neutrals>,2,3>d)
  endforeach()
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    # With g++ 12 at -O3 and AVX-512, AMReX's Redistribute loses particles.
    target_compile_options(amrex_neutrals PRIVATE -mno-avx512f)
    # MLMG's smoother is a template that this program instantiates, and is much slower with AVX-512.
    target_compile_options(amrex_poisson PRIVATE -march=x86-64-v3)
  endif()
endif()
