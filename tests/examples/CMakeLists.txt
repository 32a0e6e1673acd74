# Checks the examples' physics on the single-node reference.
foreach(example blob edge shock_tube)
  file(GLOB model_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/examples/${example}/*.cpp)
  list(FILTER model_sources EXCLUDE REGEX "/(main|grid_file)\\.cpp$")
  add_executable(${example}_test ${example}_test.cpp ${model_sources})
  target_include_directories(${example}_test PRIVATE ${PROJECT_SOURCE_DIR}/examples)
  target_link_libraries(${example}_test PRIVATE nudge_testing)
  nudge_add_test(${example} ${example}_test LABEL physics)
endforeach()

add_executable(heat_unchecked ${PROJECT_SOURCE_DIR}/examples/heat/heat.cpp)
target_compile_definitions(heat_unchecked PRIVATE NUDGE_UNCHECKED_INDICES)
target_link_libraries(heat_unchecked PRIVATE nudge::nudge)

add_executable(verification_test verification_test.cpp)
target_link_libraries(verification_test PRIVATE nudge_testing)
foreach(equation Advection Diffusion Euler)
  nudge_add_test(verification_${equation} verification_test ARGUMENTS --gtest_filter=*/${equation}*)
endforeach()
