# charmc wraps the compiler and the linker, and generates the declarations of charm_stencil.ci.
set(CMAKE_CXX_COMPILER ${CHARMC})
set(CMAKE_CXX_COMPILER_LAUNCHER "")
add_custom_command(OUTPUT charm_stencil.decl.h charm_stencil.def.h
                   COMMAND ${CHARMC} ${CMAKE_CURRENT_SOURCE_DIR}/charm_stencil.ci DEPENDS charm_stencil.ci)
add_executable(charm_stencil charm_stencil.cc charm_stencil.decl.h ../mpi_peer/checksum.cpp ../mpi_peer/layout.cpp)
target_include_directories(charm_stencil PRIVATE .. ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(charm_stencil PRIVATE -w)
target_link_libraries(charm_stencil PRIVATE nudge_stencil ${NUDGE_DEPENDENCIES})
target_link_options(charm_stencil PRIVATE "SHELL:-language charm++" "SHELL:-module CommonLBs")
set_target_properties(charm_stencil PROPERTIES UNITY_BUILD OFF)
