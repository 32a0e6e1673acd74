cmake_minimum_required(VERSION 3.25)
project(edge LANGUAGES C CXX)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()
find_package(HDF5 REQUIRED COMPONENTS C HL)

add_executable(edge edge.cpp grid_file.cpp main.cpp single_null.cpp)
# With trapping math, a loop with a conditional division or square root does not vectorize. No result changes.
set_source_files_properties(edge.cpp PROPERTIES COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-fno-trapping-math")
target_link_libraries(edge PRIVATE nudge::nudge hdf5::hdf5 hdf5::hdf5_hl)
