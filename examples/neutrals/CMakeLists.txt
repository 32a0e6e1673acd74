cmake_minimum_required(VERSION 3.25)
project(neutrals LANGUAGES C CXX)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()

add_executable(neutrals neutrals.cpp)
target_link_libraries(neutrals PRIVATE nudge::nudge)
