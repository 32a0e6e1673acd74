cmake_minimum_required(VERSION 3.25)
project(heat LANGUAGES C CXX)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()

add_executable(heat heat.cpp)
target_link_libraries(heat PRIVATE nudge::nudge)
