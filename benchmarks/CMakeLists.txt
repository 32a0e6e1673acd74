# The MPI peer is built only if MPI is installed. The runtime itself does not use MPI.
set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI COMPONENTS CXX)
if(MPI_FOUND)
  file(GLOB peer_sources CONFIGURE_DEPENDS mpi_peer/*.cpp)
  add_executable(mpi_peer ${peer_sources})
  target_include_directories(mpi_peer PRIVATE . ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(mpi_peer PRIVATE nudge_stencil ${NUDGE_DEPENDENCIES} MPI::MPI_CXX)
endif()

add_executable(platform_benchmark platform_benchmark.cpp)
target_link_libraries(platform_benchmark PRIVATE nudge_testing)
