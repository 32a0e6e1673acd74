cmake_minimum_required(VERSION 3.25)
project(fortran_wave LANGUAGES C CXX Fortran)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()

add_executable(fortran_wave main.cpp wave.f90)
target_link_libraries(fortran_wave PRIVATE nudge::nudge)
