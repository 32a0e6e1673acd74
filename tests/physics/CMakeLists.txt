add_library(physics SHARED library.c)
set_target_properties(physics PROPERTIES NO_SONAME ON LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_executable(physics_application application.cpp)
target_link_libraries(physics_application PRIVATE nudge physics ${CMAKE_DL_LIBS})
# DT_RUNPATH, unlike DT_RPATH, yields to LD_LIBRARY_PATH.
target_link_options(physics_application PRIVATE LINKER:--enable-new-dtags)
