find_package(tomlplusplus REQUIRED)

add_library(nudge_stencil STATIC
    application.cpp cost.cpp flares.cpp kernels.cpp model.cpp payload.cpp random_workload.cpp workload.cpp
    workload_parser.cpp)
target_include_directories(nudge_stencil PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(nudge_stencil PUBLIC nudge::nudge PRIVATE fmt::fmt tomlplusplus::tomlplusplus)
# Unrolls the loops over the stencil's neighbours.
set_source_files_properties(kernels.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)

add_executable(nudge_program EXCLUDE_FROM_ALL main.cpp)
set_target_properties(nudge_program PROPERTIES OUTPUT_NAME nudge)
target_link_libraries(nudge_program PRIVATE nudge_stencil)
