cmake_minimum_required(VERSION 3.25)
project(cylinder LANGUAGES C CXX)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()

add_executable(cylinder cylinder.cpp)
target_link_libraries(cylinder PRIVATE nudge::nudge)
