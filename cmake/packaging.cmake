# The install rules, the files for find_package(nudge), and the CPack archive of both.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/nudge)
install(TARGETS nudge EXPORT nudgeTargets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS nudge_program)
install(PROGRAMS scripts/nudge-bundle scripts/nudge-launch TYPE BIN)
install(DIRECTORY include/nudge TYPE INCLUDE)
install(FILES scripts/campaign.sbatch DESTINATION ${CMAKE_INSTALL_DATADIR}/nudge)
install(DIRECTORY workloads DESTINATION ${CMAKE_INSTALL_DATADIR}/nudge)
install(DIRECTORY python DESTINATION ${CMAKE_INSTALL_DATADIR}/nudge PATTERN __pycache__ EXCLUDE)
install(DIRECTORY docs/ TYPE DOC)

install(EXPORT nudgeTargets NAMESPACE nudge:: DESTINATION ${config_directory})
configure_package_config_file(cmake/nudgeConfig.cmake.in nudgeConfig.cmake
    INSTALL_DESTINATION ${config_directory} PATH_VARS CMAKE_INSTALL_INCLUDEDIR)
# Programs that request an earlier minor version still compile.
write_basic_package_version_file(nudgeConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/nudgeConfig.cmake ${PROJECT_BINARY_DIR}/nudgeConfigVersion.cmake
    cmake/dependencies.cmake cmake/fortran.cmake cmake/fortran_flags.cmake DESTINATION ${config_directory})

set(CPACK_GENERATOR TGZ)
set(CPACK_PACKAGE_FILE_NAME nudge-${PROJECT_VERSION}-sdk)
include(CPack)
