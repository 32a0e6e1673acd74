cmake_minimum_required(VERSION 3.25)
project(implicit LANGUAGES C CXX)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()

add_executable(implicit implicit.cpp)
target_link_libraries(implicit PRIVATE nudge::nudge)
