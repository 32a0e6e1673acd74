find_package(tomlplusplus REQUIRED)

add_library(nudge_stencil STATIC
    application.cpp cost.cpp flares.cpp kernels.cpp model.cpp payload.cpp random_workload.cpp workload.cpp
    workload_parser.cpp)
target_include_directories(nudge_stencil PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(nudge_stencil PUBLIC nudge::nudge PRIVATE fmt::fmt tomlplusplus::tomlplusplus)
# Unrolls the loops over the stencil's neighbours.
set_source_files_properties(kernels.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
# The speed of the cost loop must not depend on the address that the linker gives it.
set_source_files_properties(cost.cpp PROPERTIES COMPILE_OPTIONS -falign-loops=64)

add_executable(nudge_program main.cpp)
set_target_properties(nudge_program PROPERTIES OUTPUT_NAME nudge)
target_link_libraries(nudge_program PRIVATE nudge_stencil)

if(NUDGE_BUILD_TESTS)
  add_executable(stencil_test application_test.cpp model_test.cpp sensitivity_test.cpp workload_test.cpp)
  target_compile_definitions(stencil_test PRIVATE NUDGE_WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/workloads")
  target_link_libraries(stencil_test PRIVATE nudge_testing)
  nudge_add_test(stencil stencil_test LABEL unit SHARD_COUNT 2 ARGUMENTS --gtest_filter=-Seeds/*)
  # One process per seed: the determinism check forks for each call, which is slow once ASan's heap has grown.
  nudge_add_test(stencil_seed stencil_test LABEL unit SHARD_COUNT 60 ARGUMENTS --gtest_filter=Seeds/*)
endif()
