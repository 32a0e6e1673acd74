# Registers tests with CTest so that they can run beside the tests on real processes.

# Builds the programs of the tests with the label `unit`.
add_custom_target(unit_tests)

# These components are tested with real threads, sockets and clocks. All other tests only need processor time, so they
# yield to those and to pytest.
set(real_time_components base platform reference transport)

# nudge_add_test(NAME TARGET [LABEL label] [SHARD_COUNT count] [ARGUMENTS argument...])
# SHARD_COUNT divides the cases of a GoogleTest program among the tests NAME_0, NAME_1 and so on.
function(nudge_add_test name target)
  cmake_parse_arguments(PARSE_ARGV 2 test "" "LABEL;SHARD_COUNT" ARGUMENTS)
  set(command $<TARGET_FILE:${target}> ${test_ARGUMENTS})
  if(NOT name IN_LIST real_time_components)
    list(PREPEND command nice)
  endif()
  if(test_LABEL STREQUAL unit)
    add_dependencies(unit_tests ${target})
  endif()
  if(NOT test_SHARD_COUNT)
    add_test(NAME ${name} COMMAND ${command})
    set_tests_properties(${name} PROPERTIES LABELS "${test_LABEL}")
    return()
  endif()
  math(EXPR last_index "${test_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_${index} COMMAND ${command})
    # COST starts the long programs first.
    set_tests_properties(${name}_${index} PROPERTIES LABELS "${test_LABEL}" COST ${test_SHARD_COUNT}
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${test_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
