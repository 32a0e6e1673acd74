# Joins the dashboard's HTML, CSS and JavaScript into one string constant, in observability/page_template.h.
set(page_directory ${PROJECT_SOURCE_DIR}/src/observability/page)
foreach(part page.html page.css heat_map.js charts.js causes.js page.js)
  file(READ ${page_directory}/${part} ${part})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_directory}/${part})
endforeach()
string(CONFIGURE "${page.html}" page @ONLY)
file(CONFIGURE OUTPUT generated/observability/page_template.h @ONLY
     CONTENT "#pragma once\ninline constexpr const char* kPageTemplate = R\"page(@page@)page\";\n")
target_include_directories(nudge PRIVATE ${PROJECT_BINARY_DIR}/generated)
