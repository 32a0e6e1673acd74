enable_language(Fortran)
add_executable(printing_application ${PROJECT_SOURCE_DIR}/include/nudge/nudge.f90 printing_application.f90)
# The callbacks do not use all of their arguments.
target_compile_options(printing_application PRIVATE -w)
target_link_libraries(printing_application PRIVATE nudge)
