cmake_minimum_required(VERSION 3.25)
project(shock_tube LANGUAGES C CXX)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()

add_executable(shock_tube euler.cpp main.cpp shock_tube.cpp)
# With trapping math, a loop with a conditional division does not vectorize. No result changes.
set_source_files_properties(euler.cpp PROPERTIES COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-fno-trapping-math")
target_link_libraries(shock_tube PRIVATE nudge::nudge)
