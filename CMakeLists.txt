cmake_minimum_required(VERSION 3.25)
project(nudge VERSION 0.2.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
option(NUDGE_BUILD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
option(NUDGE_STRIP_TESTS "Link the release tests without line numbers, which take 50 MB in each" ON)

include(cmake/dependencies.cmake)
add_compile_options("$<$<COMPILE_LANGUAGE:CXX>:-Wall;-Wextra;-Wno-missing-field-initializers>")
if(CMAKE_UNITY_BUILD)
  # Unity files include sources by absolute paths. In __FILE__, those would keep checkouts from sharing a ccache.
  add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:-ffile-prefix-map=${PROJECT_SOURCE_DIR}=.>")
endif()

# Tests lie beside their source as *_test.cpp. Code that only tests use lies in testing/ directories.
file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS src/*.cpp)
list(FILTER library_sources EXCLUDE REGEX "(_test\\.cpp|/testing/[^/]*)$")
add_library(nudge ${library_sources})
add_library(nudge::nudge ALIAS nudge)
# With CMAKE_UNITY_BUILD, a component is one translation unit, so its templates are compiled once.
set_target_properties(nudge PROPERTIES UNITY_BUILD_MODE GROUP)
foreach(source ${library_sources})
  cmake_path(GET source PARENT_PATH directory)
  cmake_path(GET directory FILENAME component)
  set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${component})
  if(component MATCHES "^(solvers|particles|implicit)$")
    # At -O2, g++ vectorizes no loop whose length is unknown.
    set_source_files_properties(${source} PROPERTIES COMPILE_OPTIONS -ftree-vectorize)
  endif()
endforeach()
# <linux/tcp.h> conflicts with the <netinet/tcp.h> that Asio includes.
set_source_files_properties(src/transport/tcp_options.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_include_directories(nudge PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> PRIVATE src)
# It is header-only and no public header includes it, so programs that use the installed package do not need it.
find_path(NUDGE_RANDOM123_DIRECTORY Random123/philox.h REQUIRED)
target_include_directories(nudge SYSTEM PRIVATE ${NUDGE_RANDOM123_DIRECTORY})
target_compile_features(nudge PUBLIC cxx_std_20)
# A kernel with several components has more pairs of arrays that might overlap than g++ checks by default.
target_compile_options(nudge INTERFACE $<$<COMPILE_LANG_AND_ID:CXX,GNU>:--param=vect-max-version-for-alias-checks=200>)
# Otherwise no loop with a square root vectorizes, and at -O2 no loop of unknown length. Neither changes a result.
target_compile_options(nudge INTERFACE $<$<COMPILE_LANG_AND_ID:CXX,GNU,Clang>:-fno-math-errno>)
foreach(language C CXX Fortran)
  target_compile_options(nudge INTERFACE $<$<COMPILE_LANG_AND_ID:${language},GNU>:-ftree-vectorize>)
endforeach()
# Contraction into FMA would make results depend on inlining decisions.
target_compile_options(nudge PUBLIC $<$<NOT:$<COMPILE_LANGUAGE:Fortran>>:-ffp-contract=off>)
include(cmake/fortran_flags.cmake)
foreach(compiler_id ${NUDGE_FORTRAN_COMPILER_IDS})
  target_compile_options(nudge INTERFACE
                         "$<$<COMPILE_LANG_AND_ID:Fortran,${compiler_id}>:${NUDGE_FORTRAN_FLAGS_${compiler_id}}>")
endforeach()
target_link_libraries(nudge PRIVATE ${NUDGE_DEPENDENCIES})
# The build id is part of the run identity.
target_link_options(nudge INTERFACE LINKER:--build-id LINKER:--gc-sections)
set_source_files_properties(src/cli/commands.cpp PROPERTIES COMPILE_DEFINITIONS NUDGE_VERSION="${PROJECT_VERSION}")
include(cmake/dashboard_page.cmake)

if(CMAKE_Fortran_COMPILER_LOADED)
  include(cmake/fortran.cmake)
  nudge_add_fortran_module(${PROJECT_SOURCE_DIR}/include)
endif()

if(NUDGE_BUILD_TESTS)
  enable_testing()
  include(cmake/test_registration.cmake)
endif()

if(PROJECT_IS_TOP_LEVEL OR NUDGE_BUILD_TESTS)
  add_subdirectory(apps/stencil)
  include(cmake/packaging.cmake)
endif()

if(NUDGE_BUILD_TESTS)
  add_subdirectory(benchmarks)
  add_subdirectory(examples)
  if(NUDGE_STRIP_TESTS)
    add_link_options($<$<CONFIG:Release>:LINKER:--strip-debug>)
  endif()
  include(cmake/unit_tests.cmake)
  add_subdirectory(tests/examples)
  add_subdirectory(tests/physics)
endif()
