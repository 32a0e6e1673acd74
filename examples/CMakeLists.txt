# Each example is also a standalone project, which builds against the installed package.
file(GLOB example_projects CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(example_project ${example_projects})
  cmake_path(GET example_project PARENT_PATH example_directory)
  add_subdirectory(${example_directory})
endforeach()
