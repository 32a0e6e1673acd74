cmake_minimum_required(VERSION 3.25)
project(blob LANGUAGES C CXX)

if(NOT TARGET nudge::nudge)
  find_package(nudge REQUIRED)
endif()

add_executable(blob blob.cpp main.cpp)
set_source_files_properties(blob.cpp PROPERTIES COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>")
target_link_libraries(blob PRIVATE nudge::nudge)
