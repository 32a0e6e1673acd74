cmake_minimum_required(VERSION 3.25)
project(particles LANGUAGES C CXX Fortran)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()

add_executable(particles particles.cpp slab.f)
target_link_libraries(particles PRIVATE nudge::nudge)
