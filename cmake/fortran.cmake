# Adds nudge::fortran. Compiled modules are specific to a compiler version, so each project compiles nudge.f90 itself.
function(nudge_add_fortran_module include_directory)
  if(TARGET nudge::fortran)
    return()
  endif()
  add_library(nudge_fortran STATIC EXCLUDE_FROM_ALL ${include_directory}/nudge/nudge.f90)
  add_library(nudge::fortran ALIAS nudge_fortran)
  set(module_directory ${CMAKE_CURRENT_BINARY_DIR}/nudge_fortran_modules)
  set_target_properties(nudge_fortran PROPERTIES Fortran_MODULE_DIRECTORY ${module_directory})
  target_include_directories(nudge_fortran PUBLIC ${module_directory})
  target_link_libraries(nudge_fortran PUBLIC nudge::nudge)
  if(CMAKE_Fortran_COMPILER_ID STREQUAL LLVMFlang AND CMAKE_Fortran_COMPILER_VERSION VERSION_LESS 20)
    # At build time, because a project whose kernels do not use the module is not affected.
    add_custom_command(TARGET nudge_fortran PRE_LINK VERBATIM
                       COMMAND ${CMAKE_COMMAND} -E echo "error: nudge::fortran needs LLVM Flang 20 or later. Version"
                               "${CMAKE_Fortran_COMPILER_VERSION} miscompiles calls of C functions that return a struct."
                       COMMAND ${CMAKE_COMMAND} -E false)
  endif()
endfunction()
