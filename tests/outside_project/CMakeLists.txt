# A project outside the source tree. It gets Nudge from an installed package, or from NUDGE_GIT_URL.
cmake_minimum_required(VERSION 3.25)
project(ring LANGUAGES C CXX Fortran)

if(NUDGE_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(nudge GIT_REPOSITORY ${NUDGE_GIT_URL} GIT_TAG main)
  FetchContent_MakeAvailable(nudge)
else()
  # Later releases must satisfy the request of a project that was written for the first one.
  find_package(nudge 0.1 REQUIRED)
endif()

add_executable(ring_c ring.c)
target_compile_options(ring_c PRIVATE -std=c99 -Wall -Wextra -Wpedantic -Werror -Wno-unused-parameter)
target_link_libraries(ring_c PRIVATE nudge::nudge)

add_executable(ring_fortran ring.f90)
target_link_libraries(ring_fortran PRIVATE nudge::fortran)
