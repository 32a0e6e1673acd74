# Builds one GoogleTest program, <component>_test, for each directory of src/ that has tests.
find_package(GTest REQUIRED)

file(GLOB testing_sources CONFIGURE_DEPENDS src/*/testing/*.cpp)
add_library(nudge_testing STATIC ${testing_sources})
target_include_directories(nudge_testing PUBLIC src)
target_link_libraries(nudge_testing PUBLIC nudge nudge_stencil ${NUDGE_DEPENDENCIES} GTest::gmock GTest::gtest_main)

# In one process, each of these would take minutes under the sanitizers.
set(membership_shard_count 16)
set(simulator_shard_count 16)
set(mesh_shard_count 4)
set(node_shard_count 4)
set(solvers_shard_count 4)
set(storage_shard_count 4)

file(GLOB components CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src src/*)
foreach(component ${components})
  file(GLOB test_sources CONFIGURE_DEPENDS src/${component}/*_test.cpp)
  if(test_sources)
    add_executable(${component}_test ${test_sources})
    target_link_libraries(${component}_test PRIVATE nudge_testing)
    nudge_add_test(${component} ${component}_test LABEL unit SHARD_COUNT ${${component}_shard_count})
  endif()
endforeach()

add_executable(print_random_workload tests/print_random_workload.cpp)
target_link_libraries(print_random_workload PRIVATE nudge_stencil)
target_compile_definitions(simulator_test PRIVATE NUDGE_WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/workloads")
add_executable(fault_campaign tests/fault_campaign.cpp)
target_link_libraries(fault_campaign PRIVATE nudge_testing)
nudge_add_test(fault_campaign fault_campaign ARGUMENTS --seeds 300 --timeout 600)
nudge_add_test(lost_loan_of_slow_thief fault_campaign ARGUMENTS --first-seed 910569 --seeds 1)
nudge_add_test(starved_workers fault_campaign ARGUMENTS --first-seed 912052 --seeds 1)
nudge_add_test(superseded_audit_round fault_campaign ARGUMENTS --archive --first-seed 71004062 --seeds 1)
nudge_add_test(disk_fault_campaign fault_campaign ARGUMENTS --disk-faults --seeds 100 --timeout 600)
nudge_add_test(turnover_campaign fault_campaign ARGUMENTS --turnover --seeds 60 --timeout 600)
nudge_add_test(lost_records_campaign fault_campaign ARGUMENTS --lost-records --seeds 100 --timeout 600)
nudge_add_test(kept_steps_campaign fault_campaign ARGUMENTS --kept-steps --seeds 60 --timeout 600)
nudge_add_test(recomputed_step_before_its_release fault_campaign ARGUMENTS --kept-steps --first-seed 5000109 --seeds 1)
nudge_add_test(prune_rule_of_the_nodes fault_campaign ARGUMENTS --kept-steps --first-seed 150 --seeds 1)
nudge_add_test(unattended_campaign fault_campaign ARGUMENTS --unattended --seeds 60 --timeout 600)
nudge_add_test(rack_campaign fault_campaign ARGUMENTS --nodes-per-rack 2 --first-seed 1000 --seeds 100 --timeout 600)
nudge_add_test(late_nodes_campaign fault_campaign ARGUMENTS --late-nodes --first-seed 2000 --seeds 150 --timeout 600)
nudge_add_test(stall_campaign fault_campaign ARGUMENTS --stalls --first-seed 2000 --seeds 100 --timeout 600)
nudge_add_test(diskless_campaign fault_campaign ARGUMENTS --diskless --marked-steps --seeds 100 --timeout 600)
nudge_add_test(recover_after_drain_and_finish fault_campaign ARGUMENTS --nodes-per-rack 2 --first-seed 1088 --seeds 1)
nudge_add_test(recover_after_drains fault_campaign ARGUMENTS --stalls --first-seed 10060 --seeds 1)
nudge_add_test(marked_steps_campaign fault_campaign ARGUMENTS --marked-steps --seeds 150 --timeout 600)
nudge_add_test(paused_stop_campaign fault_campaign ARGUMENTS --paused-stop --seeds 200 --timeout 600)
nudge_add_test(outage_during_speculative_contributions fault_campaign ARGUMENTS --paused-stop --first-seed 11934 --seeds 1)
nudge_add_test(failed_stop_record fault_campaign ARGUMENTS --paused-stop --first-seed 20426 --seeds 1)
nudge_add_test(paused_stop_at_first_commit fault_campaign ARGUMENTS --paused-stop --first-seed 20780 --seeds 1)

add_executable(tracer_application tests/tracer_application.cpp)
target_link_libraries(tracer_application PRIVATE nudge)

add_executable(crashing_application tests/crashing_application.cpp)
target_link_libraries(crashing_application PRIVATE nudge)

add_executable(spectrum_application tests/spectrum_application.cpp)
target_include_directories(spectrum_application PRIVATE src)
target_link_libraries(spectrum_application PRIVATE nudge)

find_package(OpenMP REQUIRED COMPONENTS CXX)
add_executable(rule_breaking_application tests/rule_breaking_application.cpp)
target_link_libraries(rule_breaking_application PRIVATE nudge OpenMP::OpenMP_CXX)

add_executable(chain_application tests/chain_application.cpp)
target_link_libraries(chain_application PRIVATE nudge)

add_executable(spawning_application tests/spawning_application.cpp)
target_link_libraries(spawning_application PRIVATE nudge)

add_executable(random_application tests/random_application.cpp)
target_link_libraries(random_application PRIVATE nudge)

add_executable(run_ahead_application tests/run_ahead_application.cpp)
target_link_libraries(run_ahead_application PRIVATE nudge)

add_executable(extended_application tests/extended_application.cpp)
target_link_libraries(extended_application PRIVATE nudge)

add_executable(verbose_application tests/verbose_application.cpp)
target_link_libraries(verbose_application PRIVATE nudge)

add_executable(enum_application tests/enum_application.c)
target_link_libraries(enum_application PRIVATE nudge)

add_executable(client_reader tests/client_reader.cpp)
target_link_libraries(client_reader PRIVATE nudge::nudge)

add_executable(repeated_reader tests/repeated_reader.cpp)
target_link_libraries(repeated_reader PRIVATE nudge::nudge)

add_executable(reduction_watcher tests/reduction_watcher.cpp)
target_link_libraries(reduction_watcher PRIVATE nudge::nudge)

add_executable(repeated_watcher tests/repeated_watcher.cpp)
target_link_libraries(repeated_watcher PRIVATE nudge::nudge)

add_executable(slow_watcher tests/slow_watcher.cpp)
target_link_libraries(slow_watcher PRIVATE nudge::nudge)

add_executable(stopping_watcher tests/stopping_watcher.cpp)
target_link_libraries(stopping_watcher PRIVATE nudge::nudge)

add_executable(table_application tests/table_application.cpp)
target_link_libraries(table_application PRIVATE nudge)

add_subdirectory(tests/fortran)

add_executable(labeled_application tests/labeled_application.cpp)
target_link_libraries(labeled_application PRIVATE nudge)

add_executable(localized_application tests/localized_application.cpp)
target_link_libraries(localized_application PRIVATE nudge)

add_executable(changing_application tests/changing_application.cpp)
target_link_libraries(changing_application PRIVATE nudge)
add_executable(import_application tests/import_application.cpp)
target_link_libraries(import_application PRIVATE nudge)
add_executable(round_trip_application tests/round_trip_application.cpp)
target_link_libraries(round_trip_application PRIVATE nudge)
add_executable(results_application tests/results_application.cpp)
target_link_libraries(results_application PRIVATE nudge)

add_executable(resizing_application tests/resizing_application.cpp)
target_link_libraries(resizing_application PRIVATE nudge)
add_executable(sliced_application tests/sliced_application.cpp)
target_link_libraries(sliced_application PRIVATE nudge)
