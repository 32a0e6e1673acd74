cmake_minimum_required(VERSION 3.25)
project(shock_tube LANGUAGES C CXX)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()

add_executable(shock_tube euler.cpp main.cpp shock_tube.cpp)
target_link_libraries(shock_tube PRIVATE nudge::nudge)
